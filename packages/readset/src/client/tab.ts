export interface TabListener {
  /** While this page was cached, another page of the tab recorded `userKey`. It precedes the app's listeners. */
  handleUserChange(userKey: string): void;
  /** The page has returned from the back/forward cache, in which it received no messages. */
  handlePageShow(): void;
  /** The page is closing, or enters that cache. */
  handlePageHide(): void;
  /** The device has a network again. */
  handleOnline(): void;
}

/**
 * Follows a page through the back/forward cache. A cached page keeps its variables, and with them a user who may since
 * have signed out on a later page. So each page records its user in the tab's `sessionStorage`.
 */
export class Tab {
  readonly #storageKey: string;
  /** Set while the page is cached. */
  #cachedState: { userKey: string } | undefined;

  constructor(
    clusterName: string,
    private readonly listener: TabListener,
  ) {
    this.#storageKey = `readset/2/user/${clusterName}`;
    globalThis.addEventListener?.("online", this.#handleOnline);
    globalThis.addEventListener?.("pagehide", this.#handlePageHide);
    // Chromium dispatches `resume` and `visibilitychange` before `pageshow`, and the app's listeners may mutate.
    globalThis.addEventListener?.("resume", this.#checkUser, { capture: true });
    globalThis.addEventListener?.("pageshow", this.#handlePageShow, { capture: true });
  }

  recordUser(userKey: string): void {
    accessTabStorage((items) => {
      items.removeItem(this.#storageKey); // a full storage must not keep the previous user
      if (userKey !== "") items.setItem(this.#storageKey, userKey);
    });
    if (this.#cachedState) this.#cachedState = { userKey: this.#readUser() };
  }

  close(): void {
    globalThis.removeEventListener?.("online", this.#handleOnline);
    globalThis.removeEventListener?.("pagehide", this.#handlePageHide);
    globalThis.removeEventListener?.("resume", this.#checkUser, { capture: true });
    globalThis.removeEventListener?.("pageshow", this.#handlePageShow, { capture: true });
  }

  #readUser(): string {
    return accessTabStorage((items) => items.getItem(this.#storageKey)) ?? "";
  }

  readonly #handleOnline = (): void => this.listener.handleOnline();

  readonly #handlePageHide = ({ persisted }: PageTransitionEvent): void => {
    if (persisted) this.#cachedState = { userKey: this.#readUser() };
    this.listener.handlePageHide();
  };

  readonly #checkUser = (): void => {
    const [cachedState, userKey] = [this.#cachedState, this.#readUser()];
    this.#cachedState = undefined;
    if (cachedState && cachedState.userKey !== userKey) this.listener.handleUserChange(userKey);
  };

  readonly #handlePageShow = ({ persisted }: PageTransitionEvent): void => {
    if (!persisted) return;
    this.#checkUser();
    this.listener.handlePageShow();
  };
}

/** Before `handlePageHide`, some browsers hide a closing page, and older `pagehide` listeners of the app run. */
export function mayPageBeEnding(): boolean {
  const { document, event } = globalThis as { document?: Document; event?: Event };
  return document?.visibilityState === "hidden" || event?.type === "pagehide";
}

/** Returns undefined if the runtime has no `sessionStorage`, denies access to it, or fails `operation`. */
export function accessTabStorage<T>(operation: (items: Storage) => T): T | undefined {
  try {
    return operation(sessionStorage);
  } catch {
    return undefined;
  }
}
