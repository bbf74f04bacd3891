import { refuseExtraArguments } from "./options.js";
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
  indexes: { name: string; fields: readonly string[] }[];
}

export type IndexMap = Record<string, readonly string[]>;

type FieldList<Row> = readonly [keyof Row & string, ...(keyof Row & string)[]];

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

  /** Adds an index that orders rows by `fields`, then by primary key. */
  index<Name extends string, const IndexFields extends FieldList<Row>>(
    name: Name,
    fields: IndexFields,
    ...extra: []
  ): TableDefinition<Row, Key, Indexes & Record<Name, IndexFields>> {
    refuseExtraArguments("index", extra);
    return new TableDefinition({ ...this.description, indexes: [...this.description.indexes, { name, fields }] });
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
