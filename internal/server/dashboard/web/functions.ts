import { callFunction, describeError } from "./api.js";
import type { Reply } from "./api.js";
import { createBadge, createBox, createCard, createCode, createElement, createMuted, createSidebar } from "./dom.js";
import { formatDuration, formatTimestamp } from "./format.js";
import type { AppFunction, AppReport } from "./reports.js";

const placeholders: Record<string, unknown> = {
  string: "",
  id: "",
  number: 0,
  integer: 0,
  boolean: false,
  array: [],
  record: {},
  object: {},
};

function formatTemplate(callee: AppFunction): string {
  const required = (callee.arguments ?? []).filter(({ optional }) => !optional);
  return JSON.stringify(
    Object.fromEntries(required.map(({ name, type }) => [name, placeholders[type] ?? null])),
    null,
    2,
  );
}

function renderReply(callee: AppFunction, { value, timestamp, error }: Reply, seconds: number): HTMLElement {
  const note = createBox("badges", formatDuration(seconds));
  if (error) {
    note.append(createBadge(error.code, "failure"));
    const parts = [error.message, error.data === undefined ? "" : JSON.stringify(error.data, null, 2), error.detail];
    return createCard("Error", note, createElement("pre", {}, parts.filter(Boolean).join("\n\n")));
  }
  const verb = callee.kind === "mutation" ? "committed" : "read";
  note.append(createBadge(`${verb} at ${formatTimestamp(timestamp ?? 0)}`, "success"));
  return createCard("Result", note, createElement("pre", {}, JSON.stringify(value, null, 2)));
}

function renderRunner(callee: AppFunction): HTMLElement {
  const editor = createElement("textarea", {
    value: formatTemplate(callee),
    rows: 8,
    spellcheck: false,
    ariaLabel: "Arguments",
  });
  const button = createElement("button", { className: "primary" }, `Run ${callee.kind}`);
  const output = createElement("div", { ariaLive: "polite" });

  async function runFunction(): Promise<void> {
    button.disabled = true;
    const startTime = performance.now();
    try {
      const reply = await callFunction(callee.kind, callee.name, JSON.parse(editor.value));
      output.replaceChildren(renderReply(callee, reply, (performance.now() - startTime) / 1000));
    } catch (error) {
      let advice = callee.kind === "mutation" ? " The mutation may have committed." : "";
      if (error instanceof SyntaxError) advice = ". The arguments must be JSON.";
      output.replaceChildren(createCard("Error", "", createElement("pre", {}, describeError(error) + advice)));
    }
    button.disabled = false;
  }

  button.onclick = () => void runFunction();
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) button.click();
  };
  const signature = (callee.arguments ?? []).map(
    ({ name, type, optional }) => `${name}${optional ? "?" : ""}: ${type}`,
  );
  const badges = createBox(
    "badges",
    callee.internal ? createBadge("internal", "neutral") : "",
    createBadge(callee.kind, callee.kind === "query" ? "accent" : "warning"),
  );
  const hint = `Runs as the admin, with no user identity${callee.kind === "mutation" ? ", and writes to the live database" : ""}.`;
  const card = createCard(
    callee.name,
    badges,
    createBox("toolbar", createMuted("Arguments"), createCode(signature.join(", ") || "none")),
    editor,
    createBox("toolbar", button, createMuted(hint)),
  );
  return createBox("rows", card, output);
}

export function renderFunctions(app: AppReport, selectedName: string): HTMLElement {
  const functions = app.functions ?? [];
  const selected = functions.find(({ name }) => name === selectedName) ?? functions[0];
  if (!selected) return createBox("card empty", "There are no functions yet. Deploy an app.");
  const links = functions.map(({ name, kind }) => ({
    href: `#functions/${encodeURIComponent(name)}`,
    isCurrent: name === selected.name,
    content: [name, createMuted(kind)],
  }));
  return createBox("split", createSidebar(links), renderRunner(selected));
}
