# The retry loop of mutations as a state machine

## Problem

A transaction had 9 booleans that six files set, and three paths to a commit: asynchronous for a first attempt, blocking for a retry, and a third for
refusals with retry rules of its own. The model test of the package injected faults into only two of them. Request homes and time ranges each have to
change every commit.

## Design

Four steps start each other: `runAttempt`, `receiveOutcome`, `retryAfter` and `scheduleAttempt`. Only the first commits. `decideRetry` maps the
state and an error to the next state, the fate of the members and a plan for the next attempt, without side effects, so a table tests it.
A refusal is an attempt without writes.

The alternative was one blocking loop on a task for each mutation. It is shorter, but costs every commit a goroutine and two wake-ups, which
[the commit path](commit-path.md) had removed. Not built.

## What changed with it

- A retry starts its commit on the worker that ran it, instead of waking another task first.
- A refusal after an attempt with an unknown outcome used to end as `outcome_unknown`. It now commits, and so either finds the earlier reply or is final.
- The size limit of a transaction is checked with the other refusals.

My first version let a member of a group fail with an unclassified lock error at its deadline. The unit tests passed; 2 of 114 simulation runs did not.

The package did not shrink: the decisions took the lines that the third path gave up.
