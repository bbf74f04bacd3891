# A subscription with a minimum interval was pushed early after a regrouping

- **Found by** an independent test of minimum intervals. When a commit made a query stop reading the subject, the second user was stale for 2 s, and got its next change after 7 s of an interval of 10.
- **Cause.** The time of the next push belongs to the query, and the subscription moved to the first user's query.
- **Fix.** Members with an interval that have had a result join no existing query. They stay in their own, or move to a new query whose interval starts then.
- **Rejected.** A push time for each subscription needs a timer and a pending result for each. Delaying the other query's push instead would break the deadline of its members.
- **Cost.** Such queries do not merge, so they run as often as before the commit. New subscribers share one of them.
- **Test.** `TestRegroupedSubscriptionKeepsItsMinInterval`.
