/** Returns `row`, or throws if the row that `id` refers to does not exist. */
export function requireRow<Row>(row: Row | null, table: string, id: string): Row {
  if (row === null) throw new Error(`${table} has no row ${JSON.stringify(id)}`);
  return row;
}
