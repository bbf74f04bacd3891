# A large call closed a connection that was full of subscriptions

- **Found:** A review of the memory limits, then shown on real processes. With `--client-memory 256MiB`, 72 subscriptions of 900 kB and an upload of 4 MB/s, a mutation of 10 MB closed its socket 8 times in 30 s, and stayed pending.
  Without the subscriptions it committed. On a fast link it closed the socket once, and then arrived before the results.
- **Cause:** A charge had to leave as much free as its caller and its connection held together, so the subscriptions counted three times against a message. Beside subscriptions of a quarter of `--client-memory`, that allowed about a thirty-sixth.
  A large reply to a query closed the socket for the same reason. And a subscription that resumed beside a large upload or request was refused for good, although waiting would have helped.
- **Fix:** An account sums its subscriptions, requests, input and output separately. Input, output, updates and a connection's first requests get the share that they would get without the other sums, as long as the caller stays within half of what the
  others leave. A call or a reply that exceeds half of `--client-memory` together with the subscriptions can never fit, and gets `limit_exceeded`. A subscription that only lacks the memory of calls gets `overloaded`.
- **Rejected:** Making the old refusal final, which would reject mutations that committed after one reconnect. Ignoring the subscriptions altogether, which would give one caller two thirds of the memory.
- **Cost:** While one connection has both large subscriptions and a large message, it can fill its caller's half, and a smaller connection of that caller may then be refused first.
- **Tests:** `TestLargeCallFitsBesideLargeSubscriptions`, `TestLargeReplyBesideLargeSubscriptionsIsSentOrRefusedForGood`, `TestOnlyRequestOfAnIdleServerIsNeverOverloaded`, `TestNoMixOfPurposesGivesACallerOverHalf`.
  `TestRefusalIsFinalOnlyIfWaitingCannotHelp` had expected the final refusal beside a request.
