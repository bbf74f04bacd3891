import { callFunction, createRequestId, describeError } from "./api.js";
import type { Reply } from "./api.js";
import { createBadge, createBox, createCard, createCode, createElement, createMuted } from "./dom.js";
import { formatDuration, formatTimestamp } from "./format.js";
import type { AppFunction } from "./reports.js";
import { createChooser } from "./route.js";

const retryAdvice =
  "The mutation may have committed. Run it again with the same arguments to find out: it commits at most once.";

const doubleClickIntervalMs = 500;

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

/** The errors that every attempt of a request gets. Any other, such as a refused token, says nothing of earlier attempts. */
const finalCodes = ["not_found", "invalid_arguments", "function_timeout", "limit_exceeded", "request_expired"];

const isFinalReply = ({ timestamp, error }: Reply): boolean =>
  Boolean(timestamp) || finalCodes.includes(error?.code ?? "");

function renderReply(
  callee: AppFunction,
  { value, timestamp, error }: Reply,
  seconds: number,
  isOutcomeKnown: boolean,
): HTMLElement {
  const note = createBox("badges", formatDuration(seconds));
  if (error) {
    note.append(createBadge(error.code, "failure"));
    const parts = [error.message, error.data === undefined ? "" : JSON.stringify(error.data, null, 2), error.detail];
    if (!isOutcomeKnown) parts.push(retryAdvice);
    return createCard("Error", note, createElement("pre", {}, parts.filter(Boolean).join("\n\n")));
  }
  const verb = callee.kind === "mutation" ? "committed" : "read";
  note.append(createBadge(timestamp ? `${verb} at ${formatTimestamp(timestamp)}` : "returned", "success"));
  return createCard("Result", note, createElement("pre", {}, JSON.stringify(value, null, 2)));
}

function renderRunner(callee: AppFunction): HTMLElement {
  if (callee.kind === "httpAction") {
    const request = callee.name.replace(/^http:(\w+) /, "$1 /http");
    return createCard(callee.name, createBadge("HTTP action", "warning"), createElement("pre", {}, request));
  }
  const draftKey = `arguments ${callee.name}`;
  const editor = createElement("textarea", {
    value: sessionStorage.getItem(draftKey) ?? formatTemplate(callee),
    rows: 8,
    spellcheck: false,
    ariaLabel: "Arguments",
  });
  const button = createElement("button", { className: "primary" }, `Run ${callee.kind}`);
  const output = createElement("div", { ariaLive: "polite" });

  const pendingPrefix = `request-id ${callee.name} `;

  /** A mutation keeps its request id until its outcome has been shown, so running it again cannot commit it twice. */
  async function runFunction(): Promise<HTMLElement> {
    const call = { function: callee.name };
    const pendingKey = pendingPrefix + JSON.stringify(JSON.parse(editor.value));
    const earlierId = sessionStorage.getItem(pendingKey);
    const requestId = earlierId ?? createRequestId();
    const isMutation = callee.kind === "mutation";
    if (isMutation) sessionStorage.setItem(pendingKey, requestId);
    const startTime = performance.now();
    const reply = await callFunction(
      callee.kind,
      callee.kind === "query" ? call : { ...call, requestId },
      editor.value,
    );
    const isOutcomeKnown = !isMutation || (earlierId ? isFinalReply(reply) : !reply.error?.retryable);
    if (isOutcomeKnown && output.isConnected) sessionStorage.removeItem(pendingKey);
    return renderReply(callee, reply, (performance.now() - startTime) / 1000, isOutcomeKnown);
  }

  for (const key of Object.keys(sessionStorage).filter((key) => key.startsWith(pendingPrefix))) {
    const text = `${key.slice(pendingPrefix.length)}\n\n${retryAdvice}`;
    output.append(createCard("Unanswered run", "", createElement("pre", {}, text)));
  }

  function renderFailure(error: unknown): HTMLElement {
    let advice = callee.kind === "mutation" ? retryAdvice : "";
    if (callee.kind === "action") advice = "The action may have had effects, or may still be running.";
    if (error instanceof SyntaxError) advice = "The arguments must be JSON.";
    return createCard("Error", "", createElement("pre", {}, `${describeError(error)}\n\n${advice}`.trim()));
  }

  // A run often ends before the second click of a double-click, or the repeat of a key that is held.
  // Not every touch screen counts clicks in event.detail.
  button.onclick = async (event) => {
    if (event.detail > 1) return;
    button.disabled = true;
    const interval = new Promise((resolve) => setTimeout(resolve, doubleClickIntervalMs));
    output.replaceChildren(createBox("card empty", "Running…"));
    output.replaceChildren(await runFunction().catch(renderFailure));
    await interval;
    button.disabled = false;
  };
  button.onkeydown = (event) => !event.repeat;
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) button.click();
  };
  editor.oninput = () => sessionStorage.setItem(draftKey, editor.value);
  const signature = (callee.arguments ?? []).map(
    ({ name, type, optional }) => `${name}${optional ? "?" : ""}: ${type}`,
  );
  const badges = createBox(
    "badges",
    callee.internal ? createBadge("internal", "neutral") : "",
    createBadge(callee.kind, callee.kind === "query" ? "accent" : "warning"),
  );
  const hint = `Runs as the admin, with no user identity${callee.kind === "query" ? "" : ", and writes to the live database"}.`;
  const card = createCard(
    callee.name,
    badges,
    createBox("toolbar", createMuted("Arguments"), createCode(signature.join(", ") || "none")),
    editor,
    createBox("toolbar", button, createMuted(hint)),
  );
  return createBox("rows", card, output);
}

export function renderFunctions(functions: AppFunction[] | null): HTMLElement {
  if (!functions) return createBox("card empty", "There are no functions yet. Deploy an app.");
  return createChooser(functions, ({ kind }) => [createMuted(kind)], renderRunner);
}
