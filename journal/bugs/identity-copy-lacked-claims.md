# A copy of the identity lacked its custom claims

**Found by** a trial of the manual with a new app. After `const { subject, ...claims } = identity`, `claims.suspended` was undefined, and a suspended driver claimed a load.

**Cause.** The identity listed only its standard fields, since the read set could not say that a result depends on which claims exist.

**Fix.** The sorted names of a token's claims are a claim themselves, which enumeration reads. They omit `exp`, `iat`, `nbf` and `jti`, so a refreshed token does not run such a query again.

**Cost.** Each connection with a token holds the list of names. A row that is a spread identity now has more fields.

**Tests.** `TestValidTokenGivesCanonicalClaims`, and the query `app:all` in internal/server/typescript/function_test.go.
