import { useConnectionState } from "readset/react";

export function ConnectionStatus(props: { serverUrls: string[]; otherTabParameters: Record<string, string> }) {
  const { status, url, error, pendingMutationCount } = useConnectionState();
  const serverNumber = props.serverUrls.indexOf(url) + 1;
  const otherNumber = (serverNumber % props.serverUrls.length) + 1;
  const otherTab = new URLSearchParams({ server: String(otherNumber), ...props.otherTabParameters });
  const offlineText = pendingMutationCount > 0 ? `Offline, ${pendingMutationCount} queued` : "Reconnecting";

  return (
    <div className="connection">
      <a href={`?${otherTab}`} target="_blank">
        Open a tab on server {otherNumber}
      </a>
      <span role="status" aria-label="Connection" className={`pill ${status}`} title={error?.message ?? url}>
        {status === "connected" ? `Live on server ${serverNumber}` : error ? offlineText : "Connecting"}
      </span>
    </div>
  );
}
