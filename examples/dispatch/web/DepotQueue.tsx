import { useQueryState } from "readset/react";
import { api } from "./api";
import { Card } from "./Card";

const SHOWN_DRIVER_COUNT = 10;

export function DepotQueue({ depot }: { depot: string }) {
  const state = useQueryState(api.depots.depotQueue, { depot });
  return (
    <Card title="Depot queue" subtitle="Longest wait first" state={state}>
      <ol className="rows queue">
        {state.value?.slice(0, SHOWN_DRIVER_COUNT).map((entry) => (
          <li key={entry.driver} className="entering">
            <span>{entry.name}</span>
            <span className="muted">{entry.phone}</span>
          </li>
        ))}
      </ol>
      {state.value?.length === 0 && <p className="placeholder">No driver is waiting.</p>}
    </Card>
  );
}
