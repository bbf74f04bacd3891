import type { PaginationResult } from "../server/pagination.js";
import type { FunctionReference } from "../server/reference.js";
import { Connection } from "./connection.js";
import { callIsolated, ReadsetError } from "./errors.js";
import { OptimisticLayer, type OptimisticStore } from "./optimistic.js";
import {
  Paginator,
  type ItemOf,
  type PaginatedArgsOf,
  type PaginatedQueryReference,
  type PaginatedState,
  type PaginatedSubscription,
} from "./pagination.js";
import { copyCalls, type Call } from "./protocol.js";
import { SubscriptionRegistry } from "./registry.js";
import { MAX_PENDING_REQUEST_COUNT, RequestQueue, type Identity, type RequestLine } from "./requests.js";
import type { GetToken } from "./token.js";
import {
  getFunctionName,
  type ArgsOf,
  type ConnectionState,
  type GroupQueries,
  type GroupResult,
  type MutationReference,
  type QueryReference,
  type QueryState,
  type Reply,
  type ResultOf,
  type Subscription,
  type WithArgs,
} from "./types.js";
import { isShallowEqual } from "./view.js";

export interface ClientOptions {
  /** The servers' base URLs, such as "http://127.0.0.1:7411". The client moves to the next when one fails. */
  urls: string | readonly string[];
  /** Try the servers in a random order, which spreads clients evenly. If false, in the given order. Default: true. */
  shuffle?: boolean;
  /** Omit it for an anonymous caller. */
  getToken?: GetToken;
}

export interface QueryOptions {
  /** Stops waiting, as with `AbortSignal.timeout(5000)`. Without it, the call waits through any outage. */
  signal?: AbortSignal;
}

export interface MutationOptions extends QueryOptions {
  /** Describes how subscriptions should look once the mutation has committed. They show that at once. */
  optimisticUpdate?: (store: OptimisticStore) => void;
}

/** A connection to a cluster. It connects in the background, and its methods work at once. */
export class ReadsetClient {
  readonly #connection: Connection;
  readonly #registry: SubscriptionRegistry;
  readonly #requests: RequestQueue;
  readonly #paginators = new Set<{ forgetPreviousGroup(): void; reset(): void; close(): void }>();
  readonly #stateListeners = new Set<(state: ConnectionState) => void>();
  #state: ConnectionState;
  #identity: Identity = {};
  #lastId = 0;

  constructor({ urls, shuffle = true, getToken }: ClientOptions) {
    if (typeof urls !== "string" && !Array.isArray(urls)) {
      throw new TypeError('expected options such as { urls: "http://127.0.0.1:7411" }');
    }
    this.#connection = new Connection(typeof urls === "string" ? [urls] : urls, shuffle, getToken, {
      handleIdentity: (key) => {
        if ((this.#identity.key ?? key) !== key) this.#startIdentity();
        this.#identity.key = key;
        this.#requests.handleIdentity(this.#identity);
      },
      handleConnect: () => {
        this.#registry.handleConnect();
        this.#requests.handleConnect();
        this.#updateState({ status: "connected", error: undefined });
      },
      handleDisconnect: (error) => {
        this.#requests.handleDisconnect();
        this.#updateState({ status: "connecting", error });
        this.#registry.handleDisconnect();
      },
      handleLine: (line, text) => {
        this.#requests.handleLine(line);
        this.#registry.handleLine(line, text);
      },
    });
    this.#registry = new SubscriptionRegistry(this.#connection, () => ++this.#lastId);
    this.#requests = new RequestQueue(this.#connection);
    this.#state = { status: "connecting", url: this.#connection.url, error: undefined, pendingMutationCount: 0 };
  }

  /** Calls `listener` with each new state of a query. Labels never decrease, also across servers. */
  subscribe<Query extends QueryReference>(
    query: Query,
    args: ArgsOf<Query>,
    listener: (state: QueryState<ResultOf<Query>>) => void = () => undefined,
  ): Subscription<QueryState<ResultOf<Query>>> {
    return this.#registry.subscribe([this.#createCall(query, args)], ([value]) => value as ResultOf<Query>, listener);
  }

  /** Subscribes to queries that always move to one label together. The value has a field for each. */
  subscribeGroup<References extends Record<string, QueryReference>>(
    queries: GroupQueries<References>,
    listener: (state: QueryState<GroupResult<References>>) => void = () => undefined,
  ): Subscription<QueryState<GroupResult<References>>> {
    const members = Object.entries<readonly [QueryReference, unknown]>(queries);
    return this.#registry.subscribe(
      members.map(([, [query, args]]) => this.#createCall(query, args)),
      (values) => Object.fromEntries(members.map(([name], index) => [name, values[index]])) as GroupResult<References>,
      listener,
    );
  }

