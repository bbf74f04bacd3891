# An answered `fetch` with a signal was disconnected when its action returned

- **Found:** An independent test of the fixes of `fetch`, before their release.
- **Symptom:** An action that read only the status reported 200, while a service that streams its reply saw the disconnect and canceled its work.
- **Cause:** Such a `fetch` resolves at the head of its response, and the end of the handler aborted every request in progress.
- **Fix:** A request that has its response completes, as one without a signal does.
- **Cost:** An action that leaves an endless body unread, and does not abort it, ends only at the timeout of that request.
- **Test:** `TestAnsweredFetchWithASignalOutlastsItsHandler`. Its predecessor no longer leaves an endless body to the end of the handler.
