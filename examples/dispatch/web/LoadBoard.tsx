import type { QueryState, ResultOf } from "readset/client";
import { useMutation } from "readset/react";
import { api } from "./api";
import { Card } from "./Card";
import { formatId, formatRate, formatTime } from "./format";
import type { ShowToast } from "./Toast";

interface LoadBoardProps {
  board: ResultOf<typeof api.loads.loadBoard> | undefined;
  state: QueryState<unknown>;
  truck: string;
  showToast: ShowToast;
}

export function LoadBoard({ board, state, truck, showToast }: LoadBoardProps) {
  const claimLoad = useMutation(api.loads.claimLoad, {
    optimisticUpdate: (store, claim) => {
      store.updateQuery(api.loads.loadBoard, (value) => ({
        ...value,
        loads: value.loads.filter(({ id }) => id !== claim.load),
      }));
      store.updateQuery(api.fleet.truckHistory, (value, args) =>
        args.truck === claim.truck ? { ...value, bookedLoads: [...value.bookedLoads, claim.load].sort() } : value,
      );
    },
  });

  async function claim(load: string) {
    const name = formatId(load);
    try {
      const { value } = await claimLoad({ load, truck });
      if (value === "claimed") showToast("success", `You claimed ${name}.`);
      else if (value === "unavailable") showToast("failure", `Another truck claimed ${name} first.`);
      else showToast("failure", `${name} overlaps a load that this truck has booked.`);
    } catch (error) {
      showToast("failure", `The claim of ${name} failed: ${String(error)}`);
    }
  }

  return (
    <Card title="Load board" subtitle={board && `Best paying loads out of ${board.city}`} state={state}>
      {board?.notice && <p className="notice">{board.notice}</p>}
      <table>
        <thead>
          <tr>
            <th>Load</th>
            <th>Destination</th>
            <th className="optional">Shipper</th>
            <th className="optional">Pickup</th>
            <th className="optional numeric">Transit</th>
            <th className="numeric">Rate</th>
            <th aria-label="Action" />
          </tr>
        </thead>
        <tbody>
          {board?.loads.map((load) => (
            <tr key={load.id} className="entering" data-load={load.id}>
              <td className="id">{formatId(load.id)}</td>
              <td>{load.destination}</td>
              <td className="optional">
                {load.shipper} <span className="muted">★ {load.shipperRating.toFixed(1)}</span>
              </td>
              <td className="optional">{formatTime(load.pickupAt)}</td>
              <td className="optional numeric">{Math.round((load.deliverBy - load.pickupAt) / 3600)} h</td>
              <td className="numeric rate">{formatRate(load.rate)}</td>
              <td className="numeric">
                <button aria-label={`Claim ${formatId(load.id)}`} onClick={() => void claim(load.id)}>
                  Claim
                </button>
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {board?.loads.length === 0 && <p className="placeholder">This depot has no open loads.</p>}
    </Card>
  );
}
