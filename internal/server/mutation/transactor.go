// Package mutation runs functions that write, as optimistic transactions on the cache.
//
// An attempt may read any consistent snapshot: storage commits it only if nothing that it read has
// changed since, and serializes it at the commit timestamp. Every attempt carries the record of each of its
// requests, so at most one commits, and a later one learns the stored reply.
//
// A mutation first runs alone. If it needs a key that another transaction of this server is writing, it waits for that
// one instead. All that waited then run one after another on one snapshot, and commit as a group.
package mutation

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/throttle"
)

// Config holds the dependencies of a Transactor. Registerer may be nil.
type Config struct {
	Host       host.Host
	Store      kv.Store
	Cache      *cache.Cache
	Registerer prometheus.Registerer
}

// Transactor commits transactions, and retries them across conflicts and failures. It is safe for
// concurrent use.
type Transactor struct {
	// Throttle observes the mutations of clients. Bulk jobs acquire it for each batch.
	Throttle *throttle.Throttle

	host         host.Host
	store        kv.Store
	cache        *cache.Cache
	metrics      metrics
	queues       keyQueues
	slowReads    sync.Map // of *kv.SpanSet, by the hash of a request; see swapReservedReads
	lateRequests sync.Map // of *lateness, by getLatenessKey; see retainLateness

	mutex     sync.Mutex
	snapshots []*cache.Snapshot // unused ones
}

// NewTransactor returns a Transactor.
func NewTransactor(config Config) *Transactor {
	t := &Transactor{
		Throttle: throttle.New(config.Host),
		host:     config.Host,
		store:    config.Store,
		cache:    config.Cache,
		queues:   keyQueues{owners: map[uint64]*transaction{}, lastTurns: map[uint64]*turn{}},
	}
	t.metrics = newMetrics(config.Registerer)
	return t
}

func (t *Transactor) newPriority() kv.Priority {
	return kv.Priority{Timestamp: t.store.GetNewestStamp().Timestamp, Nonce: t.host.Uint64()}
}

func (t *Transactor) takeSnapshot() *cache.Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := len(t.snapshots) - 1
	if last < 0 {
		return t.cache.NewSnapshot()
	}
	snapshot := t.snapshots[last]
	t.snapshots = t.snapshots[:last]
	return snapshot
}

func (t *Transactor) returnSnapshot(snapshot *cache.Snapshot) {
	snapshot.End()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.snapshots = append(t.snapshots, snapshot)
}
