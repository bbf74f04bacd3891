import { useState } from "react";
import { createRoot } from "react-dom/client";
import { ReadsetClient } from "readset/client";
import { ReadsetProvider, useAction } from "readset/react";
import { api } from "../api";

const parameters = new URLSearchParams(location.search);

function RelayButton() {
  const [text, setText] = useState("Relay");
  const relay = useAction(api.actions.relay);
  const onClick = () => void relay({ url: parameters.get("service")! }).then(({ value }) => setText(value));
  return <button onClick={onClick}>{text}</button>;
}

createRoot(document.getElementById("root")!).render(
  <ReadsetProvider client={new ReadsetClient({ urls: parameters.getAll("url") })}>
    <RelayButton />
  </ReadsetProvider>,
);
