// readset.js is the client, bundled so that this page needs no build step. With a bundler, import "readset/client".
// The client reconnects by itself. It stores each mutation in the browser and retries it until it has run, once.
import { ReadsetClient } from "./readset.js";

/* global document, location */

const REACTION_TIME_MS = 500;

const form = document.querySelector("form");
const board = document.querySelector("#board");
const truck = `truck-${Math.floor(Math.random() * 1000)}`;
/** The destinations of the loads that this page has claimed, by load id. */
const destinations = new Map();

// If another host serves this page, list the URLs of your servers here.
const client = new ReadsetClient({ urls: location.origin, onRestoredOutcome: showOutcome });
const subscription = client.subscribe("loads:board", {}, renderPage);
client.subscribeConnectionState(renderPage);
client.subscribePendingMutations(renderPage);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { destination, rate } = form.elements;
  sendMutation("loads:post", { destination: destination.value, rate: rate.valueAsNumber });
  form.reset();
});

function sendMutation(functionName, args) {
  const handleOutcome = (outcome) => showOutcome({ functionName, args }, outcome);
  client.mutate(functionName, args).then(handleOutcome, handleOutcome);
}

/** `outcome` is the reply to `call`, or an error. */
function showOutcome(call, outcome) {
  const message = document.createElement("p");
  message.textContent = describeOutcome(call, outcome);
  document.querySelector("#messages").prepend(message);
}

function describeOutcome(call, outcome) {
  if (outcome instanceof Error) {
    return `Could not ${outcome.code === "outcome_unknown" ? "confirm" : "save"} ${describeCall(call)}: ${outcome.message}`;
  }
  const destination = getDestination(call);
  if (call.functionName === "loads:post") return `Posted the load to ${destination}.`;
  return outcome.value
    ? `${call.args.truck} is going to ${destination}.`
    : `The load to ${destination} was already claimed.`;
}

function describeCall(call) {
  return `the ${call.functionName === "loads:post" ? "post" : "claim"} of the load to ${getDestination(call)}`;
}

function getDestination({ args }) {
  return args.destination ?? destinations.get(args.id) ?? "the destination that you chose";
}

function renderPage() {
  const { value: loads } = subscription.getState();
  const pending = client.getPendingMutations();
  setText(document, "#status", getStatus());
  setText(
    document,
    "#pending",
    pending.length > 0 ? `Not confirmed yet: ${pending.map(describeCall).join(", ")}.` : "",
  );
  board.ariaBusy = String(loads === undefined);
  renderRows(loads ?? [], pending);
}

function getStatus() {
  const connection = client.getConnectionState();
  const { value, error, isStale } = subscription.getState();
  if (connection.status !== "connected") return connection.error ? "Reconnecting" : "Connecting";
  if (error) return error.message;
  if (isStale) return "Delayed";
  return value === undefined ? "Loading" : "Live";
}

/** Updates the rows in place, since a replaced row would lose the keyboard focus and a click in progress. */
function renderRows(loads, pending) {
  for (const row of [...board.children]) if (!loads.some((load) => load._id === row.id)) row.remove();
  for (const [index, load] of loads.entries()) {
    const row = document.getElementById(load._id) ?? createRow(load._id);
    if (row !== board.children[index]) board.insertBefore(row, board.children[index]);
    const isPending = pending.some(({ args }) => args.id === load._id);
    setText(row, ".destination", load.destination);
    setText(row, ".rate", load.rate.toLocaleString("en-US", { style: "currency", currency: "USD" }));
    setText(row, "button", isPending ? "Claiming…" : "Claim");
    row.querySelector("button").disabled = isPending;
    blockPointerIfMoved(row);
  }
}

function createRow(id) {
  const row = document.querySelector("template").content.firstElementChild.cloneNode(true);
  row.id = id;
  row.querySelector("button").addEventListener("click", ({ detail: clickCount }) => {
    if (clickCount > 1) return; // the first click of this double-click may have removed another row
    destinations.set(id, row.querySelector(".destination").textContent);
    sendMutation("loads:claim", { id, truck });
  });
  return row;
}

/** A click on a row that has just moved was aimed at the row that was there before. */
function blockPointerIfMoved(row) {
  if (row.dataset.top === String(row.offsetTop)) return;
  row.dataset.top = row.offsetTop;
  row.querySelector("button").animate({ opacity: [0.3, 1], pointerEvents: ["none", "none"] }, REACTION_TIME_MS);
}

/** Leaves equal text alone, so that the user's selection stays. */
function setText(parent, selector, text) {
  const element = parent.querySelector(selector);
  if (element.textContent !== text) element.textContent = text;
}