  /** Subscribes to a list that grows with `loadMore`. Its pages join with no gap or duplicate. */
  subscribePaginated<Query extends PaginatedQueryReference>(
    query: Query,
    args: PaginatedArgsOf<Query>,
    options: { initialNumItems: number },
    listener: (state: PaginatedState<ItemOf<Query>>) => void = () => undefined,
  ): PaginatedSubscription<ItemOf<Query>> {
    const call = copyCalls(this.#createCall(query, args));
    const paginator: Paginator<ItemOf<Query>> = new Paginator(
      (pages, onChange) =>
        this.#registry.subscribe(
          pages.map((paginationOpts) => ({ ...call, args: { ...(call.args as object), paginationOpts } })),
          (values) => values as PaginationResult<ItemOf<Query>>[],
          onChange,
        ),
      options.initialNumItems,
      listener,
      () => this.#paginators.delete(paginator),
    );
    this.#paginators.add(paginator);
    return paginator;
  }

  /** Runs a query once, at a timestamp that includes every acknowledged commit. */
  query<Query extends QueryReference>(
    query: Query,
    ...[args, options]: WithArgs<Query, ArgsOf<Query>, [options?: QueryOptions]>
  ): Promise<Reply<ResultOf<Query>>> {
    return this.#sendRequest("query", query, args, options ?? {});
  }

  /** Runs a mutation once, after every earlier mutation of this client. While offline it waits in a queue. */
  mutate<Mutation extends MutationReference>(
    mutation: Mutation,
    ...[args, options]: WithArgs<Mutation, ArgsOf<Mutation>, [options?: MutationOptions]>
  ): Promise<Reply<ResultOf<Mutation>>> {
    return this.#sendRequest("mutation", mutation, args, options ?? {});
  }

  /** Signs in, or with `undefined` signs out. Subscriptions drop their results and load again. */
  setAuth(getToken: GetToken | undefined): void {
    this.#checkOpen();
    // Disconnecting notifies listeners, which must not see the old user's results again.
    this.#clearResults();
    this.#connection.setGetToken(getToken);
    this.#startIdentity();
  }

  getConnectionState(): ConnectionState {
    return this.#state;
  }

  /** Calls `listener` with each new connection state, until the returned function is called. */
  subscribeConnectionState(listener: (state: ConnectionState) => void): () => void {
    this.#stateListeners.add(listener);
    return () => this.#stateListeners.delete(listener);
  }

  /** Closes the connection and every subscription, and rejects pending requests. */
  close(): void {
    this.#connection.close();
    this.#updateState({ status: "closed" });
    for (const paginator of this.#paginators) paginator.close();
    this.#registry.close();
    this.#requests.close();
  }

  #startIdentity(): void {
    this.#identity = {};
    this.#clearResults();
    for (const paginator of this.#paginators) paginator.reset();
  }

  #clearResults(): void {
    for (const paginator of this.#paginators) paginator.forgetPreviousGroup();
    this.#registry.clearResults();
  }

  #checkOpen(): void {
    if (this.#state.status === "closed") throw new ReadsetError("closed", "the client is closed");
  }

  #createCall(reference: FunctionReference | string, args: unknown): Call {
    this.#checkOpen();
    return { function: getFunctionName(reference), args: args ?? {} };
  }

  #sendRequest<Value>(
    type: RequestLine["type"],
    reference: FunctionReference | string,
    args: unknown,
    { signal, optimisticUpdate }: MutationOptions,
  ): Promise<Reply<Value>> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      const call = copyCalls(this.#createCall(reference, args));
      if (this.#requests.isFull) {
        throw new ReadsetError("overloaded", `${MAX_PENDING_REQUEST_COUNT} requests are pending, which is the limit`);
      }
      const layer = optimisticUpdate && new OptimisticLayer(optimisticUpdate);
      this.#requests.add({
        line: { type, id: ++this.#lastId, ...call },
        identity: this.#identity,
        signal,
        onFirstSend: () => layer && this.#registry.pinLayer(layer),
        onSettled: (outcome) => {
          if (layer) this.#registry.settleLayer(layer, outcome instanceof Error ? 0 : outcome.timestamp);
          this.#updateState({});
          if (outcome instanceof Error) reject(outcome);
          else resolve(outcome as Reply<Value>);
        },
      });
      // Listeners run only now, so a mutation that one of them starts is queued behind this one.
      if (layer) this.#registry.addLayer(layer);
      this.#updateState({});
    });
  }

  #updateState(change: Partial<ConnectionState>): void {
    const { url } = this.#connection;
    const state = { ...this.#state, ...change, url, pendingMutationCount: this.#requests.mutationCount };
    if (isShallowEqual(state, this.#state)) return;
    this.#state = state;
    for (const listener of this.#stateListeners) callIsolated(() => listener(this.#state));
  }
}
