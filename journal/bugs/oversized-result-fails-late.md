# A result above 64 MiB fails only after all its reads

- **Symptom:** A TypeScript query that returns 500,000 rows got `limit_exceeded` after 5 s on an idle cluster, and after 13 to 29 s under load.
- **Cause:** A run may read 256 MiB and return 64 MiB, and only its return shows which rows are in the result.
- **Still open.** Both options were rejected by argument, and neither was built:
  - Failing a `collect` at 64 MiB refuses a query that reads as much and returns a count, which the limits allow.
  - Failing it only where the bytecode returns its promise at once saves at most three quarters of the reads, and nothing for `rows.map(...)`.
- **Test:** `TestKnownIssueOversizedResultFailsOnlyAfterAllItsReads`.
