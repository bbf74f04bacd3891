# A rate limit admitted one call too many after an outage

- **Found by** an independent test of apps in plain use. With a limit of 5, six calls committed within 7 ms at the end of an outage of 6 s.
- **Cause.** A charge has the time of its snapshot, and a mutation starts at the server's newest stamp, which stands still in an outage. The first charge had expired when it committed.
- **Fix.** A mutation with a limit starts at a fresh stamp, as the start of an action already did. The same case now admits five.
- **Rejected, by argument.** A charge that is valid for one interval would never let a slower mutation commit. The server's own clock would lock callers out when it is ahead.
- **Cost.** One round trip to the oracle for each such call, whose reads may then wait for the feed. It was not timed.
- **Test.** `TestRateLimitDoesNotRefillByTheAgeOfTheNewestStamp`.
