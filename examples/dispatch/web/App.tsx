import { useState } from "react";
import { useQueryGroup } from "readset/react";
import { api, type Choice, type Config } from "./api";
import { ConnectionStatus } from "./ConnectionStatus";
import { DepotQueue } from "./DepotQueue";
import { LoadBoard } from "./LoadBoard";
import { Notices } from "./Notices";
import { RouteView } from "./RouteView";

export function App({ config }: { config: Config }) {
  const [depot, setDepot] = useChoice("depot", config.depots);
  const [truck, setTruck] = useChoice("truck", config.trucks);

  // A group moves to one timestamp as a whole, so a load is never both on the board and among the bookings.
  const group = useQueryGroup({
    board: [api.loads.loadBoard, { depot }],
    history: [api.fleet.truckHistory, { truck, since: Number.MAX_SAFE_INTEGER }],
  });
  const otherTruck = config.trucks.find(({ id }) => id !== truck)?.id ?? truck;

  return (
    <>
      <header className="top-bar">
        <h1>
          Dispatch <span>on readset</span>
        </h1>
        <Select label="Depot" choices={config.depots} value={depot} onChange={setDepot} />
        <Select label="Truck" choices={config.trucks} value={truck} onChange={setTruck} />
        <ConnectionStatus
          state={group}
          serverUrls={config.serverUrls}
          otherTabParameters={{ depot, truck: otherTruck }}
        />
      </header>
      <main>
        <LoadBoard key={depot} board={group.value?.board} state={group} truck={truck} />
        <RouteView key={truck} truck={truck} bookedLoads={group.value?.history.bookedLoads} />
        <DepotQueue key={`queue ${depot}`} depot={depot} />
      </main>
      <footer className="placeholder">
        <a href="market/">Load market: filters, totals, a map and search</a>
      </footer>
      <Notices />
    </>
  );
}

/** Returns a selection that is kept in the URL, so that it survives a reload. */
function useChoice(parameter: string, choices: Choice[]): [string, (id: string) => void] {
  const [id, setId] = useState(() => {
    const requested = new URLSearchParams(location.search).get(parameter);
    return (choices.find((choice) => choice.id === requested) ?? choices[0]!).id;
  });
  function choose(nextId: string) {
    const url = new URL(location.href);
    url.searchParams.set(parameter, nextId);
    history.replaceState(null, "", url);
    setId(nextId);
  }
  return [id, choose];
}

function Select(props: { label: string; choices: Choice[]; value: string; onChange: (id: string) => void }) {
  return (
    <label>
      {props.label}
      <select value={props.value} onChange={(event) => props.onChange(event.target.value)}>
        {props.choices.map(({ id, name }) => (
          <option key={id} value={id}>
            {name}
          </option>
        ))}
      </select>
    </label>
  );
}
