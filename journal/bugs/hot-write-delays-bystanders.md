# A hot write delays its bystanders on the fleet (open)

- **Found by** [the runs of the fleet](../where-the-time-goes.md#pushed-further). Beside a write that changed 200,000 different results, other pushes had a p99 of 303 ms, and 729 on the busiest hosts. The bound is 250, and they had 159 without the herd.
- **Not the cause.** The fair queue. One server's herd of 16,667 patches ran on four simulated processors, with each patch taking the 100 µs that it takes during a collection. A bystander's mutation and its re-run then waited 6.5 ms
  together, which is one job of the herd each.
- **Suspected cause,** as far as [the fleet's samples](../herd-passes.md#on-the-fleet) show it. Each patch copies its whole result, 75 MB for a server. A collection ran in a third of the passes, and mutations then queued for up to 180 ms.
- **Not reproduced on one machine.** `readset-bench hot --results personalized --variants single --subscription-servers 1 --storage-nodes 1 --subscribers 16667 --herd-sockets 2500 --preload 1 --warmup 2s` gives one server its share of
  the fleet's herd. It ran on three cores of a busy machine, which storage and the generator shared. The first two rows alternated:

  | Collections | Bystander p99, ms | Without the herd | Last delivery, ms |
  |---|---|---|---|
  | Default, one in 3 to 4 s | 95, 46, 46, 62 | 25 to 36 | 384, 301, 327, 321 |
  | None (`GOGC=off`) | 64, 51, 58, 53 | 24 to 35 | 292, 318, 232, 277 |
  | About two a second (`GOGC=20` on the nodes) | 35, 45, 33 | 23 to 28 | 394, 268, 275 |

  Collections thus did not set the bystanders' delay there, although the copies were about half of the allocation. But one took 0.15 s of CPU, and on the fleet a pass with a collection took 0.9 to 1.8 s, so this does not clear them there.
- **Tried:** writing a patch of unchanged length into the previous text. The known issue's test then finds no copies, but the comparisons of patches through subqueries with runs get wrong results, in Go and in TypeScript.
  A text is shared without a count of its readers: by the outcomes of subqueries, by the bases of deltas and by unsent results. Not kept.
- **Not fixed.** A result would have to be a base and its edits, in the scheduler, the patcher, the gateway and the accounting of memory. That was not built, and only the fleet could show its gain.
- **Test.** `TestBystandersWaitForOneJobOfAHerdThatIsBehindItsSchedule`. `TestKnownIssuePatchesOfAHerdCopyWholeResults` is expected to fail; it shows the copies, and not the delay.
