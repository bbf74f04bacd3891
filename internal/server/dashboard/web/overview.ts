import { fetchReport, repeatTask } from "./api.js";
import { createBadge, createBanner, createBox, createCard, createElement, createTile } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate } from "./format.js";
import { createPlot } from "./plot.js";
import type { Overview, StorageReport } from "./reports.js";

/** Below this lag, a frontier is waiting for commits in progress. */
const maxHealthyLagSeconds = 1;

const createLine = (badge: HTMLElement, text: string) => createElement("p", { className: "line" }, badge, text);

function describeServerFrontier({ frontierLagSeconds, frontierHolder }: Overview): HTMLElement {
  const lag = formatDuration(frontierLagSeconds);
  return frontierLagSeconds < maxHealthyLagSeconds
    ? createLine(createBadge("advancing", "success"), "Every frontier of this server is less than a second behind.")
    : createLine(
        createBadge(`${lag} behind`, "failure"),
        `This server's lowest frontier is held by ${frontierHolder}.`,
      );
}

function describeHolders({ frontierHolders }: StorageReport): HTMLElement[] {
  return frontierHolders
    .filter(({ lagMs }) => lagMs === undefined || lagMs >= 100)
    .map(({ description, lagMs }) =>
      createLine(createBadge(lagMs ? formatDuration(lagMs / 1000) : "stalled", "warning"), `Held by ${description}.`),
    );
}

function describeHealth({ problems, nodes, regionCount, replicationFactor }: StorageReport): HTMLElement[] {
  if (problems.length > 0) return problems.map((problem) => createLine(createBadge("degraded", "failure"), problem));
  const text = `Storage nodes: ${nodes.length}. Regions: ${formatCount(regionCount)}. Replicas of each: ${replicationFactor}.`;
  return [createLine(createBadge("healthy", "success"), text)];
}

export function renderOverview(signal: AbortSignal): HTMLElement[] {
  const [serverBanner, storageBanner] = [createBanner(), createBanner()];
  const [tiles, health, serverFrontier, holders] = [createBox("tiles"), createBox(""), createBox(""), createBox("")];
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
      title: "Watermark lag",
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

  repeatTask(signal, serverBanner, async () => {
    const overview = await fetchReport("overview", signal);
    const samples = overview.samples ?? [];
    tiles.replaceChildren(
      createTile("Connections", formatCount(samples.at(-1)?.connectionCount ?? 0), "to this server"),
      createTile("Subscriptions", formatCount(overview.subscriptionCount), "on this server"),
      createTile("Distinct queries", formatCount(overview.queryCount), "shared by those subscriptions"),
      createTile(
        "Read intervals",
        formatCount(overview.distinctIntervalCount),
        `${formatBytes(overview.indexBytes)} in the index`,
      ),
    );
    serverFrontier.replaceChildren(describeServerFrontier(overview));
    for (const plot of plots) plot.setSamples(samples);
  });
  repeatTask(signal, storageBanner, async () => {
    const storage = await fetchReport("storage", signal).catch((error: unknown) => {
      health.replaceChildren();
      holders.replaceChildren();
      throw error;
    });
    health.replaceChildren(...describeHealth(storage));
    holders.replaceChildren(...describeHolders(storage));
  });
  return [
    serverBanner,
    tiles,
    createBox(
      "columns",
      createCard("Cluster", "", storageBanner, health),
      createCard("Frontiers", "a query waits for the frontiers of what it read", serverFrontier, holders),
      ...plots.map((plot) => plot.element),
    ),
  ];
}
