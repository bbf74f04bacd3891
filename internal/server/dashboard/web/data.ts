import { encodeObject, readEvents } from "./api.js";
import type { Reply } from "./api.js";
import {
  createBadge,
  createBanner,
  createBox,
  createCard,
  createElement,
  createMuted,
  createPager,
  createTable,
  updateChildren,
} from "./dom.js";
import type { Child } from "./dom.js";
import { formatTimestamp } from "./format.js";
import type { Field, Table } from "./reports.js";
import { createChooser, readRoute, saveParameters } from "./route.js";
import { createLiveSection } from "./section.js";

const maxCellLength = 2000;

type Row = Record<string, unknown>;

/** The result of _dashboard:listRows. */
interface Page {
  rows: Row[];
  continueCursor: string;
  isDone: boolean;
  /** Whether a row lies between this page and the target cursor. */
  hasGap: boolean;
}

/** Matches the strings that cannot be read, or typed in a filter, without the quotes and escapes of JSON. */
const needsQuotes = /^$|^[" ]| $|[^\S ]|\p{Cc}/u;

function renderCell(value: unknown): Child {
  if (value === undefined) return createMuted("–");
  if (value === null) return createMuted("null");
  const text = typeof value === "string" && !needsQuotes.test(value) ? value : JSON.stringify(value);
  const shown = text.length > maxCellLength ? `${text.slice(0, maxCellLength)}…` : text;
  return createElement("div", { className: "cell", tabIndex: -1 }, shown); // focus expands it
}

/** Returns JSON. A filter is a string if it is not JSON, or if it has no quotes and its field holds strings. */
function encodeFilter(field: Field | undefined, text: string): string {
  if ((field?.type === "string" || field?.type === "id") && !text.startsWith('"')) return JSON.stringify(text);
  try {
    JSON.parse(text);
    return text;
  } catch {
    return JSON.stringify(text);
  }
}

function createSelect(label: string, options: string[], selected: string | null): HTMLSelectElement {
  return createElement(
    "select",
    { ariaLabel: label },
    ...options.map((name) => new Option(name, name, false, name === selected)),
  );
}

function renderBrowser(table: Table, signal: AbortSignal): HTMLElement {
  const { parameters } = readRoute();
  const indexSelect = createSelect(
    "Index",
    table.indexes.map(({ name }) => name),
    parameters.get("index"),
  );
  const orderSelect = createSelect("Order", ["ascending", "descending"], parameters.get("order"));
  const [status, filters] = [createBox("badges"), createBox("filters")];
  const searchInput = createElement("input", { ariaLabel: "Search", value: parameters.get("search") ?? "" });
  const totals = createBox("badges");
  const getIndex = () => table.indexes[indexSelect.selectedIndex];
  const rows = createTable<Row>(
    table.fields.map(({ name, type, optional }) => ({
      title: createBox("stack", name, createMuted(optional ? `${type}, optional` : type)),
      isNumeric: type === "number" || type === "integer",
      render: (row) => renderCell(Object.hasOwn(row, name) ? row[name] : undefined),
    })),
    "No rows.",
  );
  // A deploy may have removed the index that the filters and cursors belong to.
  const getSaved = (name: string) => (parameters.get("index") === indexSelect.value ? parameters.getAll(name) : []);
  let cursors = getSaved("cursor"); // of each page after the first, up to the current one
  let page: Page | undefined;
  let targetCursor = ""; // after Previous, the start of the page that was shown
  const pager = createPager(
    () => selectPage(cursors.slice(0, -1), cursors.at(-1)),
    () => selectPage([...cursors, page?.continueCursor ?? ""]),
  );

  function createFilters(texts: string[]): void {
    const { fields = [], unique, arrayField, type, valueFields = [] } = getIndex() ?? {};
    orderSelect.hidden = type !== undefined;
    searchInput.hidden = type !== "geo" && type !== "search";
    searchInput.placeholder = type === "geo" ? `near ${valueFields.join(", ")}` : `search ${valueFields.join()}`;
    filters.replaceChildren(
      ...fields.map(({ name }, index) => {
        const placeholder = `${name} ${name === arrayField ? "contains" : "equals"}`;
        return createElement("input", { name, value: texts[index] ?? "", placeholder, ariaLabel: name });
      }),
      ...(unique || type ? [createMuted(type ?? "unique")] : []),
    );
  }

  /** Returns the filters in effect. An index can match only its leading fields, so each needs the one before it. */
  function collectFilters(): HTMLInputElement[] {
    const used: HTMLInputElement[] = [];
    filters.querySelectorAll("input").forEach((input, index) => {
      input.disabled = index > used.length;
      if (!input.disabled && input.value !== "") used.push(input);
    });
    return used;
  }

  function encodeArguments(): string {
    const equal = collectFilters().map((input, index) => encodeFilter(getIndex()?.fields[index], input.value));
    const descending = !orderSelect.hidden && orderSelect.value === "descending";
    const fields = {
      table: table.name,
      index: indexSelect.value,
      descending,
      cursor: cursors.at(-1) ?? "",
      targetCursor,
      search: searchInput.value,
    };
    return encodeObject(fields, "equal", `[${equal.join()}]`);
  }

  function showEvent({ value, timestamp = 0, error }: Reply): void {
    if (error) {
      page = undefined;
      rows.setRows([], createBanner(error.message));
    }
    const cells = value && getIndex()?.type === "aggregate" ? Object.entries((value as Page).rows[0] ?? {}) : [];
    if (value ?? error)
      updateChildren(
        totals,
        ...cells.map(([name, total]) => createBadge(`${name}: ${JSON.stringify(total)}`, "accent")),
      );
    if (cells.length > 0) {
      page = value as Page;
      rows.setRows([], "An aggregate index has totals, and no rows.");
    } else if (value) {
      const { hasGap, continueCursor } = value as Page;
      if (hasGap && !page) return selectPage([...cursors, continueCursor], targetCursor);
      const previousRows = page && new Set(page.rows.map((row) => JSON.stringify(row)));
      page = value as Page;
      rows.setRows(page.rows);
      page.rows.forEach((row, index) => previousRows?.has(JSON.stringify(row)) === false && rows.highlightRow(index));
    }
    updateChildren(status, ...(page ? [`as of ${formatTimestamp(timestamp)}`, createBadge("live", "success")] : []));
    showPager();
  }

  const showPager = () => pager.setState(`Page ${cursors.length + 1}`, cursors.length > 0, page?.isDone === false);

  function selectPage(pageCursors: string[], target = ""): void {
    [cursors, page, targetCursor] = [pageCursors, undefined, target];
    saveParameters([
      ["index", indexSelect.value],
      ["order", orderSelect.value],
      ...(searchInput.value === "" ? [] : [["search", searchInput.value]]),
      ...collectFilters().map((input) => ["equal", input.value]),
      ...cursors.map((cursor) => ["cursor", cursor]),
    ]);
    rows.setRows([], "Loading…");
    updateChildren(status);
    updateChildren(totals);
    showPager();
    section.restart();
  }

  createFilters(getSaved("equal"));
  showPager();
  const section = createLiveSection<Reply>(
    signal,
    (attemptSignal, ...callbacks) => readEvents("_dashboard:listRows", encodeArguments(), attemptSignal, ...callbacks),
    showEvent,
    rows.element,
  );
  indexSelect.onchange = () => {
    searchInput.value = "";
    createFilters([]);
    selectPage([]);
  };
  orderSelect.onchange = filters.oninput = searchInput.oninput = () => selectPage([]);
  const toolbar = createBox("toolbar", createMuted("Index"), indexSelect, orderSelect, searchInput, filters, totals);
  return createCard(table.name, status, toolbar, section.element, pager.element);
}

export function renderData(tables: Table[] | null, signal: AbortSignal): HTMLElement {
  if (!tables) return createBox("card empty", "There are no tables yet. Deploy an app with a schema.");
  return createChooser(
    tables,
    () => [],
    (table) => renderBrowser(table, signal),
  );
}
