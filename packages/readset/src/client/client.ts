import type { PaginationOptions, PaginationResult } from "../server/pagination.js";
import type { FunctionReference } from "../server/reference.js";
import { runAction } from "./actions.js";
import { ClusterStorage, hashServerUrls } from "./cluster-storage.js";
import { Connection } from "./connection.js";
import { callIsolated, createAbortError, createIdentityChangeError, ReadsetError, toError } from "./errors.js";
import { createIdentity, isSameUser, type Auth, type Identity } from "./identity.js";
import { checkMaxStaleness } from "./lease.js";
import { MutationQueue } from "./mutations.js";
import { OptimisticLayer, type OptimisticStore } from "./optimistic.js";
import {
  Paginator,
  type ItemOf,
  type PaginatedArgsOf,
  type PaginatedQueryReference,
  type PaginatedState,
  type PaginatedSubscription,
} from "./pagination.js";
import { throwIfAborted } from "./platform.js";
import { checkRequestId, copyCalls, createRequestId, type Call } from "./protocol.js";
import { QueryRunner } from "./queries.js";
import { SubscriptionRegistry } from "./registry.js";
import { ResultStore, type PersistOptions } from "./result-store.js";
import { ServerList } from "./servers.js";
import { createDefaultStorage, getResultStorage, type MutationStorage } from "./storage.js";
import { Tab } from "./tab.js";
import type { GetToken } from "./token.js";
import {
  getFunctionName,
  type ActionReference,
  type ArgsOf,
  type ConnectionState,
  type GroupQueries,
  type GroupResult,
  type MutationReference,
  type PendingMutation,
  type QueryReference,
  type QueryState,
  type Reply,
  type ResultOf,
  type SubscribeOptions,
  type Subscription,
  type WithArgs,
} from "./types.js";
import { isShallowEqual, Observer } from "./view.js";

/** Bounds the queries and mutations that wait for a reply or a connection. */
const MAX_PENDING_REQUEST_COUNT = 10_000;

/** Of a page that has returned from the back/forward cache after its user left. It lasts until `setAuth`. */
const OUTDATED_IDENTITY: Identity = { key: "outdated", isNamed: true, getToken: throwOutdatedUserError };

export interface ClientOptions {
  /** The servers' base URLs, such as "http://127.0.0.1:7411". The client moves to the next when one fails. */
  urls: string | readonly string[];
  /** Try the servers in a random order, which spreads clients evenly. If false, in the given order. Default: true. */
  shuffle?: boolean;
  /**
   * Names what this client mostly reads, such as a depot or a company. Clients with the same key prefer the same server,
   * which then shares their queries and cached rows. The key is not sent. It takes precedence over `shuffle`.
   */
  affinityKey?: string | undefined;
  /**
   * Decides whether the client may connect, and so send its token, to a server that the cluster advertises. Without it,
   * the client connects only to `urls`.
   */
  isTrustedServer?: (url: URL) => boolean;
  /**
   * The age of a missing commit from which a result is stale, from 1,000 to 3,600,000. A larger value needs fewer
   * heartbeats, and makes the client wait longer for a silent server. Default: 2,000.
   */
  maxStalenessMs?: number;
  /** The signed-in user, as in `Auth`. A client with `getToken` and a `storage` needs it to mutate. */
  user?: string | undefined;
  /** Omit it for an anonymous caller. */
  getToken?: GetToken;
  /** Holds pending mutations across restarts. `null` keeps them in memory. Default: IndexedDB in browsers, else null. */
  storage?: MutationStorage | null;
  /**
   * Also keeps the last result of each subscription in `storage`, for this user alone. After a restart a subscription
   * shows that result as stale until the server answers. Default: false.
   */
  persistQueries?: boolean | PersistOptions;
  /** Receives the outcome of each mutation that was restored from `storage`. Default: logs failures to the console. */
  onRestoredOutcome?: (mutation: PendingMutation, outcome: Reply<unknown> | Error) => void;
}

