# The type of a result said `Date` where the client gets a string

- **Found by:** an independent trial of the manual.
- **Symptom:** `value.dueAt.getTime()` compiled, and threw.
- **Cause:** The result type mapped only `void`.
- **Fix:** It applies `toJSON` at every depth.
- **Test:** `packages/readset/test/types/inference.ts`.
