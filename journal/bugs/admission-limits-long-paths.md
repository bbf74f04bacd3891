# Admission refuses mutations on paths of over 250 ms (open)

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
- **Open:** A higher bound made commits time out in `storage-overload`, and their retries lengthened the queue. It needs a timeout of commits that follows the queue.
- **Tests:** `TestKnownIssueLongPathCausesRefusalsBelowTheCapacity`, `TestKnownIssueOverloadOnALongPathLosesGoodput` and `TestKnownIssueOverloadStartsAboveTheTargetLatency`. All other cases have the first floor again.
