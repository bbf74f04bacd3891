# A page that is cached while it creates the database blocks later pages

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** On a first visit, a page navigated within milliseconds of creating its client. In 16 of 175 trials that aimed at this moment, the next page's mutation stalled. Two that were timed took 25 s, and were not stored.
- **Cause:** Probably the cached page's unfinished upgrade of the database, for which later opens wait. It did not show without the cache, or with an existing database.
- **Open:** No fix was tried. The client handles it as a storage that hangs, and a shorter timeout would let new mutations overtake the queue in a slow storage.
- **Test:** storage.test.ts, the expected failure "another page blocks the creation of the database". It models the blocked open, and runs no browser.
