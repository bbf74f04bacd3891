"use client";

import {
  createContext,
  createElement,
  useCallback,
  useContext,
  useInsertionEffect,
  useMemo,
  useRef,
  useSyncExternalStore,
  type ReactNode,
} from "react";
import type { MutationOptions, QueryOptions, ReadsetClient } from "../client/client.js";
import type { OptimisticStore } from "../client/optimistic.js";
import {
  FIRST_PAGE_STATE,
  type ItemOf,
  type PaginatedArgsOf,
  type PaginatedQueryReference,
  type PaginatedState,
  type PaginatedSubscription,
} from "../client/pagination.js";
import { stringifyCanonical } from "../client/protocol.js";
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
} from "../client/types.js";
import { isShallowEqual, LOADING_STATE, type Observer } from "../client/view.js";

const ClientContext = /* @__PURE__ */ createContext<ReadsetClient | undefined>(undefined);

/** Hydration must render what the server did, although the client may have connected or restored mutations by then. */
const SERVER_CONNECTION_STATE: ConnectionState = {
  status: "connecting",
  url: "",
  error: undefined,
  pendingMutationCount: 0,
  storageError: undefined,
};
const SERVER_PENDING_MUTATIONS: readonly never[] = [];

export interface QueryHookOptions extends SubscribeOptions {
  /** After a change of the arguments, keeps this hook's last value, as stale, until the first result for the new ones. */
  keepPreviousValue?: boolean;
}

/** Gives `client` to the hooks below it. Create the client once, outside any component. */
export function ReadsetProvider({ client, children }: { client: ReadsetClient; children?: ReactNode }): ReactNode {
  return createElement(ClientContext.Provider, { value: client }, children);
}

export function useReadset(): ReadsetClient {
  const client = useContext(ClientContext);
  if (!client) throw new Error("readset hooks need a <ReadsetProvider client={...}> above them");
  return client;
}

export function useConnectionState(): ConnectionState {
  const client = useReadset();
  const subscribe = useCallback((notify: () => void) => client.subscribeConnectionState(notify), [client]);
  const getState = () => client.getConnectionState();
  return useSyncExternalStore(subscribe, getState, () => SERVER_CONNECTION_STATE);
}

/**
 * Returns the live value of a query, or undefined while it loads or if `args` is "skip". An error is thrown to the
 * nearest error boundary. The component renders only when the value changes.
 */
export function useQuery<Query extends QueryReference>(
  query: Query,
  ...[args, options]: WithArgs<Query, ArgsOf<Query> | "skip", [options?: QueryHookOptions]>
): ResultOf<Query> | undefined {
  const store = useQueryStore(query, args, options);
  const getOutcome = () => store.getState().error ?? store.getState().value;
  const outcome = useSyncExternalStore(store.subscribe, getOutcome, getOutcome);
  if (outcome instanceof Error) throw outcome;
  return outcome;
}

/** Like `useQuery`, but returns the error, label and staleness beside the value. */
export function useQueryState<Query extends QueryReference>(
  query: Query,
  ...[args, options]: WithArgs<Query, ArgsOf<Query> | "skip", [options?: QueryHookOptions]>
): QueryState<ResultOf<Query>> {
  return useStoreState(useQueryStore(query, args, options));
}

/** Returns the state of queries that always move to one label together. */
export function useQueryGroup<References extends Record<string, QueryReference>>(
  queries: GroupQueries<References> | "skip",
  options: QueryHookOptions = {},
): QueryState<GroupResult<References>> {
  const members = queries === "skip" ? [] : Object.entries<readonly [QueryReference, unknown]>(queries);
  const functions = members.map(([name, [query]]) => [name, query]);
  return useStoreState(
    useStore<QueryState<GroupResult<References>>>(
      functions,
      queries,
      options,
      LOADING_STATE,
      (client, notify, options) => (queries === "skip" ? undefined : client.subscribeGroup(queries, notify, options)),
    ),
  );
}

/** Returns a live list and a function that extends it. A change of `args` starts again from the first page. */
export function usePaginatedQuery<Query extends PaginatedQueryReference>(
  query: Query,
  args: PaginatedArgsOf<Query> | "skip",
  options: { initialNumItems: number } & QueryHookOptions,
): PaginatedState<ItemOf<Query>> & { loadMore: (numItems: number) => void } {
  const store = useStore<PaginatedState<ItemOf<Query>>, PaginatedSubscription<ItemOf<Query>>>(
    query,
    args,
    options,
    FIRST_PAGE_STATE,
    (client, notify, subscribeOptions) =>
      args === "skip" ? undefined : client.subscribePaginated(query, args, { ...options, ...subscribeOptions }, notify),
  );
  const state = useStoreState(store);
  const loadMore = useCallback((numItems: number) => store.getSubscription()?.loadMore(numItems), [store]);
  return useMemo(() => ({ ...state, loadMore }), [state, loadMore]);
}

/** Returns a stable function that runs the action, as `ReadsetClient.action` does. */
export function useAction<Action extends ActionReference>(
  action: Action,
): (...rest: WithArgs<Action, ArgsOf<Action>, [options?: QueryOptions]>) => Promise<{ value: ResultOf<Action> }> {
  const client = useReadset();
  const functionName = getFunctionName(action);
  return useCallback(
    (...[args, options]) =>
      client.action(functionName, args as Record<string, unknown>, options) as Promise<{ value: ResultOf<Action> }>,
    [client, functionName],
  );
}

