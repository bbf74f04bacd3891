import type { ReactNode } from "react";
import type { QueryState } from "readset/client";

interface CardProps {
  title: string;
  subtitle?: string | undefined;
  state: QueryState<unknown>;
  children: ReactNode;
}

/** A panel that shows its query's loading state, error and staleness. */
export function Card({ title, subtitle, state, children }: CardProps) {
  return (
    <section className="card" aria-label={title} aria-busy={state.value === undefined && !state.error}>
      <header>
        <h2>{title}</h2>
        <span className="muted">{subtitle}</span>
        {state.isStale && <span className="badge warning">May be out of date</span>}
      </header>
      {state.error && <p className="placeholder failure">{state.error.message}</p>}
      {state.value === undefined ? !state.error && <p className="placeholder">Loading…</p> : children}
    </section>
  );
}
