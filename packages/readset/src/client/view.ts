import { callIsolated, ReadsetError, toError } from "./errors.js";
import type { OptimisticLayer } from "./optimistic.js";
import { getAbortReason } from "./platform.js";
import type { Snapshot, Stream } from "./stream.js";
import type { QueryState, Subscription } from "./types.js";

export const LOADING_STATE: QueryState<never> = Object.freeze({
  value: undefined,
  error: undefined,
  timestamp: 0,
  isStale: false,
  isOptimistic: false,
});

export function isShallowEqual<T extends object>(a: T, b: T): boolean {
  return (Object.keys(a) as (keyof T)[]).every((key) => Object.is(a[key], b[key]));
}

/** A stream with optimistic updates applied. Equal subscriptions share one view. */
export class View {
  state: QueryState<readonly unknown[]> = LOADING_STATE;
  readonly observers = new Set<{ refresh(): void; dropPreviousValue(): void; close(): void }>();
  /** What `state` shows. */
  snapshot: Snapshot | undefined;
  /** The optimistic updates that `state` shows. */
  layers: readonly OptimisticLayer[] = [];
  /** The stream had no snapshot to pin for a mutation in flight, so the mutation's update cannot be applied. */
  isMissingUpdate = false;
  /** If the stream has a newer snapshot than `snapshot`, when that one was pinned. */
  heldBackSince: number | undefined;
  /** The views that stay at an earlier snapshot of `stream`. */
  readonly frozenViews = new Set<View>();
  /** Runs when the lease of a replaced `snapshot` ends. */
  expiryTimer: ReturnType<typeof setTimeout> | undefined;
  /** What `state.value` was computed from. */
  #inputs: readonly unknown[] = [];

  constructor(readonly stream: Stream) {}

  /** Recomputes the state from the stream and all the client's layers, which are in the order of their mutations. */
  updateState(allLayers: readonly OptimisticLayer[]): void {
    const { stream } = this;
    const affecting = allLayers.filter((layer) => layer.affects(stream));
    const pinning = affecting.find((layer) => layer.pinnedSnapshots?.get(stream));
    const missing = affecting.filter(({ pinnedSnapshots }) => pinnedSnapshots && !pinnedSnapshots.get(stream));
    this.isMissingUpdate = missing.length > 0;
    const isHeldBack = this.isMissingUpdate && !this.snapshot && !missing.some(({ isOverdue }) => isOverdue);
    const snapshot = isHeldBack ? undefined : (pinning?.pinnedSnapshots?.get(stream) ?? stream.snapshot);
    const timestamp = snapshot?.timestamp ?? this.state.timestamp;
    const layers = affecting.filter((layer) => timestamp < layer.commitTimestamp && !missing.includes(layer));
    const error = stream.failure ?? snapshot?.thrown;
    const value = this.#computeValue(error ? undefined : snapshot, layers);
    const isStale =
      stream.isStaleAt(snapshot?.timestamp) ||
      (this.isMissingUpdate && !isHeldBack) ||
      (snapshot !== stream.snapshot && pinning?.isOverdue === true);
    this.snapshot = snapshot;
    this.layers = layers;
    this.heldBackSince = snapshot === stream.snapshot ? undefined : pinning?.pinnedAt;
    this.state = { value, error, timestamp, isStale, isOptimistic: value !== undefined && layers.length > 0 };
  }

  #computeValue(snapshot: Snapshot | undefined, layers: OptimisticLayer[]): readonly unknown[] | undefined {
    const inputs = [snapshot?.values, ...layers];
    if (inputs.length === this.#inputs.length && isShallowEqual(inputs, this.#inputs)) return this.state.value;
    this.#inputs = inputs;
    return snapshot?.values && this.applyLayers(snapshot.values, layers);
  }

  applyLayers(values: readonly unknown[], layers: readonly OptimisticLayer[]): readonly unknown[] {
    return values.map((value, index) =>
      layers.reduce((updated, layer) => layer.apply(updated, this.stream.calls[index]!), value),
    );
  }
}

/** Delivers states to one listener, and to callers that wait for a timestamp. */
export abstract class Observer<State extends { timestamp: number }> implements Subscription<State> {
  isClosed = false;
  /** Names the kind and the functions of the subscription. */
  shape = "";
  #deliveredState: State | undefined;
  /** A caller of `getState` has seen another state than `#deliveredState`, as during a lapse of the lease that has since ended. */
  #hasUndeliveredRead = false;
  /** Its result replaces the state until that has loaded. */
  #readPreviousState: (() => State) | undefined;
  readonly #waiters = new Set<() => void>();

  constructor(private readonly listener: (state: State) => void) {}

  getState(): State {
    const state = this.#computeState();
    this.#hasUndeliveredRead ||= this.#deliveredState !== undefined && !isShallowEqual(state, this.#deliveredState);
    return state;
  }

