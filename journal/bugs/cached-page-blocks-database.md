# A page that is cached while it creates the database blocks later pages

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** On a first visit, a page navigated within milliseconds of creating its client. In 16 of 175 trials that aimed at this moment, the next page's mutation stalled. Two that were timed took 25 s, and were not stored.
- **Cause:** The cached page's unfinished upgrade of the database, for which later opens wait. A client that is created in a `pagehide` or `freeze` listener shows it every time: 12 of 12 trials.
- **Fix:** Each open also requests a Web Lock, and holds it until it ends. Chromium evicts a cached page when another requests its lock. Nothing waits for that lock, so it adds no way to block. None of 30 trials then stalled, against 15 of 18 before.
- **Rejected:** A shorter timeout would let new mutations overtake the queue in a slow storage.
- **Not tested:** Other browsers, and a tab that stays open but is frozen in those milliseconds. My attempt to freeze one had no effect. The client would handle that as a storage that hangs.
- **Test:** storage.test.ts, "a page that is cached while it creates the database does not block the next", in Chromium.
