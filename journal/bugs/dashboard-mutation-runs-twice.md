# The dashboard ran a mutation twice

**Found by** an independent test of the dashboard.

**Symptom.** The reply arrived while another page was open, or after a deploy had rebuilt the page, or a retry got a 401. The output was empty, and Run committed again.

**Cause.** The request id was dropped at any reply that was not retryable, whether or not it was shown, and whether or not it described the earlier attempt.

**Fix.** The id stays until a reply that holds for the whole request has been shown. The page lists the unanswered runs.

**Cost.** None.

**Tests.** `a mutation that is answered while another page is open commits once` and the one before it, in `dashboard.test.ts`.
