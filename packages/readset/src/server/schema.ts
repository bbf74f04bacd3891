import type { ValueAtPath } from "./database.js";
import { refuse, refuseExtraArguments, refuseOptions } from "./options.js";
import {
  describeFields,
  type FieldDescription,
  type Fields,
  type InferFields,
  type ObjectValidator,
} from "./validators.js";

export interface TableDescription {
  fields: FieldDescription[];
  primaryKey?: readonly string[];
  indexes: IndexDescription[];
  expireAfter?: { field: string; milliseconds: number };
}

export interface IndexDescription {
  name: string;
  fields: readonly string[];
  unique?: boolean;
  type?: IndexType;
  valueFields?: readonly string[];
}

export type IndexType = "aggregate" | "geo" | "search";

/** In an `IndexMap`, an index with the group or filter fields `Names`, which sums, locates or searches the fields `Value`. */
export interface TypedIndex<Type extends IndexType = IndexType, Names = any, Value extends string = any> {
  type: Type;
  fields: Names;
  valueField: Value;
}

export type IndexMap = Record<string, readonly string[] | TypedIndex>;

type FieldList<Row> = readonly [keyof Row & string, ...(keyof Row & string)[]];

/** The paths, such as "drop.zip", that lead through the objects of `T` to a scalar or an array. */
type IndexPath<T> = T extends unknown
  ? { [Name in keyof T & string]: 0 extends 1 & T[Name] ? Name : ExtendPath<Name, T[Name]> }[keyof T & string]
  : never;

type ExtendPath<Name extends string, Value> = Value extends undefined
  ? never
  : Value extends readonly unknown[] | string | number | boolean | null
    ? Name
    : `${Name}.${IndexPath<Value>}`;

/** The paths of `Row` that lead to a `Value`, which may be optional or null. */
type PathTo<Row, Value, Path = IndexPath<Row>> = Path extends string
  ? NonNullable<ValueAtPath<Row, Path>> extends Value
    ? Path
    : never
  : never;

type ScalarPaths<Row> = readonly PathTo<Row, string | number | boolean>[];

function checkOptions(caller: string, options: unknown): void {
  if (typeof options !== "object" || options === null) refuse(`the options of ${caller}() must be an object`);
}

/** In an `IndexMap`, it follows the fields of a unique index. */
export type UniqueMarker = "(unique)";

/** The top-level fields that hold a number, or else nothing. */
type NumberField<Row> = {
  [Name in keyof Row & string]-?: NonNullable<Row[Name]> extends number ? Name : never;
}[keyof Row & string];

/** A duration, which is the sum of its parts. */
export interface Lifetime {
  days?: number;
  hours?: number;
  minutes?: number;
  seconds?: number;
}

function convertLifetime(lifetime: Lifetime): number {
  const { days, hours, minutes, seconds, ...unknownOptions } = { ...lifetime };
  refuseOptions("expireAfter", unknownOptions);
  const parts = [days, hours, minutes, seconds].filter((part) => part !== undefined);
  if (parts.length === 0 || !parts.every((part) => Number.isFinite(part) && part >= 0)) {
    refuse(
      'expireAfter() needs a lifetime such as { days: 7 }, with "days", "hours", "minutes" or "seconds" of at least 0',
    );
  }
  return Math.round(((((days ?? 0) * 24 + (hours ?? 0)) * 60 + (minutes ?? 0)) * 60 + (seconds ?? 0)) * 1000);
}

/** A table with the declared fields `Row`. `Key` is `undefined` until a primary key is chosen. */
export class TableDefinition<
  Row = any,
  Key extends readonly string[] | undefined = readonly string[] | undefined,
  Indexes extends IndexMap = IndexMap,
