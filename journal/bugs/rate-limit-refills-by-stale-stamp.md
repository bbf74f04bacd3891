# A rate limit admitted one call too many after an outage

- **Found by** an independent test of apps in plain use. With a limit of 5, six calls committed within 7 ms at the end of an outage of 6 s.
- **Cause.** A charge has the time of its snapshot, and a mutation starts at the server's newest stamp, which stands still in an outage. The first charge had expired when it committed.
- **Fix.** A mutation with a limit starts at a fresh stamp, as the start of an action already did. The same case now admits five.
- **First attempt.** The fresh stamp came before the search for a prediction, so slow calls on a hot row each made a run that was discarded. An independent test found half of the goodput lost.
  With 1,000 such callers on four busy cores, 255 calls committed in 12 s; now 441 and 484 do, against 516 and 528 without any fresh stamp. The independent test measured 407 and 469 against 542 and 613, in runs that did not alternate. A call that follows a prediction gets the newest stamp after its wait, which need not be fresh.
  The model of `measureGoodput` commits 7, 42 and 45 a second in those three builds, of 62 for one writer. The gap of the last two does not come from the charge's key in the prediction, and real processes did not show it.
- **Rejected, by argument.** A charge that is valid for one interval would never let a slower mutation commit. The server's own clock would lock callers out when it is ahead.
- **Cost.** One round trip to the oracle for each such call, whose reads may then wait for the feed. It was not timed.
- **Test.** `TestRateLimitDoesNotRefillByTheAgeOfTheNewestStamp`, `TestSlowWritersWithARateLimitFollowPredictions`.
