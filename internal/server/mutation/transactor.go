// Package mutation runs functions that write, as optimistic transactions on the cache.
//
// An attempt may read any consistent snapshot: storage commits it only if nothing that it read has
// changed since, and serializes it at the commit timestamp. Every attempt carries the record of its
// request, so at most one commits, and a later one learns the stored reply.
package mutation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxStalenessMicroseconds bounds how far a first attempt follows a stalled frontier back.
	maxStalenessMicroseconds = 500_000
	// reserveConflictCount is the number of conflicts after which a transaction reserves its spans.
	reserveConflictCount    = 2
	reserveMargin           = 50 * time.Millisecond
	maxAbandonedReservation = 200 * time.Millisecond
	minRetryDelay           = time.Millisecond
	maxRetryDelay           = 100 * time.Millisecond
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
	host    host.Host
	store   kv.Store
	cache   *cache.Cache
	metrics metrics
	queues  keyQueues
	limiter limiter
	// firstStamp is the first stamp that chooseRecentStamp saw with its catalog version.
	firstStamp atomic.Pointer[kv.Stamp]

	mutex     sync.Mutex
	snapshots []*cache.Snapshot // unused ones
}

// NewTransactor returns a Transactor.
func NewTransactor(config Config) *Transactor {
	t := &Transactor{
		host:    config.Host,
		store:   config.Store,
		cache:   config.Cache,
		limiter: limiter{host: config.Host, limit: restingConcurrentCount},
		queues:  keyQueues{host: config.Host, byKey: map[string]*keyQueue{}},
	}
	t.firstStamp.Store(&kv.Stamp{})
	t.metrics = newMetrics(config.Registerer, &t.limiter)
	return t
}

// Transact commits the writes that body returns, and returns the commit timestamp. body may run
// several times, each time at a stamp issued after the call began. Its error aborts the transaction
// and is returned as it is; other errors wrap those of package kv.
func (t *Transactor) Transact(timeout time.Duration, body func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error)) (kv.Timestamp, error) {
	deadline := t.host.Now() + timeout
	stamp, err := t.store.GetFreshStamp(timeout)
	if err != nil {
		return 0, err
	}
	request := kv.Request{TimeMillis: stamp.Timestamp / 1000}
	binary.LittleEndian.PutUint64(request.Hash[:], t.host.Uint64())
	binary.LittleEndian.PutUint64(request.Hash[8:], t.host.Uint64())
	x := t.newTransaction(request, stamp, deadline, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, []byte, error) {
		writes, err := body(snapshot, at)
		return writes, nil, err
	})
	result, err := x.retryUntilDone(x.runAttempt())
	return result.Timestamp, err
}

// chooseRecentStamp returns a snapshot that the cache can serve without a round trip. It lies between
// two stamps of the newest known catalog version, so that version is in force at it.
func (t *Transactor) chooseRecentStamp() kv.Stamp {
	minimum := t.cache.GetFrontier().GetMinimum()
	stamp := t.store.GetNewestStamp()
	first := t.firstStamp.Load()
	if first.CatalogVersion != stamp.CatalogVersion {
		first = new(stamp)
		t.firstStamp.Store(first)
	}
	stamp.Timestamp = max(min(minimum, stamp.Timestamp), stamp.Timestamp-min(stamp.Timestamp, maxStalenessMicroseconds), first.Timestamp)
	return stamp
}

// transactionBody returns the writes of one attempt, and the reply to store with them.
type transactionBody func(snapshot function.Snapshot, at kv.Stamp) (writes []kv.Pair, reply []byte, err error)

// transaction is the state that the attempts of one request share.
type transaction struct {
	*Transactor
	kv.Transaction
	body         transactionBody
	deadline     time.Duration
	attemptCount int
	// When the last attempt began, and when it was sent to storage.
	attemptStartTime, commitStartTime time.Duration
	ticket                            ticket
	conflictCount                     int
	// shortestAttemptTime sizes reservations. Longer attempts may have waited for a failure to end.
	shortestAttemptTime time.Duration
	reservedSpans       []kv.Span // of a reservation that is too long to be left to expire
	isOutcomeUnknown    bool      // some attempt may have committed
}

