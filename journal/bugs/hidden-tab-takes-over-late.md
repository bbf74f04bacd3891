# A hidden tab takes over a closed tab's queue late

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** A connected tab that had been hidden for over 5 minutes took over a queue after 29 s instead of 10 s. The queue then ran completely.
- **Cause:** The client scans the storage with `setInterval`, which Chromium runs once a minute in such a tab.
- **Open:** No fix was tried. Scanning on heartbeats would need a second schedule, for a delay that loses nothing.
- **Test:** storage.test.ts, the expected failure "a tab whose timers are throttled".
