// The conversions of values that the server cannot read without running JavaScript.

import { APPLICATION_ERROR_MARKER } from "../errors.js";

/** Returns the components of a primary key as a plain array. */
export function copyKey(key: unknown): unknown[] {
  return Array.isArray(key) ? Array.from({ length: key.length }, (_, index): unknown => key[index]) : [key];
}

/** Returns the own enumerable properties of an object, and the declared fields that it inherits, as data properties. */
export function copyFields(fields: Record<string, unknown>, declaredNames: string[]): object {
  if (Array.isArray(fields)) throw new TypeError("expected an object of fields, got an array");
  checkRow(fields, false);
  const copy = { ...fields };
  for (const name of listInheritedNames(fields)) {
    if (declaredNames.includes(name)) copy[name] = fields[name];
  }
  if (Object.keys(copy).length === 0) checkRow(fields, true);
  if (typeof fields["toJSON"] === "function") checkJsonFields(Object(fields["toJSON"]("")), copy, declaredNames);
  return copy;
}

/** Refuses a row whose `toJSON` gives a declared field a value that a write of `properties` would lose. */
function checkJsonFields(json: object, properties: Record<string, unknown>, declaredNames: string[]): void {
  for (const [name, value] of Object.entries(json)) {
    if (value === undefined || !declaredNames.includes(name)) continue;
    if (stringifySorted(value) !== stringifySorted(properties[name]))
      throw new TypeError(
        `toJSON() and the properties of the row give different values for the field "${name}"; pass a plain object`,
      );
  }
}

/** Returns JSON that does not depend on the order of members, as a stored value does not. */
function stringifySorted(value: unknown): string | undefined {
  const text: string | undefined = nativeStringify(value);
  const sortMembers = (_name: string, part: unknown) =>
    typeof part !== "object" || part === null || Array.isArray(part)
      ? part
      : Object.fromEntries(Object.entries(part).sort(([a], [b]) => (a < b ? -1 : 1)));
  return text && nativeStringify(JSON.parse(text), sortMembers);
}

/** Lists what an object's prototypes define as its content: getters, enumerable values and `toJSON`. */
function listInheritedNames(object: object): string[] {
  const prototype = Object.getPrototypeOf(object);
  if (prototype === null || prototype === Object.prototype) return [];
  return Object.entries(Object.getOwnPropertyDescriptors(prototype))
    .filter(
      ([name, { get, enumerable, value }]) => get || name === "toJSON" || (enumerable && typeof value !== "function"),
    )
    .map(([name]) => name)
    .concat(listInheritedNames(prototype));
}

function hasOnlyInheritedContent(value: unknown): boolean {
  if (typeof value !== "object" || value === null || Array.isArray(value) || ArrayBuffer.isView(value)) return false;
  return Object.keys(value).length === 0 && listInheritedNames(value).length > 0;
}

/** Captured before the app's code runs, since the server relies on its output being JSON. */
const nativeStringify = JSON.stringify;

/** JSON.stringify, except that it refuses the values that would silently lose their content. */
export function stringify(root: unknown, isStored: boolean): string {
  // Each object from the wrapper of `root` to the current holder, with the name of its member that is being written.
  const ancestors: [holder: object, name: string][] = [];
  function checkMember(this: any, name: string, value: unknown): unknown {
    if (ancestors.length === 0) ancestors.push([this, name]);
    while (ancestors.at(-1)![0] !== this) ancestors.pop();
    ancestors.at(-1)![1] = name;
    const invalidNumber = describeInvalidNumber(value ?? Object.getOwnPropertyDescriptor(this, name)?.value);
    const problem = invalidNumber
      ? `${invalidNumber}, which ${isStored ? "cannot be stored" : "JSON cannot represent"}`
      : describeLostContent(value, isStored);
    if (problem === undefined) {
      if (typeof value === "object" && value !== null) ancestors.push([value, ""]);
      return value;
    }
    const steps = ancestors.slice(1).map(([holder, step]) => (Array.isArray(holder) ? `[${step}]` : `.${step}`));
    const subject = steps.length === 0 ? "the value" : `the field "${steps.join("").replace(/^\./, "")}"`;
    // The caller was about to receive the names in a result, so it may see the path.
    const isForCaller = invalidNumber !== undefined && !isStored;
    throw Object.assign(new TypeError(`${subject} is ${problem}`), { [APPLICATION_ERROR_MARKER]: isForCaller });
  }
  return nativeStringify(root, checkMember) ?? "null";
}

/** Describes a number or a date that JSON turns into null. */
function describeInvalidNumber(value: unknown): string | undefined {
  if (typeof value === "number" || value instanceof Number) return Number.isFinite(+value) ? undefined : `${+value}`;
  return value instanceof Date && Number.isNaN(value.getTime()) ? "an invalid Date" : undefined;
}

function describeLostContent(value: unknown, isStored: boolean): string | undefined {
  if (typeof value === "function") return "a function, which JSON cannot represent";
  if (typeof value !== "object") return undefined;
  if (value instanceof Promise) return "a Promise; is an await missing?";
  if (value instanceof Map || value instanceof Set) return "a Map or a Set, which JSON cannot represent";
  if (!isStored || !hasOnlyInheritedContent(value)) return undefined;
  return "an object whose properties are all inherited, which JSON omits; copy them to a plain object";
}

function checkRow(fields: object, isStored: boolean): void {
  const problem = describeLostContent(fields, isStored);
  if (problem !== undefined) throw new TypeError(`the value is ${problem}`);
}
