import { callIsolated } from "./errors.js";
import type { Identity } from "./identity.js";
import type { Call } from "./protocol.js";
import type { Snapshot, Stream } from "./stream.js";
import { getFunctionName, type ArgsOf, type QueryReference, type ResultOf } from "./types.js";

export interface OptimisticStore {
  /**
   * Changes what every subscription to `query` shows, until it includes the mutation or the mutation fails. `update`
   * runs again on each new value from the server. It must return a new value, and leave its argument unmodified.
   */
  updateQuery<Query extends QueryReference>(
    query: Query,
    update: (value: ResultOf<Query>, args: ArgsOf<Query>) => ResultOf<Query>,
  ): void;
}

type Update = (value: unknown, args: unknown) => unknown;

/**
 * The optimistic updates of one mutation.
 *
 * An update must apply exactly to the snapshots that lack the commit. Before the mutation is sent, that is all of them,
 * and after the reply, those labeled below its timestamp. In between, a new snapshot may or may not include the commit,
 * so each affected subscription stays at the snapshot that it had when the mutation was sent. With several in
 * flight, that of the oldest lacks them all.
 */
export class OptimisticLayer {
  /** Set from the first send until the reply. */
  pinnedSnapshots: Map<Stream, Snapshot | undefined> | undefined;
  /** When they were pinned, by `performance.now`. */
  pinnedAt = 0;
  /** The reply is so late that pinned subscriptions count as stale. */
  isOverdue = false;
  overdueTimer: ReturnType<typeof setTimeout> | undefined;
  commitTimestamp = Infinity;
  readonly #updates: { functionName: string; update: Update }[] = [];

  constructor(
    readonly identity: Identity,
    describe: (store: OptimisticStore) => void,
  ) {
    describe({
      updateQuery: (query, update) => {
        this.#updates.push({ functionName: getFunctionName(query), update: update as Update });
      },
    });
  }

  get hasFailed(): boolean {
    return this.commitTimestamp === 0;
  }

  affects(stream: Stream): boolean {
    return stream.calls.some((call) => this.#updates.some(({ functionName }) => functionName === call.function));
  }

  apply(value: unknown, call: Call): unknown {
    for (const { functionName, update } of this.#updates) {
      if (functionName === call.function) callIsolated(() => (value = update(value, call.args)));
    }
    return value;
  }
}
