package job

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/readset/readset/internal/server/mutation"
)

const (
	// A job gets another attempt after recheckDelay even if its cause persists. It may have been canceled, or need other keys.
	recheckDelay = 10 * time.Second
	// maxRecheckCount bounds those attempts in one pass, so that their CPU time and VMs do not grow with an outage.
	maxRecheckCount = 8
	// maxDeferredCount bounds the blocked jobs that keep their claims. It takes hours to recheck as many.
	maxDeferredCount = 1 << 16
)

// deferredJob is a claimed job whose last attempt was undecided.
type deferredJob struct {
	key         []byte
	wasLocked   bool // see startJob
	cause       mutation.BlockedError
	recheckTime time.Time // zero if the attempt was not blocked
}

// blockage is what blocks a job: a region without a leader, or else one key.
type blockage struct {
	regionEnd string
	cause     mutation.BlockedError
}

// deferredOverflow stands for the jobs of one blockage that have lost their claims. The scan returns to them when it ends.
type deferredOverflow struct {
	lowestKey []byte
	cause     mutation.BlockedError // of one of them
}

func (r *Runner) findBlockage(cause mutation.BlockedError) blockage {
	if end := r.findLeaderlessEnd(cause.GetKey()); end != nil {
		return blockage{regionEnd: string(end)}
	}
	return blockage{cause: cause}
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
	isKept := len(r.deferredJobs) < r.deferredLimit || deferred.recheckTime.IsZero()
	if isKept {
		r.deferredJobs = append(r.deferredJobs, deferred)
	}
	r.mutex.Unlock()
	if isKept {
		return
	}
	found := r.findBlockage(deferred.cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.claims, string(deferred.key))
	r.deferredOverflows[found] = deferredOverflow{findLowerKey(r.deferredOverflows[found].lowestKey, deferred.key), deferred.cause}
}

// resumeOverflows moves the scan back to the jobs of each blockage that has ended or changed.
func (r *Runner) resumeOverflows(isBlocked func(mutation.BlockedError) bool) {
	r.mutex.Lock()
	overflows := maps.Clone(r.deferredOverflows)
	r.mutex.Unlock()
	for known, overflow := range overflows {
		if r.findBlockage(overflow.cause) != known || known.regionEnd == "" && !isBlocked(overflow.cause) {
			r.mutex.Lock()
			lowestKey := r.deferredOverflows[known].lowestKey
			delete(r.deferredOverflows, known)
			r.mutex.Unlock()
			r.watcher.reportKey(lowestKey)
		}
	}
}

// retryDeferredJobs starts those that are not blocked. It takes turns at the slots with the scan, which it moves back only for an overflow.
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
	r.resumeOverflows(isBlocked)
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
