# Stored results, and the previous value

## Problem

An offline start showed nothing, and a search list went blank at each key.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How tabs share one bound on the size | The key holds the label, the time and the size, so a listing of keys is the inventory | An index record, which needs a lock between tabs |
| Where a browser keeps results | A second IndexedDB database with relaxed durability | The store of mutations: its writes share a transaction, so a result above the quota would fail a mutation, and each would cost a disk sync |
| Other users' results | Removed at sign-out and at another user's sign-in. An anonymous start removes none, since many apps call `setAuth` later | Keeping them for the user's return, which leaves readable data on a shared device |
| `subscribe` while the storage reads | It waits up to 200 ms, to resume by hash | No wait, which downloads each result again; no bound, with which a hung storage stops all subscriptions |
| A stored label that the cluster has not reached, as after a reset of a development database | The client drops the result and subscribes again | Resuming without the label, which would let labels fall unnoticed |
| The label of a previous value | 0, with `isStale` and `isPreviousValue` | Its old label: the value is not the answer for the new arguments at any label |

## Costs

A result that keeps changing is written whole once a second. A result that changed within the last second before a crash is restored at its earlier label.
