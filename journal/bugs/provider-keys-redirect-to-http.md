# Keys that were fetched over plain HTTP verified tokens

**Found by** an independent test of the gateway.

**Cause.** Only the first URL was checked, and the client follows redirects.

**Fix.** The transport checks the URL of every request.

**Cost.** None.

**Test.** `TestKeysAreNotFetchedOverPlainHTTPAfterARedirect`.
