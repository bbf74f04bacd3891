# Geospatial indexes

## Problem

"The 25 nearest open loads" needed a table of grid cells that the app kept, and a fixed radius.

## Design

An entry is (filter fields, S2 leaf cell, coordinates, primary key). With the coordinates in the key, a search ranks entries without their rows. The rows of the result are the only ones read, and
a change to their other fields is patched as usual.

| Search for the k nearest | Why, by argument |
|---|---|
| Best first from the six faces | Rejected. It probes the start of each large cell, which all queries share, so one move there would run them all |
| k neighbors in key order on each side, then all of the circle that they bound | Rejected. From outside a city, the circle contains the city |
| **The same bound, then the cells of the circle nearest first; a cell with more than 2k entries is divided** | The radius shrinks while it reads. `TestRankedQueriesReadFewKeys` has the case of the city |

`index.Ranker` is stateless: it returns the first n matches after a rank. So a cursor is a rank, and pinned pages, filters and loops are written once, for this index and for search.

## The same key on every processor

Go fuses a multiplication with an addition on arm64, also inside `math.Sin` and s2. A cell could then differ between two servers, and a delete would miss its entry. Storing the cell would change the
format of rows, or add a key and a read to each move. Instead, the sine is a polynomial with explicit rounding, and the vector is rounded so that the arithmetic of s2 is exact. Coverings may still differ; they have a margin
and do not affect results. This was not run on arm64.

## Filter fields without a condition

Entries for every subset of the filter fields would multiply the writes. A query instead finds the stored values by reading one entry of each, which is exact and costs writers nothing.
