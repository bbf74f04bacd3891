package job

import (
	"context"
	"errors"
	"time"

	"github.com/readset/readset/internal/server/mutation"
)

const (
	// A job gets another attempt after recheckDelay even if its cause persists. It may have been canceled, or need other keys.
	recheckDelay = 10 * time.Second
	// maxRecheckCount bounds those attempts in one pass, so that their CPU time and VMs do not grow with an outage.
	maxRecheckCount = 8
)

// deferredJob is a claimed job whose last attempt was undecided.
type deferredJob struct {
	key         []byte
	wasLocked   bool // see startJob
	cause       mutation.BlockedError
	recheckTime time.Time // zero if the attempt was not blocked
}

func (r *Runner) deferJob(key []byte, wasLocked bool, err error) {
	deferred := deferredJob{key: key, wasLocked: wasLocked}
	if errors.As(err, &deferred.cause) {
		deferred.recheckTime = time.Now().Add(recheckDelay)
	}
	r.appendDeferredJob(deferred)
}

func (r *Runner) appendDeferredJob(deferred deferredJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deferredJobs = append(r.deferredJobs, deferred)
}

// retryDeferredJobs starts those that are not blocked. It takes turns at the slots with the scan, which it does not move back.
func (r *Runner) retryDeferredJobs(ctx context.Context) {
	r.mutex.Lock()
	jobs := r.deferredJobs
	r.deferredJobs = nil
	r.mutex.Unlock()
	isBlockedByCause := map[mutation.BlockedError]bool{}
	isBlocked := func(cause mutation.BlockedError) bool {
		if _, isKnown := isBlockedByCause[cause]; !isKnown {
			isBlockedByCause[cause] = r.Transactor.IsBlocked(cause)
		}
		return isBlockedByCause[cause]
	}
	var readyJobs []deferredJob
	recheckCount := 0
	for _, deferred := range jobs {
		switch {
		case deferred.recheckTime.IsZero() || !isBlocked(deferred.cause):
			readyJobs = append(readyJobs, deferred)
		case recheckCount < maxRecheckCount && time.Now().After(deferred.recheckTime):
			readyJobs, recheckCount = append(readyJobs, deferred), recheckCount+1
		default:
			r.appendDeferredJob(deferred)
		}
	}
	for _, ready := range readyJobs {
		if r.isStandby() {
			r.releaseClaim(ready.key, outcomeRetried)
		} else if !r.startJob(ctx, ready.key, ready.wasLocked) {
			return
		}
	}
}
