import { tagClasses } from "./host.js";

/** The index of each name is its legacy code. */
const NAMES_BY_CODE =
  ",IndexSize,DOMStringSize,HierarchyRequest,WrongDocument,InvalidCharacter,NoDataAllowed,NoModificationAllowed," +
  "NotFound,NotSupported,InUseAttribute,InvalidState,Syntax,InvalidModification,Namespace,InvalidAccess,Validation," +
  "TypeMismatch,Security,Network,Abort,URLMismatch,QuotaExceeded,Timeout,InvalidNodeType,DataClone";

class DOMException extends Error {
  readonly #name: string;

  constructor(message: unknown = "", name: unknown = "Error") {
    const options = typeof name === "object" && name !== null ? (name as ErrorOptions & { name?: string }) : { name };
    super(`${message}`, options as ErrorOptions);
    this.#name = `${options.name ?? "Error"}`;
  }

  override get name(): string {
    return this.#name;
  }

  get code(): number {
    const code = NAMES_BY_CODE.split(",").findIndex((prefix) => `${prefix}Error` === this.#name);
    return Math.max(code, 0);
  }
}

export const createGlobals = () => tagClasses({ DOMException });
