# A Go client with slow callbacks on a long path never recovered

- **Found by:** an independent test of the fix in busy-go-client-loops-stale.md, which caused 1 and 3. A grid of cases under mock time found 2 and 4.
- **Symptom:** With a round trip of 600 ms and callbacks of 450 ms, subscriptions alternated between stale and current without end, and without a write.
- **Causes and fixes:**
  1. The next batch was requested before the labels of the last had arrived. Its label waited behind a slow callback and was withheld, and the callback of a withheld update counts in full, as a backlog.
     A batch now waits for the last label of the previous one, for at most 1.9 s. The time of withheld callbacks is counted before that decision.
  2. The wait for a label added to the bound of the delay, so the ping after its callback had less than a round trip. A ping now precedes each batch, and a due ping is sent before the callback.
  3. Updates behind every `Unchanged` callback of over 400 ms were withheld, at three callbacks each. One that keeps the delay below 1.05 s now counts in full, like a `Changed` callback, and withholds nothing.
  4. The answer to a ping that measures the path counted as a gap. At round trips of 660 and 690 ms, that made an idle client stale again and again. It now bounds the delay.
- **Failed attempt:** Only lengthening the timer of the next batch until the label arrives. The end of a backlog still started a second batch, and 48 cases with a round trip of 1 ms failed.
- **Measured** under mock time, without writes: round trips of 1 to 940 ms, labels after 2 to 300 ms, callbacks of 0 to 3 s, 1 to 40 subscriptions, a reset or a pause. Of 9,504 cases 2,832 failed, and none does now.
  On real processes, the time of the last recovery after one fault at 2 s, one run each:

  | Round trip | Callbacks | Subscriptions | Writes a second, for 50 s | Before | After |
  |---|---|---|---|---|---|
  | 600 ms | 450 ms | 6 | 0 | Not within 55 s | 16 s |
  | 600 ms | 450 ms | 4 | 0 | Not within 55 s | 11 s |
  | 0 | 500 ms | 6 | 1 | 53 s | 16 s; 53 s without fix 3 |
  | 0 | 700 ms | 6 | 0.5 | 52 s | 35 s; 54 s without fix 3 |
  | 300 ms | 2 ms | 1,001 | 0 | 11 s | 15.5 s |

- **Cost:** One ping and at least one round trip for each batch, as in the last row.
- **Open:** Both are needless stale marks. Not counting the time of these callbacks would let older data count as current, so it was not tried.
  - Two round trips of 950 ms reach the limit of 1.9 s by themselves. With slow callbacks, a label that takes 700 ms does so from 640 ms, and one of 1.5 s from 550 ms.
  - An update behind an `Unchanged` callback of over 1.05 s must be marked stale, and the end of that mark is another such callback.
- **Tests:** `TestRecoveryWithoutWritesEnds` (720 cases of the grid), `TestRecoveryBesideWritesEnds`, `TestKnownIssueRecoveryOnAVerySlowPathDoesNotEnd`, `TestKnownIssueSlowRecoveryBesideWritesDoesNotEnd`.
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
