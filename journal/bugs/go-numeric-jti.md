# The Go client took a token with a numeric `jti` for another user

- **Found by:** reading the Go client.
- **Symptom:** Two tokens of one user had different identities, so a refresh counted as a change of user.
- **Cause:** The client decoded all registered claims by type, and took a token that failed for an opaque one. The server accepts such tokens.
- **Fix:** It decodes the claims as a map, like the server.
- **Cost:** None.
- **Test:** `TestIdentityDependsOnlyOnIssuerAndSubject`.
