# Dials after a silence kept handshakes slow for a minute

**Found by** `chaos --scale 0.1 --haproxy roundrobin --faults pause-server` on 32 cores of which the host took 9. Mutations stopped for 74 s, and 8,517 clients made 196,153 dials.
Runs without a proxy had shown outages of up to 64 s on overloaded cores (isolated-zone-moves-late.md).

**Cause.** A log of each dial's outcome and duration, at scale 0.04 on overloaded cores, showed a congestion collapse with three parts.

- The clients of healthy servers dialed too. A heartbeat is due after 0.8 s and a race started after 1 s, so a delay of 0.2 s made every client start one. They made 3,000 dials a second before the fault.
- At 3.2 s a client gave up its connection, and with it the dials that were waiting in a queue. Its next race started at the end of that queue. Successful dials then took 4 to 8 s, so almost none of the first race succeeded.
- Behind one URL, an urgent race makes ten dials in 0.6 s.

Servers that became late from this load also moved their clients to each other, which ../stable-moves.md ends.

**Fix.** A race starts at most 570 ms before the ping's timeout, so on a path or server that has lately been slow it starts after 1.6 s. The round trip behind that timeout is a moving average.
A race outlasts its connection. The same run at 0.04 had 62,173 dials before and 19,327 after, one run each, but the machine was less busy for the second.

That was not enough. With three clusters of scale 0.01 on 8 overloaded cores, one collapsed with no fault at all: its HAProxy forwarded late, so every client fell silent again and again, and they made
up to 6,000 dials a second for a minute. So a silence that ends during its race now delays the races of the next 10 s.

A `move` behind one URL started an urgent race too, and a slow server then got 14 dials for each client. That race is no longer urgent: the server still works, and recovers as the others leave.

**Left.** The ten dials of a silence stay. With one for each step, 1 in 4,000 clients of four servers would reach the paused one six times, and miss 2 s by a second.

**Tests.** `TestDialsOfASilenceWaitForABusyServer`, `TestShortSilenceOnASlowPathCostsNoDial`, `TestRepeatedSilencesOfABusyProxyCostOneRaceInTenSeconds`; silence.test.ts, "the dials of a silence wait for a busy server". [shared-links.md](../shared-links.md) has since replaced the race that outlasted its connection.
