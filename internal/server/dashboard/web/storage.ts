import { createReportLoader } from "./api.js";
import {
  createBadge,
  createBox,
  createCard,
  createCode,
  createLine,
  createMuted,
  createPager,
  createTable,
  updateChildren,
} from "./dom.js";
import type { Column } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate } from "./format.js";
import type { Region, StorageNode, StorageReport } from "./reports.js";
import { readRoute, saveParameters } from "./route.js";
import { createLiveSection } from "./section.js";

const createRegionColumns = (isLive: (address: string) => boolean): Column<Region>[] => [
  { title: "Region", render: (region) => String(region.id) },
  { title: "Starts at", render: (region) => createCode(region.start) },
  {
    title: "Leader",
    render: (region) => region.leader || createBadge("none", "failure"),
  },
  {
    title: "Other replicas",
    render: ({ leader, voters, learners, changing }) =>
      createBox(
        "badges",
        createMuted(voters.filter((voter) => voter !== leader && isLive(voter)).join(", ") || "–"),
        ...[...voters, ...learners]
          .filter((replica) => !isLive(replica))
          .map((replica) => createBadge(`${replica} is silent`, "failure")),
        ...learners.filter(isLive).map((learner) => createBadge(`${learner} is catching up`, "accent")),
        changing ? createBadge("moving", "accent") : "",
      ),
  },
  {
    title: "Size",
    isNumeric: true,
    render: (region) => formatBytes(region.bytes),
  },
  {
    title: "Writes/s",
    isNumeric: true,
    render: (region) => formatRate(region.writesPerSecond),
  },
];

export function describeStorage({
  problems,
  nodes,
  regionCount,
  replicationFactor,
  frontierHolders,
}: StorageReport): HTMLElement[] {
  const text = `Storage nodes: ${nodes.length}. Regions: ${formatCount(regionCount)}. Replicas of each: ${replicationFactor}.`;
  return [
    ...(problems.length === 0 ? [createLine(createBadge("healthy", "success"), text)] : []),
    ...problems.map((problem) => createLine(createBadge("degraded", "failure"), problem)),
    ...frontierHolders
      .filter(({ lagMs }) => lagMs === undefined || lagMs >= 100)
      .map(({ description, lagMs }) =>
        createLine(
          createBadge(lagMs ? formatDuration(lagMs / 1000) : "stalled", "warning"),
          `A frontier is held by ${description}.`,
        ),
      ),
  ];
}

function describeNodeState(node: StorageNode): HTMLElement {
  if (!node.live)
    return createBadge(node.silenceMs ? `silent for ${formatDuration(node.silenceMs / 1000)}` : "silent", "failure");
  if (node.diskFull) return createBadge("disk nearly full", "warning");
  if (node.diskSlow) return createBadge("slow", "warning");
  return createBadge(node.state, node.state === "active" ? "success" : "warning");
}

function createNodeColumns(getOracleLeader: () => string): Column<StorageNode>[] {
  const renderCount = (count: number) => (getOracleLeader() ? formatCount(count) : createMuted("–"));
  return [
    {
      title: "Address",
      render: ({ address }) =>
        createBox("badges", address, address === getOracleLeader() ? createBadge("oracle", "accent") : ""),
    },
    { title: "State", render: describeNodeState },
    { title: "Zone", render: (node) => node.zone || createMuted("–") },
    { title: "Store", render: (node) => createCode(node.storeId) },
    { title: "Replicas", isNumeric: true, render: (node) => renderCount(node.replicaCount) },
    { title: "Leaders", isNumeric: true, render: (node) => renderCount(node.leaderCount) },
  ];
}

export function renderStorage(signal: AbortSignal): HTMLElement {
  let offset = Math.max(0, Math.trunc(Number(readRoute().parameters.get("offset"))) || 0);
  let shown: StorageReport | undefined;
  const [clusterNote, state] = [createMuted(), createBox("card")];
  const nodes = createTable(
    createNodeColumns(() => shown?.oracleLeader ?? ""),
    "No storage node has joined.",
  );
  const regionColumns = createRegionColumns(
    (address) => shown?.nodes.some((node) => node.address === address && node.live) ?? false,
  );
  const hottestRegions = createTable(regionColumns, "No region is being written.");
  const regions = createTable(regionColumns, "There are no regions on this page.");
  const turnPage = (direction: number) => {
    offset = Math.max(0, offset + direction * (shown?.regionPageSize ?? 0));
    saveParameters([["offset", String(offset)]]);
    regions.setRows([], "Loading…");
    pager.setState("", false, false);
    section.restart();
  };
  const pager = createPager(
    () => turnPage(-1),
    () => turnPage(1),
  );

  function showReport(report: StorageReport): void {
    shown = report;
    const end = offset + (report.regions?.length ?? 0);
    const note = report.oracleLeader ? undefined : "Regions are unknown while the system region has no leader.";
    updateChildren(state, ...describeStorage(report));
    updateChildren(clusterNote, `cluster ${report.clusterId}`);
    nodes.setRows(report.nodes);
    hottestRegions.setRows(
      (report.hottestRegions ?? []).filter((region) => region.writesPerSecond >= 0.05),
      note,
    );
    regions.setRows(report.regions, note);
    const label = end > offset ? `${offset + 1}–${end} of ${formatCount(report.regionCount)}` : "";
    pager.setState(label, offset > 0, end < report.regionCount);
  }

  const section = createLiveSection(
    signal,
    createReportLoader("storage", () => `regionOffset=${offset}`),
    showReport,
    state,
    createCard("Storage nodes", clusterNote, nodes.element),
    createCard("Hottest ranges", "regions by their write rate", hottestRegions.element),
    createCard("All regions", "in key order", regions.element, pager.element),
  );
  return section.element;
}
