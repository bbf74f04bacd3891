# A guarded read of `process.env` missed a variable that was set

- **Found by:** a trial of the TypeScript API by a new user.
- **Symptom:** `globalThis.process?.env?.SMS_URL ?? fallback`, or a read after a test of `typeof process`, gave the fallback.
- **Cause:** The bundler replaced the expression `process.env`, and no `process` existed.
- **Fix:** Handlers have a `process` with `env` and an empty `versions`. Top-level code still has none: libraries test for it there, and a read of a
  variable would fail the deploy.
- **Test:** `TestGuardedReadFindsAVariable`.
