# Hydration used the live connection state

- **Found by:** an independent test of the clients.
- **Symptom:** A server-rendered button that is disabled until the client connects stayed disabled, if it hydrated after the connection.
- **Cause:** `useConnectionState` and `usePendingMutations` gave React the live state as the server's snapshot. React does not repair
  an attribute that differs at hydration, and saw no later change. The query hooks subscribe only after hydration, and were right.
- **Fix:** Both have a constant server snapshot.
- **Cost:** On a server, the connection state has an empty `url`.
- **Test:** react.test.ts, "the state for server rendering and hydration".
