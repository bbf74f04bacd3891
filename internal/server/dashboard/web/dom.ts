// Every string becomes a text node, so rows, keys and error messages are never parsed as HTML.

export type Child = Node | string;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML">> = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Is replaceChildren, but keeps the nodes that have not changed, and with them what the user has selected. */
export function updateChildren(parent: Element, ...children: Child[]): void {
  children.forEach((child, index) => {
    const [old, node] = [parent.childNodes[index], typeof child === "string" ? new Text(child) : child];
    if (!old) parent.append(node);
    else if (!old.cloneNode().isEqualNode(node.cloneNode())) old.replaceWith(node);
    else if (old instanceof Element) updateChildren(old, ...node.childNodes);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

export const createBox = (className: string, ...children: Child[]) => createElement("div", { className }, ...children);

export const createCode = (text: string) => createElement("code", {}, text);

export const createMuted = (...children: Child[]) => createElement("span", { className: "muted" }, ...children);

export const createBanner = (...children: Child[]) =>
  createElement("p", { className: "banner", role: "alert" }, ...children);

export const createBadge = (text: string, tone: "success" | "warning" | "failure" | "accent" | "neutral") =>
  createElement("span", { className: `badge ${tone}` }, text);

export const createLine = (badge: HTMLElement, text: string) => createElement("p", { className: "line" }, badge, text);

export function createCard(title: string, note: Child, ...children: Child[]): HTMLElement {
  const header = createElement("header", {}, createElement("h2", {}, title), createMuted(note));
  return createElement("section", { className: "card" }, header, ...children);
}

export const createTile = (label: string, value: string, note: string) =>
  createBox("card tile", createMuted(label), createElement("strong", {}, value), createMuted(note));

export interface Column<Row> {
  title: Child;
  isNumeric?: boolean;
  render: (row: Row) => Child;
}

/** Returns a table and the function that replaces its rows. Its scroll position survives that. */
export function createTable<Row>(columns: Column<Row>[], emptyText: string) {
  const createCells = (tag: "th" | "td", getContent: (column: Column<Row>) => Child) =>
    columns.map((column) => createElement(tag, { className: column.isNumeric ? "numeric" : "" }, getContent(column)));
  const createNote = (text: Child) =>
    createElement("tr", {}, createElement("td", { className: "empty", colSpan: columns.length }, text));
  const head = createElement("thead", {}, createElement("tr", {}, ...createCells("th", (column) => column.title)));
  const body = createElement("tbody", {}, createNote("Loading…"));
  return {
    element: createBox("scroller", createElement("table", {}, head, body)),
    /** Shows note if there are no rows. */
    setRows(rows: Row[] | null, note: Child = emptyText): void {
      const elements = (rows ?? []).map((row) =>
        createElement("tr", {}, ...createCells("td", (column) => column.render(row))),
      );
      updateChildren(body, ...(elements.length > 0 ? elements : [createNote(note)]));
    },
    highlightRow(index: number): void {
      body.rows[index]?.animate({ background: ["var(--highlight)", "transparent"] }, 2000);
    },
  };
}

/** Unlike `disabled`, this lets `button` keep the focus. Its click handler must test `isDisabled`. */
export function setDisabled(button: HTMLButtonElement, value: boolean): void {
  button.ariaDisabled = String(value);
}

export const isDisabled = (button: HTMLButtonElement) => button.ariaDisabled === "true";

function createPagerButton(text: string, onClick: () => void): HTMLButtonElement {
  const button = createElement("button", { ariaDisabled: "true" }, text);
  button.onclick = () => {
    if (!isDisabled(button)) onClick();
  };
  return button;
}

export function createPager(onPrevious: () => void, onNext: () => void) {
  const previous = createPagerButton("Previous", onPrevious);
  const next = createPagerButton("Next", onNext);
  const label = createMuted();
  return {
    element: createBox("toolbar pager", label, previous, next),
    setState(text: string, hasPrevious: boolean, hasNext: boolean): void {
      updateChildren(label, text);
      setDisabled(previous, !hasPrevious);
      setDisabled(next, !hasNext);
    },
  };
}
