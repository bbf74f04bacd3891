import type { Connection } from "./connection.js";
import { ReadsetError } from "./errors.js";
import { isSameUser, type Identity } from "./identity.js";
import type { OptimisticLayer } from "./optimistic.js";
import { copyCalls, MAX_GROUP_SIZE, MAX_MIN_INTERVAL_MS, type AddressedLine, type Call } from "./protocol.js";
import type { ResultStore } from "./result-store.js";
import { Stream } from "./stream.js";
import type { QueryState, SubscribeOptions } from "./types.js";
import { View, ViewObserver } from "./view.js";

/** A subscription that is pinned for longer is stale. The server allows one that cannot advance the same time. */
const MAX_PINNED_MS = 1500;
/** A frozen subscription is stale this long after its source has changed, since the server may have used the time above. */
const MAX_SUPERSEDED_MS = 400;
/**
 * While the lease has lapsed, listeners are called after this time, in which buffered messages can renew it and replace
 * late updates. Slow listeners thus catch up, and cannot cause the next lapse.
 */
const LAPSE_NOTIFICATION_DELAY_MS = 20;

/** What a paginated list knows of the subscription that replaces its last. */
export interface ListPosition {
  /** The last label of the replaced subscription. */
  resumeTimestamp?: number;
  /** Set if the list has more than its first page. It is the call with which the list starts. */
  firstPageCall?: Call | undefined;
}

