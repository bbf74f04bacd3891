package match

import (
	"bytes"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
)

// history is everything that was done to the index, in units of commits: a read set registered at
// commit c is in force from commit c on.
type history struct {
	writes    []write
	readSets  []registration // every read set that was ever registered
	checksums []uint64       // by write; the sum of hashQueryID over the index's answer
}

type write struct {
	key    []byte
	commit int
}

type registration struct {
	query      queryVersion
	start, end int // in force for the commits in [start, end)
}

func hashQueryID(queryID uint32) uint64 {
	x := (uint64(queryID) + 1) * 0x9e3779b97f4a7c15
	return x ^ x>>29
}

// countViolations returns the number of writes whose answer differs from a reference that uses no
// interval index: it regenerates every read set, and looks each span up among the sorted writes.
func (h *history) countViolations(s shape, seed uint64) int {
	order := make([]int, len(h.writes))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(h.writes[a].key, h.writes[b].key) })

	expected := make([]atomic.Uint64, len(h.writes))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			g := &generator{seed: seed}
			seen := map[[2]string]bool{}
			for index := worker; index < len(h.readSets); index += workerCount {
				readSet := h.readSets[index]
				clear(seen)
				s.emitReadSet(g, readSet.query, func(span kv.Span) {
					first := sort.Search(len(order), func(rank int) bool { return bytes.Compare(h.writes[order[rank]].key, span.Start) >= 0 })
					if first == len(order) || !span.Contains(h.writes[order[first]].key) {
						return
					}
					bounds := [2]string{string(span.Start), string(span.End)}
					if seen[bounds] {
						return
					}
					seen[bounds] = true
					for _, position := range order[first:] {
						if w := h.writes[position]; !span.Contains(w.key) {
							return
						} else if readSet.start <= w.commit && w.commit < readSet.end {
							expected[position].Add(hashQueryID(readSet.query.id))
						}
					}
				})
			}
		})
	}
	workers.Wait()

	violationCount := 0
	for position, checksum := range h.checksums {
		if checksum != expected[position].Load() {
			violationCount++
		}
	}
	return violationCount
}
