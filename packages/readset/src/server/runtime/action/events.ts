// Event and EventTarget, which libraries extend. The server evaluates this module when a run first uses one.

import { tagClasses } from "../web/host.js";

type Listener = ((event: Event) => void) | { handleEvent(event: Event): void };

interface EventInit {
  bubbles?: boolean;
  cancelable?: boolean;
  composed?: boolean;
}

interface ListenerOptions {
  once?: boolean;
  signal?: AbortSignal;
}

const stoppedEvents = new WeakSet<Event>();

class Event {
  readonly type: string;
  readonly bubbles: boolean;
  readonly cancelable: boolean;
  readonly composed: boolean;
  readonly timeStamp = performance.now();
  readonly isTrusted = false;
  defaultPrevented = false;
  target: EventTarget | null = null;
  currentTarget: EventTarget | null = null;

  constructor(type: unknown, init?: EventInit) {
    this.type = `${type}`;
    this.bubbles = Boolean(init?.bubbles);
    this.cancelable = Boolean(init?.cancelable);
    this.composed = Boolean(init?.composed);
  }

  preventDefault(): void {
    this.defaultPrevented = this.cancelable;
  }

  stopPropagation(): void {
    // A target has no parent.
  }

  stopImmediatePropagation(): void {
    stoppedEvents.add(this);
  }
}

class CustomEvent extends Event {
  readonly detail: unknown;

  constructor(type: unknown, init?: EventInit & { detail?: unknown }) {
    super(type, init);
    this.detail = init?.detail ?? null;
  }
}

class EventTarget {
  /** The value of a listener says whether it is called only once. */
  readonly #listenersByType = new Map<string, Map<Listener, boolean>>();

  addEventListener(type: string, listener: Listener | null, options?: ListenerOptions): void {
    const listeners = this.#listenersByType.get(type) ?? new Map<Listener, boolean>();
    if (!listener || options?.signal?.aborted || listeners.has(listener)) return;
    this.#listenersByType.set(type, listeners.set(listener, Boolean(options?.once)));
    options?.signal?.addEventListener("abort", () => listeners.delete(listener));
  }

  removeEventListener(type: string, listener: Listener): void {
    this.#listenersByType.get(type)?.delete(listener);
  }

  dispatchEvent(event: Event): boolean {
    if (!(event instanceof Event)) throw new TypeError("dispatchEvent() takes an Event");
    const listeners = this.#listenersByType.get(event.type) ?? new Map<Listener, boolean>();
    event.target = event.currentTarget = this;
    for (const [listener, isOnce] of [...listeners]) {
      if (stoppedEvents.has(event) || !listeners.has(listener)) continue;
      if (isOnce) listeners.delete(listener);
      if (typeof listener === "function") listener.call(this, event);
      else listener.handleEvent(event);
    }
    event.currentTarget = null;
    return !event.defaultPrevented;
  }
}

export const createGlobals = () => tagClasses({ CustomEvent, Event, EventTarget });
