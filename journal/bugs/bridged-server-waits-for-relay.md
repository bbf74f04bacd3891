# Mutations of a server that reached only one storage node took up to 6 s

**Found by** an independent test, in which one took 3.4 s. I first suspected the timeout of prepares, which doubles on each loss.

**Cause.** The server found its relay after 300 ms, but each storage node searched for its own way back, and lost its answers meanwhile. A search tried the two storage nodes after a random position
in the list of *all* peers. After commands and servers had filled that list, nearly every draw chose its first two nodes. Log lines showed searches of 25 and 32 ticks, and after 40 they slow to a quarter.

**Fix.** A search tries each node once before it repeats any. A process that gets messages through a relay answers through that relay, unless its direct link is known to work.

With the same fault repeated for 44 s, the slowest mutation took 6.2 s before, and 91 took over 1 s. Afterwards none took 1 s, and the slowest of a Go client took 0.44 s.

**Left.** The server's own search takes up to one tick for every two storage nodes, if only one of them can relay.

**Test.** `TestAnswersReturnThroughTheRelayOfTheirRequests`.
