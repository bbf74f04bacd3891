import type { JsonValue } from "./validators.js";

/** The runtime recognizes an ApplicationError by this property, whichever bundle defined the class. */
export const APPLICATION_ERROR_MARKER: unique symbol = /* @__PURE__ */ Symbol.for("readset.ApplicationError");

/** An error meant for the caller, who receives its `message` and `data`. Other errors stay in the server's log. */
export class ApplicationError<Data extends JsonValue | undefined = JsonValue | undefined> extends Error {
  override readonly name = "ApplicationError";
  readonly [APPLICATION_ERROR_MARKER] = true;

  /** The error of a subquery comes from another copy of this class. */
  static override [Symbol.hasInstance](value: any): boolean {
    return this === ApplicationError ? value?.[APPLICATION_ERROR_MARKER] === true : super[Symbol.hasInstance](value);
  }

  constructor(
    message: string,
    readonly data?: Data,
  ) {
    super(message);
  }
}
