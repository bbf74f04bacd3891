# `runtime.Goexit` in a Go function ended its worker

**Symptom.** In a first run, the caller got no answer and the pool lost a worker. In a retry, the server panicked. `testing.T.FailNow` and some assertion libraries call `Goexit`.

**Cause.** Functions ran on the worker's goroutine, and no `recover` stops `Goexit`.

**Fix.** A Go function runs on a coroutine (`iter.Pull`) that its worker owns. A deferred call yields to the worker while the coroutine exits, so the run ends
like a panic, in one place for every kind of function.

**Cost.** 0.25 µs a run and no allocation (`BenchmarkCall`, on a busy machine); a join of 50 rows takes 35 µs. A job, which has no worker, starts a coroutine: 1.4 µs and the growth of its stack.
The runtime ends the process if a coroutine yields while locked to a thread, so up to 8 unmatched `LockOSThread` calls are undone.

**Rejected.** Deferred cleanup in the pool, the scheduler, the executor and the job runner costs nothing, but each would have to finish a half-run batch from a
deferred call, and so would every later caller. A goroutine with channels wakes an idle thread twice a run. A global pool of coroutines outlives `synctest` bubbles.

**Tests.** `TestGoexitFailsOnlyItsCaller`, `TestCallerSurvivesGoexit`.
