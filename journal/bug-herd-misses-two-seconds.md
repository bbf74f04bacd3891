# A large personalized herd misses the 2 s bound (open)

**Found by** the benchmark `hot`.

**Symptom.** `hot --preload 1 --variants single,repeated --results personalized --functions typescript --subscription-servers 12` on 32 idle cores, which all servers and the generator share. The last delivery of `repeated` took 2.65, 4.14 and 2.81 s at 1b37fe2, and 2.69, 2.92 and 2.94 s at 9c81c87, in alternating runs. The host withheld 54 s of CPU from the run of 4.14 s. The bystander bound was missed in one and two of the runs.

**Cause.** Not traced on the real system. Each of the 200,000 results needs a run of its own, and a herd gets half of a server's processors even if the others are idle.

**Test.** `TestKnownIssueHerdIsLateWhileHalfOfTheProcessorsAreIdle`, which is expected to fail. It is `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd` on its original two processors.
