# Function kinds, admin endpoints and catalog keys

Three restructurings that precede a third kind of function.

| Problem | Change |
|---|---|
| Code compared a kind with `Query` or `Mutation`, and meant a property: the result is cached, the run writes, or a job may run it. Any new kind would have been named "query", and a bundle's unknown kind ran as a query | One table in `function/kind.go` gives each kind its name and capabilities, and callers ask `Has`. An unknown name fails the load. Only the entry points of one kind, such as the mutation executor, still name it |
| `job` and `bulk` imported the gateway to read a body and write JSON or an error | They return `admin.Endpoint` values, and one adapter in package `server` serves those. Moving the gateway's helpers to a shared package would also have worked, but left the same read and error handling in each handler |
| Five packages chose bytes after `kv.CatalogPrefix`, and the comment that listed them lacked two | `keyspace` lists them in a map, so a repeated byte does not compile |

A stored signature keeps `isMutation`, since it is hashed into each Go version: another form would have made every running version unknown to its own rebuilt binary.
Further kinds use its field `kind`.

A job still runs inside the transaction that dequeues it. A kind with side effects needs a lease and a separate completion there.
