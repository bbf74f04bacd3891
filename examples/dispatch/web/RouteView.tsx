import { useMutation, usePendingMutations, useQueryState } from "readset/react";
import { ActionButton } from "./ActionButton";
import { api } from "./api";
import { Card } from "./Card";
import { formatId, formatTime } from "./format";
import { showOutcomeWhenSettled } from "./outcomes";

const SHOWN_STOP_COUNT = 5;

interface RouteViewProps {
  truck: string;
  bookedLoads: string[] | undefined;
}

export function RouteView({ truck, bookedLoads }: RouteViewProps) {
  const state = useQueryState(api.routes.routeView, { truck });
  const completeStop = useMutation(api.routes.completeStop);
  const pendingStops = usePendingMutations(api.routes.completeStop);
  const route = state.value;
  const position = route?.position;

  function complete(stop: string) {
    const args = { truck, stop };
    showOutcomeWhenSettled({ functionName: api.routes.completeStop.functionName, args }, completeStop(args));
  }

  return (
    <Card title="Route" subtitle={route && `Truck ${formatId(truck)}, plate ${route.plate}`} state={state}>
      <dl className="facts">
        <div>
          <dt>Status</dt>
          {/* Simulated statuses end with a sequence number. */}
          <dd className="status">{route?.status.replace(/ \d+$/, "")}</dd>
        </div>
        <div>
          <dt>Speed</dt>
          <dd>{position ? `${position.speed} mph` : "Unknown"}</dd>
        </div>
        <div>
          <dt>Position</dt>
          <dd>{position ? `${position.latitude.toFixed(2)}, ${position.longitude.toFixed(2)}` : "Unknown"}</dd>
        </div>
      </dl>
      <h3>Booked loads</h3>
      <ul className="bookings" aria-label="Booked loads">
        {bookedLoads?.map((load) => (
          <li key={load} className="badge id">
            {formatId(load)}
          </li>
        ))}
        {bookedLoads?.length === 0 && <li className="muted">None yet. Claim one from the board.</li>}
      </ul>
      <h3>Next stops</h3>
      <ol className="rows stops">
        {route?.stops.slice(0, SHOWN_STOP_COUNT).map((stop, index) => (
          <li key={stop.id} data-stop={stop.id}>
            <span>
              {stop.facility}
              <small className="muted">
                {stop.city}, by {formatTime(stop.arriveBy)}
              </small>
            </span>
            {index === 0 && (
              <ActionButton
                label="Complete"
                subject={stop.facility}
                pending={pendingStops.find(({ args }) => args.stop === stop.id)}
                onAction={() => complete(stop.id)}
              />
            )}
          </li>
        ))}
      </ol>
    </Card>
  );
}
