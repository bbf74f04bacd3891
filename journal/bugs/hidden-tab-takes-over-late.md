# A hidden tab takes over a closed tab's queue late

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** A connected tab that had been hidden for over 5 minutes took over a queue after 29 s instead of 10 s. The queue then ran completely.
- **Cause:** The client scans the storage with `setInterval`, which Chromium runs once a minute in such a tab.
- **Fix:** Chromium throttles only chains of timers that much. The storage's answer to one scan now sets the timer of the next.
- **Measured:** In one run of 150 s in a hidden tab, with Chromium's grace period shortened, scans were 11 s apart throughout. The earlier client scanned at 71 s and 100 s, and not again. The period was then lowered from 10 s to 8 s, to keep the promise of 10 s.
- **Test:** storage.test.ts, "the answer of the storage sets the timer of the next scan". It runs no browser.