// errSuperseded means that an attempt was certain to conflict, and was not sent to storage.
var errSuperseded = errors.New("a key that the transaction read has changed")

// newTransaction returns a transaction whose first attempt runs body at stamp.
func (t *Transactor) newTransaction(request kv.Request, stamp kv.Stamp, deadline time.Duration, body transactionBody) transaction {
	x := transaction{Transactor: t, body: body, deadline: deadline, shortestAttemptTime: host.Forever}
	x.Snapshot, x.Request = stamp, request
	x.Priority = kv.Priority{Timestamp: t.store.GetNewestStamp().Timestamp, Nonce: t.host.Uint64()}
	return x
}

// retryUntilDone takes the outcome of the first attempt, and ends the transaction. Once the outcome of
// an attempt is unknown, it fails only with kv.ErrOutcomeUnknown or kv.ErrRequestExpired.
func (x *transaction) retryUntilDone(result kv.CommitResult, err error) (kv.CommitResult, error) {
	defer x.queues.release(&x.ticket)
	defer x.releaseReservation()
	for failureCount := 0; ; result, err = x.runAttempt() {
		if err == nil {
			return result, nil
		}
		x.isOutcomeUnknown = x.isOutcomeUnknown || errors.Is(err, kv.ErrOutcomeUnknown)
		if reason := classifyRetry(err); reason != "" {
			x.metrics.retries.WithLabelValues(reason).Inc()
			if reason != retrySuperseded {
				failureCount++
			}
			if x.prepareRetry(reason, failureCount, x.host.Now()-x.attemptStartTime) {
				continue
			}
		}
		switch {
		case x.isOutcomeUnknown && !errors.Is(err, kv.ErrRequestExpired):
			return kv.CommitResult{}, kv.ErrOutcomeUnknown
		case errors.Is(err, errSuperseded):
			return kv.CommitResult{}, kv.ErrConflict
		}
		return kv.CommitResult{}, err
	}
}

func (x *transaction) getTimeout() time.Duration { return x.deadline - x.host.Now() }

func (x *transaction) runAttempt() (kv.CommitResult, error) {
	attempt, err := x.prepareAttempt()
	if err != nil {
		return kv.CommitResult{}, err
	}
	result, err := x.store.Commit(attempt, x.deadline-x.commitStartTime)
	x.recordAttempt(result, err)
	return result, err
}

// prepareAttempt runs the body, and returns what to commit.
func (x *transaction) prepareAttempt() (*kv.Transaction, error) {
	x.attemptStartTime = x.host.Now()
	readSet, err := x.runBody()
	if err == nil {
		err = checkLimits(&x.Transaction)
	}
	if err != nil {
		return nil, err
	}
	x.ticket.stamp = x.Snapshot
	if x.queues.acquire(&x.ticket, findUpdatedKeys(x.Reads, x.Writes), x.getTimeout()); x.ticket.stamp.Timestamp > x.Snapshot.Timestamp {
		return nil, errSuperseded
	}
	// Later attempts go to storage in any case, so that their conflicts lead to a reservation.
	if x.attemptCount++; x.attemptCount == 1 {
		if stamp, key := x.cache.FindChange(readSet, x.Snapshot.Timestamp); key != nil {
			x.ticket.stamp = stamp
			return nil, errSuperseded
		}
	}
	if x.commitStartTime = x.host.Now(); x.commitStartTime >= x.deadline {
		return nil, kv.ErrUnavailable
	}
	return new(x.Transaction), nil
}

// runBody sets the reads, the writes and the reply of the transaction.
func (x *transaction) runBody() (cache.ReadSet, error) {
	snapshot := x.takeSnapshot()
	defer x.returnSnapshot(snapshot)
	snapshot.Begin(cache.Options{At: x.Snapshot, Timeout: x.deadline - x.attemptStartTime, OnBlock: x.ticket.onBlock, CanAssumeAbsence: true})
	writes, reply, err := x.body(snapshot, x.Snapshot)
	if errors.Is(snapshot.CheckAssumptions(), cache.ErrWrongAssumption) {
		snapshot.RestartWithoutAssumptions()
		writes, reply, err = x.body(snapshot, x.Snapshot)
	}
	if err = cmp.Or(snapshot.Err(), err); err != nil {
		return nil, err
	}
	// Storage may still hold an earlier attempt's slices, so nothing is reused.
	readSet := slices.Clone(snapshot.GetReadSet())
	x.Reads, x.Writes, x.Request.Reply = cache.MergeSpans(slices.Collect(readSet.Spans())), writes, reply
	return readSet, nil
}

