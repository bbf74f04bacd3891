import { callFunction, createRequestId, describeError, requestIdPrefix } from "./api.js";
import type { Reply } from "./api.js";
import {
  createBadge,
  createBox,
  createCard,
  createCode,
  createElement,
  createMuted,
  isDisabled,
  setDisabled,
} from "./dom.js";
import { formatDuration, formatTimestamp } from "./format.js";
import type { AppFunction } from "./reports.js";
import { createChooser } from "./route.js";

/** The request id is stored only in this tab, for this server's address. */
const formatRetryAdvice = (subject: string, requestId: string) =>
  `${subject} may have committed. Run it again in this tab with the same arguments to find out: it commits at most once. ` +
  `In another tab or on another server, first enter the request id ${requestId}.`;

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

/** Gives equal values the same text, whatever the order of their members. */
function normalizeJson(json: string): string {
  return JSON.stringify(JSON.parse(json), (_, value: unknown) =>
    value && typeof value === "object" && !Array.isArray(value)
      ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)))
      : value,
  );
}

function renderFailure(error: unknown, advice: string): HTMLElement {
  return createCard("Error", "", createElement("pre", {}, `${describeError(error)}\n\n${advice}`.trim()));
}

function renderReply(
  callee: AppFunction,
  { value, timestamp, error }: Reply,
  seconds: number,
  advice: string,
): HTMLElement {
  const note = createBox("badges", formatDuration(seconds));
  if (error) {
    note.append(createBadge(error.code, "failure"));
    const parts = [error.message, error.data === undefined ? "" : JSON.stringify(error.data, null, 2), error.detail];
    return createCard("Error", note, createElement("pre", {}, [...parts, advice].filter(Boolean).join("\n\n")));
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

  const idInput = createElement("input", {
    ariaLabel: "Request id",
    placeholder: "Request id of an unanswered run",
    size: 36,
  });

  /** The rest of a key is the JSON of the arguments, as it was first sent. */
  const pendingPrefix = `${requestIdPrefix}${callee.name} `;
  const listPendingKeys = () => Object.keys(sessionStorage).filter((key) => key.startsWith(pendingPrefix));

  /** A mutation keeps its request id until its outcome has been shown, so running it again cannot commit it twice. */
  async function runMutation(argumentsJson: string): Promise<HTMLElement> {
    const normalJson = normalizeJson(argumentsJson);
    const earlierKey = listPendingKeys().find((key) => normalizeJson(key.slice(pendingPrefix.length)) === normalJson);
    const pendingKey = earlierKey ?? pendingPrefix + argumentsJson;
    const earlierId = idInput.value.trim() || sessionStorage.getItem(pendingKey);
    const requestId = earlierId ?? createRequestId();
    if (!earlierId) sessionStorage.setItem(pendingKey, requestId);
    const advice = formatRetryAdvice("The mutation", requestId);
    return runCall({ requestId }, pendingKey.slice(pendingPrefix.length), advice, (reply) => {
      if (reply.error?.code === "outcome_unknown") return advice;
      if (!isFinalReply(reply)) {
        const subject = earlierId
          ? "An earlier attempt"
          : "A browser repeats a request whose connection breaks, so an earlier attempt";
        return `That applies to this attempt. ${formatRetryAdvice(subject, requestId)}`;
      }
      if (output.isConnected && sessionStorage.getItem(pendingKey) === requestId) sessionStorage.removeItem(pendingKey);
      idInput.value = "";
      return "";
    });
  }

  /** It shows `failureAdvice` if there is no reply, and the result of `handleReply` below an error. */
  async function runCall(
    fields: { requestId?: string },
    argumentsJson: string,
    failureAdvice = "",
    handleReply: (reply: Reply) => string = () => "",
  ): Promise<HTMLElement> {
    const startTime = performance.now();
    try {
      const reply = await callFunction(callee.kind, { function: callee.name, ...fields }, argumentsJson);
      return renderReply(callee, reply, (performance.now() - startTime) / 1000, handleReply(reply));
    } catch (error) {
      return renderFailure(error, failureAdvice);
    }
  }

  async function runFunction(): Promise<HTMLElement> {
    JSON.parse(editor.value);
    if (callee.kind === "mutation") return runMutation(editor.value);
    if (callee.kind === "query") return runCall({}, editor.value);
    return runCall(
      { requestId: createRequestId() },
      editor.value,
      "The action may have had effects, or may still be running.",
    );
  }

  for (const key of listPendingKeys()) {
    const text = `${key.slice(pendingPrefix.length)}\n\n${formatRetryAdvice("The mutation", sessionStorage.getItem(key)!)}`;
    output.append(createCard("Unanswered run", "", createElement("pre", {}, text)));
  }

  // A run often ends before the second click of a double-click, or the repeat of a key that is held.
  // Not every touch screen counts clicks in event.detail.
  button.onclick = async (event) => {
    if (event.detail > 1 || isDisabled(button)) return;
    setDisabled(button, true);
    const interval = new Promise((resolve) => setTimeout(resolve, doubleClickIntervalMs));
    output.replaceChildren(createBox("card empty", "Running…"));
    output.replaceChildren(
      await runFunction().catch((error: unknown) =>
        renderFailure(error, error instanceof SyntaxError ? "The arguments must be JSON." : ""),
      ),
    );
    await interval;
    setDisabled(button, false);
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
    createBox("toolbar", button, callee.kind === "mutation" ? idInput : "", createMuted(hint)),
  );
  return createBox("rows", card, output);
}

export function renderFunctions(functions: AppFunction[] | null): HTMLElement {
  if (!functions) return createBox("card empty", "There are no functions yet. Deploy an app.");
  return createChooser(functions, ({ kind }) => [createMuted(kind)], renderRunner);
}
