# The TypeScript client

These decisions were made by argument and checked by tests. [offline-mutations.md](offline-mutations.md) has the queue.

## Optimistic updates and the push that precedes the reply

The usual scheme applies an optimistic update to every server value until the mutation's reply arrives. Here pushes and
replies travel independently, so a push that includes the commit can arrive first, and an update such as "append 2" then
shows `[1, 2, 2]`. The client cannot recognize that push, because it learns the commit timestamp only from the reply.

| Option | Result |
|---|---|
| Require idempotent updates | Moves the problem to every user, and fails silently |
| The server orders a connection's pushes behind its replies | A slow mutation delays unrelated subscriptions, and it fails across a reconnect |
| Pin the affected subscriptions from the send to the reply | Chosen |

A label that arrived before the send is below the commit timestamp, so the pinned value certainly lacks the commit. After
the reply, labels decide. The cost is that those subscriptions lag by one mutation round trip; after 2 s they report
`isStale`. `cluster.test.ts` appends 90 entries optimistically while one server is paused and another is killed, and
checks every value shown.

## Pages as one group

Pinning each page between two cursors removes gaps at any single timestamp. But as separate subscriptions, pages are at
different labels, and a row whose sort key changes is briefly in two pages or in none. So all pages form one group.

A group's members are fixed, so `loadMore` opens a new one and receives the earlier pages again. Loading n pages transfers
O(n^2) pages; later changes come as deltas. A protocol line that extends a group would fix it. At 64 members, the two
smallest neighbors merge. Splitting a page that has grown was left out: the middle cursor would come from a separate query
at another timestamp, and could lie past the page's end.

Equal groups share one stream, so `loadMore` can join pages that another paginator opened earlier and that no commit has
advanced since. Its timestamp then fell. A private stream for each paginator would avoid that, but doubles the traffic of
two equal lists. The paginator instead keeps showing its previous pages, and asks the shared stream to `advance`.

## Dead sockets and large messages

A browser reports nothing until a whole message has arrived. With a fixed silence timeout, a result that takes longer to
download would make the client reconnect forever. The timeout doubles, up to 16 times, while connections time out before
their first heartbeat.

## Packaging

npm installs the root of a git URL. A workspace package under `packages/` would need a second manifest at the root with the
same exports and dependencies, so the only `package.json` is at the root. `go.mod` ignores `node_modules`, so that Go tools
do not scan it.
