import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider } from "readset/react";
import type { Config } from "./api";
import { App } from "./App";
import { showOutcome } from "./outcomes";

const config = (await (await fetch("config.json")).json()) as Config;

// ?server=2 starts with the second server, so that two tabs can use different ones.
const firstIndex = Math.max(Number(new URLSearchParams(location.search).get("server")) - 1, 0);
const urls = [...config.serverUrls.slice(firstIndex), ...config.serverUrls.slice(0, firstIndex)];
const client = new ReadsetClient({ urls, shuffle: false, onRestoredOutcome: showOutcome });

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <ReadsetProvider client={client}>
      <App config={config} />
    </ReadsetProvider>
  </StrictMode>,
);
