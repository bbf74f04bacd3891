package function

import (
	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/patch"
)

// Subquery is a call of a query by another function, its parent, within the parent's snapshot.
type Subquery struct {
	Native    Native // nil unless the function is one
	Name      string
	Arguments []byte // canonical
	Version   uint64 // of the function
	// Parent is nil, and Depth is 1, if the parent is not a subquery itself.
	Parent *Subquery
	Depth  int
	// Writes is what the calling mutation has written so far, or nil.
	Writes *btree.BTreeG[kv.Pair]
	// NestingError is set by a run that has met a cycle or the limit of depth. It fails all parents too.
	NestingError *Error
	// Result may be set by a SubqueryCache, to the form of Outcome.Value that it shares.
	Result *patch.Subresult
}

// SubqueryCache shares the outcomes of subqueries among the runs at one timestamp.
type SubqueryCache interface {
	// LoadOrRun returns an outcome of the subquery for identity, and adds it to the read set and the trace of the current run.
	// If it has none, it calls run with the Recorder for the subquery. The outcome is immutable.
	LoadOrRun(subquery *Subquery, identity Identity, run func(*patch.Recorder) (Outcome, error)) (Outcome, error)
}
