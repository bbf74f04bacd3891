package mutation

import (
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/batch"
	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
)

// stallPollPeriod is how often an abandoned transaction checks the frontier of its key.
const stallPollPeriod = 50 * time.Millisecond

// newStallCheck returns the cache.Options.IsStalled of an attempt. A run that waits for storage holds a worker, and in TypeScript
// a VM, so it is abandoned at a held key. It is also abandoned after cache.StallDelay at a key whose frontier has not reached its
// snapshot, but only once, so that it finishes on a server whose feed lags. A group has a short timeout instead.
func (x *transaction) newStallCheck(startTime time.Duration) func(kv.Span) bool {
	if x.isGroup {
		return nil
	}
	return func(key kv.Span) bool {
		return x.cache.IsHeld(key) ||
			!x.hasStalled && x.host.Now()-startTime >= cache.StallDelay && !x.cache.GetFrontier().IsResolved(key, x.stamp.Timestamp)
	}
}

// awaitStalledKey returns err, unless the attempt was abandoned. It then waits until storage serves the key. It sends no read
// while the key is held, since a region limits its waiting reads.
func (x *transaction) awaitStalledKey(err error) error {
	stalled, isStalled := errors.AsType[*cache.StalledError](err)
	if !isStalled {
		return err
	}
	x.hasStalled, x.needsAdmission = true, true
	for x.transferKeys(); x.cache.IsHeld(stalled.Span) && x.getTimeout() > 0; {
		host.Sleep(x.host, min(stallPollPeriod, x.getTimeout()))
	}
	if timeout := x.getTimeout(); timeout > 0 {
		_, _ = x.store.Read(x.stamp, []kv.ReadRange{{Span: stalled.Span, Limit: 1}}, timeout) // the next attempt meets any error
	}
	return fmt.Errorf("%w: %s", kv.ErrUnavailable, stalled.Error())
}

// prepareAttempt is x.prepareAttempt, and releases the permit of an abandoned attempt.
func (e *execution) prepareAttempt(w *batch.Worker, x *transaction) error {
	err := x.prepareAttempt(w)
	if _, isStalled := errors.AsType[*cache.StalledError](err); isStalled {
		e.permit.Release(false)
		e.permit = batch.Permit{}
	}
	return err
}

// readmit counts the next attempt as new work, since all that waited for a region are ready at once when it returns.
func (e *execution) readmit(w *batch.Worker, x *transaction) error {
	if x.needsAdmission = false; w.IsOverdue() {
		return newOverloadError(w.GetWaitTime())
	}
	e.permit.Release(false)
	e.permit = w.AcquirePermit()
	return nil
}
