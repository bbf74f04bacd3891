# The app names the user, and a stored queue has a real lock

## Problem

Eleven known issues of the TypeScript client lost a mutation, reordered it, ran it twice or ran it as another user. Each had an expected-failure test. They had two causes:

- The client learned its user only from tokens, and there is often no token offline. So it guessed, from the last stored user and from "sessions" of `getToken` functions.
- Without Web Locks, a running client and a closed client look alike. So tabs agreed on each request id through claims in the storage.

Each fix of one case had added a marker or a flag, and most had opened another case.

## Options

| Option | Result |
|---|---|
| The server checks the guessed user against the token | Fixes nothing: a wrong guess and the later token agree |
| The request id is a queue id and a sequence number, and the server keeps each queue's position | Any tab could send any record. It changes every commit, and an unreadable queue still has to block. Not built |
| A lock on plain HTTP, made of an open IndexedDB connection that blocks an upgrade | It excludes, but a second waiter gets no event, so it cannot tell "held" from "slow" without a timer. Not built |
| Refuse a bare `getToken` in every browser | Breaks pages that only read, which the rule does not need |
| Accept a bare `getToken` once it has returned a token | The app would pass its tests online and fail offline |
| **The app names the user; a storage supplies a lock; a blocked queue rejects new calls** | Chosen |

## Design

- `user` is compared with each token's `sub`. Any other result of `getToken` counts as its failure, so the connection needs no new state.
- A cached page cannot know of a sign-out on a later page. Pages record their user in `sessionStorage`, and a page that finds a change at its return waits for `setAuth`.
- A client appends to the queue that it restored. One tab's reloads used to leave several queues, and a global lock kept two tabs from dividing them. A frozen tab could hold that lock, which is now gone.
- A stored mutation whose id cannot be written used to be left behind while later mutations ran. It now keeps its position.
- The record format is unchanged. Earlier releases keyed users by a hash of the token's `iss` and `sub`, so their queues are restored once there is a token, before anything is sent.

A wrong first guess was that plain HTTP needs no migration. d8c76a2 stored queues there, and a move to HTTPS changes the origin, so they must be sent without a lock.
One IndexedDB transaction decides each record's request id for all tabs. A record whose user that release had marked as doubtful is reported with its arguments, and not sent.

## Deleted

Sessions, presumed users, the last user, contradictions, claims and their retry rounds, and the global lock: 957 lines of the client. 741 were added, of which about 100 only read the queues of earlier releases.

## Costs

- An app that mutates in a browser passes `user`, and a custom storage outside a browser or React Native needs a lock.
- A page on plain HTTP stores no new mutations.
- A storage that stays unreadable rejects every mutation, where it used to delay the first.
- An aborted call with the caller's `requestId` has a less precise error.
