package scheduler

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// MaxSubqueryTableBytes is the most that the shared outcomes of subqueries can use.
const MaxSubqueryTableBytes = 64 << 20

// subqueryTable holds recent outcomes of subqueries. An outcome serves only refreshes at its own stamp, so it needs no
// invalidation. The queries of a herd share their stamps.
//
// New outcomes go to the current generation. Once that is full or old, it replaces the previous generation. A hit there moves the
// outcome to the current generation, so outcomes that serve a single parent never displace one that a herd is using.
type subqueryTable struct {
	limitBytes  int64
	generations atomic.Pointer[subqueryGenerations]
}

type subqueryGenerations struct{ current, previous *subqueryGeneration }

type subqueryGeneration struct {
	outcomes       sync.Map // result of hashSubquery to *subqueryOutcome
	usedBytes      atomic.Int64
	firstTimestamp atomic.Uint64 // of the stamp of the first outcome, or 0
}

func (t *subqueryTable) initialize(limitBytes int) {
	t.limitBytes = int64(limitBytes)
	t.generations.Store(&subqueryGenerations{new(subqueryGeneration), new(subqueryGeneration)})
}

// hashSubquery returns the hash for the callers who agree with identity on the named claims.
func hashSubquery(key *subqueryKey, claimNames []string, identity function.Identity) uint64 {
	hash := xxh3.HashStringSeed(key.name, key.stamp.Timestamp) + uint64(key.depth)
	hash = xxh3.HashStringSeed(key.arguments, hash)
	for _, name := range claimNames {
		hash = xxh3.HashStringSeed(identity[name], hash)
	}
	return hash
}

// findOutcome returns the outcome for key and identity, or nil, and the hash at which to store such an outcome.
func (t *subqueryTable) findOutcome(key *subqueryKey, identity function.Identity) (_ *subqueryOutcome, hash uint64) {
	hash = hashSubquery(key, nil, nil)
	shared := t.loadOutcome(hash)
	if shared != nil && shared.key == *key && !shared.appliesTo(key, identity) {
		hash = hashSubquery(key, shared.outcome.ClaimsRead, identity)
		shared = t.loadOutcome(hash)
	}
	if !shared.appliesTo(key, identity) {
		return nil, hash
	}
	return shared, hash
}

func (t *subqueryTable) loadOutcome(hash uint64) *subqueryOutcome {
	generations := t.generations.Load()
	if found, exists := generations.current.outcomes.Load(hash); exists {
		return found.(*subqueryOutcome)
	}
	found, exists := generations.previous.outcomes.Load(hash)
	if !exists {
		return nil
	}
	outcome := found.(*subqueryOutcome)
	t.storeOutcome(hash, outcome)
	return outcome
}

// storeOutcome does nothing if outcome is larger than a generation.
func (t *subqueryTable) storeOutcome(hash uint64, outcome *subqueryOutcome) {
	byteCount, generationBytes := int64(outcome.byteCount), t.limitBytes/2
	for byteCount <= generationBytes {
		generations := t.generations.Load()
		if generations.current.usedBytes.Add(byteCount) <= generationBytes {
			generations.current.firstTimestamp.CompareAndSwap(0, outcome.key.stamp.Timestamp)
			generations.current.outcomes.Store(hash, outcome)
			return
		}
		t.startGeneration(generations)
	}
}

// startGeneration does nothing if another caller has replaced expected.
func (t *subqueryTable) startGeneration(expected *subqueryGenerations) {
	t.generations.CompareAndSwap(expected, &subqueryGenerations{new(subqueryGeneration), expected.current})
}

// removeOutcomesBelow frees, over several calls, the outcomes of stamps that refreshes no longer choose.
func (t *subqueryTable) removeOutcomesBelow(timestamp kv.Timestamp) {
	generations := t.generations.Load()
	// An empty generation has the age of its predecessor.
	firstTimestamp := cmp.Or(generations.current.firstTimestamp.Load(), generations.previous.firstTimestamp.Load())
	if firstTimestamp != 0 && firstTimestamp < timestamp {
		t.startGeneration(generations)
	}
}
