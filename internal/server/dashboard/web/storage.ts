import { fetchReport, repeatTask } from "./api.js";
import {
  createBadge,
  createBanner,
  createBox,
  createCard,
  createCode,
  createMuted,
  createPager,
  createTable,
} from "./dom.js";
import type { Column } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate } from "./format.js";
import type { Region, StorageNode } from "./reports.js";

const regionColumns: Column<Region>[] = [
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
        createMuted(voters.filter((voter) => voter !== leader).join(", ") || "–"),
        ...learners.map((learner) => createBadge(`${learner} is catching up`, "accent")),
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

function describeNodeState(node: StorageNode): HTMLElement {
  if (!node.live) return createBadge(`silent for ${formatDuration(node.silenceMs / 1000)}`, "failure");
  if (node.diskFull) return createBadge("disk nearly full", "warning");
  if (node.diskSlow) return createBadge("slow disk", "warning");
  return createBadge(node.state, node.state === "active" ? "success" : "warning");
}

export function renderStorage(signal: AbortSignal): HTMLElement[] {
  let oracleLeader = "";
  let regionOffset = 0;
  let regionPageSize = 0;
  const banner = createBanner();
  const clusterNote = createMuted();
  const nodes = createTable<StorageNode>(
    [
      {
        title: "Address",
        render: ({ address }) =>
          createBox("badges", address, address === oracleLeader ? createBadge("oracle", "accent") : ""),
      },
      { title: "State", render: describeNodeState },
      { title: "Zone", render: (node) => node.zone || createMuted("–") },
      { title: "Store", render: (node) => createCode(node.storeId) },
      {
        title: "Replicas",
        isNumeric: true,
        render: (node) => formatCount(node.replicaCount),
      },
      {
        title: "Leaders",
        isNumeric: true,
        render: (node) => formatCount(node.leaderCount),
      },
    ],
    "No storage node has joined.",
  );
  const hottestRegions = createTable(regionColumns, "No region is being written.");
  const regions = createTable(regionColumns, "There are no regions on this page.");
  const turnPage = (direction: number) => {
    regionOffset = Math.max(0, regionOffset + direction * regionPageSize);
    refreshTables().catch(() => undefined); // the next refresh shows the failure
  };
  const pager = createPager(
    () => turnPage(-1),
    () => turnPage(1),
  );

  async function refreshTables(): Promise<void> {
    const offset = regionOffset;
    const report = await fetchReport("storage", signal, {
      regionOffset: String(offset),
    });
    if (offset !== regionOffset) return;
    ({ oracleLeader, regionPageSize } = report);
    const end = offset + (report.regions?.length ?? 0);
    clusterNote.textContent = `cluster ${report.clusterId}`;
    nodes.setRows(report.nodes);
    hottestRegions.setRows((report.hottestRegions ?? []).filter((region) => region.writesPerSecond >= 0.05));
    regions.setRows(report.regions);
    pager.setState(`${offset + 1}–${end} of ${formatCount(report.regionCount)}`, offset > 0, end < report.regionCount);
  }

  repeatTask(signal, banner, refreshTables);
  return [
    banner,
    createCard("Storage nodes", clusterNote, nodes.element),
    createCard("Hottest ranges", "regions by their write rate", hottestRegions.element),
    createCard("All regions", "in key order", regions.element, pager.element),
  ];
}
