import type { QueryState, ResultOf } from "readset/client";
import { useMutation, usePendingMutations } from "readset/react";
import { ActionButton } from "./ActionButton";
import { api } from "./api";
import { Card } from "./Card";
import { formatId, formatRate, formatTime } from "./format";
import { showOutcomeWhenSettled } from "./outcomes";

interface LoadBoardProps {
  board: ResultOf<typeof api.loads.loadBoard> | undefined;
  state: QueryState<unknown>;
  truck: string;
}

export function LoadBoard({ board, state, truck }: LoadBoardProps) {
  // A claim can be lost, so it has no optimistic update: only the server's answer makes it a booking.
  const claimLoad = useMutation(api.loads.claimLoad);
  const pendingClaims = usePendingMutations(api.loads.claimLoad);

  function claim(load: string) {
    const args = { load, truck };
    showOutcomeWhenSettled({ functionName: api.loads.claimLoad.functionName, args }, claimLoad(args));
  }

  return (
    <Card title="Load board" subtitle={board && `Best paying loads out of ${board.city}`} state={state}>
      {board?.notice && <p className="notice">{board.notice}</p>}
      <table>
        <thead>
          <tr>
            <th>Load</th>
            <th>To</th>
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
              <td className="destination">{load.destination}</td>
              <td className="optional">
                {load.shipper} <span className="muted">★ {load.shipperRating.toFixed(1)}</span>
              </td>
              <td className="optional">{formatTime(load.pickupAt)}</td>
              <td className="optional numeric">{Math.round((load.deliverBy - load.pickupAt) / 3600)} h</td>
              <td className="numeric rate">{formatRate(load.rate)}</td>
              <td className="numeric">
                <ActionButton
                  label="Claim"
                  subject={formatId(load.id)}
                  pending={pendingClaims.find(({ args }) => args.load === load.id)}
                  onAction={() => claim(load.id)}
                />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {board?.loads.length === 0 && <p className="placeholder">This depot has no open loads.</p>}
    </Card>
  );
}
