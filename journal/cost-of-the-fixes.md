# The cost of the bug fixes in the steady workload

## Method

`d696ccbd` has the fixes. It ran alternately with the release `7038974d`, and then with the [first version](baseline.md) `b2b05ff`, three times each, the older build first and without a discarded run.
Each comparison had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. Each commit ran its own `readset-bench`, built with `CGO_ENABLED=0`.

```sh
bin/readset-bench dispatch --preload 1 --storage-nodes 3 --server-cpus 0-7 --generator-cpus 8-15 --warmup 6s --duration 12s --scale 0.13
bin/readset-bench dispatch --preload 1 --warmup 3s --duration 15s --scale 0.1    # and 0.05
```

## Results

Cells list the runs in their order. No run reported a violation. _Steal_ is the CPU time that the host took from the machine during the whole command.

| Scale, cores | Build | Claim to board p50 / p99, ms | Storage CPU per commit, µs | Server CPU per commit, µs | Peak server memory, MiB | Steal, s |
|---|---|---|---|---|---|---|
| 0.13, 8 | `7038974d` | **206 / 1,581**; 19.1 / 70; 15.8 / 64 | 205; 308; 304 | 791; 738; 752 | 3,914; 3,860; 3,869 | 168; 0; 1 |
| | `d696ccbd` | **459 / 10,027**; 19.2 / 78; 16.5 / 57 | 231; 334; 326 | 912; 737; 729 | 4,128; 3,935; 3,890 | 45; 0; 1 |
| 0.1, 32 | `7038974d` | **41 / 154**; 7.9 / 16.4; 8.0 / 15.4 | 841; 971; 960 | 1,138; 1,130; 1,150 | 2,967; 2,947; 2,972 | 306; 27; 8 |
| | `d696ccbd` | **8.7 / 55**; 7.2 / 13.9; 7.7 / 15.9 | 1,021; 967; 1,044 | 1,190; 1,104; 1,134 | 2,978; 3,017; 2,975 | 59; 0; 0 |
| 0.05, 32 | `b2b05ff` | 15.0 / 41; 13.6 / 29; 14.1 / 30 | 1,648; 1,561; 1,533 | 1,625; 1,507; 1,478 | 1,981; 1,982; 1,967 | 1; 0; 0 |
| | `d696ccbd` | 6.4 / 19.7; 6.1 / 12.4; 6.1 / 11.5 | 914; 914; 896 | 1,078; 1,059; 1,058 | 1,692; 1,683; 1,680 | 0; 0; 1 |

The first run of `b2b05ff` reached my timeout of 55 s, but had printed its whole report.

## Verdict

- **With steal at the capacity, the fixed build did worse, in one run.** It had 12,421 late updates and 24,387 refusals, against 0 and 145 for the release, which had more steal.
  Its generator lagged too, by 1,647 ms at p99 against 295. One pair with unequal steal does not separate the build from the host. The cause was not traced, and no logs were kept.
- **Storage takes 7 to 8% more CPU for each commit on 8 cores** in the two quiet pairs, and 0 to 9% more on 32. No profile attributes it to a fix.
- In the quiet pairs, latency and the servers' CPU show no cost, and the servers' memory is at most 2.4% higher. Both builds carry scale 0.13 in the median run; no higher scale was run.
- Against `b2b05ff`, the medians are 0.43 times the p50, 0.41 times the p99, 0.59 times the storage CPU and 0.70 times the server CPU. Storage's peak memory is higher: 2,307 to 2,407 MiB against 1,369 to 1,534.
  The two builds' default layouts differ: 4 regions against 407.

## With equal interference

The first verdict rests on one pair with unequal steal. So `7038974d` and `fde08328` alternated at scale 0.13 while a real-time process on each of the 16 cores took a fixed share of it, from the warm-up on.
Its bursts were exponential, with the same seeds for both builds. The host took at most 1 s in each run, and no run had a violation.

