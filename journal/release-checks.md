# The checks after the last fixes

All ran on one machine of 32 busy cores, so none of them is a measure of latency. After `e25d4628`, the code changed only in the TypeScript runtime and in the order of a rate-limited mutation's first steps.

| Check | Build | Result |
|---|---|---|
| An independent record check under faults and overload | `a79ad269`, `590591d3` | No violation in 7 runs with 131 faults and 141,000 mutations. With one minority fault at a time, no bound was missed. In the run with slow readers, 470 pushes were over 2 s late without a notice; each ended in 1.6 s of silence on its socket, and none was traced |
| 10,000 seeds of the simulation | `e25d4628` | All passed |
| The breakages | `427ed8c9` | All 137 were caught. Seven had to be repeated, since the build cache was deleted under them. Two need 282 and 285 of their 300 seeds |
| `chaos` with the default faults, the nodes and the generator on the same 8 cores | `e25d4628` | No violation in 22 faults. The run then failed, since its generator could not overload the cluster. That fault needs `--server-cpus` |
| 290 reproductions of earlier bugs, on real processes | `e25d4628` | 284 passed; see below |

## Reproductions that failed

| Case | Cause |
|---|---|
| A reset of all sockets at 70% load leaves slow answers after 30 s | The [known issue](../docs/known-issues.md#overload) |
| Overload keeps the push delay's p99 within 2 s | 2.26 s beside the whole test suite, and 0.71 s in a repetition on quieter cores |
| 6,000 queries that copy a field of a hot row are only patched | **Open, and without a test of its own.** Three of five runs, on `58ecc2da` and `e25d4628`, had 6,000 to 14,000 runs and delays of 2.9 to 3.9 s. The best had no run and 0.7 s. The cores were busy; the cause was not traced |
| A longer lifetime keeps the rows that are live when the deploy reports | A row was gone that expired 18 ms later by the wall clock. That fits the [skip of the timestamps](bugs/longer-lifetime-revives-rows.md) at such an activation. The case passed before that fix |
| One caller's actions do not end those of others | The case expects a run beyond its caller's share to fail. That run now waits, so the case holds the others' requests until their timeout of 30 s. With a bounded wait it passes, and still fails on `7038974d` |
| A CSV file that is cut in its last cell | It [equals a whole file](unverifiable-input.md) |

No run had a hard memory limit of the kernel. `make test-memory` checks the peak of resident memory instead.
