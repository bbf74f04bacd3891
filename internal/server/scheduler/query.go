package scheduler

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/patch"
)

const (
	cellPageSize = 1 << 12
	// maxPrefetchBytes bounds the part of a read set or a result that is prefetched.
	maxPrefetchBytes = 4 << 10
)

// queryCell is the part of a query that is stored in a dense array, so that marking a herd or
// looking for late queries does not touch the memory of every query.
type queryCell struct {
	// changedAt is the newest commit that hit the read set. Above the label, it requires a run.
	changedAt atomic.Uint64
	// settledLabel is the label of the last refresh that has delivered its result and registered its read set.
	settledLabel atomic.Uint64
	// changedKeys is a patch.KeyFilter of the keys that the commits above the label wrote.
	changedKeys atomic.Uint64
	// isPending is false only if the query is idle and owes its members no label.
	isPending atomic.Bool
	// nextFanOutTime, a time.Duration, is the earliest time at which any commit schedules a query with very many members.
	nextFanOutTime atomic.Int64
	// The oldest and the newest change that await the pass of a herd, or nil. A query is in one pass at a time, however many
	// writes and herds mark it. Scheduler.mutex guards both, and nextPassTime.
	firstDeferred, lastDeferred *change
	// nextPassTime is the earliest time at which a herd schedules the query again.
	nextPassTime time.Duration
}

type queryCells []*[cellPageSize]queryCell

func (c queryCells) getCell(id uint32) *queryCell { return &c[id/cellPageSize][id%cellPageSize] }

func (c *queryCells) resetCell(id uint32) *queryCell {
	if int(id/cellPageSize) == len(*c) {
		*c = append(*c, new([cellPageSize]queryCell))
	}
	cell := c.getCell(id)
	cell.changedAt.Store(0)
	cell.settledLabel.Store(0)
	cell.changedKeys.Store(0)
	cell.nextPassTime = 0
	cell.nextFanOutTime.Store(0)
	return cell
}

// query is the shared state of subscriptions that have the same result.
type query struct {
	scheduler *Scheduler
	id        uint32
	invocation
	isRemoved atomic.Bool
	cell      *queryCell // passes to another query once this one is removed

	// The next four fields belong to the refresh in progress. trace and calls describe the current result, or are empty.
	trace         patch.Trace
	calls         []subqueryCall
	awaitsInstant bool // of the run that trace describes
	isCheckDue    bool // a run has to check the next patch

	// mutex guards the fields below.
	mutex sync.Mutex
	membership
	resultState
	validity
	schedule
	throttle   *throttle  // nil without a minInterval
	retryTimer host.Timer // in the state backingOff

	// In the state parked, these two and schedule.pinned belong to the holder of the list that the query is in.
	unresolved cache.ReadSet // the spans not yet seen at pinned
	parkTime   time.Duration
}

func (q *query) needsRun() bool {
	return q.current.result == nil || q.cell.changedAt.Load() > q.current.label.Timestamp
}

func (q *query) getLabel() kv.Timestamp {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.current.label.Timestamp
}

// prefetchInputs starts loading what a refresh will read, so that it waits for memory once.
func (q *query) prefetchInputs() {
	memory.PrefetchSlice(q.readSet, maxPrefetchBytes)
	memory.PrefetchSlice(q.trace, maxPrefetchBytes)
	memory.PrefetchSlice(q.calls, 1)
	memory.PrefetchSlice(q.arguments, maxPrefetchBytes)
	memory.Prefetch(q.current.result)
	memory.Prefetch(q.caller)
	memory.PrefetchSlice(q.members, 1)
	memory.Prefetch(q.cell)
}
