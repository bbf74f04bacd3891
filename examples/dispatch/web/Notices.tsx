import { useSyncExternalStore } from "react";
import { usePendingMutations } from "readset/react";
import { describeCall, dismissMessage, getMessages, subscribeMessages } from "./outcomes";

/** The outcomes of the user's actions, and the actions that have none yet. */
export function Notices() {
  const messages = useSyncExternalStore(subscribeMessages, getMessages);
  const pending = usePendingMutations();
  return (
    <div className="toasts">
      {pending.length > 0 && (
        <p role="status" aria-label="Pending actions" className="toast pending">
          Not confirmed yet: {pending.map(describeCall).join(", ")}.
        </p>
      )}
      {messages.map(({ id, tone, text }) => (
        <div key={id} className={`toast ${tone}`}>
          <p role="alert">{text}</p>
          {/* A success disappears by itself, so a click aimed at it could hit a Claim button below. */}
          {tone === "failure" && (
            <button aria-label="Dismiss" onClick={() => dismissMessage(id)}>
              ×
            </button>
          )}
        </div>
      ))}
    </div>
  );
}
