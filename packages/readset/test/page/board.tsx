import { StrictMode, useLayoutEffect, useState } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useMutation, usePendingMutations, useQueryState } from "readset/react";
import { api } from "../api";

const parameters = new URLSearchParams(location.search);
const urls = parameters.getAll("url");
const session = { userId: parameters.get("user")!, getJwt: () => parameters.get("token") };

const client = new ReadsetClient({
  urls,
  user: session.userId,
  getToken: session.getJwt,
  persistQueries: true,
});

function Board({ list }: { list: string }) {
  const { value, isStale } = useQueryState(api.tasks.list, { list }, { keepPreviousValue: true });
  return <p className={isStale ? "stale" : ""}>{value?.map((task) => task.id).join(", ")}</p>;
}

function App() {
  const [list, setList] = useState("board");
  const claim = useMutation(api.logs.append);
  useLayoutEffect(() => {
    const board = document.querySelector("p")!;
    const observer = new MutationObserver(() => console.log(`shown: ${board.textContent}`));
    observer.observe(board, { childList: true, characterData: true, subtree: true });
    return () => observer.disconnect();
  }, []);
  return (
    <>
      <input value={list} onChange={(event) => setList(event.target.value)} />
      <Board list={list} />
      <button onClick={() => void claim({ id: "claims", entry: 1 })}>Claim</button>
      <output>{usePendingMutations().filter(({ isStored }) => isStored).length} stored</output>
    </>
  );
}

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <ReadsetProvider client={client}>
      <App />
    </ReadsetProvider>
  </StrictMode>,
);
