# Patches through subqueries

## Problem

A change to anything that a [subquery](subqueries.md) had read ran its parent again. A claim under 200,000 personalized TypeScript boards thus cost 122 µs for each of them, and an app
lost [patching](patching.md) by moving code into a subquery.

## Design

The trace of a parent describes a call like one read, whose rows and columns are the objects and members of the result. The parent keeps the immutable outcome of each call, with the outcome's own trace.
A refresh first brings each call to the new stamp: from the shared table, or else by patching it. It then compares the two results like two versions of rows. If a call can be neither found nor patched, the
parent runs, which fills the table for all other parents.

| Option | Verdict |
|---|---|
| Merging the child's trace into the parent's | Each parent would compare the child's 50 reads itself, and a claim would still run it. Rejected by argument |
| A hash of the parts that the parent has looked at, instead of the outcome | Users control the data, so it would need SHA-256 for each parent. Rejected by argument |
| Running only the child | It needs a second kind of run, and saves one parent's run for each stamp. Rejected by argument |
| Runs that use patched outcomes | The run that checks a patch would repeat its mistake. Runs ignore them |

## Result

`hot --results composed --functions typescript --subscription-servers 3`, 200,000 subscribers on 32 quiet cores, one run: a claim had its last delivery after 588 ms, for 47 µs of CPU a
subscriber on all nodes. A write of a copied field took 309 ms and 26 µs. With 25,000 subscribers on four cores, a claim took 380 ms, against 5,361 ms without a subquery.

A claim changes the read set of each parent, and the index takes one change at a time, in 5 µs. That is now the limit. The search of the commit log for missed writes cost as much again, until
consecutive registrations with the same added spans shared one search.

## Evidence

Generated parents in both languages are compared with runs that have no trace and share nothing. With 800 seeds, the Go parents were patched 515,650 times and the TypeScript parents
527,917 times, and no compared result differed. Each of four deliberate bugs failed the quick version: ignoring a look at a member, ignoring a look at
a `RawResult`, ignoring a change to `null`, and skipping the registration.

## Cost

Each subscription is charged for the outcomes that it keeps, even if they are shared. A TypeScript parent with a `returns` validator runs whenever a member that it has copied changes.
