import { hashText } from "./protocol.js";
import { parseClaims, type GetToken } from "./token.js";

/** A signed-in user. */
export interface Auth {
  /** The `sub` claim of the user's tokens. If several issuers use the same subjects, `${iss}|${sub}`. */
  user: string;
  getToken: GetToken;
}

/** The caller for whom a request was made. */
export interface Identity {
  /** Equal for two identities of one user, and "" if anonymous. Unless `isNamed`, the first token decides it. */
  key: string | undefined;
  /** The app has said who the caller is, so mutations can be stored before there is a token. */
  readonly isNamed: boolean;
  readonly getToken: GetToken | undefined;
}

export function createIdentity(auth: Auth | GetToken | undefined): Identity {
  if (!auth) return { key: "", isNamed: true, getToken: undefined };
  if (typeof auth === "function") return { key: undefined, isNamed: false, getToken: auth };
  const { user, getToken } = auth;
  if (typeof user !== "string" || user === "") {
    throw new TypeError(`user must be the "sub" claim of the user's tokens, got ${JSON.stringify(user)}`);
  }
  if (typeof getToken !== "function") throw new TypeError(`getToken must be a function, got ${typeof getToken}`);
  return { key: `user-${hashText(user)}`, isNamed: true, getToken: restrictToUser(user, getToken) };
}

export function isSameUser(a: Identity, b: Identity): boolean {
  return a === b || (a.key !== undefined && a.key === b.key);
}

/** Returns a `GetToken` that fails unless `getToken` returns a token of `user`. */
function restrictToUser(user: string, getToken: GetToken): GetToken {
  let expectedName = user;
  let wasTokenRejected = false;
  return async ({ forceRefresh, signal }) => {
    const token = await getToken({ forceRefresh: forceRefresh || wasTokenRejected, signal });
    if (!token) throw new Error(`it returned no token for user "${user}"; to sign out, call setAuth(undefined)`);
    const claims = parseClaims(token);
    if (!claims) return token; // the admin token names no user, and the server refuses any other token that is not a JWT
    const tokenIdentifier = `${claims.iss ?? ""}|${claims.sub}`;
    wasTokenRejected = expectedName !== claims.sub && expectedName !== tokenIdentifier;
    if (wasTokenRejected) {
      const description = `sub ${JSON.stringify(claims.sub)} and iss ${JSON.stringify(claims.iss)}`;
      throw new Error(`its token has ${description}, but user is "${expectedName}"; to change the user, call setAuth`);
    }
    expectedName = tokenIdentifier; // the same subject of another issuer is another user
    return token;
  };
}
