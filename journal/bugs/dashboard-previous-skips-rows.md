# The table browser's Previous skipped rows after inserts

**Found by** an independent test of the dashboard.

**Cause.** It returned to the earlier page's start cursor. After inserts, 50 rows from there ended before the page that had been shown.

**Fix.** Previous passes the cursor that it came from, and the page advances until it reaches that.

**Cost.** One more request for each 50 rows that were inserted into the earlier page.

**Test.** `the previous page ends just before the current one, also after inserts`, in `dashboard.test.ts`.
