import { useRef, useState } from "react";
import type { QueryState, ResultOf } from "readset/client";
import { useMutation, usePendingMutations } from "readset/react";
import { ActionButton } from "./ActionButton";
import { api } from "./api";
import { Card } from "./Card";
import { formatId, formatRate, formatTime } from "./format";
import { showOutcomeWhenSettled } from "./outcomes";

const FREEZE_DURATION_MS = 1500;

interface LoadBoardProps {
  board: ResultOf<typeof api.loads.loadBoard> | undefined;
  state: QueryState<unknown>;
  truck: string;
}

export function LoadBoard({ board, state, truck }: LoadBoardProps) {
  // A claim can be lost, so it has no optimistic update: only the server's answer makes it a booking.
  const claimLoad = useMutation(api.loads.claimLoad);
  const pendingClaims = usePendingMutations(api.loads.claimLoad);
  const [rows, freezeRows] = useFreezableRows(board?.loads ?? []);

  function sendClaim(load: string) {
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
        <tbody onPointerMove={freezeRows}>
          {rows.map((load) => (
            <tr
              key={load.id}
              className={board?.loads.some(({ id }) => id === load.id) ? "entering" : "removed"}
              data-load={load.id}
            >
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
                  onAction={() => sendClaim(load.id)}
                />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length === 0 && <p className="placeholder">This depot has no open loads.</p>}
    </Card>
  );
}

/** Returns `rows`, and a function that freezes them for a moment so that the user can aim at one on a busy board. */
function useFreezableRows<Row>(rows: Row[]): [Row[], () => void] {
  const [frozenRows, setFrozenRows] = useState<Row[]>();
  const timer = useRef<ReturnType<typeof setTimeout>>(undefined);
  function freezeRows() {
    setFrozenRows(frozenRows ?? rows);
    clearTimeout(timer.current);
    timer.current = setTimeout(() => setFrozenRows(undefined), FREEZE_DURATION_MS);
  }
  return [frozenRows ?? rows, freezeRows];
}
