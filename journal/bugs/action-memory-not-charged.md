# The replies of actions, and their growth, escaped the shares

**Found by.** An independent test of actions.

**How it showed.** 121 clients that read a reply of 12 MiB slowly took a server with `--memory 1GiB` to 1,542 MiB, while its gauges showed 0. And one user's 50 actions, which each downloaded a document,
held 148 of the 149 MiB of all actions, so that another user's payment failed after its charge.

**Cause.** The gateway wrote a copy of the reply after it had closed the request's account. The shares of a caller and of a function were checked only when a run started.

**Fix.** A reply of an action or a route is charged until it is written, and is not copied. One that does not fit becomes `outcome_unknown`; the peak is 562 MiB. A run that would take its caller or function beyond the share waits.
One run of each such holder continues, since all of them may be waiting, and the caller starts no further run meanwhile. That user now holds 77 MiB.

**Options.** Failing the run was rejected, since it may have had effects. The share of a function for growth is 7/8, and not the 3/4 of its admission: a burst of jobs fills the latter, and its runs would grow one at a time.

**Cost.** A caller whose unread replies fill its share loses the results of further large actions, which have run.

**Tests.** `TestUnreadRepliesStayWithinTheMemoryOfClients` and `TestOnlyTheCallerBeyondItsShareWaitsForMemory`.
