// A child's effect calls its parent's mutation after each change of a prop that the optimistic update uses.

import { useEffect, useState } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useMutation } from "readset/react";
import "../support/single-dial";

function Marker({ thread, markRead }: { thread: number; markRead: (args: { thread: number }) => Promise<unknown> }) {
  useEffect(() => void markRead({ thread }), [markRead, thread]);
  return null;
}

function Thread() {
  const [thread, setThread] = useState(1);
  const markRead = useMutation("m:markRead", {
    optimisticUpdate: (_, args) => console.log(`call ${String(args["thread"])}, render ${thread}`),
  });
  return (
    <button onClick={() => setThread(thread + 1)}>
      Next <Marker thread={thread} markRead={markRead} />
    </button>
  );
}

const client = new ReadsetClient({ urls: new URLSearchParams(location.search).getAll("url") });
createRoot(document.getElementById("root")!).render(
  <ReadsetProvider client={client}>
    <Thread />
  </ReadsetProvider>,
);
