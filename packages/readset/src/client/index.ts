export type { PaginationOptions, PaginationResult } from "../server/pagination.js";
export { createApi, type Api, type FunctionReference } from "../server/reference.js";
export { ReadsetClient, type ClientOptions, type MutationOptions, type QueryOptions } from "./client.js";
export { ReadsetError, type ErrorCode } from "./errors.js";
export type { Auth } from "./identity.js";
export type { ReleaseLock, TryLock } from "./locks.js";
export type { OptimisticStore } from "./optimistic.js";
export type { ItemOf, PaginatedQueryReference, PaginatedState, PaginatedSubscription } from "./pagination.js";
export { createRequestId } from "./protocol.js";
export type { PersistOptions } from "./result-store.js";
export { createSingleProcessStorage, type MutationStorage } from "./storage.js";
export type { GetToken } from "./token.js";
export type {
  ActionReference,
  ArgsOf,
  ConnectionState,
  MutationReference,
  PendingMutation,
  QueryReference,
  QueryState,
  Reply,
  ResultOf,
  SubscribeOptions,
  Subscription,
} from "./types.js";