  #computeState(): State {
    const state = this.getOwnState();
    if (!this.isLoading()) this.#readPreviousState = undefined;
    return this.#readPreviousState?.() ?? state;
  }

  /** Returns what a subscription that replaces this one shows while it loads, or undefined if this one shows no value. */
  getStateToKeep(): State | undefined {
    return this.#getReaderToKeep()?.();
  }

  keepValueOf(previous: Observer<State> | undefined): void {
    this.#readPreviousState = previous && previous.#getReaderToKeep();
  }

  #getReaderToKeep(): (() => State) | undefined {
    return this.isLoading() ? this.#readPreviousState : this.createPreviousStateReader();
  }

  /** Follows a change of the user. */
  dropPreviousValue(): void {
    this.#readPreviousState = undefined;
  }

  protected abstract getOwnState(): State;
  /** The reader returns the own value as a previous value, without the updates of mutations that have since failed. */
  abstract createPreviousStateReader(): (() => State) | undefined;
  /** Asks the server for a label of `timestamp` or later. */
  abstract requestTimestamp(timestamp: number): void;
  /** Returns the error with which the server ended the subscription for good. */
  abstract getFinalError(): ReadsetError | undefined;
  /** Reports whether the own state has neither a value nor an error. Its timestamp is then that of an earlier state. */
  protected abstract isLoading(): boolean;
  protected abstract release(): void;

  /** Calls the listener if the state differs from `initialState`, from the last that it saw, or from one that was read since. */
  protected deliverState(initialState: State): void {
    const state = this.#computeState();
    const hasChanged = this.#hasUndeliveredRead || !isShallowEqual(state, this.#deliveredState ?? initialState);
    if (!this.isClosed && hasChanged) {
      this.#hasUndeliveredRead = false;
      this.#deliveredState = state;
      callIsolated(() => this.listener(state));
    }
    for (const check of this.#waiters) check();
  }

  waitForTimestamp(timestamp: number, { signal }: { signal?: AbortSignal } = {}): Promise<State> {
    return new Promise((resolve, reject) => {
      if (!Number.isSafeInteger(timestamp)) throw new TypeError(`timestamp must be an integer, got ${timestamp}`);
      const check = () => {
        const error = this.isClosed ? new ReadsetError("closed", "the subscription is closed") : this.getFinalError();
        if (signal?.aborted) reject(toError(getAbortReason(signal)));
        else if (error) reject(error);
        else if (this.getState().timestamp >= timestamp && !this.isLoading()) resolve(this.getState());
        else return;
        this.#waiters.delete(check);
        signal?.removeEventListener("abort", check);
      };
      this.#waiters.add(check);
      signal?.addEventListener("abort", check);
      check();
      if (this.#waiters.has(check)) this.requestTimestamp(timestamp);
    });
  }

  close(): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.release();
    for (const check of this.#waiters) check();
  }
}

/**
 * A caller's subscription to a view. `select` builds the caller's value from the values of the view's calls.
 *
 * A snapshot below `requiredGeneration` may lack a commit that was acknowledged before the caller subscribed. It is shown
 * only if a newer one is delayed, and then as stale.
 */
export class ViewObserver<Value> extends Observer<QueryState<Value>> {
  #viewState: View["state"] = LOADING_STATE;
  #state: QueryState<Value> = LOADING_STATE;

  constructor(
    readonly view: View,
    private readonly requiredGeneration: number,
    readonly select: (values: readonly unknown[]) => Value,
    listener: (state: QueryState<Value>) => void,
    private readonly closeView: () => void,
  ) {
    super(listener);
    view.observers.add(this);
    // The view may have a result already. The listener must not run before the caller holds the subscription.
    queueMicrotask(() => this.refresh());
  }

  createPreviousStateReader(): (() => QueryState<Value>) | undefined {
    const [{ value, isOptimistic }, values] = [this.getOwnState(), this.view.snapshot?.values];
    if (value === undefined || !values) return undefined;
    let { layers } = this.view;
    let state: QueryState<Value> = { ...LOADING_STATE, value, isOptimistic, isStale: true, isPreviousValue: true };
    return () => {
      if (!layers.some(({ hasFailed }) => hasFailed)) return state;
      layers = layers.filter(({ hasFailed }) => !hasFailed);
      return (state = {
        ...state,
        value: this.select(this.view.applyLayers(values, layers)),
        isOptimistic: layers.length > 0,
      });
    };
  }

  protected getOwnState(): QueryState<Value> {
    const state = this.#getViewState();
    if (!isShallowEqual(state, this.#viewState)) {
      const value = state.value === this.#viewState.value ? this.#state.value : state.value && this.select(state.value);
      this.#state = { ...state, value };
      this.#viewState = state;
    }
    return this.#state;
  }

  /** Returns another observer of the same view, which stays open if this one closes. */
  createSibling(listener: (state: QueryState<Value>) => void): ViewObserver<Value> {
    return new ViewObserver(this.view, this.requiredGeneration, this.select, listener, this.closeView);
  }

  refresh(): void {
    this.deliverState(LOADING_STATE);
  }

  requestTimestamp(timestamp: number): void {
    this.view.stream.requestTimestamp(timestamp);
  }

  getFinalError(): ReadsetError | undefined {
    return this.view.stream.isEnded ? this.view.stream.failure : undefined;
  }

  /** Reports whether a server has answered for this subscription, with a timestamp from after it opened. */
  hasFreshSnapshot(): boolean {
    return (this.view.snapshot?.generation ?? -Infinity) >= this.requiredGeneration;
  }

  /** Reports whether the state has an unlabeled error, or else a value or thrown error labeled `timestamp` or later. */
  hasOutcomeAt(timestamp: number): boolean {
    const { stream, state } = this.view;
    return stream.failure !== undefined || (!this.isLoading() && state.timestamp >= timestamp);
  }

  protected isLoading(): boolean {
    const { value, error } = this.getOwnState();
    return value === undefined && error === undefined;
  }

  #getViewState(): View["state"] {
    const { snapshot, stream } = this.view;
    const state = snapshot && stream.hasExpired(snapshot) ? { ...this.view.state, isStale: true } : this.view.state;
    if (!snapshot || snapshot.generation >= this.requiredGeneration) return state;
    const isDelayed = state.isStale || stream.isRenewalDelayed || this.#viewState.isStale;
    return isDelayed ? { ...state, isStale: true } : { ...LOADING_STATE, timestamp: this.#viewState.timestamp };
  }

  protected release(): void {
    this.view.observers.delete(this);
    if (this.view.observers.size === 0) this.closeView();
  }
}
