# A mutation made before the first token committed as the next user

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** A user mutated while a page's first `getToken` hung, and signed out on a second page. Another signed in and went Back. The mutation committed as that user in 3 of 3 trials.
- **Cause:** A page without a known or presumed user had no session to compare with the tab's.
- **Fix:** Such a page records the tab's session on `pagehide`, and opens one if there is none. If the tab has another when it returns, the mutation fails with `unauthenticated`.
- **Cost:** It also fails if the later page replaced `getToken` for the same user, or if `sessionStorage` was cleared or is denied.
- **Test:** storage.test.ts, "a cached page without a first token".
