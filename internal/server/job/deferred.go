package job

import (
	"context"
	"errors"
	"time"

	"github.com/readset/readset/internal/server/mutation"
)

// maxDeferralTime is how long a blocked job goes without an attempt. It may have been canceled, or need other keys by then.
const maxDeferralTime = 10 * time.Second

// deferredJob is a claimed job whose last attempt was undecided.
type deferredJob struct {
	key       []byte
	cause     mutation.BlockedError
	retryTime time.Time // even if cause persists; zero if the attempt was not blocked
}

func (r *Runner) deferJob(key []byte, err error) {
	deferred := deferredJob{key: key}
	if errors.As(err, &deferred.cause) {
		deferred.retryTime = time.Now().Add(maxDeferralTime)
	}
	r.appendDeferredJobs(deferred)
}

func (r *Runner) appendDeferredJobs(jobs ...deferredJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deferredJobs = append(r.deferredJobs, jobs...)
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
	for _, deferred := range jobs {
		switch {
		case time.Now().Before(deferred.retryTime) && isBlocked(deferred.cause):
			r.appendDeferredJobs(deferred)
		case r.isStandby():
			r.releaseClaim(deferred.key)
			r.Watcher.reportKey(deferred.key)
		case !r.startJob(ctx, deferred.key, false):
			return
		}
	}
}
