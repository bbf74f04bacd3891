import type { QueryState } from "readset/client";
import { useConnectionState } from "readset/react";

interface ConnectionStatusProps {
  /** Of the board. A server that cannot reach storage stays connected, but its results are not live. */
  state: QueryState<unknown>;
  serverUrls: string[];
  otherTabParameters: Record<string, string>;
}

export function ConnectionStatus(props: ConnectionStatusProps) {
  const { status, url, error, pendingMutationCount } = useConnectionState();
  const serverNumber = props.serverUrls.indexOf(url) + 1;
  const otherNumber = (serverNumber % props.serverUrls.length) + 1;
  const otherTab = new URLSearchParams({ server: String(otherNumber), ...props.otherTabParameters });
  const offlineText = pendingMutationCount > 0 ? `Offline, ${pendingMutationCount} queued` : "Reconnecting";
  const isLive = status === "connected" && props.state.value !== undefined && !props.state.isStale;
  const onlineText = `${isLive ? "Live" : "Waiting"} on server ${serverNumber}`;

  return (
    <div className="connection">
      <a href={`?${otherTab}`} target="_blank">
        Open a tab on server {otherNumber}
      </a>
      <span
        role="status"
        aria-label="Connection"
        className={isLive ? "pill live" : "pill"}
        title={error?.message ?? url}
      >
        {status === "connected" ? onlineText : error ? offlineText : "Connecting"}
      </span>
    </div>
  );
}
