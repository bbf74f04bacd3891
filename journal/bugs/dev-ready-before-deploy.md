# `readset dev` answered before it had deployed its app

- **Found by** an independent test of the command line.
- **Symptom.** For about 30 ms the server was ready, but gave the final error `not_found` for the app's functions.
- **Cause.** The server and the first deploy started concurrently.
- **Fix.** The server refuses callers as `unavailable` until `Config.PrepareApp` returns, which `dev` does after its first deploy. It costs nothing.
- **Test.** `TestServerRefusesCallersUntilItsAppIsPrepared`.
