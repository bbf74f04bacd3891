# A slow server kept its clients, since its pushes were rarely late

- **Found by:** runs of the fleet, in which one server that lost half of its cores made the whole p99 of a claim, and answers of 35 s.
- **Cause:** Only a push delay of 500 ms moved clients. A starved server also took each step of its delay for a recovery.
- **Fix:** An overloaded or degraded server sheds gradually. [gradual-shedding.md](../gradual-shedding.md) has the failed attempts, the figures and the costs.
- **Tests:** `TestServerShedsLoadInProportionOnlyIfItsNewWorkAloneWaits`, `TestOnlyAServerThatStaysSlowerThanMostOthersShedsAllClients`, `TestStarvedServerMovesMostClientsWithinTwoSeconds`.
