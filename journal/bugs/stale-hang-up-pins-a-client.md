# A hang-up of a closed socket kept another client from ever moving

**Found by** `chaos --scale 0.1 --faults pause-server,isolate-server,kill-server,isolate-zone`, in which a few pushes and mutations waited for the whole 10 s of the zone's isolation, in three of three runs.

**Cause.** The poller collects a batch of events, and the gateway then looks up each descriptor. In between, a socket can close and a new one get its descriptor. That used to cost only a needless read.
Later a hang-up began to count as a departure, which marks the connection so that it is never asked to move again. The mark thus reached healthy connections, whenever a server closed the
losing dials of a failover while it accepted others. It did no harm until that server was late: a paused server is left by silence and a fully isolated one drains, but a server in an isolated zone, or a slow one, only sends `move`.

**Evidence.** A log of each hang-up in a connection's first batch whose connection was still open a second later had 37 such connections in that command, 57 behind HAProxy, and 1 at scale 0.01.

**Wrong guess.** That the survivors' limit of sockets kept clients on the isolated server. Two servers do reach it in that command, but they refuse with `overloaded`, and a refused client dials its next server at once.

**Fix.** Only a connection's first batch can hold events of its predecessor, so a hang-up in that batch is no departure. The release of the connection still records a real one.
A generation number in each event would also work, but would change the poller for all its users.

**Result.** The same command, one run on 32 cores: the worst push of `isolate-zone` fell from 10.2 to 4.5 s, and its mutation outage from 5.9-10.2 to 2.3 s.

**Test.** `TestHangUpOfAnEarlierSocketWithTheSameDescriptorIsNoDeparture`.