| Share taken; mean burst | Build | Claim p50 / p99, ms | Late updates | Refusals |
|---|---|---|---|---|
| A quarter; 15 ms | `7038974d` | 75 / 328; 40 / 138; 46 / 170 | 0 | 0 |
| | `fde08328` | 49 / 141; 38 / 151; 74 / 244 | 0 | 0 |
| Half; 50 ms | `7038974d` | 1,106 / 8,847; 248 / 918; 2,114 / 10,289 | 3,491; 0; 6,619 | 64,382; 0; 74,372 |
| | `fde08328` | 2,228 / 12,780; 1,278 / 12,583; 395 / 2,007 | 1,737; 0; 0 | 70,216; 35,201; 1,972 |

**No regression shows.** With half of the cores taken, this load is above the capacity of both builds, and each had runs like the bad one above. The fixed build then has fewer late pushes, and a longer wait for refused claims.

## Storage faults

On the fleet, the oracle's failure cost 4.5 s where `7038974d` had needed 1.0 s on other hosts. To exclude a regression, `7038974d` and `ef0af34b` alternated on 32 idle cores, at scale 0.1, with
`chaos --preload 1 --sample 0.125 --warmup 3s --regions grown --hold 3s`. The host took 277, 1 and 1 s from the first, and 36, 9 and 1 s from the second. No run had a violation.

| Worst push delay / mutation outage, ms | `7038974d` | `ef0af34b` |
|---|---|---|
| `kill-oracle` | 470 / 760; 406 / 790; 427 / 608 | 84 / 533; 52 / 450; 396 / 683 |
| `pause-oracle` | 210 / 592; 438 / 790; 461 / 501 | 397 / 522; 416 / 496; 419 / 453 |
| `isolate-oracle` | 417 / 773; 73 / 782; 402 / 739 | 466 / 778; 424 / 695; 417 / 606 |
| `kill-storage` | 229 / 618; 155 / 407; 432 / 414 | 175 / 438; 187 / 455; 138 / 417 |
| `pause-storage` | 194 / 444; 347 / 406; 141 / 429 | 75 / 31; 144 / 428; 79 / 31 |
| `isolate-storage` | 161 / 439; 138 / 608; 68 / 29 | 177 / 440; 145 / 443; 143 / 412 |
| `cut-server-from-oracle` | 583 / 348; 845 / 352; 880 / 403 | 580 / 384; 579 / 346; 846 / 337 |

No regression shows with five storage nodes. That does not explain the figure at 60.

## The last fixes

`7038974d` and `e25d4628` alternated at scale 0.13 on 8 cores, with the first command above. No run had a violation, a refusal or a late update. CPU per commit was not kept.

| Build | Claim to board p50 / p99, ms | Peak memory: storage; servers, MiB | Steal, s |
|---|---|---|---|
| `7038974d` | 40 / 227; 18.1 / 64; 18.9 / 68 | 2,447 to 2,562; 3,865 to 3,891 | 7; 0; 5 |
| `e25d4628` | 22.1 / 81; 23.4 / 82; 19.7 / 72 | 2,430 to 2,476; 3,888 to 3,902 | 0; 0; 0 |

The fixed build's median run is 17% slower at p50 and 19% at p99, which is within the release's range. Both carry that scale.

`58ecc2da` and `e25d4628` then alternated in `overload`, with three clusters at a time. The host took so much that the pairs compare nothing: 2,251, 415 and 400 s from the first, whose first run reached its timeout, and 661, 338 and 2 s from the second.

| Goodput a second; of the capacity | `58ecc2da` | `e25d4628` |
|---|---|---|
| Go, 5x | 3,912, 4,949; 116, 169% | 3,358, 3,324, 6,243; 94, 94, 112% |
| TypeScript, 2x | 2,741, 3,018; 138, 136% | 2,116, 1,936, 3,949; 102, **76**, 99% |
| TypeScript, 5x | 2,563, 2,859; 122, 152% | 1,691, 1,766, 3,179; 95, **67**, **80%** |
