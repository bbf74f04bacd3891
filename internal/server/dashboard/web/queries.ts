import { createReportLoader } from "./api.js";
import {
  createBadge,
  createBox,
  createCard,
  createCode,
  createElement,
  createLine,
  createMuted,
  createTable,
  updateChildren,
} from "./dom.js";
import type { Child, Column } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatServerScope, formatTimestamp } from "./format.js";
import type { FunctionCost, QueryCost, QueryReport } from "./reports.js";
import { createLiveSection } from "./section.js";

const costColumns: Column<FunctionCost>[] = [
  {
    title: "Runs",
    isNumeric: true,
    render: (cost) => formatCount(cost.runCount),
  },
  {
    title: "Mean",
    isNumeric: true,
    render: (cost) => formatDuration(cost.runSeconds / Math.max(cost.runCount, 1)),
  },
  {
    title: "Total",
    isNumeric: true,
    render: (cost) => formatDuration(cost.runSeconds),
  },
];

function describeQuery(query: QueryCost): Child {
  const claims = (query.claimsRead ?? []).filter((name) => !name.startsWith("readset:"));
  const badges = claims.map((name) => createBadge(`per ${name}`, "accent"));
  const spread = query.serverCount > 1 ? createMuted(`on ${query.serverCount} servers`) : "";
  return createBox(
    "stack",
    createBox("badges", createElement("b", {}, query.function), ...badges, spread),
    createCode(query.arguments),
  );
}

function describeLastRerun({ lastChange }: QueryCost): Child {
  if (!lastChange) return createMuted("No commit has touched what it read.");
  const { timestamp, deploy, key, interval } = lastChange;
  if (deploy) return createMuted(`A deploy changed its code, and it re-ran at ${formatTimestamp(timestamp)}.`);
  if (!key) return createMuted("The change feed was reset, so commits may have been missed.");
  const commit = createElement("span", { title: `timestamp ${timestamp}` }, formatTimestamp(timestamp));
  let reason: Child[] = [createMuted("in a range that it reads: "), createCode(interval)];
  if (interval === key) reason = [createMuted("a row that it reads")];
  if (!interval) reason = [createMuted("which it read then, and no longer does")];
  return createBox(
    "stack",
    createBox("", createMuted("The commit at "), commit, createMuted(" wrote "), createCode(key)),
    createBox("", ...reason),
  );
}

function describeOmission({ reportedCount, serverCount, peerProblem }: QueryReport): string {
  if (peerProblem) return `${peerProblem} The figures are of this server alone.`;
  if (reportedCount === serverCount) return "";
  return (
    `The queries of ${serverCount - reportedCount} of ${serverCount} servers are missing. ` +
    "They arrive about 5 s after this page opens, except from the servers that Overview lists as silent."
  );
}

export function renderQueries(signal: AbortSignal): HTMLElement {
  const [scope, warning] = [createMuted(), createBox("card")];
  const queries = createTable<QueryCost>(
    [
      { title: "Query", render: describeQuery },
      {
        title: "Subscribers",
        isNumeric: true,
        render: (query) => formatCount(query.subscriberCount),
      },
      {
        title: "Intervals",
        isNumeric: true,
        render: (query) => formatCount(query.intervalCount),
      },
      {
        title: "Result",
        isNumeric: true,
        render: (query) => formatBytes(query.resultBytes),
      },
      ...costColumns,
      { title: "Why it last re-ran", render: describeLastRerun },
    ],
    "There are no subscriptions.",
  );
  const functions = createTable<FunctionCost>(
    [
      { title: "Function", render: (cost) => (cost.kind ? `${cost.function} (${cost.kind})` : cost.function) },
      ...costColumns,
      {
        title: "Patched",
        isNumeric: true,
        render: ({ kind, patchCount, runCount }) =>
          kind ? "" : `${Math.round((100 * patchCount) / Math.max(patchCount + runCount, 1))}%`,
      },
      { title: "Run forced by", render: (cost) => cost.obstacleField },
    ],
    "No function has run.",
  );
  const keys = createTable<NonNullable<QueryReport["keys"]>[number]>(
    [
      { title: "Key", render: ({ key }) => createCode(key) },
      {
        title: "Writes",
        isNumeric: true,
        render: ({ writeCount }) => formatCount(writeCount),
      },
      {
        title: "Queries hit",
        isNumeric: true,
        render: ({ matchCount }) => formatCount(matchCount),
      },
      {
        title: "Last write",
        isNumeric: true,
        render: ({ lastTimestamp }) => formatTimestamp(lastTimestamp),
      },
    ],
    "No write has hit a query.",
  );
  function showReport(report: QueryReport): void {
    const { reportedCount, serverCount } = report;
    const omission = describeOmission(report);
    const emptyNote = omission ? "None on the servers that have reported." : undefined;
    updateChildren(warning, ...(omission ? [createLine(createBadge("incomplete", "warning"), omission)] : []));
    updateChildren(scope, `by total run time, ${formatServerScope(reportedCount, serverCount)}`);
    queries.setRows(report.queries, emptyNote);
    functions.setRows(report.functions, emptyNote);
    keys.setRows(report.keys, emptyNote);
  }
  return createLiveSection(
    signal,
    createReportLoader("queries"),
    showReport,
    warning,
    createCard("Costliest queries", scope, queries.element),
    createBox(
      "columns",
      createCard("Cost by function", "since each server started", functions.element),
      createCard("Hottest keys", "among the recent writes that hit a query", keys.element),
    ),
  ).element;
}
