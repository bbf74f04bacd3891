# The manual did not say that the indexes behind a hotfix become active

- **Found by** an independent test of plain use. After a hotfix with the active schema, the pending indexes finished. The next deploy from the hotfix's branch was refused, since it would drop them.
- **Cause.** The build continues by design, and activates its layout. The manual said only that a later deploy finds the indexes built.
- **Fix.** The manual now says so. The refusal stays: without it, that deploy would silently discard a build that may have taken hours.
- **Test.** `TestBackfillDoesNotUndoAHotfix` shows that the indexes become active.