func (x *transaction) recordAttempt(result kv.CommitResult, err error) {
	if err == nil && !result.IsDuplicate {
		now := x.host.Now()
		x.limiter.recordCommit(now, now-x.commitStartTime)
		x.ticket.stamp = kv.Stamp{Timestamp: result.Timestamp, CatalogVersion: x.Snapshot.CatalogVersion}
	}
}

// releaseReservation ends the reservations that no attempt has used up: the last attempt may have
// been a duplicate, have had other keys, or not have been sent.
func (x *transaction) releaseReservation() {
	if len(x.reservedSpans) > 0 {
		store, priority, spans := x.store, x.Priority, cache.MergeSpans(x.reservedSpans)
		x.host.Go(func() { _ = store.Reserve(priority, spans, 0, time.Second) }) // or else they expire
	}
}

// prepareRetry chooses the next snapshot, and reports whether there is time for another attempt.
func (x *transaction) prepareRetry(reason string, failureCount int, attemptTime time.Duration) bool {
	if reason == retrySuperseded {
		x.Snapshot = x.ticket.stamp
		x.store.RequestProgress(cache.KeySpace, x.Snapshot) // lets the transactions behind this one use the cache
		return x.getTimeout() > 0
	}
	if reason == retryConflict {
		x.conflictCount++
		x.shortestAttemptTime = min(x.shortestAttemptTime, attemptTime)
	} else {
		x.queues.release(&x.ticket) // this transaction may be stuck on a region that the others do not use
	}
	if reason == retryConflict && x.conflictCount >= reserveConflictCount {
		spans := slices.Clone(x.Reads)
		for _, write := range x.Writes {
			spans = append(spans, kv.Span{Start: write.Key})
		}
		spans = cache.MergeSpans(spans)
		duration := 2*x.shortestAttemptTime + reserveMargin
		if duration > maxAbandonedReservation {
			x.reservedSpans = append(x.reservedSpans, spans...)
		}
		// A failed reservation only leaves the next attempt unprotected.
		_ = x.store.Reserve(x.Priority, spans, duration, max(0, x.getTimeout()))
	}
	if failureCount > 1 {
		limit := maxRetryDelay
		if reason == retryConflict {
			limit = 8 * minRetryDelay // the lock that caused it ends within one commit
		}
		limit = min(limit, minRetryDelay<<min(failureCount-2, 16))
		host.Sleep(x.host, min(time.Duration(x.host.Uint64()%uint64(limit)), max(0, x.getTimeout())))
	}
	if x.getTimeout() <= 0 {
		return false
	}
	stamp, err := x.store.GetFreshStamp(x.getTimeout())
	x.Snapshot = stamp
	return err == nil
}

// The reasons for a retry, which label its counter.
const (
	retrySuperseded  = "superseded"
	retryConflict    = "conflict"
	retryStale       = "stale_snapshot"
	retryUnavailable = "unavailable"
	retryUnknown     = "outcome_unknown"
)

// classifyRetry returns "" for an error that another attempt would not avoid. Overload is one: it
// is left to the client, which backs off.
func classifyRetry(err error) string {
	switch {
	case errors.Is(err, errSuperseded):
		return retrySuperseded
	case errors.Is(err, kv.ErrConflict):
		return retryConflict
	case errors.Is(err, kv.ErrCatalogChanged), errors.Is(err, kv.ErrSnapshotTooOld):
		return retryStale
	case errors.Is(err, kv.ErrUnavailable):
		return retryUnavailable
	case errors.Is(err, kv.ErrOutcomeUnknown):
		return retryUnknown
	}
	return ""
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
