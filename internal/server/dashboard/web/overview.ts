import { createReportLoader } from "./api.js";
import {
  createBadge,
  createBox,
  createCard,
  createLine,
  createMuted,
  createTable,
  createTile,
  updateChildren,
} from "./dom.js";
import type { Column } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate, formatServerScope } from "./format.js";
import { createPlot } from "./plot.js";
import type { Overview, Sample, Server, StorageReport } from "./reports.js";
import { createLiveSection } from "./section.js";
import { describeStorage } from "./storage.js";

/** Below this lag, a frontier is waiting for commits in progress. */
const maxHealthyLagSeconds = 1;

const getLag = ({ sample }: Server) => sample?.frontierLagSeconds ?? 0;

function describeServers({ servers, peerProblem }: Overview): HTMLElement[] {
  const lines: HTMLElement[] = [];
  const [slowest, ...others] = servers
    .filter((server) => getLag(server) >= maxHealthyLagSeconds)
    .sort((a, b) => getLag(b) - getLag(a));
  if (slowest) {
    const rest = others.length > 0 ? ` Other servers that are behind: ${others.length}.` : "";
    const text = `The lowest frontier of ${slowest.name} is held by ${slowest.frontierHolder}.${rest}`;
    lines.push(createLine(createBadge(`${formatDuration(getLag(slowest))} behind`, "failure"), text));
  }
  const impairedNames = servers.filter(({ impaired }) => impaired).map(({ name }) => name);
  if (impairedNames.length > 0) {
    const text = `Sending clients away while shutting down, overloaded or cut off from storage: ${impairedNames.join(", ")}.`;
    lines.push(createLine(createBadge("impaired", "warning"), text));
  }
  if (peerProblem) {
    const text = `${peerProblem} The figures are of this server alone.`;
    return [...lines, createLine(createBadge("unknown", "warning"), text)];
  }
  for (const { name, silenceSeconds } of servers.filter(({ silent }) => silent)) {
    lines.push(
      createLine(createBadge("silent", "failure"), `${name} has not reported for ${formatDuration(silenceSeconds)}.`),
    );
  }
  const idleNames = servers.filter(({ sample, silent }) => !sample && !silent).map(({ name }) => name);
  if (idleNames.length > 0) {
    const text = `Waiting for the next report of servers that were idle: ${idleNames.join(", ")}.`;
    lines.push(createLine(createBadge("unknown", "warning"), text));
  }
  const text = "Every frontier of every server is less than a second behind.";
  return lines.length > 0 ? lines : [createLine(createBadge("advancing", "success"), text)];
}

function createSampleColumn(title: string, key: keyof Sample, format: (value: number) => string): Column<Server> {
  return {
    title,
    isNumeric: true,
    render: ({ sample }) => (typeof sample?.[key] === "number" ? format(sample[key]) : createMuted("–")),
  };
}

const serverColumns: Column<Server>[] = [
  {
    title: "Server",
    render: ({ name, self, sample, silent }) =>
      createBox(
        "badges",
        name,
        self ? createBadge("this server", "accent") : "",
        sample ? "" : createBadge("no report", silent ? "failure" : "warning"),
      ),
  },
  createSampleColumn("Connections", "connectionCount", formatCount),
  createSampleColumn("Subscriptions", "subscriptionCount", formatCount),
  createSampleColumn("Mutations/s", "mutationsPerSecond", formatRate),
  createSampleColumn("Query runs/s", "runsPerSecond", formatRate),
  createSampleColumn("Pushes/s", "pushesPerSecond", formatRate),
  createSampleColumn("Commit to push, p99", "pushP99Seconds", formatDuration),
  createSampleColumn("Frontier lag", "frontierLagSeconds", formatDuration),
];

function createTiles({ servers, total }: Overview): HTMLElement[] {
  const scope = formatServerScope(servers.filter((server) => server.sample).length, servers.length);
  return [
    createTile("Connections", formatCount(total.connectionCount), scope),
    createTile("Subscriptions", formatCount(total.subscriptionCount), scope),
    createTile("Queries", formatCount(total.queryCount), "shared by the subscriptions of a server"),
    createTile("Read intervals", formatCount(total.intervalCount), `${formatBytes(total.indexBytes)} in the index`),
  ];
}

export function renderOverview(signal: AbortSignal): HTMLElement {
  const [tiles, storageState, serverState] = [createBox("tiles"), createBox(""), createBox("")];
  const servers = createTable(serverColumns, "");
  const plots = [
    createPlot({
      title: "Commit to push",
      format: formatDuration,
      minTop: 0.004,
      series: [
        { name: "p50", getValue: (sample) => sample.pushP50Seconds },
        { name: "p99", getValue: (sample) => sample.pushP99Seconds },
      ],
    }),
    createPlot({
      title: "Frontier lag",
      format: formatDuration,
      minTop: 0.04,
      series: [
        {
          name: "lowest frontier",
          getValue: (sample) => sample.frontierLagSeconds,
        },
      ],
    }),
    createPlot({
      title: "Work per second",
      format: formatRate,
      minTop: 4,
      series: [
        { name: "mutations", getValue: (sample) => sample.mutationsPerSecond },
        { name: "query runs", getValue: (sample) => sample.runsPerSecond },
      ],
    }),
    createPlot({
      title: "Pushes per second",
      format: formatRate,
      minTop: 4,
      series: [{ name: "pushes", getValue: (sample) => sample.pushesPerSecond }],
    }),
  ];

  function showOverview(overview: Overview): void {
    updateChildren(tiles, ...createTiles(overview));
    updateChildren(serverState, ...describeServers(overview));
    servers.setRows(overview.servers);
    for (const plot of plots) plot.setSamples(overview.samples ?? []);
  }
  const showStorage = (report: StorageReport) => updateChildren(storageState, ...describeStorage(report));
  return createLiveSection(
    signal,
    createReportLoader("overview"),
    showOverview,
    tiles,
    createBox(
      "columns",
      createCard(
        "Storage",
        "",
        createLiveSection(signal, createReportLoader("storage"), showStorage, storageState).element,
      ),
      createCard("Subscription servers", "a query waits for the frontiers of what it read", serverState),
      ...plots.map((plot) => plot.element),
    ),
    createCard("Load by server", "in the last second", servers.element),
  ).element;
}
