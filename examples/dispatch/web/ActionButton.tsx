import { useLayoutEffect, useRef } from "react";
import type { PendingMutation } from "readset/client";
import { useConnectionState } from "readset/react";

const REACTION_TIME_MS = 500;

interface ActionButtonProps {
  label: string;
  /** What the action applies to, for screen readers. */
  subject: string;
  /** The mutation of an earlier click, while it has no answer. */
  pending: PendingMutation<unknown> | undefined;
  onAction: () => void;
}

/** A button in a live list, whose rows can move under the pointer at any time. */
export function ActionButton({ label, subject, pending, onAction }: ActionButtonProps) {
  const isConnected = useConnectionState().status === "connected";
  const button = useRef<HTMLButtonElement>(null);
  const previousTop = useRef(-Infinity);

  // A click on a button that has just moved was aimed at the button that was there before.
  useLayoutEffect(() => {
    const top = button.current!.getBoundingClientRect().top + scrollY;
    if (Math.abs(top - previousTop.current) < 1) return;
    previousTop.current = top;
    button.current!.animate({ opacity: [0.5, 1], pointerEvents: ["none", "none"] }, REACTION_TIME_MS);
  });

  // The list takes the focus of a button that leaves it. Another button would get a repeated key press.
  useLayoutEffect(() => {
    const element = button.current!;
    const list = element.closest<HTMLElement>("table, ol")!;
    return () => {
      if (document.activeElement !== element) return;
      list.tabIndex = -1;
      list.focus({ preventScroll: true });
    };
  }, []);

  const text = pending ? (isConnected ? "Sending" : "Queued") : label;
  return (
    <button
      ref={button}
      className="action"
      aria-label={`${text} ${subject}`}
      aria-disabled={!!pending} // `disabled` would drop the focus
      // The first click of a double-click may have removed another row.
      onClick={({ detail: clickCount }) => clickCount <= 1 && !pending && onAction()}
    >
      {text}
    </button>
  );
}
