# A catalog test waited for a feed update that never came

- **Found by** a developer, in a run of the package. It then failed in 3 of 60 concurrent processes of 8 runs each.
- **Symptom.** `TestDroppedIndexInALostRegionDelaysNoDeployAndNoOtherDeletion` timed out after 60 s.
- **Cause.** `IsHeld` needs a frontier that is newer than the stall, and the test store advances it only with a request. If the node finished its start before `StallSpan`, none followed.
  A sleep of 200 ms before that call reproduced it.
- **Fix.** The test requests a stamp after the stall. It passes with that sleep, and in 960 of 960 runs under the same load.
