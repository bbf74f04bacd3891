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
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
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

	host      host.Host
	store     kv.Store
	cache     *cache.Cache
	metrics   metrics
	queues    keyQueues
	slowReads sync.Map // of *kv.SpanSet, by the hash of a request; see swapReservedReads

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

// Transact commits the writes that body returns, and returns the commit timestamp. body runs on the calling task, perhaps
// several times, each time at a stamp issued after the call began. Its error aborts the transaction
// and is returned as it is; other errors wrap those of package kv. After an attempt with an unknown outcome, the run that
// commits may be another than the last.
func (t *Transactor) Transact(timeout time.Duration, body Body) (kv.Timestamp, error) {
	return t.transact(timeout, body, false)
}

// TryTransact is Transact, but fails with a BlockedError instead of waiting for a stalled region or a lock in doubt.
func (t *Transactor) TryTransact(timeout time.Duration, body Body) (kv.Timestamp, error) {
	return t.transact(timeout, body, true)
}

// Body returns the writes of one attempt of a transaction.
type Body = func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error)

func (t *Transactor) transact(timeout time.Duration, body Body, failsIfBlocked bool) (kv.Timestamp, error) {
	call := &transactCall{body: body, signal: t.host.NewSignal()}
	only := &member{operation: call, deadline: t.host.Now() + timeout, isBatchingDisabled: true, failsIfBlocked: failsIfBlocked}
	stamp, err := t.store.GetFreshStamp(timeout)
	if err != nil {
		return 0, err
	}
	only.request.TimeMillis, only.priority = stamp.Timestamp/1000, t.newPriority()
	binary.LittleEndian.PutUint64(only.request.Hash[:], t.host.Uint64())
	binary.LittleEndian.PutUint64(only.request.Hash[8:], t.host.Uint64())
	x := &transaction{Transactor: t, members: []*member{only}, stamp: stamp}
	for isDone := false; !isDone; isDone = call.isDone {
		x.runAttempt(nil)
		t.store.Flush()
		call.signal.Wait(host.Forever)
	}
	// A run that sees the writes of such an attempt may fail for that reason, without reaching the request's record.
	if remaining := only.deadline - t.host.Now(); errors.Is(call.err, kv.ErrOutcomeUnknown) && remaining > 0 {
		if committed, _ := t.store.FindRequest(only.request, remaining); committed != nil {
			return committed.Timestamp, nil
		}
	}
	return call.timestamp, call.err
}

// transactCall is the operation of one call of Transact. Its member never changes its transaction.
type transactCall struct {
	body      Body
	signal    host.Signal // wakes the calling task for another run, or once isDone
	isDone    bool
	timestamp kv.Timestamp
	err       error
}

func (c *transactCall) scheduleRun(*transaction) { c.signal.Notify() }

func (c *transactCall) runBody(snapshot function.Snapshot, at kv.Stamp, _ *batch.Worker) ([]kv.Pair, []byte, error) {
	writes, err := c.body(snapshot, at)
	return writes, nil, err
}

func (*transactCall) encodeRefusal(*function.Error) []byte       { return nil }
func (*transactCall) needsRecord() bool                          { return true }
func (*transactCall) observeFailure(attemptFailure)              {}
func (*transactCall) observeWait(*kv.Transaction, time.Duration) {}
func (*transactCall) setGrouped(bool)                            {}

func (c *transactCall) handleCommit(timestamp kv.Timestamp)        { c.finish(timestamp, nil) }
func (c *transactCall) handleDuplicate(record kv.CommittedRequest) { c.finish(record.Timestamp, nil) }
func (c *transactCall) handleFailure(err error)                    { c.finish(0, err) }

func (c *transactCall) finish(timestamp kv.Timestamp, err error) {
	c.isDone, c.timestamp, c.err = true, timestamp, err
	c.signal.Notify()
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
