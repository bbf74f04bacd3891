package scheduler

import (
	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// MaxSubqueryTableBytes is the most that the shared outcomes of subqueries and the retained reads of herds can use.
const MaxSubqueryTableBytes = 64 << 20

// subqueryTable holds recent outcomes of subqueries. An outcome serves only refreshes at its own stamp, so it needs no
// invalidation. The queries of a herd share their stamps. Its keys are results of hashSubquery.
type subqueryTable struct{ stampedCache[*subqueryOutcome] }

func (o *subqueryOutcome) getByteCount() int          { return o.byteCount }
func (o *subqueryOutcome) getTimestamp() kv.Timestamp { return o.key.stamp.Timestamp }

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
	shared := t.loadEntry(hash)
	if shared != nil && shared.key == *key && !shared.appliesTo(key, identity) {
		hash = hashSubquery(key, shared.outcome.ClaimsRead, identity)
		shared = t.loadEntry(hash)
	}
	if !shared.appliesTo(key, identity) {
		return nil, hash
	}
	return shared, hash
}
