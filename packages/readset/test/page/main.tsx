import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useMutation, usePaginatedQuery, useQuery } from "readset/react";
import { api } from "../api";

const client = new ReadsetClient({ urls: new URLSearchParams(location.search).getAll("url") });

function TaskList({ list }: { list: string }) {
  const tasks = useQuery(api.tasks.list, { list });
  const remove = useMutation(api.tasks.remove, {
    optimisticUpdate: (store, { id }) =>
      store.updateQuery(api.tasks.list, (current) => current.filter((task) => task.id !== id)),
  });
  return tasks?.map(({ id }) => (
    <button key={id} onClick={() => void remove({ id }).catch(console.error)}>
      Remove {id}
    </button>
  ));
}

function Archive() {
  const { results, status, loadMore } = usePaginatedQuery(api.tasks.page, { list: "archive" }, { initialNumItems: 2 });
  return (
    <section>
      <p>{results.map((task) => task.id).join(", ")}</p>
      {status === "CanLoadMore" && <button onClick={() => loadMore(2)}>More</button>}
    </section>
  );
}

createRoot(document.getElementById("root")!).render(
  <ReadsetProvider client={client}>
    <TaskList list="today" />
    <Archive />
  </ReadsetProvider>,
);
