import type {
  AggregateQuery,
  FieldsOf,
  GeoBuilder,
  NameOfType,
  RankedQuery,
  SearchBuilder,
  ValueFieldOf,
} from "./indexes.js";
import type { DataModel, Key, NewRow, Row, TableName } from "./model.js";
import type { PaginationOptions, PaginationResult } from "./pagination.js";

export interface DatabaseReader {
  /** Returns the row, or null. Calls that are awaited together share one storage round trip. */
  get<Table extends TableName>(table: Table, key: Key<Table>): Promise<Row<Table> | null>;
  /** Starts a query over `table`, in primary key order unless an index is chosen. */
  query<Table extends TableName>(
    table: Table,
  ): TableQuery<Row<Table>, DataModel[Table]["indexes"], DataModel[Table]["typedIndexes"]>;
}

/** Operations take effect in the order of the calls, and later reads see them. */
export interface DatabaseWriter extends DatabaseReader {
  /** Adds a row and returns its primary key. Fails if the key exists. */
  insert<Table extends TableName>(table: Table, row: NewRow<Table>): Promise<Key<Table>>;
  /** Sets the given fields of an existing row. `undefined` removes an optional field. */
  patch<Table extends TableName>(table: Table, key: Key<Table>, fields: Partial<Row<Table>>): Promise<void>;
  /** Sets all fields of an existing row. */
  replace<Table extends TableName>(table: Table, key: Key<Table>, row: NewRow<Table>): Promise<void>;
  /** Removes a row, and returns whether it existed. */
  delete<Table extends TableName>(table: Table, key: Key<Table>): Promise<boolean>;
}

export interface TableQuery<R, Indexes, TypedIndexes = {}> extends Query<R> {
  /** Reads the rows in the order of an index, and only those in `range`. */
  withIndex<Name extends keyof Indexes & string>(
    index: Name,
    range?: (q: RangeBuilder<R, Indexes[Name]>) => Range,
  ): Query<R>;
  /** Totals the rows in `range`, which may restrict any prefix of the index's fields. */
  withAggregateIndex<Name extends NameOfType<TypedIndexes, "aggregate">>(
    index: Name,
    range?: (q: RangeBuilder<R, FieldsOf<TypedIndexes[Name]>>) => Range,
  ): AggregateQuery<ValueFieldOf<TypedIndexes[Name]>>;
  /** Reads the rows near a point, or within a rectangle. */
  withGeoIndex<Name extends NameOfType<TypedIndexes, "geo">>(
    index: Name,
    range: (q: GeoBuilder<R, FieldsOf<TypedIndexes[Name]>[number]>) => Range,
  ): RankedQuery<R>;
  /** Reads the rows that match a text. */
  withSearchIndex<Name extends NameOfType<TypedIndexes, "search">>(
    index: Name,
    range: (q: SearchBuilder<R, FieldsOf<TypedIndexes[Name]>[number], ValueFieldOf<TypedIndexes[Name]>>) => Range,
  ): RankedQuery<R>;
}

export interface Query<R> extends AsyncIterable<R> {
  order(direction: "asc" | "desc"): Query<R>;
  /**
   * Keeps the rows that match: `(row) => row.rate > 100`, or `(q) => q.gt(q.field("rate"), 100)`.
   * The other rows are still read, so prefer an index range.
   */
  filter(predicate: (subject: R & FilterBuilder<R>) => unknown): Query<R>;
  take(rowCount: number): Promise<R[]>;
  collect(): Promise<R[]>;
  first(): Promise<R | null>;
  /** Like `first`, but fails if there is a second row. */
  unique(): Promise<R | null>;
  paginate(options: PaginationOptions): Promise<PaginationResult<R>>;
}

/** A complete index range. */
export interface Range {
  readonly conditions: readonly unknown[];
}

/** Conditions on the leading fields of an index, in order, then bounds on the next field. */
export type RangeBuilder<R, Names> = Names extends readonly [infer First extends string, ...infer Rest]
  ? [Extract<ValueAtPath<R, First>, readonly unknown[]>] extends [never]
    ? ScalarBuilder<R, First, ValueAtPath<R, First>, Rest>
    : ElementBuilder<R, First, Extract<ValueAtPath<R, First>, readonly unknown[]>[number], Rest>
  : Names extends readonly []
    ? Range
    : ScalarBuilder<R, string, any, Names> & ElementBuilder<R, string, any, Names>;

interface ScalarBuilder<R, Field, Value, Rest> extends UpperBoundBuilder<Field, Value> {
  eq(field: Field, value: Value): RangeBuilder<R, Rest>;
  /** Selects the rows whose field is one of `values`, merged in the order of the fields after the last condition. */
  in(field: Field, values: readonly Value[] | ReadonlySet<Value>): RangeBuilder<R, Rest>;
  gt(field: Field, value: Value): UpperBoundBuilder<Field, Value>;
  gte(field: Field, value: Value): UpperBoundBuilder<Field, Value>;
}

interface ElementBuilder<R, Field, Element, Rest> {
  /** Selects the rows whose array has `element`. */
  contains(field: Field, element: Element): RangeBuilder<R, Rest>;
}

interface UpperBoundBuilder<Field, Value> extends Range {
  lt(field: Field, value: Value): Range;
  lte(field: Field, value: Value): Range;
}

/** A value computed from a row. */
export interface Expression<T> {
  readonly evaluate: (row: any) => T;
}

export type Operand<T> = Expression<T> | T;

type Comparison = <T>(left: Operand<T>, right: Operand<NoInfer<T>>) => Expression<boolean>;

type FieldPath<R> = (keyof R & string) | `${keyof R & string}.${string}`;

export type ValueAtPath<T, Path extends string> = 0 extends 1 & T
  ? any
  : Path extends `${infer First}.${infer Rest}`
    ? ValueAtPath<ValueAtPath<T, First>, Rest>
    : T extends object
      ? Path extends keyof T
        ? T[Path]
        : undefined
      : undefined;

/** Builds filters in the style of Convex. Comparisons order values as indexes do. */
export interface FilterBuilder<R> {
  /** A field of the row, or of an object in it, as in "drop.zip". */
  field<Path extends FieldPath<R>>(path: Path): Expression<ValueAtPath<R, Path>>;
  eq: Comparison;
  neq: Comparison;
  lt: Comparison;
  lte: Comparison;
  gt: Comparison;
  gte: Comparison;
  and(...operands: Operand<boolean>[]): Expression<boolean>;
  or(...operands: Operand<boolean>[]): Expression<boolean>;
  not(operand: Operand<boolean>): Expression<boolean>;
}
