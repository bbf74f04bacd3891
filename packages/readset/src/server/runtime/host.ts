import type { DatabaseWriter } from "../database.js";
import type { PaginationResult } from "../pagination.js";
import type { JsonValue } from "../validators.js";
import type { LocaleHost } from "./locale.js";
import type { WebHost } from "./web/host.js";

export type RowFilter = (row: any) => boolean;

/** A linked list of range conditions, from the last to the first. */
export type Conditions = readonly [] | readonly [previous: Conditions, operator: string, field: string, value: unknown];

/** The rows of a query. */
export type Selection = [
  table: string,
  index: string,
  conditions: Conditions,
  isDescending: boolean,
  filter: RowFilter | undefined,
];

/** The functions that the server implements in Go. */
export interface Host extends Omit<DatabaseWriter, "query">, LocaleHost, WebHost {
  /** Fails the run unless a row of `table` can have a value at `path`, whose names are separated by dots. */
  checkFieldPath(table: string, path: string): void;
  /**
   * Tells whether `text`, the first of two constants that the innermost running call in the app's code compares, is meant as the
   * path of a field of `table`. The result is "doubtful" if it may also be data that happens to equal such a path.
   */
  classifyConstant(table: string, text: string): "path" | "doubtful" | undefined;
  /** Increases whenever a `catch` or `finally` block of the app receives the error "not a function". */
  getCaughtCallErrorCount(): number;
  /** Returns the `targets` within the plain objects, arrays and functions of `root`. `readGetter` gives the value for a getter. */
  findMembers(
    root: object,
    targets: unknown[],
    readGetter: (getter: () => unknown) => unknown,
  ): [path: string, target: unknown][];
  take(selection: Selection, rowCount: number): Promise<any[]>;
  first(selection: Selection): Promise<any>;
  unique(selection: Selection): Promise<any>;
  count(selection: Selection): Promise<number>;
  sum(selection: Selection, field: string): Promise<number>;
  paginate(
    selection: Selection,
    rowCount: number,
    cursor: string | null | undefined,
    endCursor: string | null | undefined,
  ): Promise<PaginationResult<any>>;
  openCursor(selection: Selection): number;
  /** Reads one row, after all earlier writes. The end and an error close the cursor. */
  advanceCursor(cursor: number): Promise<IteratorResult<any>>;
  closeCursor(cursor: number): void;
  runQuery(functionName: string, args: object): any;
  schedule(time: number, functionName: string, args: object, delayStart: number): string;
  cancel(id: string): boolean;
  /** Returns a fulfilled promise of `identity`, or of null for an anonymous caller. It does not read `identity.then`. */
  selectIdentity<Identity>(identity: Identity): Promise<Identity | null>;
  /** Adds the claim to those that the result depends on. */
  getClaim(name: string): JsonValue | undefined;
  /** Milliseconds since the Unix epoch. Top-level code gets fixed values from this and `getRandom`. */
  getTime(): number;
  isPast(time: number): boolean;
  getRandom(): number;
  /** `getRandom` for ids and secrets. It fails the deploy if top-level code is running. */
  getSecureRandom(): number;
  log(level: string, text: string): void;
}