> {
  /** Never set; it carries the types. */
  declare readonly types?: { row: Row; key: Key; indexes: Indexes };

  constructor(readonly description: TableDescription) {}

  /** Identifies and orders rows by `fields`. Without a primary key, each row gets a generated `_id`. */
  primaryKey<const NewKey extends FieldList<Row>>(fields: NewKey, ...extra: []): TableDefinition<Row, NewKey, Indexes> {
    refuseExtraArguments("primaryKey", extra);
    return new TableDefinition({ ...this.description, primaryKey: fields });
  }

  /**
   * Adds an index that orders rows by `fields`, then by primary key. A field may be nested, as in "drop.zip", and one may be
   * an array. With `unique`, a write fails if another row has the same fields, unless one of them is absent or null.
   */
  index<
    Name extends string,
    const IndexFields extends readonly [IndexPath<Row>, ...IndexPath<Row>[]],
    IsUnique extends boolean = false,
  >(
    name: Name,
    fields: IndexFields,
    options: { unique?: IsUnique } = {},
    ...extra: []
  ): TableDefinition<
    Row,
    Key,
    Indexes & Record<Name, [IsUnique] extends [false] ? IndexFields : [...IndexFields, UniqueMarker]>
  > {
    checkOptions("index", options);
    const { unique = false, ...unknownOptions } = options;
    refuseOptions("index", unknownOptions);
    refuseExtraArguments("index", extra);
    if (typeof unique !== "boolean") refuse('the option "unique" must be true or false');
    return addIndex(this, unique ? { name, fields, unique } : { name, fields }); // an earlier release refuses `unique`
  }

  /**
   * Makes each row expire `lifetime` after the time in `field`, which is in milliseconds since the Unix epoch. From that
   * instant on, the row counts as deleted. A row in which `field` is absent or null never expires.
   */
  expireAfter(field: NumberField<Row>, lifetime: Lifetime, ...extra: []): TableDefinition<Row, Key, Indexes> {
    refuseExtraArguments("expireAfter", extra);
    if (this.description.expireAfter !== undefined) refuse("a table can have only one expireAfter()");
    return new TableDefinition({
      ...this.description,
      expireAfter: { field, milliseconds: convertLifetime(lifetime) },
    });
  }

  /** Adds an index that keeps the number of rows, and the exact sum of each field in `sum`, for every prefix of `fields`. */
  aggregateIndex<Name extends string, const Names extends ScalarPaths<Row>, Summed extends PathTo<Row, number> = never>(
    name: Name,
    fields: Names,
    options: { sum?: readonly Summed[] } = {},
    ...extra: []
  ): TableDefinition<Row, Key, Indexes & Record<Name, TypedIndex<"aggregate", Names, Summed>>> {
    checkOptions("aggregateIndex", options);
    const { sum = [], ...unknownOptions } = options;
    refuseOptions("aggregateIndex", unknownOptions);
    refuseExtraArguments("aggregateIndex", extra);
    return addTypedIndex(this, name, "aggregate", fields, sum);
  }

  /** Adds an index that finds rows by a position in degrees. A row that lacks a coordinate is not in it. */
  geoIndex<Name extends string, const Names extends ScalarPaths<Row> = []>(
    name: Name,
    options: { latitude: PathTo<Row, number>; longitude: PathTo<Row, number>; filterFields?: Names },
    ...extra: []
  ): TableDefinition<Row, Key, Indexes & Record<Name, TypedIndex<"geo", Names, never>>> {
    checkOptions("geoIndex", options);
    const { latitude, longitude, filterFields = [], ...unknownOptions } = options;
    refuseOptions("geoIndex", unknownOptions);
    refuseExtraArguments("geoIndex", extra);
    if (!latitude || !longitude) refuse('geoIndex() needs the options "latitude" and "longitude"');
    return addTypedIndex(this, name, "geo", filterFields, [latitude, longitude]);
  }

  /** Adds an index that finds rows by the words of a string, or of an array of strings. */
  searchIndex<
    Name extends string,
    Searched extends PathTo<Row, string | readonly string[]>,
    const Names extends ScalarPaths<Row> = [],
  >(
    name: Name,
    options: { searchField: Searched; filterFields?: Names },
    ...extra: []
  ): TableDefinition<Row, Key, Indexes & Record<Name, TypedIndex<"search", Names, Searched>>> {
    checkOptions("searchIndex", options);
    const { searchField, filterFields = [], ...unknownOptions } = options;
    refuseOptions("searchIndex", unknownOptions);
    refuseExtraArguments("searchIndex", extra);
    if (!searchField) refuse('searchIndex() needs the option "searchField"');
    return addTypedIndex(this, name, "search", filterFields, [searchField]);
  }
}

function addIndex({ description }: Table, index: IndexDescription): TableDefinition<any, any, any> {
  return new TableDefinition({ ...description, indexes: [...description.indexes, index] });
}

function addTypedIndex(
  table: Table,
  name: string,
  type: IndexType,
  fields: readonly string[],
  valueFields: readonly string[],
) {
  for (const names of [fields, valueFields] as unknown[]) {
    if (!Array.isArray(names) || names.some((field) => typeof field !== "string"))
      refuse(`index "${name}": expected an array of field names, got ${JSON.stringify(names)}`);
  }
  return addIndex(table, { name, type, fields, valueFields });
}

/** Declares a table whose rows have exactly these fields. */
export function defineTable<F extends Fields>(
  fields: F | ObjectValidator<F>,
  ...extra: []
): TableDefinition<InferFields<F>, undefined, {}> {
  refuseExtraArguments("defineTable", extra);
  return new TableDefinition({ fields: describeFields(fields), indexes: [] });
}

/** The part of a TableDefinition that a schema uses. */
export type Table = Pick<TableDefinition, "description" | "types">;

export interface Schema<Tables extends Record<string, Table> = Record<string, Table>> {
  readonly tables: Tables;
}

/** Declares the tables of an app. The result must be the default export of schema.ts. */
export function defineSchema<Tables extends Record<string, Table>>(tables: Tables, ...extra: []): Schema<Tables> {
  refuseExtraArguments("defineSchema", extra);
  for (const [name, table] of Object.entries(tables)) {
    if (!(table instanceof TableDefinition)) throw new TypeError(`the table "${name}" must be made by defineTable()`);
  }
  return { tables };
}
