// readset.js is the client, bundled so that this page needs no build step. With a bundler, import "readset/client".
// The client reconnects by itself. It stores each mutation in the browser and retries it until it has run, once.
import { ReadsetClient } from "./readset.js";

/* global document, location */

const MAX_MESSAGE_COUNT = 5;
const DOUBLE_CLICK_MS = 500;

const [status, form, messages, board, template] = ["status", "post", "messages", "board", "load"].map((id) =>
  document.getElementById(id),
);
const truck = `truck-${Math.floor(Math.random() * 1000)}`;
/** Of the loads that this page has claimed, by id. */
const destinations = new Map();
let shownLoads;
let lastClaimTime = -Infinity;

// If another host serves this page, list the URLs of your servers here.
const client = new ReadsetClient({ urls: location.origin, onRestoredOutcome: showOutcome });

const subscription = client.subscribe("loads:board", {}, ({ value, error, isStale }) => {
  const isConnected = client.getConnectionState().status === "connected";
  status.textContent = error?.message ?? (isStale ? (isConnected ? "Delayed" : "Reconnecting") : "Live");
  if (value !== shownLoads) renderBoard();
});
client.subscribePendingMutations(renderBoard);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { destination, rate } = form.elements;
  mutate("loads:post", { destination: destination.value, rate: rate.valueAsNumber });
  form.reset();
});

function mutate(functionName, args) {
  const show = (outcome) => showOutcome({ functionName, args }, outcome);
  client.mutate(functionName, args).then(show, show);
}

/** `outcome` is the mutation's reply or an error. */
function showOutcome({ functionName, args }, outcome) {
  const isClaim = functionName === "loads:claim";
  if (outcome instanceof Error) {
    const action = isClaim ? `The claim for ${args.truck}` : `The post to "${args.destination}"`;
    showMessage(`${action} ${outcome.code === "outcome_unknown" ? "is not confirmed" : "failed"}: ${outcome.message}`);
  } else if (isClaim) {
    const name = destinations.get(args.id) ?? "the destination that you chose";
    showMessage(outcome.value ? `${args.truck} is going to ${name}.` : `Another truck took the load to ${name}.`);
  }
}

function showMessage(text) {
  messages.prepend(Object.assign(document.createElement("p"), { textContent: text }));
  messages.children[MAX_MESSAGE_COUNT]?.remove();
}

function renderBoard() {
  shownLoads = subscription.getState().value;
  const pending = client.getPendingMutations();
  const posts = pending.filter(({ functionName }) => functionName === "loads:post");
  const claimedIds = pending.map(({ args }) => args.id);
  board.setAttribute("aria-busy", shownLoads === undefined);
  board.replaceChildren(
    ...(shownLoads ?? []).map((load) => renderLoad(load, claimedIds.includes(load._id) && "Claiming…")),
    ...posts.map(({ args }) => renderLoad(args, "Posting…")),
  );
}

function renderLoad(load, pendingText) {
  const item = template.content.cloneNode(true);
  item.querySelector(".destination").textContent = load.destination;
  item.querySelector(".rate").textContent = load.rate.toLocaleString("en-US", { style: "currency", currency: "USD" });
  const button = item.querySelector("button");
  if (pendingText) Object.assign(button, { textContent: pendingText, disabled: true });
  button.addEventListener("click", ({ detail: clickCount, timeStamp }) => {
    // A claim removes its row, so the second click of a double-click hits another load.
    if (clickCount > 1 || timeStamp - lastClaimTime < DOUBLE_CLICK_MS) return;
    lastClaimTime = timeStamp;
    destinations.set(load._id, load.destination);
    mutate("loads:claim", { id: load._id, truck });
  });
  return item;
}
