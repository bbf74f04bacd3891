# Admission refuses mutations on paths of over 250 ms (partly open)

- **Found:** By a review of `window_test.go`. When the [bound of the admission target](../admission-control.md) fell from 600 to 250 ms, its cases of 300 and 400 ms were removed, and its
  floor of goodput fell from 0.95 - 0.4 d to 0.95 - 0.8 d, for a path of d seconds. No test showed what had been given up.
- **Cause:** The window is the number of permits that ended within the target. If every commit outlasts the highest target, the window shrinks to its minimum of 128, whatever the load.
  At 200 ms the window works, but each drain leaves the path underused for a second out of six.

| Path | Refusals in 44 s at half of the capacity, of about 352,000 | Goodput in overload with 1, 3 and 12 servers |
|---|---|---|
| 150 ms | 0 | 92%, 99%, 97% |
| 200 ms | 0 | **84.5%**, 95%, 93% |
| 250 ms | 0 | |
| 260 ms | **12,358** | |
| 300 ms | **286,333** | **21%** with each |
| 400 ms | **293,812** | |

These come from the model of that test, not from real processes. The window with a fixed target refused from 125 ms on, but had 29 to 41% at 300 ms, so that case became worse.

- **A related cost:** A window takes the first steady latency of a backlog for that of the path. An overload thus has commits of 200 ms until the first drain. `TestWindowSettlesAtTheTargetLatency` used to require 112 ms from the second second on.
- **Failed:** A higher bound for every backlog. At 800 ms, 13 of 60 seeds of `storage-overload` failed: the queue of the smallest windows was taken for the path, and commits timed out.
- **Fix:** A drain now goes down to 64 permits, and a latency that survives it is no queue. The bound is then 100 ms above that latency, up to 600 ms. 200 seeds of `storage-overload` pass.
  With 150 ms of headroom, goodput was up to 5 points higher, and the mean queue of 12 servers at 300 ms was 355 instead of 276 ms.

| Path | Refusals at half of the capacity; the last one | Goodput in overload with 1, 3 and 12 servers |
|---|---|---|
| 200 ms | 0 | 86%, 96%, 94% |
| 260 ms | 2,531; at 7.6 s | 80%, 91%, 90% |
| 300 ms | 30,947; at 9.0 s | 79%, 89%, 89% |
| 400 ms | 34,671; at 10.0 s | 69%, 82%, 83% |

- **Cost:** With 12 servers on a path of 200 ms, the mean queue of an overload is 225 instead of 162 ms.
- **Left open by that fix:** The refusals before the first drain, the goodput that drains cost on such a path, and the start of an overload.

## Second fix

- **Cause of what was open:** The window guessed its base from the latency alone, which a queue raises as a path does.
- **Fix:** The base is measured in the drains, and rises between them only if the throughput falls. Drains are gentle while the base is right, and the timeout of commits follows their latency.
  [admission-base.md](../admission-base.md) has the figures, the costs and the failed attempts. A path of 400 ms now has no refusal at half of the capacity, and a goodput of 89 to 95% in overload.
- **Tests:** `TestSlowPathCausesNoRefusalBelowTheCapacity`, `TestLongPathCausesNoRefusalInAnyPhaseOfTheDrains`, `TestOverloadOnALongPathKeepsItsGoodput`, `TestWindowSettlesAtTheTargetLatency`,
  `TestOverloadStartsWithTheQueueThatItKeeps` and `TestPrepareTimeoutFollowsARisingLatency`. Each failed before.
- **A test that was wrong:** `storage-overload` required a refusal within 9 s. At 1,600 offered mutations a second, none is due by then if 1,245 commit, and the higher goodput reached that in 2 of 100 seeds.
  It now requires a refusal once the backlog holds 2.5 s of the offered load, which at a lower goodput is sooner.
- **Open:** A path of about 500 ms or more, which the highest target leaves too little headroom, and a path that grows during a lasting backlog, which only the next drain measures.
  Allowing the base to rise during such a backlog made servers displace each other. `TestKnownIssueVeryLongOrGrowingPathCausesRefusals` shows both.
- **A further attempt:** A highest target of 1 s instead of 600 ms still had 3,557 refusals on the path of 600 ms in the model, and as many as before on the growing one.
  It also left a queue of 263 ms in `TestOverloadReturnsToAShortQueueAfterThePathHasShortened`, whose bound is 250.
