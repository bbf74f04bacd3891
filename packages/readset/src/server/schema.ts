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
  indexes: { name: string; fields: readonly string[]; unique: boolean }[];
}

export type IndexMap = Record<string, readonly string[]>;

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

/** In an `IndexMap`, it follows the fields of a unique index. */
export type UniqueMarker = "(unique)";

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
    if (typeof options !== "object" || options === null) refuse("the options of index() must be an object");
    const { unique = false, ...unknownOptions } = options;
    refuseOptions("index", unknownOptions);
    refuseExtraArguments("index", extra);
    if (typeof unique !== "boolean") refuse('the option "unique" must be true or false');
    const index = { name, fields, unique };
    return new TableDefinition({ ...this.description, indexes: [...this.description.indexes, index] });
  }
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
