// The queries of aggregate, geospatial and search indexes.

import type { FilterBuilder, Query, Range, ValueAtPath } from "./database.js";
import type { IndexType, TypedIndex } from "./schema.js";

export type NameOfType<Indexes, Type extends IndexType> = {
  [Name in keyof Indexes & string]: Indexes[Name] extends TypedIndex<Type> ? Name : never;
}[keyof Indexes & string];

export type FieldsOf<Index> = Index extends { fields: infer Names extends readonly string[] } ? Names : never;

export type ValueFieldOf<Index> = Index extends { valueField: infer Name extends string } ? Name : never;

export interface AggregateQuery<Summed> {
  count(): Promise<number>;
  /** Returns the number nearest to the exact sum. An absent or null field counts as 0. */
  sum(field: Summed): Promise<number>;
}

/** A query whose index fixes its order. */
export interface RankedQuery<R> extends Omit<Query<R>, "order" | "filter"> {
  /** See `Query.filter`. */
  filter(predicate: (subject: R & FilterBuilder<R>) => unknown): RankedQuery<R>;
}

/** A position in degrees. */
export interface GeoPoint {
  latitude: number;
  longitude: number;
}

/** An area in degrees, borders included. It crosses the date line if `west` is greater than `east`. */
export interface GeoRectangle {
  south: number;
  west: number;
  north: number;
  east: number;
}

/** Conditions on any of the filter fields, in any order. */
interface FilterFieldBuilder<R, Filter extends string> {
  eq<Field extends Filter>(field: Field, value: ValueAtPath<R, Field>): this;
  in<Field extends Filter>(
    field: Field,
    values: readonly ValueAtPath<R, Field>[] | ReadonlySet<ValueAtPath<R, Field>>,
  ): this;
}

interface RankedRange<R, Filter extends string> extends FilterFieldBuilder<R, Filter>, Range {}

export interface GeoBuilder<R, Filter extends string> extends FilterFieldBuilder<R, Filter> {
  /** Orders the rows by their distance from `center`, then by primary key. */
  near(center: GeoPoint, options?: { maxMeters?: number | undefined }): RankedRange<R, Filter>;
  within(area: GeoRectangle): RankedRange<R, Filter>;
}

export interface SearchBuilder<R, Filter extends string, Searched> extends FilterFieldBuilder<R, Filter> {
  /** Selects the rows that have every term of `text`, ignoring case and accents. The last term may be the start of a word. */
  search(field: Searched, text: string): RankedRange<R, Filter>;
}