/** The open subscriptions of a client, and the optimistic layers over them. */
export class SubscriptionRegistry {
  readonly #viewsByKey = new Map<string, View>();
  readonly #viewsByStream = new Map<Stream, View>();
  readonly #streamsById = new Map<number, Stream>();
  /** A connection or an attempt has failed, and none has succeeded since. */
  #isOffline = false;
  /** In the order of their mutations. */
  #layers: OptimisticLayer[] = [];
  #notificationTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly connection: Connection,
    private readonly allocateId: () => number,
    private readonly results: ResultStore | undefined,
  ) {}

  subscribe<Value>(
    requestedCalls: Call[],
    select: (values: readonly unknown[]) => Value,
    listener: (state: QueryState<Value>) => void,
    { minIntervalMs = 0 }: SubscribeOptions,
    { resumeTimestamp = 0, firstPageCall }: ListPosition = {},
  ): ViewObserver<Value> {
    if (requestedCalls.length < 1 || requestedCalls.length > MAX_GROUP_SIZE) {
      const message = `a group has ${requestedCalls.length} queries; expected 1 to ${MAX_GROUP_SIZE}`;
      throw new ReadsetError("invalid_request", message);
    }
    if (!Number.isInteger(minIntervalMs) || minIntervalMs < 0 || minIntervalMs > MAX_MIN_INTERVAL_MS) {
      throw new RangeError(`minIntervalMs must be an integer from 0 to ${MAX_MIN_INTERVAL_MS}, got ${minIntervalMs}`);
    }
    const calls = copyCalls(requestedCalls);
    const key = JSON.stringify([calls, minIntervalMs, firstPageCall]);
    const view =
      this.#viewsByKey.get(key) ??
      new View(new Stream(calls, this.connection, this.allocateId, this.#streamsById, minIntervalMs, firstPageCall));
    if (!this.#viewsByKey.has(key)) this.#restoreResult(view);
    this.#viewsByKey.set(key, view);
    this.#addView(view, this.#isOffline);
    return new ViewObserver(view, view.stream.requestFreshSnapshot(resumeTimestamp), select, listener, () => {
      this.#viewsByKey.delete(key);
      this.#removeView(view);
    });
  }

  /**
   * Returns a subscription that stays at the snapshot of `source`, but follows optimistic updates and becomes stale.
   * It keeps the stream of `source` open, since only the server knows for how long that has been unable to advance.
   */
  freezeSubscription<Value>(source: ViewObserver<Value>, listener: () => void): ViewObserver<Value> {
    const { stream, snapshot, heldBackSince = performance.now() } = source.view;
    const view = new View(stream.createFrozenCopy(snapshot!));
    view.snapshot = snapshot;
    for (const { pinnedSnapshots } of this.#layers) {
      if (pinnedSnapshots?.get(stream)) pinnedSnapshots.set(view.stream, snapshot);
    }
    this.#addView(view, source.getState().isStale);
    source.view.frozenViews.add(view);
    this.#scheduleExpiry(view);
    const staleDelayMs = Math.max(0, heldBackSince + MAX_PINNED_MS - performance.now());
    const markStale = () => {
      view.stream.markStale();
      this.#refreshViews([view]);
    };
    const staleTimer = setTimeout(markStale, staleDelayMs);
    let supersededTimer: ReturnType<typeof setTimeout> | undefined;
    const sourceObserver = source.createSibling(({ isStale }) => {
      if (isStale) markStale();
      if (source.view.snapshot?.values !== snapshot?.values)
        supersededTimer ??= setTimeout(markStale, MAX_SUPERSEDED_MS);
    });
    return new ViewObserver(view, 0, source.select, listener, () => {
      clearTimeout(staleTimer);
      clearTimeout(supersededTimer);
      source.view.frozenViews.delete(view);
      sourceObserver.close();
      this.#removeView(view);
    });
  }

  handleLine(line: AddressedLine, text: string): void {
    const stream = this.#streamsById.get(line.id);
    if (!stream) return;
    stream.handleLine(line, text);
    if (line.timestamp !== undefined || stream.failure) this.results?.recordChange(stream);
    const view = this.#viewsByStream.get(stream)!;
    if (!this.connection.isLapsed) return this.#refreshViews([view, ...view.frozenViews]);
    view.updateState(this.#layers);
    this.#scheduleNotification();
  }

  handleLeaseChange(): void {
    if (this.connection.isLapsed) return this.#scheduleNotification();
    clearTimeout(this.#notificationTimer);
    this.#notificationTimer = undefined;
    this.#refreshViews([...this.#viewsByStream.values()]);
  }

  handleConnect(): void {
    this.#isOffline = false;
    for (const stream of this.#viewsByStream.keys()) stream.sendSubscribe();
  }

  /** It calls no listener, so `notifyObservers` must follow. */
  handleDisconnect(isFailure: boolean): void {
    this.#isOffline ||= isFailure;
    this.results?.flush();
    for (const view of this.#viewsByStream.values()) {
      view.stream.handleDisconnect();
      view.updateState(this.#layers);
    }
  }

  /** It calls no listener, so `notifyObservers` must follow. */
  clearResults(): void {
    for (const layer of this.#layers) layer.pinnedSnapshots?.clear();
    for (const view of this.#viewsByStream.values()) {
      view.stream.clearResult();
      view.updateState(this.#layers);
      view.observers.forEach((observer) => observer.dropPreviousValue());
    }
    for (const view of this.#viewsByKey.values()) this.#restoreResult(view);
  }

  notifyObservers(views = [...this.#viewsByStream.values()]): void {
    for (const observer of views.flatMap((view) => [...view.observers])) observer.refresh();
  }

  /** It must follow `handleDisconnect`. */
  close(): void {
    clearTimeout(this.#notificationTimer);
    for (const view of this.#viewsByStream.values()) view.observers.forEach((observer) => observer.close());
  }

  addLayer(layer: OptimisticLayer): void {
    this.#layers.push(layer);
    this.#refreshViews(this.#listViews(layer));
  }

  /**
   * A layer can outlast its user, while its record is being removed or after its commit. No view shows such a layer yet,
   * since `clearResults` has preceded this call.
   */
  removeForeignLayers(identity: Identity): void {
    this.#layers = this.#layers.filter((layer) => isSameUser(layer.identity, identity));
  }

  /** Called before a snapshot may include the layer's mutation. Only the first call has an effect. */
  pinLayer(layer: OptimisticLayer): void {
    if (layer.pinnedSnapshots) return;
    layer.pinnedSnapshots = new Map(this.#listViews(layer).map(({ stream }) => [stream, stream.snapshot]));
    layer.pinnedAt = performance.now();
    layer.overdueTimer = setTimeout(() => {
      layer.isOverdue = true;
      this.#refreshViews(this.#listViews(layer));
    }, MAX_PINNED_MS);
  }

  /** Called when no attempt of the layer's mutation has committed, and the next must wait. */
  unpinLayer(layer: OptimisticLayer): void {
    clearTimeout(layer.overdueTimer);
    layer.pinnedSnapshots = undefined;
    layer.isOverdue = false;
    this.#refreshViews(this.#listViews(layer));
  }

  /** Keeps the layer until each affected view reaches `commitTimestamp`, which is 0 for a failed mutation. */
  settleLayer(layer: OptimisticLayer, commitTimestamp: number): void {
    clearTimeout(layer.overdueTimer);
    layer.pinnedSnapshots = undefined;
    layer.commitTimestamp = commitTimestamp;
    const views = this.#listViews(layer);
    for (const { stream } of views) stream.requestTimestamp(commitTimestamp);
    this.#refreshViews(views);
  }

  #restoreResult(view: View): void {
    if (!this.results || view.stream.firstPageCall) return;
    void view.stream.restoreResult(this.results.readResult(view.stream)).then((isRestored) => {
      if (isRestored) this.#refreshViews([view]);
    });
  }

  #addView(view: View, isStale: boolean): void {
    this.#viewsByStream.set(view.stream, view);
    if (isStale) view.stream.markStale();
    view.updateState(this.#layers);
  }

  /** A closed subscription still returns its last state, which must not count as current. */
  #removeView(view: View): void {
    this.#viewsByStream.delete(view.stream);
    clearTimeout(view.expiryTimer);
    view.stream.close();
    view.stream.markStale();
    view.updateState(this.#layers);
    this.#pruneLayers();
  }

  #listViews(layer: OptimisticLayer): View[] {
    return [...this.#viewsByStream.values()].filter((view) => layer.affects(view.stream));
  }

  #refreshViews(views: View[]): void {
    for (const view of views) {
      view.updateState(this.#layers);
      this.#scheduleExpiry(view);
    }
    this.notifyObservers(views);
    this.#pruneLayers();
  }

  /** A view that holds back a newer value becomes stale by itself, while the connection's lease goes on. */
  #scheduleExpiry(view: View): void {
    clearTimeout(view.expiryTimer);
    const expiryMs = view.snapshot?.expiry.timeMs ?? Infinity;
    if (expiryMs === Infinity || view.state.isStale) return;
    const remainingMs = expiryMs - this.connection.clock.readMs();
    if (remainingMs > 0) view.expiryTimer = setTimeout(() => this.#refreshViews([view]), remainingMs);
  }

  #scheduleNotification(): void {
    this.#notificationTimer ??= setTimeout(() => {
      this.#notificationTimer = undefined;
      this.#refreshViews([...this.#viewsByStream.values()]);
    }, LAPSE_NOTIFICATION_DELAY_MS);
  }

  #pruneLayers(): void {
    this.#layers = this.#layers.filter(
      (layer) =>
        layer.commitTimestamp === Infinity ||
        this.#listViews(layer).some((view) => !view.stream.isEnded && view.state.timestamp < layer.commitTimestamp),
    );
  }
}
