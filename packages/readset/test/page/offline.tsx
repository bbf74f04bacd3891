import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useConnectionState, useMutation, usePendingMutations } from "readset/react";
import { api } from "../api";

const parameters = new URLSearchParams(location.search);
const [urls, id] = [parameters.getAll("url"), parameters.get("log")!];

const client = new ReadsetClient({
  urls,
  onRestoredOutcome: ({ functionName }, outcome) => {
    if (outcome instanceof Error) alert(`${functionName} failed: ${outcome.message}`);
  },
});

// An empty token stands for an identity provider that is unreachable.
const token = parameters.get("token");
if (token !== null) client.setAuth({ user: "ada", getToken: () => token || Promise.reject(new Error("offline")) });

function Outbox() {
  const pending = usePendingMutations(api.logs.append);
  return pending.map(({ id, args, isStored }) => (
    <p key={id}>
      {args.entry} is not saved yet{isStored ? "" : ": keep this page open"}
    </p>
  ));
}

function StorageWarning() {
  return <output>{useConnectionState().storageError?.message}</output>;
}

function AppendField() {
  const append = useMutation(api.logs.append);
  return <input onChange={(event) => void append({ id, entry: Number(event.target.value) })} />;
}

createRoot(document.getElementById("root")!).render(
  <ReadsetProvider client={client}>
    <AppendField />
    <Outbox />
    <StorageWarning />
  </ReadsetProvider>,
);
