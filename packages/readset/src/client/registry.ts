import type { Connection } from "./connection.js";
import { ReadsetError } from "./errors.js";
import type { OptimisticLayer } from "./optimistic.js";
import { copyCalls, MAX_GROUP_SIZE, type AddressedLine, type Call } from "./protocol.js";
import { Stream } from "./stream.js";
import type { QueryState } from "./types.js";
import { View, ViewObserver } from "./view.js";

/** The server promises a push within this time, so a subscription that is pinned for longer is stale. */
const MAX_PINNED_MS = 2000;

/** The open subscriptions of a client, and the optimistic layers over them. */
export class SubscriptionRegistry {
  readonly #viewsByKey = new Map<string, View>();
  readonly #viewsById = new Map<number, View>();
  /** In the order of their mutations. */
  #layers: OptimisticLayer[] = [];

  constructor(
    private readonly connection: Connection,
    private readonly allocateId: () => number,
  ) {}

  subscribe<Value>(
    requestedCalls: Call[],
    select: (values: readonly unknown[]) => Value,
    listener: (state: QueryState<Value>) => void,
  ): ViewObserver<Value> {
    if (requestedCalls.length < 1 || requestedCalls.length > MAX_GROUP_SIZE) {
      const message = `a group has ${requestedCalls.length} queries; expected 1 to ${MAX_GROUP_SIZE}`;
      throw new ReadsetError("invalid_request", message);
    }
    const calls = copyCalls(requestedCalls);
    const key = JSON.stringify(calls);
    const view = this.#viewsByKey.get(key) ?? new View(new Stream(this.allocateId(), calls, this.connection));
    this.#viewsByKey.set(key, view);
    this.#viewsById.set(view.stream.id, view);
    // The function of a refused subscription may have been deployed since.
    view.stream.isEnded = false;
    view.stream.sendSubscribe();
    return new ViewObserver(view, select, listener, () => {
      this.#viewsByKey.delete(key);
      this.#viewsById.delete(view.stream.id);
      view.stream.close();
      this.#pruneLayers();
    });
  }

  handleLine(line: AddressedLine, text: string): void {
    const view = this.#viewsById.get(line.id);
    if (!view) return;
    view.stream.handleLine(line, text);
    view.refresh(this.#layers);
    this.#pruneLayers();
  }

  handleConnect(): void {
    for (const { stream } of this.#viewsById.values()) stream.sendSubscribe();
  }

  handleDisconnect(): void {
    for (const { stream } of this.#viewsById.values()) stream.handleDisconnect();
    this.#refreshViews([...this.#viewsById.values()]);
  }

  clearResults(): void {
    for (const layer of this.#layers) layer.pinnedSnapshots?.clear();
    for (const { stream } of this.#viewsById.values()) stream.clearResult();
    this.#refreshViews([...this.#viewsById.values()]);
  }

  close(): void {
    for (const view of this.#viewsById.values()) view.observers.forEach((observer) => observer.close());
  }

  addLayer(layer: OptimisticLayer): void {
    this.#layers.push(layer);
    this.#refreshViews(this.#listViews(layer));
  }

  /** Called when the layer's mutation is first sent. */
  pinLayer(layer: OptimisticLayer): void {
    layer.pinnedSnapshots = new Map(this.#listViews(layer).map(({ stream }) => [stream, stream.snapshot]));
    layer.overdueTimer = setTimeout(() => {
      layer.isOverdue = true;
      this.#refreshViews(this.#listViews(layer));
    }, MAX_PINNED_MS);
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

  #listViews(layer: OptimisticLayer): View[] {
    return [...this.#viewsById.values()].filter((view) => layer.affects(view.stream));
  }

  #refreshViews(views: View[]): void {
    for (const view of views) view.refresh(this.#layers);
    this.#pruneLayers();
  }

  #pruneLayers(): void {
    this.#layers = this.#layers.filter(
      (layer) =>
        layer.commitTimestamp === Infinity ||
        this.#listViews(layer).some((view) => !view.stream.isEnded && view.state.timestamp < layer.commitTimestamp),
    );
  }
}
