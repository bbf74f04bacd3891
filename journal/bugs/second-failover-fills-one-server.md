# A second failure sent half of the clients to the fullest server, and their moves hung there

- **Found by:** `chaos --scale 0.1 --faults kill-zone,isolate-zone`, with 4 servers. failover-runs.md has the runs.
- **Symptom:** During `isolate-zone`, pushes took 4.5 to 8 s.
- **Cause:** Three defects, of which descriptors-run-out.md is the second.
  - A client went to the server that ranks after its current one. When `kill-zone` had taken two servers, the others had 17,000 clients each, and 5 s
    after the restart only 5% of them had returned. Of the next failed server's clients, 6 in 12 then chose the full survivor, which makes 25,000. By rank, 2 in 12 do.
  - A `move` dialed one server, and ignored further `move` lines for the 3 s of that dial. That fits the delays: 1.5 s and one or two timeouts.
- **Fix:** In both clients, a failover starts at the first server by rank. A move passes servers that are silent or refuse, as the probe after a silence does.
- **Failed attempt:** `0a9048b` let clients leave a server in a minority for any late one. They had got no hello to compare, so it gained nothing.
- **Cost:** A client whose first server is still silent needs 250 ms more for a second failover, and 125 ms for each further silent one.
- **Tests:** `TestFailoverPrefersARecoveredServerOfHigherRank`, `TestMovePassesAServerThatIsSilentOrRefuses`; move.test.ts.
