package mutation

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

const (
	// stallPollPeriod is how often an abandoned transaction checks the frontier of its key.
	stallPollPeriod = 50 * time.Millisecond
	// maxLockPollPeriod bounds the growing delay between two probes of a lock, each of which is a request to storage.
	maxLockPollPeriod = 400 * time.Millisecond
	lockProbeTimeout  = 200 * time.Millisecond
)

// newStallCheck returns the cache.Options.IsStalled of an attempt. A run that waits for storage holds a worker, and in TypeScript
// a VM, so it is abandoned at a held key. It is also abandoned after cache.StallDelay at a key whose frontier has not reached its
// snapshot, but only once, so that it finishes on a server whose feed lags. A group has a short timeout instead.
func (x *transaction) newStallCheck(startTime time.Duration) func(kv.Span) bool {
	if x.isGroup() {
		return nil
	}
	return func(key kv.Span) bool {
		return x.cache.IsHeld(key) ||
			!x.hasStalled && x.host.Now()-startTime >= cache.StallDelay && !x.cache.GetFrontier().IsResolved(key, x.stamp.Timestamp)
	}
}

// BlockedError names a key that a transaction cannot use until a region or a lock has recovered. It is comparable.
type BlockedError struct {
	key string
	// isReservationRefused means that only storage can tell when the lock ends. A shared lock holds no frontier.
	isReservationRefused bool
}

func (e BlockedError) Error() string {
	return fmt.Sprintf("key %q is in a stalled region, or locked by a transaction in doubt", e.key)
}

// GetKey returns the key that is blocked.
func (e BlockedError) GetKey() []byte { return []byte(e.key) }

// IsBlocked reports whether cause is known to persist. It waits for at most lockProbeTimeout, and sends no read, since a region
// limits its waiting reads.
func (t *Transactor) IsBlocked(cause BlockedError) bool {
	key := []byte(cause.key)
	if !cause.isReservationRefused {
		return t.cache.IsHeld(kv.Span{Start: key})
	}
	// With the oldest priority, the probe queues behind no other transaction's reservation.
	probe := &kv.Transaction{Priority: kv.Priority{Nonce: t.host.Uint64()}, Writes: []kv.Pair{{Key: key}}}
	_, err := t.store.Reserve(probe, time.Millisecond, lockProbeTimeout)
	_, isLocked := errors.AsType[*kv.LockedError](err)
	if !isLocked {
		t.endReservation(probe)
	}
	return isLocked
}

// abandonRun returns the error of a run that stopped at a stalled key.
func (x *transaction) abandonRun(stalled *cache.StalledError, snapshot *cache.Snapshot) error {
	if cause := (BlockedError{key: string(stalled.Span.Start)}); x.members[0].failsIfBlocked && x.IsBlocked(cause) {
		return cause
	}
	x.unconfirmedReads = nil
	if !x.isStampFresh {
		x.unconfirmedReads = slices.Clone(snapshot.GetReadSet())
	}
	return stalled
}

// awaitStalledKey waits until storage serves the key at which the attempt was abandoned, or until the data that led there
// turns out to be old. The next attempt has a fresh stamp, so that happens once.
func (x *transaction) awaitStalledKey(stalled *cache.StalledError) error {
	cause := BlockedError{key: string(stalled.Span.Start)}
	isOutdated := func() bool {
		change, _ := x.cache.FindChange(x.unconfirmedReads, x.stamp.Timestamp)
		return change.Timestamp != 0
	}
	x.transferKeys()
	for pollCount := uint(0); x.IsBlocked(cause) && x.getTimeout() > 0; pollCount++ {
		// A check of a range searches all writes since x.stamp under the mutex that the feed needs, so the interval doubles.
		if bits.OnesCount(pollCount) <= 1 && isOutdated() {
			break
		}
		host.Sleep(x.host, min(stallPollPeriod, x.getTimeout()))
	}
	if timeout := x.getTimeout(); timeout > 0 && !isOutdated() {
		_, _ = x.store.Read(x.stamp, []kv.ReadRange{{Span: stalled.Span, Limit: 1}}, timeout) // the next attempt meets any error
	}
	return fmt.Errorf("%w: %s", kv.ErrUnavailable, stalled.Error())
}

func newLockedCause(locked *kv.LockedError) BlockedError {
	return BlockedError{key: string(locked.Key), isReservationRefused: true}
}

// awaitLockedKey waits for the end of the lock at which a reservation was refused.
func (x *transaction) awaitLockedKey(locked *kv.LockedError) error {
	x.transferKeys()
	for delay, isBlocked := stallPollPeriod, true; isBlocked; delay = min(2*delay, maxLockPollPeriod) {
		host.Sleep(x.host, min(delay, max(0, x.getTimeout())))
		isBlocked = x.getTimeout() > 0 && x.IsBlocked(newLockedCause(locked))
	}
	return fmt.Errorf("%w: %s", kv.ErrUnavailable, locked.Error())
}

// checkWrittenKeys returns a BlockedError if the commit of writes would wait for a held key.
func (t *Transactor) checkWrittenKeys(writes []kv.Pair) error {
	for _, write := range writes {
		if cause := (BlockedError{key: string(write.Key)}); t.IsBlocked(cause) {
			return cause
		}
	}
	return nil
}

// checkHeldKeys returns the error of an abandoned run if the only member could not commit attempt because of a held key.
func (x *transaction) checkHeldKeys(attempt *kv.Transaction) error {
	only := x.members[0]
	span, isHeld := findNeededSpan(attempt, only.request, x.cache.IsHeld)
	if !isHeld {
		return nil
	}
	if cause := (BlockedError{key: string(span.Start)}); only.failsIfBlocked && x.IsBlocked(cause) {
		return cause
	}
	x.unconfirmedReads = nil
	return &cache.StalledError{Span: span}
}

// findNeededSpan returns the first span that satisfies isMatch among the record of request and the reads and writes of attempt.
func findNeededSpan(attempt *kv.Transaction, request kv.Request, isMatch func(kv.Span) bool) (span kv.Span, isFound bool) {
	if record := (kv.Span{Start: request.GetRoutingKey()}); isMatch(record) {
		return record, true
	}
	if index := slices.IndexFunc(attempt.Reads, isMatch); index >= 0 {
		return attempt.Reads[index], true
	}
	for _, write := range attempt.Writes {
		if written := (kv.Span{Start: write.Key}); isMatch(written) {
			return written, true
		}
	}
	return kv.Span{}, false
}
