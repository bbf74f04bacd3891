import { readEvents, repeatTask } from "./api.js";
import {
  createBadge,
  createBanner,
  createBox,
  createCard,
  createElement,
  createMuted,
  createPager,
  createSidebar,
  createTable,
} from "./dom.js";
import type { Child } from "./dom.js";
import { formatTimestamp } from "./format.js";
import type { AppReport, Field, Table } from "./reports.js";

const maxCellLength = 2000;

type Row = Record<string, unknown>;

/** The result of _dashboard:listRows. */
interface Page {
  rows: Row[];
  continueCursor: string;
  isDone: boolean;
}

function renderCell(value: unknown): Child {
  if (value === undefined) return createMuted("–");
  if (value === null || value === "") return createMuted(JSON.stringify(value));
  const text = (typeof value === "string" ? value : JSON.stringify(value)).slice(0, maxCellLength);
  return createElement("div", { className: "cell", title: text }, text);
}

/** The text of a filter is JSON, unless the field holds strings or the text is not JSON. */
function parseFilter(field: Field | undefined, text: string): unknown {
  try {
    return field?.type === "string" || field?.type === "id" ? text : JSON.parse(text);
  } catch {
    return text;
  }
}

function renderBrowser(table: Table, pageSignal: AbortSignal): HTMLElement {
  const banner = createBanner();
  const status = createBox("badges");
  const filters = createBox("filters");
  const indexSelect = createElement(
    "select",
    { ariaLabel: "Index" },
    ...table.indexes.map(({ name }) => new Option(name)),
  );
  const orderSelect = createElement(
    "select",
    { ariaLabel: "Order" },
    new Option("ascending"),
    new Option("descending"),
  );
  const rows = createTable<Row>(
    table.fields.map(({ name, type, optional }) => ({
      title: createBox("stack", name, createMuted(optional ? `${type}, optional` : type)),
      isNumeric: type === "number" || type === "integer",
      render: (row) => renderCell(Object.hasOwn(row, name) ? row[name] : undefined),
    })),
    "No rows.",
  );
  let cursors = [""]; // of each page up to the current one
  let page: Page | undefined;
  let subscription = new AbortController();
  const pager = createPager(
    () => subscribeToPage(cursors.slice(0, -1)),
    () => subscribeToPage([...cursors, page?.continueCursor ?? ""]),
  );

  /** An index can match only its leading fields, so each filter needs the one before it. */
  function collectFilters(): unknown[] {
    const equal: unknown[] = [];
    filters.querySelectorAll("input").forEach((input, position) => {
      input.disabled = position > equal.length;
      const field = table.fields.find(({ name }) => name === input.name);
      if (!input.disabled && input.value !== "") equal.push(parseFilter(field, input.value));
    });
    return equal;
  }

  function showPage(newest: Page): void {
    const previousRows = page && new Set(page.rows.map((row) => JSON.stringify(row)));
    page = newest;
    rows.setRows(page.rows, (row) => previousRows?.has(JSON.stringify(row)) === false);
    pager.setState(`Page ${cursors.length}`, cursors.length > 1, !page.isDone);
  }

  function subscribeToPage(pageCursors: string[]): void {
    subscription.abort();
    subscription = new AbortController();
    [cursors, page] = [pageCursors, undefined];
    pager.setState(`Page ${cursors.length}`, cursors.length > 1, false);
    const signal = AbortSignal.any([pageSignal, subscription.signal]);
    const args = {
      table: table.name,
      index: indexSelect.value,
      equal: collectFilters(),
      descending: orderSelect.value === "descending",
      cursor: cursors.at(-1),
    };
    repeatTask(signal, banner, () =>
      readEvents("_dashboard:listRows", args, signal, (type, { value, timestamp, error }) => {
        banner.textContent = error?.message ?? "";
        if (type === "result") showPage(value as Page);
        if (type === "error") rows.setRows([]);
        if (!timestamp) status.replaceChildren(createBadge("stale", "warning"));
        else status.replaceChildren(`as of ${formatTimestamp(timestamp)}`, createBadge("live", "success"));
      }).finally(() => {
        if (!signal.aborted) status.replaceChildren(createBadge("reconnecting", "warning"));
      }),
    );
  }

  function selectIndex(): void {
    const fields = table.indexes[indexSelect.selectedIndex]?.fields ?? [];
    filters.replaceChildren(
      ...fields.map((name) =>
        createElement("input", {
          name,
          placeholder: `${name} equals`,
          ariaLabel: name,
        }),
      ),
    );
    subscribeToPage([""]);
  }

  indexSelect.onchange = selectIndex;
  orderSelect.onchange = filters.oninput = () => subscribeToPage([""]);
  selectIndex();
  const toolbar = createBox("toolbar", createMuted("Index"), indexSelect, orderSelect, filters);
  return createCard(table.name, status, toolbar, banner, rows.element, pager.element);
}

export function renderData(app: AppReport, selectedName: string, signal: AbortSignal): HTMLElement {
  const tables = app.tables ?? [];
  const selected = tables.find(({ name }) => name === selectedName) ?? tables[0];
  if (!selected) return createBox("card empty", "There are no tables yet. Deploy an app with a schema.");
  const links = tables.map(({ name }) => ({
    href: `#data/${encodeURIComponent(name)}`,
    isCurrent: name === selected.name,
    content: [name],
  }));
  return createBox("split", createSidebar(links), renderBrowser(selected, signal));
}
