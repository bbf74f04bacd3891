# `GET /v1/function` reported an outage as a defect

**Found by** an independent test of the gateway.

**Cause.** A storage error from the catalog was not translated, there and in the dashboard.

**Fix.** These endpoints, import, export and the job list share `function.ToStorageError`.

**Cost.** None.

**Test.** `TestFunctionLookupIsRetryableWhileTheCatalogCannotBeRead`.
