# Changing the terms of stored search indexes

A write finds a row's old entries by computing its terms again, so new terms cannot apply to a stored index.

| Option | Result |
|---|---|
| Rewrite the entries in place | Rejected. Writes and searches would need both formats until the end |
| A new index type | Rejected. It is part of the declaration, so apps and `isUnchanged` would see it |
| The format in the table's layout, and a new id for the index | Chosen. The ordinary backfill builds it, while the old index serves |

The servers propose the active release with the new layout once the cluster version allows it. A deploy of code takes over that backfill as a hotfix, so it does not wait for hours.

Separating symbols can take a row beyond 1,024 terms. The rebuild is then refused, as a deploy would be, and is not started again. The next deploy names the row.

The cost is one backfill of each search index, during which writes maintain both. It was not timed.
