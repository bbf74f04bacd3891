import { useEffect, useState, type ReactNode } from "react";

const TOAST_DURATION_MS = 5000;

export type ShowToast = (tone: "success" | "failure", text: string) => void;

/** Returns the element of a short-lived message, and the function that shows one. */
export function useToast(): [ReactNode, ShowToast] {
  const [toast, setToast] = useState<{ tone: string; text: string }>();
  useEffect(() => {
    const timer = setTimeout(() => setToast(undefined), TOAST_DURATION_MS);
    return () => clearTimeout(timer);
  }, [toast]);
  const element = toast && (
    <p role="alert" className={`toast ${toast.tone}`}>
      {toast.text}
    </p>
  );
  return [element, (tone, text) => setToast({ tone, text })];
}
