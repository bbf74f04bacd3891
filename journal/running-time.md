# What counts as a function's running time

## Problem

The limit of 5 s counted timer ticks outside storage calls. With 128 scheduled mutations of 0.8 s on 4 cores, each got a 32nd of a core,
nearly all timed out, and between 0 and 17 committed. Queries and mutations of clients were timed the same way.

Go has no CPU clock per goroutine.

## Exact clocks, rejected unbuilt

| Option | Why not |
|---|---|
| Lock each run to its thread, and read the thread's CPU clock | A run that waits for storage would hold a thread, and 8,192 may wait. Unlocking around each read needs `gettid` after each, on the path of every query |
| Lock only a run that has lasted a while | Only the goroutine can lock itself. A Go function between two table calls never gets the chance, nor does a built-in of the engine that does not poll. A Go loop that sleeps would never be stopped |
| Stop at the wall-clock limit, and repeat the run locked | Every real loop would run twice, and a Go function cannot be restarted at will |

## Estimates

A throwaway program ran goroutines that count their own work, for 5 s on 4 cores, and compared each estimate with the truth. The cells are
charged time over true CPU time, in the third of three runs; no ratio in the other two suggests another choice. Above 1, correct functions time
out. Below 1, loops last longer.

| Load | Wall clock | Process CPU / runs | Process CPU / runnable goroutines (A) | Turns in the run queue × granted CPU (B) | Larger of A and B (chosen) |
|---|---|---|---|---|---|
| 1 run | 1.00 | 0.91 | 0.91 | 0.89 | 0.91 |
| 4 runs | 1.00 | 0.99 | 0.97 | 0.31 | 0.97 |
| 128 runs | 31.8 | 0.99 | 0.99 | 0.96 | 1.27 |
| 1 run, 32 other busy goroutines | 8.70 | 8.70 | 1.05 | 0.50 | 1.05 |
| 4 runs, 10,000 tasks of 0.1 ms a second | 1.39 | 1.37 | 0.08 | 0.42 | 0.44 |
| 1 run, the same tasks | 0.98 | 0.98 | 0.40 | 0.61 | 0.62 |
| 1 run, 12 other busy processes | 3.42 | 1.01 | 0.89 | 0.80 | 0.89 |
| 16 runs, 12 other busy processes | 20.2 | 0.96 | 0.96 | 0.37 | 0.96 |
| 1 run that sleeps, against wall time | 1.00 | 0.05 | 0.99 | 0.91 | 0.91 |

A was the first guess. It fails just where it matters: loops that occupy every core make short tasks queue up, and those then dilute the
loops' charge twelvefold. B is a goroutine that sleeps for a time slice and then yields, so it waits in the queue that a preempted run waits
in. It is too low when that queue is short. Without the factor for the CPU that the system grants, it charged 3.07 beside other processes.

The clock's goroutine exists only while some run has lasted 0.2 s, so short runs pay nothing. That start is not charged: on an idle server
a Go loop is stopped after 5.5 s, and a TypeScript loop after 5.6 s.

This clock alone did not let the 128 jobs commit; see [jobs.md](jobs.md).
