package scheduler

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	subquerySlotCount = 128
	// maxSharedSubqueryBytes bounds the arguments, the outcome and the read set of a shared subquery.
	maxSharedSubqueryBytes = 512 << 10
)

// subqueryTable holds recent outcomes of subqueries. An outcome serves only runs at its own stamp, so it needs no
// invalidation. The queries of a herd share their stamps. A new outcome replaces whatever its slot holds.
type subqueryTable [subquerySlotCount]atomic.Pointer[sharedSubquery]

// sharedSubquery is immutable.
type sharedSubquery struct {
	key        subqueryKey
	identity   function.Identity
	outcome    function.Outcome
	readSet    cache.ReadSet
	validUntil kv.Timestamp
}

type subqueryKey struct {
	name, arguments string
	version         uint64
	depth           int // at another depth, the subquery might reach the limit
	stamp           kv.Stamp
}

// getSlot returns the slot for the callers who agree with identity on the named claims. It does not depend on the stamp.
func (t *subqueryTable) getSlot(key *subqueryKey, claimNames []string, identity function.Identity) *atomic.Pointer[sharedSubquery] {
	hash := xxh3.HashStringSeed(key.arguments, xxh3.HashStringSeed(key.name, uint64(key.depth)))
	for _, name := range claimNames {
		hash = xxh3.HashStringSeed(identity[name], hash)
	}
	return &t[hash%subquerySlotCount]
}

func (s *sharedSubquery) appliesTo(key *subqueryKey, identity function.Identity) bool {
	return s != nil && s.key == *key && !slices.ContainsFunc(s.outcome.ClaimsRead, func(name string) bool { return s.identity[name] != identity[name] })
}

// LoadOrRun implements function.SubqueryCache. Workers that miss at the same time each run the subquery, so none waits for another.
func (w *worker) LoadOrRun(subquery *function.Subquery, identity function.Identity, run func() (function.Outcome, error)) (function.Outcome, error) {
	key := subqueryKey{subquery.Name, string(subquery.Arguments), subquery.Version, subquery.Depth, w.stamp}
	slot := w.subqueries.getSlot(&key, nil, nil)
	shared := slot.Load()
	if shared != nil && shared.key == key && !shared.appliesTo(&key, identity) {
		slot = w.subqueries.getSlot(&key, shared.outcome.ClaimsRead, identity)
		shared = slot.Load()
	}
	clock := w.snapshot.GetClock()
	if shared.appliesTo(&key, identity) {
		clock.LimitValidity(shared.validUntil)
		return shared.outcome, w.snapshot.AddReadSet(shared.readSet)
	}
	offset := len(w.snapshot.GetReadSet())
	defer clock.LimitValidity(clock.ValidUntil) // of the parent, which other parents do not share
	clock.ValidUntil = 0
	outcome, err := run()
	readSet := w.snapshot.GetReadSet()[offset:]
	sizeBytes := len(key.arguments) + len(readSet) + (&Result{Value: outcome.Value, Thrown: outcome.Thrown}).GetRetainedBytes()
	if err == nil && w.snapshot.Err() == nil && subquery.NestingError == nil && sizeBytes <= maxSharedSubqueryBytes {
		slot.Store(&sharedSubquery{key, identity, outcome, slices.Clone(readSet), clock.ValidUntil})
	}
	return outcome, err
}
