import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider } from "readset/react";
import { Notices } from "../../dispatch/web/Notices";
import { showOutcome } from "../../dispatch/web/outcomes";
import { EQUIPMENT_TYPES } from "../app/region";
import { Board } from "./Board";
import { NearestMap } from "./NearestMap";
import { Totals } from "./Totals";

function Market() {
  const [equipment, setEquipment] = useState(EQUIPMENT_TYPES);
  return (
    <>
      <header className="top-bar">
        <h1>
          Load market <span>on readset</span>
        </h1>
        <a href="../">Dispatch board</a>
      </header>
      <main>
        <Board equipment={equipment} />
        <Totals equipment={equipment} onChange={setEquipment} />
        <NearestMap equipment={equipment} />
      </main>
      <Notices />
    </>
  );
}

const { serverUrls } = (await (await fetch("../config.json")).json()) as { serverUrls: string[] };

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <ReadsetProvider client={new ReadsetClient({ urls: serverUrls, onRestoredOutcome: showOutcome })}>
      <Market />
    </ReadsetProvider>
  </StrictMode>,
);
