import { refuseExtraArguments } from "./options.js";

/** Anything that JSON can represent. */
export type JsonValue = null | boolean | number | string | JsonValue[] | { [field: string]: JsonValue | undefined };

/** The form in which the server receives a validator. */
export type ValidatorDescription =
  | { type: "string" | "number" | "integer" | "boolean" | "null" | "any" }
  | { type: "id"; table: string }
  | { type: "literal"; value: Scalar }
  | { type: "array" | "record"; element: ValidatorDescription }
  | { type: "union"; members: ValidatorDescription[] }
  | { type: "object"; fields: FieldDescription[] };

export interface FieldDescription {
  name: string;
  validator: ValidatorDescription;
  optional: boolean;
}

type Scalar = string | number | boolean | null;

/** Describes the values of type `T`. Only a field of an object may be optional. */
export interface Validator<T = unknown, IsOptional extends boolean = boolean> {
  readonly description: ValidatorDescription;
  readonly isOptional: IsOptional;
  /** Never set; it carries the type. */
  readonly type?: { value: T };
}

export interface ObjectValidator<F extends Fields> extends Validator<InferFields<F>, false> {
  readonly fields: F;
}

export type Fields = Record<string, Validator>;

/** The type that a validator accepts. */
export type Infer<V extends Validator> = NonNullable<V["type"]>["value"];

/** The object type that a set of field validators accepts. */
export type InferFields<F extends Fields> = Flatten<
  { -readonly [Name in keyof F as F[Name]["isOptional"] extends true ? never : Name]: Infer<F[Name]> } & {
    -readonly [Name in keyof F as F[Name]["isOptional"] extends true ? Name : never]?: Infer<F[Name]> | undefined;
  }
>;

export type Flatten<T> = { [Name in keyof T]: T[Name] } & {};

function createValidator<T>(description: ValidatorDescription): Validator<T, false> {
  return { description, isOptional: false };
}

function isValidator(candidate: unknown): candidate is Validator {
  return typeof (candidate as Validator | undefined)?.isOptional === "boolean";
}

export function describeRequired(validator: Validator, parameter: string): ValidatorDescription {
  if (!isValidator(validator)) throw new TypeError(`${parameter} must be a validator, such as v.string()`);
  if (validator.isOptional) throw new TypeError(`${parameter} cannot be v.optional(): only a field can`);
  return validator.description;
}

/** Accepts either field validators or a `v.object()` of them. */
export function describeFields(fields: Fields | ObjectValidator<Fields>): FieldDescription[] {
  if (isValidator(fields)) {
    if (fields.description.type !== "object") throw new TypeError("expected an object of validators or v.object()");
    return fields.description.fields;
  }
  return Object.entries(fields).map(([name, validator]) => {
    if (!isValidator(validator)) throw new TypeError(`the field "${name}" must be a validator, such as v.string()`);
    return { name, validator: validator.description, optional: validator.isOptional };
  });
}

/** Makes each builder but `union`, which takes any number of members, refuse arguments after its parameters. */
function addArgumentChecks<Builders extends Record<string, (...parameters: any[]) => unknown>>(
  builders: Builders,
): Builders {
  const entries = Object.entries(builders).map(([name, build]) => [
    name,
    (...parameters: unknown[]) => {
      if (name !== "union") refuseExtraArguments(`v.${name}`, parameters.slice(build.length));
      return build(...parameters);
    },
  ]);
  return Object.fromEntries(entries) as Builders;
}

/** The validators of table fields and function arguments. */
export const v = /* @__PURE__ */ addArgumentChecks({
  string: () => createValidator<string>({ type: "string" }),
  /** A finite number. */
  number: () => createValidator<number>({ type: "number" }),
  /** A whole number that a JavaScript number holds exactly. */
  integer: () => createValidator<number>({ type: "integer" }),
  boolean: () => createValidator<boolean>({ type: "boolean" }),
  null: () => createValidator<null>({ type: "null" }),
  /** Any JSON value. */
  any: () => createValidator<any>({ type: "any" }),
  /** The generated `_id` of a row of `table`. */
  id: (table: string) => createValidator<string>({ type: "id", table }),
  literal: <const T extends Scalar>(value: T) => createValidator<T>({ type: "literal", value }),
  array: <T>(element: Validator<T, false>) =>
    createValidator<T[]>({ type: "array", element: describeRequired(element, "the element of v.array()") }),
  /** An object with any field names. `key` must be `v.string()`. */
  record<T>(key: Validator<string, false>, element: Validator<T, false>) {
    if (describeRequired(key, "the key of v.record()").type !== "string") {
      throw new TypeError("the key of v.record() must be v.string()");
    }
    return createValidator<Record<string, T>>({
      type: "record",
      element: describeRequired(element, "the value of v.record()"),
    });
  },
  union: <Members extends Validator<unknown, false>[]>(...members: Members) =>
    createValidator<Infer<Members[number]>>({
      type: "union",
      members: members.map((member) => describeRequired(member, "a member of v.union()")),
    }),
  object: <F extends Fields>(fields: F): ObjectValidator<F> => ({
    ...createValidator<InferFields<F>>({ type: "object", fields: describeFields(fields) }),
    fields,
  }),
  /** A field that may be absent. */
  optional: <T>(validator: Validator<T, false>): Validator<T, true> => ({
    description: describeRequired(validator, "the argument of v.optional()"),
    isOptional: true,
  }),
});
