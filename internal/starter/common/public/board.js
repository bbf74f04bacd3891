// This page uses the HTTP API, so it needs no build step. The package "readset" has a typed client
// that adds failover, safe retries and React hooks.

/* global document, EventSource, fetch */

const [status, form, message, board, template] = ["status", "post", "message", "board", "load"].map((id) =>
  document.getElementById(id),
);
const truck = `truck-${Math.floor(Math.random() * 1000)}`;

// The browser reconnects by itself, and resumes from the last result that it got.
const subscription = new EventSource("/v1/subscribe?function=loads:board");
subscription.addEventListener("result", (event) => {
  status.textContent = "Live";
  board.replaceChildren(...JSON.parse(event.data).value.map(renderLoad));
});
subscription.addEventListener("unchanged", () => (status.textContent = "Live"));
subscription.addEventListener("stale", () => (status.textContent = "Delayed"));
subscription.addEventListener("error", (event) => {
  if (event.data) status.textContent = JSON.parse(event.data).error.message;
  else status.textContent = subscription.readyState === EventSource.CLOSED ? "Disconnected" : "Reconnecting";
});

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { destination, rate } = form.elements;
  mutate("loads:post", { destination: destination.value, rate: rate.valueAsNumber }, () => form.reset());
});

function renderLoad(load) {
  const item = template.content.cloneNode(true);
  item.querySelector(".destination").textContent = load.destination;
  item.querySelector(".rate").textContent = load.rate.toLocaleString("en-US", { style: "currency", currency: "USD" });
  item.querySelector("button").addEventListener("click", () =>
    mutate("loads:claim", { id: load._id, truck }, (isClaimed) => {
      message.textContent = isClaimed ? `${truck} is going to ${load.destination}.` : "Another truck was faster.";
    }),
  );
  return item;
}

async function mutate(name, args, onSuccess) {
  message.textContent = "";
  try {
    const response = await fetch("/v1/mutation", {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ function: name, args }),
    });
    const { value, error } = await response.json();
    if (error) message.textContent = error.message;
    else onSuccess(value);
  } catch {
    message.textContent = "The connection failed. Check the board before you try again.";
  }
}
