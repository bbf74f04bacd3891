/**
 * Connects the types of `ctx.db` to the app's schema, with no generated code. In schema.ts:
 *
 *     const schema = defineSchema({ ... });
 *     export default schema;
 *     declare module "readset/server" {
 *       interface Register { schema: typeof schema }
 *     }
 */
export interface Register {}

export type { ActionCtx, Auth, MutationCtx, QueryCtx, Scheduler, UserIdentity } from "./context.js";
export { cronJobs, type Crons, type CronSchedule, type Interval } from "./crons.js";
export type { DatabaseReader, DatabaseWriter, FilterBuilder, Query, RangeBuilder, TableQuery } from "./database.js";
export { ApplicationError } from "./errors.js";
export {
  action,
  internalAction,
  internalMutation,
  internalQuery,
  mutation,
  query,
  type RateLimit,
  type RetryPolicy,
} from "./functions.js";
export { httpAction, httpRouter, type HttpAction, type HttpRouter, type Route } from "./http.js";
export type { AggregateQuery, GeoPoint, GeoRectangle, RankedQuery } from "./indexes.js";
export type { DataModel, Key, NewRow, Row, TableName } from "./model.js";
export { paginationOptsValidator, type PaginationOptions, type PaginationResult } from "./pagination.js";
export {
  createApi,
  type Api,
  type FunctionKind,
  type FunctionReference,
  type RegisteredFunction,
} from "./reference.js";
export { defineSchema, defineTable, type Lifetime, type Schema, type TableDefinition } from "./schema.js";
export { v, type Infer, type InferFields, type JsonValue, type ObjectValidator, type Validator } from "./validators.js";
