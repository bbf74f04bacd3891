# Every request waited for a relay that was down

- **Found by:** the simulation's scenario `relay-faults`, which hits the relays that are in use. The earlier scenarios chose their nodes at random. It failed in 4 of 400 seeds.
- **Symptom:** With `--oracle-relays 1`, pushes took up to 3 s while that relay was down.
- **Cause:** After a timeout a process chose another relay, but kept its relay if there was no other. Each request for timestamps then took 100 ms more, and each for intents 250 ms. Two failed relays would have alternated in the same way.
- **Fix:** A process avoids every relay that has failed it for 10 s, and asks the oracle itself when none is left. The worst push of those 400 seeds then took 749 ms.
- **Cost:** While all relays are down, the oracle serves every process.
- **Test:** `TestEachFailedRelayCostsOneTimeout`, and `relay-faults` with seeds 78, 107, 171 and 274.
