import type { MouseEvent } from "react";
import type { PendingMutation } from "readset/client";
import { useConnectionState } from "readset/react";

const DOUBLE_CLICK_MS = 500;

let lastActionTime = -Infinity;

interface ActionButtonProps {
  label: string;
  /** What the action applies to, for screen readers. */
  subject: string;
  /** The mutation of an earlier click, while it has no answer. */
  pending: PendingMutation<unknown> | undefined;
  onAction: () => void;
}

/** A button in a live list. An action removes its row, so the second click of a double-click hits another row. */
export function ActionButton({ label, subject, pending, onAction }: ActionButtonProps) {
  const isConnected = useConnectionState().status === "connected";
  function handleClick({ detail: clickCount, timeStamp }: MouseEvent) {
    // Some touch screens count no clicks.
    if (clickCount > 1 || timeStamp - lastActionTime < DOUBLE_CLICK_MS) return;
    lastActionTime = timeStamp;
    onAction();
  }
  const text = pending ? (isConnected ? "Sending" : "Queued") : label;
  return (
    <button className="action" aria-label={`${text} ${subject}`} disabled={!!pending} onClick={handleClick}>
      {text}
    </button>
  );
}
