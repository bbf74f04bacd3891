// What a page shows is in the URL, as #page/name?parameters, and so survives a reload.

import { createBox, createElement } from "./dom.js";
import type { Child } from "./dom.js";

/** Unlike decodeURIComponent, it accepts any text. */
const decodeName = (text: string) => new URLSearchParams(`name=${text}`).get("name") ?? "";

export function readRoute() {
  const [, page = "", name = "", parameters] = /^#?([^/?]*)\/?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  return { page, name: decodeName(name), parameters: new URLSearchParams(parameters) };
}

/** Adds no entry to the history. */
export function saveParameters(parameters: string[][]): void {
  history.replaceState(null, "", `${location.hash.split("?")[0]}?${new URLSearchParams(parameters).toString()}`);
}

/** Returns a list of links to items, beside the item that the URL names, or else the first. */
export function createChooser<Item extends { name: string }>(
  items: Item[],
  describe: (item: Item) => Child[],
  render: (item: Item) => HTMLElement,
): HTMLElement {
  const { page, name } = readRoute();
  const selected = name ? items.find((item) => item.name === name) : items[0];
  const getLink = (item: Item) => `#${page}/${encodeURIComponent(item.name)}`;
  // A deploy must not change which item the page shows.
  if (selected && !name) history.replaceState(null, "", getLink(selected));
  const links = items.map((item) =>
    createElement(
      "a",
      { href: getLink(item), ariaCurrent: item === selected ? "page" : null },
      item.name,
      ...describe(item),
    ),
  );
  requestAnimationFrame(() => links.find((link) => link.ariaCurrent)?.scrollIntoView({ block: "nearest" }));
  const content = selected ? render(selected) : createBox("card empty", `The deployed app has no ${name}.`);
  return createBox("split", createElement("nav", { className: "card sidebar" }, ...links), content);
}
