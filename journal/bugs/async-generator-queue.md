# Requests to a completed async generator never settled

Found by an independent test of the engine's corrections. Four workers shared one `async function*` with `for await`. The mutation failed with
"awaited a promise that never settles" or, if it did not await the workers, committed three of its four inserts. 9c81c87 commits all four, but also hangs on
five `next()` calls at once, and on `return()` followed by any request.

## Cause

When a generator completes, QuickJS settles one more request of its queue instead of all, and none after it has awaited the argument of `return()`.
Before [the fix of `for await`](generator-close.md), each worker wrongly called `return()` after its last iteration. Each such call settles one more request, which hid the bug.

## Fix

The engine resumes a generator from two places: `next`, `return` and `throw`, and the callback of an `await`. `quickjs/generator.go` drains the queue of a
completed generator after each. It does so in the same job, so promises settle in the order that the language specifies.
It costs one comparison per call of a native closure, one lookup per request and `await` of an async generator, and three more unexported functions of the engine.

Failed attempts:

- Comparing function pointers never matched the callback, because a `go:linkname` declaration has its own. The fix compares entry addresses.
- A nil check of a pointer from `unsafe.Add` had no effect, so `next.call(1)` panicked. The fix checks the address.

## Check

The script that showed the bug passes. Generated programs make overlapping requests from the caller, from workers and from the generator's own body.
Before the fix 195 of 500 differed from Node.js 20, and after it 0 of 10,000, of which half record the job of each event, and 0 of 1,800 from a second generator.

Test: `TestAsyncGeneratorSettlesEveryQueuedRequest`.
