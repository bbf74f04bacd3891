import { Component, StrictMode, useState, type ReactNode } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useQuery } from "readset/react";
import { api } from "../api";

class ErrorBoundary extends Component<{ children: ReactNode }, { error?: Error }> {
  override state: { error?: Error } = {};

  static getDerivedStateFromError(error: Error) {
    return { error };
  }

  override render() {
    return this.state.error?.message ?? this.props.children;
  }
}

function TaskCount() {
  const [list, setList] = useState("skip");
  const tasks = useQuery(api.tasks.list, list === "skip" ? "skip" : { list });
  return (
    <>
      <input value={list} onChange={(event) => setList(event.target.value)} />
      <p>{`${list}: ${tasks?.length ?? "no value"}`}</p>
    </>
  );
}

const client = new ReadsetClient({ urls: new URLSearchParams(location.search).getAll("url") });
createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <ReadsetProvider client={client}>
      <ErrorBoundary>
        <TaskCount />
      </ErrorBoundary>
    </ReadsetProvider>
  </StrictMode>,
);
