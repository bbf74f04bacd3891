import type { Auth, UserIdentity } from "../context.js";
import type { Host } from "./host.js";

/** The claim behind each listed field of UserIdentity. */
export const CLAIM_NAMES: Record<string, string> = {
  subject: "sub",
  issuer: "iss",
  name: "name",
  givenName: "given_name",
  familyName: "family_name",
  preferredUsername: "preferred_username",
  pictureUrl: "picture",
  email: "email",
  emailVerified: "email_verified",
  phoneNumber: "phone_number",
};

/** ClaimNamesClaim of the server's package function. */
const CLAIM_NAMES_CLAIM = "readset:claimNames";

/**
 * The identity reads each claim on access, so that the server learns which ones a result depends
 * on. The list of their names is a claim too.
 */
export function createAuth(host: Host): Auth {
  function getField(target: any, name: string | symbol): unknown {
    // `await` and JSON.stringify probe for these two.
    if (typeof name !== "string" || name in target || name === "then" || name === "toJSON") return target[name];
    if (name === "tokenIdentifier") return `${host.getClaim("iss") ?? ""}|${host.getClaim("sub")}`;
    return host.getClaim(CLAIM_NAMES[name] ?? name);
  }

  const identity = new Proxy<UserIdentity>({} as UserIdentity, {
    get: getField,
    has: (target, name) => getField(target, name) !== undefined,
    ownKeys() {
      const claimNames = (host.getClaim(CLAIM_NAMES_CLAIM) ?? []) as string[];
      return [...new Set(["tokenIdentifier", ...Object.keys(CLAIM_NAMES), ...claimNames])];
    },
    getOwnPropertyDescriptor(target, name) {
      const value = name in target ? undefined : getField(target, name);
      return value === undefined ? undefined : { value, enumerable: true, configurable: true };
    },
    defineProperty: () => false,
  });

  return { getUserIdentity: () => host.selectIdentity(identity) };
}
