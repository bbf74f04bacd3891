# Commits took no relay around a slow link

- **Found by** `readset-bench chaos --faults slow-link-pair`.
- **Symptom.** While one server's link to one storage node carried less than its traffic, mutations took over 3 s, and the server's clients moved.
- **Cause.** Such a link keeps confirming envelopes, and only an unconfirmed link got a relay.
- **Fix.** A process that is no storage node pings through relays once a link's round trip reaches 500 ms. If one answers within 200 ms, it treats the link as broken for 30 s, so the node's answers take the relay too.
  A link that is only full looks the same, so it avoids one link at most, and none while one large envelope is under way. It returns to the link if no relay is left.
- **Failed attempt.** A probe every 500 ms took the late pong of an earlier probe for a quick one, so a node that was slow on every path lost its link too. A probe now waits for the earlier pongs.
- **Result.** That fault at `--scale 0.01` on four busy cores, one run each: the mutation outage fell from 3.8 to 0.9 s, the worst push from 2.3 to 0.8 s, and reconnects from 1,136 to 61.
- **Cost.** A link that stays slow is tried again every 30 s, which delays its commits for about a second. A bulk transfer that fills one link can change its path that often, and repeats what was in flight.
- **Test.** `TestCommitsTakeARelayAroundASlowLink`, `TestSlowLinkIsRelayedForALimitedTime`, `TestSlowLinkIsUsedAgainOnceItsRelaysFail`, `TestOnlyOneSlowLinkIsAvoided`.