/** Returns a stable function that runs the mutation. `optimisticUpdate` may be a new function on each render. */
export function useMutation<Mutation extends MutationReference>(
  mutation: Mutation,
  options: { optimisticUpdate?: (store: OptimisticStore, args: ArgsOf<Mutation>) => void } = {},
): (
  ...rest: WithArgs<Mutation, ArgsOf<Mutation>, [options?: Omit<MutationOptions, "optimisticUpdate">]>
) => Promise<Reply<ResultOf<Mutation>>> {
  const client = useReadset();
  const functionName = getFunctionName(mutation);
  const latestOptions = useRef(options);
  // It precedes the effects of children, which may call the function.
  useInsertionEffect(() => {
    latestOptions.current = options;
  });
  return useCallback(
    (...[args, callOptions]) => {
      const { optimisticUpdate } = latestOptions.current;
      return client.mutate(functionName, args as Record<string, unknown>, {
        ...callOptions,
        ...(optimisticUpdate && { optimisticUpdate: (store) => optimisticUpdate(store, args as ArgsOf<Mutation>) }),
      }) as Promise<Reply<ResultOf<Mutation>>>;
    },
    [client, functionName],
  );
}

/** Returns the calls of `mutation`, or of all mutations, that have no answer yet. It includes restored ones. */
export function usePendingMutations<Mutation extends MutationReference = string>(
  mutation?: Mutation,
): readonly PendingMutation<ArgsOf<Mutation>>[] {
  const client = useReadset();
  const functionName = mutation === undefined ? undefined : getFunctionName(mutation);
  const store = useMemo(() => createPendingStore(client, functionName), [client, functionName]);
  const pending = useSyncExternalStore(store.subscribe, store.getState, () => SERVER_PENDING_MUTATIONS);
  return pending as PendingMutation<ArgsOf<Mutation>>[];
}

/** The state keeps its identity while only the calls of other functions change. */
function createPendingStore(client: ReadsetClient, functionName: string | undefined) {
  let selected: readonly PendingMutation<unknown>[] = [];
  let isDetached = false;
  return {
    subscribe: (notify: () => void) => {
      const unsubscribe = client.subscribePendingMutations(notify);
      isDetached = false;
      notify();
      // See `createStore` on hidden components.
      return () => {
        unsubscribe();
        isDetached = true;
        queueMicrotask(notify);
      };
    },
    getState: () => {
      const next = client
        .getPendingMutations()
        .filter((call) => !isDetached && (functionName ?? call.functionName) === call.functionName);
      if (next.length !== selected.length || next.some((call, index) => call !== selected[index])) selected = next;
      return selected;
    },
  };
}

/** A subscription that opens when React subscribes to it, so that a discarded render opens nothing. */
interface Store<State, Handle> {
  subscribe: (notify: () => void) => () => void;
  getState: () => State;
  getSubscription: () => Handle | undefined;
}

/** Holds a hook's last subscription until that closes, which is just after the hook has opened the next. */
type LastSubscription = { current?: Observer<never> | undefined };

function createStore<State extends object, Handle extends Subscription<State>>(
  initialState: State,
  last: LastSubscription | undefined,
  open: (notify: () => void) => Handle | undefined,
): Store<State, Handle> {
  let subscription: Handle | undefined;
  let unopenedState = initialState;
  return {
    subscribe: (notify) => {
      const opened = (subscription = open(notify));
      if (last) last.current = opened as LastSubscription["current"];
      return () => {
        subscription = undefined;
        // A component that mounts in the same commit may need the same query, and then resumes from its result.
        queueMicrotask(() => {
          opened?.close();
          if (last && last.current === (opened as unknown)) last.current = undefined;
          // A component that is only hidden would reappear with its last output, which may be that of another user.
          notify();
        });
      };
    },
    getState: () => {
      if (subscription) return subscription.getState();
      const state: State = last?.current?.getStateToKeep() ?? initialState;
      return isShallowEqual(state, unopenedState) ? unopenedState : (unopenedState = state);
    },
    getSubscription: () => subscription,
  };
}

/** Returns one store for as long as `functions`, `args` and `options`, which must determine what `open` does, have the same JSON. */
function useStore<State extends object, Handle extends Subscription<State> = Subscription<State>>(
  functions: unknown,
  args: unknown,
  options: QueryHookOptions,
  initialState: State,
  open: (client: ReadsetClient, notify: () => void, options: SubscribeOptions) => Handle | undefined,
): Store<State, Handle> {
  const client = useReadset();
  const [functionsKey, key] = [stringifyCanonical(functions), stringifyCanonical([args, options])];
  // eslint-disable-next-line react-hooks/exhaustive-deps -- other functions or clients have no previous value
  const last = useMemo<LastSubscription>(() => ({}), [client, functionsKey]);
  return useMemo(
    () =>
      createStore(initialState, options.keepPreviousValue && args !== "skip" ? last : undefined, (notify) =>
        open(client, notify, { ...options, keepPreviousValue: (options.keepPreviousValue && last.current) || false }),
      ),
    // eslint-disable-next-line react-hooks/exhaustive-deps -- `last` and `key` stand for the others
    [last, key],
  );
}

function useQueryStore<Query extends QueryReference>(query: Query, args: unknown, options: QueryHookOptions = {}) {
  return useStore<QueryState<ResultOf<Query>>>(query, args, options, LOADING_STATE, (client, notify, options) =>
    args === "skip" ? undefined : client.subscribe(query, args as ArgsOf<Query>, notify, options),
  );
}

function useStoreState<State>(store: Store<State, unknown>): State {
  return useSyncExternalStore(store.subscribe, store.getState, store.getState);
}
