# After an overload, slow calls blocked all other calls of their client

- **Found by:** an independent review under load of the [request window](../overload.md), before its release.
- **Symptom:** A client made 10 calls a second of a healthy table, and 3 of one without a majority. From 5 to 35 s after a short overload, the healthy calls took 3.4 to 4.9 s in the median, and up to 11 s.
- **Cause:** Only answers freed slots, grew the window or ended it. An attempt that waits for a lost region has no answer for 10 s, so such attempts held every slot, and the window outlasted the overload.
- **Fix:** The absence of refusals now counts too. From 3 s after the last refusal's retry delay, which is the longest wait for admission, the window doubles each second, and ends when nothing waits.
  It does not grow without a connection. In one run for each client, the median was 2 and 3 ms, and the maximum 1.3 s in TypeScript and 33 ms in Go.
- **Considered, not built:**

  | Option | Why not |
  |---|---|
  | No timer: an answer that overtakes an attempt frees its slot | Two slow attempts leave no slot for the one that would overtake them |
  | No timer: first attempts need no slot | New calls would starve the refused ones for as long as an overload lasts |
  | A slot expires after 3 s | It needs a time for each attempt, and two slots would pass two slow calls in 3 s |
  | The window ends after 3 s without a refusal | A server that refuses late would get every backlog at once, when it can least afford that |

- **Cost:** One timer for each limited window. Behind slow calls, others still wait for the retry delay, 3 s, and a second for each doubling. A refusal that takes over 3 s lets the window double for each further second.
  A heavy overload has about twice the refusals, probably since a small window often goes 3 s without one. `readset-bench overload --scale 0.01` ran for 25 s with the cluster on one core, old and new side by side,
  at a load average of about 140. No client reconnected. Trust no difference of goodput below 30%.

  | Offered a second | Client | Refusals, thousands | Goodput a second | Push delay p99, s |
  |---|---|---|---|---|
  | 3,000 | Before | 30, 19 | 1,811; 2,287 | 0.40, 0.26 |
  | 3,000 | After | 17, 8 | 2,447; 2,764 | 0.28, 0.29 |
  | 8,000 | Before | 49, 40, 42 | 1,912; 2,612; 2,662 | 0.48, 0.25, 0.18 |
  | 8,000 | After | 82, 90, 73 | 2,544; 2,591; 3,249 | 0.44, 0.40, 0.18 |

- **Tests:** `TestSlowAttemptsBlockNoOtherCallOnceRefusalsStop`, `TestLateRefusalsKeepTheWindowBounded`, `TestWindowDoesNotGrowWithoutAConnection`; overload.test.ts.
