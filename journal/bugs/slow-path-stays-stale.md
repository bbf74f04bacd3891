# TypeScript results stay stale at a round trip of 1.1 s

- **Found by:** an independent test of the clients.
- **Symptom:** Through a delaying proxy, every update arrived, but `isStale` was set for this share of 26 s. One run each, idle and then with one write a second:

  | Round trip | This release | 9c81c87 |
  |---|---|---|
  | 600 to 950 ms | 0% | 0% |
  | 1 s | 50 to 53% | 0% |
  | 1.1 and 1.5 s | 100% | 0% |

- **Cause:** The client detects a backlog by a ping that takes over 1.05 s, and ends the mark only after a faster one. Release 9c81c87 detects no backlog.
- **Open:** No fix was tried. A ping cannot distinguish a long path from a backlog, so an allowance for the path would let results count as current beyond 2 s.
- **Test:** silence.test.ts, the expected failure "results stay stale at a round trip of 1.1 s".
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
