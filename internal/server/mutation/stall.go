package mutation

import (
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/batch"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
)

// stallDelay is how long a run lasts before it is abandoned for a key whose frontier has not reached its snapshot. A run that
// waits for a region without a majority holds a worker, and in TypeScript a VM.
const stallDelay = 300 * time.Millisecond

// newStallCheck returns the cache.Options.IsStalled of an attempt. A transaction is abandoned only once, so that it also
// finishes on a server whose feed lags. A group has a short timeout instead.
func (x *transaction) newStallCheck(startTime time.Duration) func(kv.Span) bool {
	if x.isGroup || x.hasStalled {
		return nil
	}
	return func(key kv.Span) bool {
		return x.host.Now()-startTime >= stallDelay && !x.cache.GetFrontier().IsResolved(key, x.stamp.Timestamp)
	}
}

// awaitStalledKey returns err, unless the attempt was abandoned. It then waits until storage serves the key.
func (x *transaction) awaitStalledKey(err error) error {
	stalled, isStalled := errors.AsType[*cache.StalledError](err)
	if !isStalled {
		return err
	}
	x.hasStalled, x.needsAdmission = true, true
	_, _ = x.store.Read(x.stamp, []kv.ReadRange{{Span: stalled.Span, Limit: 1}}, max(0, x.getTimeout())) // the next attempt meets any error
	return fmt.Errorf("%w: %s", kv.ErrUnavailable, stalled.Error())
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
