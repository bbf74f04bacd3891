import { Activity, useEffect, useState } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, usePendingMutations, useQuery } from "readset/react";
import "../support/single-dial";

const client = new ReadsetClient({
  urls: new URLSearchParams(location.search).getAll("url"),
  user: "ada",
  getToken: () => "ada",
});
client.mutate("m:ofAda").catch(() => undefined);

function Profile() {
  const text = JSON.stringify([useQuery("m:viewer"), usePendingMutations().map(({ functionName }) => functionName)]);
  useEffect(() => console.log(text), [text]);
  return <p>{text}</p>;
}

function App() {
  const [isVisible, setIsVisible] = useState(true);
  return (
    <ReadsetProvider client={client}>
      <button onClick={() => setIsVisible(!isVisible)}>Toggle</button>
      <button onClick={() => client.setAuth({ user: "ben", getToken: () => "ben" })}>Switch</button>
      <Activity mode={isVisible ? "visible" : "hidden"}>
        <Profile />
      </Activity>
    </ReadsetProvider>
  );
}

createRoot(document.getElementById("root")!).render(<App />);