export interface QueryOptions {
  /** Stops waiting, as with `AbortSignal.timeout(5000)`. Without it, the call waits through any outage. */
  signal?: AbortSignal;
}

export interface MutationOptions extends QueryOptions {
  /** Describes how subscriptions should look once the mutation has committed. They show that at once. */
  optimisticUpdate?: (store: OptimisticStore) => void;
  /** A UUIDv7, as from `createRequestId`. All calls of one user with this id take effect once, and get one reply. */
  requestId?: string;
}

/** A connection to a cluster. It connects in the background, and its methods work at once. */
export class ReadsetClient {
  readonly #connection: Connection;
  readonly #registry: SubscriptionRegistry;
  readonly #queries: QueryRunner;
  readonly #mutations: MutationQueue;
  readonly #tab: Tab;
  readonly #results: ResultStore | undefined;
  /** The last subscription with `keepPreviousValue: true`, by its kind and functions. */
  readonly #lastObservers = new Map<string, unknown>();
  readonly #storesMutations: boolean;
  readonly #paginators = new Set<{ refresh(): void; reset(): void; dropPreviousValue(): void; close(): void }>();
  readonly #stateListeners = new Set<(state: ConnectionState) => void>();
  readonly #pendingListeners = new Set<(mutations: readonly PendingMutation[]) => void>();
  /** The caller of each action in progress, by a controller that `close` and a change of the user abort. */
  readonly #actions = new Map<AbortController, Identity>();
  #state: ConnectionState;
  /** Computed on demand, since the queue may be long. */
  #pendingMutations: readonly PendingMutation[] | undefined;
  #isPendingDeliveryScheduled = false;
  #identity: Identity;
  #lastId = 0;

