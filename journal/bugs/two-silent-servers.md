# Clients waited for each silent server in turn

- **Found by:** an independent test of the clients.
- **Symptom:** With a client's first two servers frozen, both clients marked results stale after 3.2 s and resumed after 6.2 s.
- **Cause:** The watchdog probed one successor, and the next attempt dialed that one again for 3 s.
- **Fix:** Probes and new connections dial further servers while the first is silent, and take the first to answer.
- **Rejected:** Dialing all servers at once would multiply the handshakes of every ordinary failover by their number.
- **Cost:** More handshakes when a server takes over 0.5 s to answer a probe, or 1 s a new connection. The client may then start
  on a later server, and return within 70 s.
- **Test:** `TestClientPassesAZoneOfSilentServers`; silence.test.ts, "a dial and a probe reach a server behind silent ones".
