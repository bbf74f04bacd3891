import type { Register } from "./index.js";
import type { Schema, TypedIndex, UniqueMarker } from "./schema.js";
import type { Flatten } from "./validators.js";

/** A value that a key can hold. `undefined` stands for an absent field. */
export type KeyValue = string | number | boolean | null | undefined;

/** The types of one table, as functions see it. */
export interface TableModel {
  /** What a read returns. */
  row: Record<string, any>;
  /** What `insert` and `replace` accept. */
  newRow: Record<string, any>;
  key: any;
  /** The fields that order each index, with the primary key unless the index is unique. */
  indexes: Record<string, readonly string[]>;
  /** The aggregate, geospatial and search indexes. */
  typedIndexes: Record<string, TypedIndex<any, readonly string[], string>>;
}

type Values<Row, Names> = { -readonly [Index in keyof Names]: Row[Names[Index] & keyof Row] };

/** `Names` without the elements of `Excluded`. */
type Without<Names, Excluded> = Names extends readonly [infer First, ...infer Rest]
  ? First extends Excluded
    ? Without<Rest, Excluded>
    : [First, ...Without<Rest, Excluded>]
  : [];

interface ModelWithKey<Row, NewRow, Key extends readonly string[], Indexes> {
  row: Row;
  newRow: NewRow;
  key: Key extends readonly [infer Only] ? Row[Only & keyof Row] : Readonly<Values<Row, Key>>;
  indexes: { primary: Key } & {
    [Name in keyof Indexes as Indexes[Name] extends TypedIndex ? never : Name]: Indexes[Name] extends readonly [
      ...infer Fields,
      UniqueMarker,
    ]
      ? Fields
      : Indexes[Name] extends readonly string[]
        ? [...Indexes[Name], ...Without<Key, Indexes[Name][number]>]
        : never;
  };
  typedIndexes: { [Name in keyof Indexes as Indexes[Name] extends TypedIndex ? Name : never]: Indexes[Name] };
}

type ModelOfTable<Types> = Types extends { row: infer Row; key: infer Key; indexes: infer Indexes }
  ? Key extends readonly string[]
    ? ModelWithKey<Row, Row, Key, Indexes>
    : ModelWithKey<Flatten<{ _id: string } & Row>, Row, ["_id"], Indexes>
  : never;

/** The tables of the registered schema. Until one is registered, any table and field is allowed. */
export type DataModel = Register extends { schema: Schema<infer Tables> }
  ? { [Name in keyof Tables]: ModelOfTable<NonNullable<Tables[Name]["types"]>> }
  : Record<string, TableModel>;

export type TableName = keyof DataModel & string;

/** A row of `Table`. */
export type Row<Table extends TableName> = DataModel[Table]["row"];

/** A row of `Table` without a generated `_id`. */
export type NewRow<Table extends TableName> = DataModel[Table]["newRow"];

/** The primary key of `Table`: one value, or an array if the key is composite. */
export type Key<Table extends TableName> = DataModel[Table]["key"];
