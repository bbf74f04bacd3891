# After Back while offline, the pending list omitted stored mutations

- **Found by:** an independent test of the TypeScript client in Chromium.
- **Symptom:** Offline, a second page of one tab stored a mutation. After Back, the first page listed nothing as pending. The mutation still ran once the link returned.
- **Cause:** An offline client restores stored mutations only when it starts. A page that returns from the back/forward cache keeps its old client.
- **Fix:** The client also restores on that `pageshow` event. In one run in Chromium, the list then had the mutation, which ran once.
- **Cost:** One listing of the storage for each such return.
- **Test:** storage.test.ts, "a page that returns from the back/forward cache".