  constructor(options: ClientOptions) {
    const {
      user,
      getToken,
      storage = createDefaultStorage(),
      onRestoredOutcome = logFailure,
      persistQueries,
    } = options;
    if (typeof options.urls !== "string" && !Array.isArray(options.urls)) {
      throw new TypeError('expected options such as { urls: "http://127.0.0.1:7411" }');
    }
    const urls: readonly string[] = typeof options.urls === "string" ? [options.urls] : options.urls;
    this.#identity = createIdentity(user === undefined ? getToken : { user, getToken: getToken! });
    const servers = new ServerList(urls, options);
    const maxStalenessMs = checkMaxStaleness(options.maxStalenessMs);
    const serverHashes = hashServerUrls(urls);
    const reportStorageError = (storageError: Error | undefined) => this.#updateState({ storageError });
    const clusterStorage = storage === null ? undefined : new ClusterStorage(storage, serverHashes, reportStorageError);
    this.#storesMutations = clusterStorage !== undefined && !clusterStorage.unlockedItems;
    if (persistQueries && options.storage === null) throw new TypeError("persistQueries needs a storage, got null");
    if (persistQueries && storage) {
      const limits = persistQueries === true ? {} : persistQueries;
      this.#results = new ResultStore(getResultStorage(storage), serverHashes, limits, reportStorageError);
      checkNamedUser(this.#identity);
    }
    this.#connection = new Connection(servers, maxStalenessMs, this.#identity.getToken, {
      handleIdentity: (key) => this.#handleIdentity(key),
      handleConnect: () => {
        this.#registry.handleConnect();
        this.#queries.handleConnect();
        this.#mutations.handleConnect();
        this.#updateState({ status: "connected", error: undefined });
      },
      handleDisconnect: (error, isFailure) => {
        if (this.#state.status === "closed") return;
        this.#mutations.handleDisconnect();
        this.#registry.handleDisconnect(isFailure);
        this.#updateState({ status: this.#connection.isPaused ? "paused" : "connecting", error });
        this.#registry.notifyObservers();
      },
      handleLeaseChange: () => this.#registry.handleLeaseChange(),
      handleLine: (line, text) => {
        this.#queries.handleLine(line);
        this.#mutations.handleLine(line);
        this.#registry.handleLine(line, text);
      },
    });
    const allocateId = () => ++this.#lastId;
    this.#registry = new SubscriptionRegistry(this.#connection, allocateId, this.#results);
    this.#queries = new QueryRunner(this.#connection);
    this.#mutations = new MutationQueue(this.#connection, clusterStorage, allocateId, {
      handleChange: () => this.#handlePendingChange(),
      handleRestoredOutcome: (mutation, outcome) => callIsolated(() => onRestoredOutcome(mutation, outcome)),
    });
    const { url } = this.#connection;
    this.#state = { status: "connecting", url, error: undefined, pendingMutationCount: 0, storageError: undefined };
    // A module that also runs on a server, to render the page there, must not throw.
    if (persistQueries && !storage)
      reportStorageError(new Error("persistQueries needs the option storage in this runtime"));
    this.#results?.setUser(this.#identity.key, { isStart: true });
    this.#tab = new Tab(serverHashes.join(), {
      handleUserChange: (userKey) => this.#handleTabUserChange(userKey),
      handlePageShow: () => {
        this.#connection.restart(new Error("the page has returned from the back/forward cache"));
        this.#mutations.handlePageShow();
      },
      handleOnline: () => this.#connection.retryNow(),
      handlePageHide: () => {
        this.#mutations.handlePageHide();
        this.#results?.flush();
      },
    });
    if (user !== undefined) this.#tab.recordUser(this.#identity.key!);
    this.#selectRequests();
  }

  /** Calls `listener` with each new state of a query. Labels never decrease, also across servers. */
  subscribe<Query extends QueryReference>(
    query: Query,
    args: ArgsOf<Query>,
    listener: (state: QueryState<ResultOf<Query>>) => void = () => undefined,
    options: SubscribeOptions = {},
  ): Subscription<QueryState<ResultOf<Query>>> {
    const call = this.#createCall(query, args);
    return this.#openObserver(`query ${call.function}`, options, () =>
      this.#registry.subscribe([call], ([value]) => value as ResultOf<Query>, listener, options),
    );
  }

  /** Subscribes to queries that always move to one label together. The value has a field for each. */
  subscribeGroup<References extends Record<string, QueryReference>>(
    queries: GroupQueries<References>,
    listener: (state: QueryState<GroupResult<References>>) => void = () => undefined,
    options: SubscribeOptions = {},
  ): Subscription<QueryState<GroupResult<References>>> {
    const members = Object.entries<readonly [QueryReference, unknown]>(queries);
    const calls = members.map(([, [query, args]]) => this.#createCall(query, args));
    const select = (values: readonly unknown[]) =>
      Object.fromEntries(members.map(([name], index) => [name, values[index]])) as GroupResult<References>;
    const shape = `group ${JSON.stringify(select(calls.map((call) => call.function)))}`;
    return this.#openObserver(shape, options, () => this.#registry.subscribe(calls, select, listener, options));
  }

  /** Subscribes to a list that grows with `loadMore`. Its pages join with no gap or duplicate. */
  subscribePaginated<Query extends PaginatedQueryReference>(
    query: Query,
    args: PaginatedArgsOf<Query>,
    options: { initialNumItems: number } & SubscribeOptions,
    listener: (state: PaginatedState<ItemOf<Query>>) => void = () => undefined,
  ): PaginatedSubscription<ItemOf<Query>> {
    const call = copyCalls(this.#createCall(query, args));
    const createPageCall = (paginationOpts: PaginationOptions) => ({
      ...call,
      args: { ...(call.args as object), paginationOpts },
    });
    const createFirstPageCall = ({ numItems }: PaginationOptions) =>
      copyCalls(createPageCall({ cursor: null, numItems }));
    const paginator: Paginator<ItemOf<Query>> = this.#openObserver(
      `pages ${call.function}`,
      options,
      () =>
        new Paginator(
          {
            subscribePages: (pages, onChange, resumeTimestamp) =>
              this.#registry.subscribe(
                pages.map(createPageCall),
                (values) => values as PaginationResult<ItemOf<Query>>[],
                onChange,
                options,
                { resumeTimestamp, firstPageCall: pages.length > 1 ? createFirstPageCall(pages[0]!) : undefined },
              ),
            freezePages: (group, onChange) => this.#registry.freezeSubscription(group, onChange),
          },
          options.initialNumItems,
          listener,
          () => this.#paginators.delete(paginator),
        ),
    );
    this.#paginators.add(paginator);
    return paginator;
  }

  /** Runs a query once, at a timestamp that includes every acknowledged commit. */
  query<Query extends QueryReference>(
    query: Query,
    ...[args, options]: WithArgs<Query, ArgsOf<Query>, [options?: QueryOptions]>
  ): Promise<Reply<ResultOf<Query>>> {
    return new Promise((resolve, reject) => {
      const signal = options?.signal;
      this.#queries.add({
        call: this.#admitRequest(query, args, signal),
        id: ++this.#lastId,
        identity: this.#identity,
        signal,
        onSettled: (outcome) => (outcome instanceof Error ? reject(outcome) : resolve(outcome as Reply<never>)),
      });
    });
  }

  /** Runs a mutation once, after every earlier mutation of this client. While offline it waits in `storage`. */
  mutate<Mutation extends MutationReference>(
    mutation: Mutation,
    ...[args, options]: WithArgs<Mutation, ArgsOf<Mutation>, [options?: MutationOptions]>
  ): Promise<Reply<ResultOf<Mutation>>> {
    return new Promise((resolve, reject) => {
      const { signal, optimisticUpdate, requestId } = options ?? {};
      if (requestId !== undefined) checkRequestId(requestId);
      const call = this.#admitRequest(mutation, args, signal, requestId);
      if (this.#storesMutations && !this.#identity.isNamed) {
        throw new ReadsetError(
          "invalid_request",
          `mutation ${call.function} cannot be stored without a user. Pass { user, getToken } to setAuth or the ` +
            'constructor, with the "sub" claim of the tokens as user, or set the option storage to null',
        );
      }
      // Two calls with one id have one effect, which must not show twice.
      const isRepeated = requestId !== undefined && this.#mutations.hasRequestId(requestId);
      const layer = optimisticUpdate && !isRepeated ? new OptimisticLayer(this.#identity, optimisticUpdate) : undefined;
      this.#mutations.add({
        record: {
          call,
          queuedAt: Date.now(),
          requestId: requestId ?? createRequestId(),
          isRequestIdGenerated: requestId === undefined,
          mayBeSent: false,
        },
        identity: this.#identity,
        signal,
        onPossibleCommit: () => layer && this.#registry.pinLayer(layer),
        onPostponed: () => layer && this.#registry.unpinLayer(layer),
        onSettled: (outcome) => {
          if (layer) this.#registry.settleLayer(layer, outcome instanceof Error ? 0 : outcome.timestamp);
          if (layer?.hasFailed) for (const paginator of this.#paginators) paginator.refresh();
          this.#updateState({});
          if (outcome instanceof Error) reject(outcome);
          else resolve(outcome as Reply<never>);
        },
      });
      // Listeners run only now, so a mutation that one of them starts is queued behind this one.
      if (layer) this.#registry.addLayer(layer);
      this.#updateState({});
    });
  }

  /**
   * Runs an action at most once. It is not stored, and not ordered with this client's other calls. If its answer is
   * lost, or `signal` aborts after it was sent, the error is `outcome_unknown`, and the action may continue.
   */
  async action<Action extends ActionReference>(
    action: Action,
    ...[args, options]: WithArgs<Action, ArgsOf<Action>, [options?: QueryOptions]>
  ): Promise<{ value: ResultOf<Action> }> {
    const call = this.#admitRequest(action, args, options?.signal);
    const lifetime = new AbortController();
    const caller = {
      isUserKnown: () => this.#identity.key !== undefined,
      findTarget: () => this.#connection.actionTarget,
    };
    this.#actions.set(lifetime, this.#identity);
    try {
      const signals = options?.signal ? [options.signal, lifetime.signal] : [lifetime.signal];
      return (await runAction(call, caller, signals)) as { value: ResultOf<Action> };
    } finally {
      this.#actions.delete(lifetime);
    }
  }

  /** Returns the current user's mutations that have no answer yet, oldest first. */
  getPendingMutations(): readonly PendingMutation[] {
    return (this.#pendingMutations ??= this.#mutations.listPending(this.#identity));
  }

  /** Calls `listener` after the pending mutations have changed, until the returned function is called. */
  subscribePendingMutations(listener: (mutations: readonly PendingMutation[]) => void): () => void {
    this.#pendingListeners.add(listener);
    return () => this.#pendingListeners.delete(listener);
  }

  /**
   * Signs in, or with `undefined` signs out. Subscriptions drop their results and load again. `getToken` alone suffices
   * for a client that stores no mutations.
   */
  setAuth(auth: Auth | GetToken | undefined): void {
    this.#checkOpen();
    const identity = createIdentity(auth);
    if (this.#results) checkNamedUser(identity);
    this.#tab.recordUser(identity.key ?? "");
    this.#replaceIdentity(identity);
  }

  /** Changes the `affinityKey` option, as after signing in. The client moves if the key's server has room. */
  setAffinityKey(affinityKey: string | undefined): void {
    this.#checkOpen();
    this.#connection.setAffinityKey(affinityKey);
  }

  /** Closes the connection until `resume`, as while an app is in the background. Results are stale, and requests wait. */
  pause(): void {
    this.#checkOpen();
    this.#connection.setPaused(true);
  }

  /** Ends a `pause`, and connects at once. */
  resume(): void {
    this.#checkOpen();
    this.#connection.setPaused(false);
  }

  getConnectionState(): ConnectionState {
    return this.#state;
  }

  /** Calls `listener` with each new connection state, until the returned function is called. */
  subscribeConnectionState(listener: (state: ConnectionState) => void): () => void {
    this.#stateListeners.add(listener);
    return () => this.#stateListeners.delete(listener);
  }

  /** Closes the connection and every subscription, and rejects pending requests. Stored mutations stay stored. */
  close(): void {
    this.#tab.close();
    this.#connection.close();
    this.#updateState({ status: "closed" });
    this.#registry.handleDisconnect(true);
    this.#registry.notifyObservers();
    for (const paginator of this.#paginators) paginator.close();
    this.#registry.close();
    const cause = new ReadsetError("closed", "the client is closed");
    this.#queries.rejectAll(cause);
    for (const lifetime of this.#actions.keys()) lifetime.abort(cause);
    this.#mutations.close(cause);
  }

  #replaceIdentity(identity: Identity): void {
    // Disconnecting calls listeners, which must neither see the old user's results nor make requests as that user.
    this.#startIdentity(identity);
    this.#connection.setGetToken(identity.getToken);
    this.#selectRequests();
    this.#restartSubscriptions();
  }

  #handleTabUserChange(userKey: string): void {
    const { key, isNamed, getToken } = this.#identity;
    if (!getToken || key === userKey) return;
    this.#replaceIdentity(isNamed ? OUTDATED_IDENTITY : createIdentity(getToken));
  }

  #handleIdentity(tokenKey: string): void {
    const { key = tokenKey, isNamed, getToken } = this.#identity;
    const hasUserChanged = !isNamed && key !== tokenKey;
    if (hasUserChanged) this.#startIdentity(createIdentity(getToken));
    if (this.#identity.key === undefined) {
      this.#identity.key = tokenKey;
      this.#tab.recordUser(tokenKey);
    }
    this.#selectRequests(tokenKey);
    if (hasUserChanged) this.#restartSubscriptions();
  }

  /** Once the user is known, ends the requests of other users, and restores that user's mutations. */
  #selectRequests(tokenKey?: string): void {
    if (this.#identity.key === undefined || this.#state.status === "closed") return;
    this.#registry.removeForeignLayers(this.#identity);
    this.#queries.rejectAll(createIdentityChangeError(), this.#identity);
    for (const [lifetime, identity] of this.#actions) {
      if (!isSameUser(identity, this.#identity)) lifetime.abort(createIdentityChangeError());
    }
    this.#mutations.handleIdentity(this.#identity, tokenKey);
  }

  /** It calls no listener. `#restartSubscriptions` must follow. */
  #startIdentity(identity: Identity): void {
    this.#identity = identity;
    this.#handlePendingChange();
    this.#results?.setUser(identity === OUTDATED_IDENTITY ? undefined : identity.key);
    this.#lastObservers.clear();
    for (const paginator of this.#paginators) paginator.dropPreviousValue();
    this.#registry.clearResults();
  }

  #restartSubscriptions(): void {
    for (const paginator of this.#paginators) paginator.reset();
    this.#registry.notifyObservers();
  }

  /** Applies `keepPreviousValue`. Subscriptions with one `shape` have values of one type. */
  #openObserver<State extends { timestamp: number }, Opened extends Observer<State>>(
    shape: string,
    { keepPreviousValue = false }: SubscribeOptions,
    open: () => Opened & Observer<State>,
  ): Opened {
    if (typeof keepPreviousValue !== "boolean" && !(keepPreviousValue instanceof Observer)) {
      throw new TypeError(`keepPreviousValue must be a boolean or a subscription, got ${typeof keepPreviousValue}`);
    }
    const observer = open();
    observer.shape = shape;
    if (keepPreviousValue === true) {
      observer.keepValueOf(this.#lastObservers.get(shape) as Observer<State> | undefined);
      this.#lastObservers.set(shape, observer);
    } else if (keepPreviousValue && !keepPreviousValue.isClosed && keepPreviousValue.shape === shape) {
      observer.keepValueOf(keepPreviousValue as Observer<State>); // a closed one may have a previous user's value
    }
    return observer;
  }

  #checkOpen(): void {
    if (this.#state.status === "closed") throw new ReadsetError("closed", "the client is closed");
  }

  #createCall(reference: FunctionReference | string, args: unknown): Call {
    this.#checkOpen();
    return { function: getFunctionName(reference), args: args ?? {} };
  }

  #admitRequest(reference: FunctionReference | string, args: unknown, signal?: AbortSignal, requestId?: string): Call {
    try {
      throwIfAborted(signal);
      this.#checkOpen();
      if (this.#identity === OUTDATED_IDENTITY) throwOutdatedUserError();
      if (this.#queries.count + this.#mutations.count >= MAX_PENDING_REQUEST_COUNT) {
        throw new ReadsetError("overloaded", `${MAX_PENDING_REQUEST_COUNT} requests are pending, which is the limit`);
      }
    } catch (cause) {
      throw requestId === undefined ? cause : createAbortError(requestId, toError(cause));
    }
    return copyCalls(this.#createCall(reference, args));
  }

  /** Notifies listeners once for all the changes of a task. */
  #handlePendingChange(): void {
    this.#pendingMutations = undefined;
    if (this.#isPendingDeliveryScheduled) return;
    this.#isPendingDeliveryScheduled = true;
    queueMicrotask(() => {
      this.#isPendingDeliveryScheduled = false;
      this.#updateState({});
      for (const listener of this.#pendingListeners) callIsolated(() => listener(this.getPendingMutations()));
    });
  }

  #updateState(change: Partial<ConnectionState>): void {
    const { url } = this.#connection;
    const state = { ...this.#state, ...change, url, pendingMutationCount: this.#mutations.count };
    if (isShallowEqual(state, this.#state)) return;
    this.#state = state;
    for (const listener of this.#stateListeners) callIsolated(() => listener(this.#state));
  }
}

function checkNamedUser({ isNamed }: Identity): void {
  if (isNamed) return;
  throw new TypeError('persistQueries needs { user, getToken }, with the "sub" claim of the tokens as user');
}

function throwOutdatedUserError(): never {
  const message = "the tab's user changed while this page was in the back/forward cache; call setAuth, or reload";
  throw new ReadsetError("unauthenticated", message);
}

function logFailure({ functionName }: PendingMutation, outcome: Reply<unknown> | Error): void {
  if (outcome instanceof Error) console.error(`readset: the restored mutation ${functionName} failed`, outcome);
}
