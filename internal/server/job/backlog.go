package job

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/jobstore"
)

const (
	// capacityCheckInterval is how often a backlog looks for free capacity.
	capacityCheckInterval = 20 * time.Millisecond
	// maxBacklogKeyCount bounds the keys that the scan adds to one backlog.
	maxBacklogKeyCount = 4096
	// maxRefillPageCount bounds the reads of one check, since a function may have few of the jobs in its overflow.
	maxRefillPageCount = 2 * maxBacklogKeyCount / pageSize
)

// backlog is the due jobs of one function that wait for capacity. Runner.mutex guards it.
type backlog struct {
	keys [][]byte // claimed, and sorted
	// overflow covers the jobs that the scan has passed without a claim, which the backlog reads again. It is zero if there are none.
	overflow kv.Span
	// isRefilling means that refillBacklog has taken a part of overflow.
	isRefilling bool
}

func (b *backlog) hasOverflow() bool { return b.overflow.Start != nil || b.isRefilling }

func (b *backlog) insertKey(key []byte) {
	index, _ := slices.BinarySearchFunc(b.keys, key, bytes.Compare)
	b.keys = slices.Insert(b.keys, index, key)
}

func (b *backlog) extendOverflow(span kv.Span) {
	b.overflow.Start = findLowerKey(b.overflow.Start, span.Start)
	if bytes.Compare(span.End, b.overflow.End) > 0 {
		b.overflow.End = span.End
	}
}

// noCapacityError means that this server has as many runs of a function as it admits, or that actions are paused.
type noCapacityError struct {
	functionName string
	callee       function.Function
}

func (e noCapacityError) Error() string { return "no capacity for another run of " + e.functionName }

// addToBacklog keeps the claimed key until its function has capacity. Each function has a backlog of its own, so the jobs of a
// service that hangs hold up neither the scan nor other functions. The job stays due, so a standby with capacity takes over.
func (r *Runner) addToBacklog(ctx context.Context, shortage noCapacityError, key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.backlogs[shortage.functionName] == nil {
		r.backlogs[shortage.functionName] = &backlog{}
		r.tasks.Go(func() { r.drainBacklog(ctx, shortage.functionName, shortage.callee) })
	}
	r.backlogs[shortage.functionName].insertKey(key) // the scan may have added later jobs meanwhile
}

// tryJoinBacklog adds the claimed key to the backlog of its function, if that has one. The scan thus passes the job without a transaction.
func (r *Runner) tryJoinBacklog(functionName string, key []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch b := r.backlogs[functionName]; {
	case b == nil:
		return false
	case len(b.keys) >= maxBacklogKeyCount || b.hasOverflow():
		delete(r.claims, string(key))
		b.extendOverflow(kv.Span{Start: key, End: kv.GetSuccessor(key)})
	default:
		b.insertKey(key)
	}
	return true
}

// refillBacklog moves jobs from the overflow of a backlog to its keys. If it cannot, it leaves the overflow to the scan, which skips
// regions without a leader, and waits for a takeover on a standby.
func (r *Runner) refillBacklog(functionName string) {
	for range maxRefillPageCount {
		r.mutex.Lock()
		b := r.backlogs[functionName]
		span := b.overflow
		if span.Start == nil || len(b.keys) >= maxBacklogKeyCount {
			r.mutex.Unlock()
			return
		}
		b.overflow, b.isRefilling = kv.Span{}, true
		r.mutex.Unlock()

		keys, resumeKey, isRead := r.claimPendingJobs(functionName, span)
		r.mutex.Lock()
		b.isRefilling = false
		for _, key := range keys {
			b.insertKey(key)
		}
		if resumeKey != nil {
			b.extendOverflow(kv.Span{Start: resumeKey, End: span.End})
		}
		r.mutex.Unlock()
		if !isRead {
			r.watcher.reportKey(span.Start)
			return
		}
	}
}

// claimPendingJobs claims the jobs of a function in the first page of span. resumeKey is nil after the last page.
func (r *Runner) claimPendingJobs(functionName string, span kv.Span) (keys [][]byte, resumeKey []byte, isRead bool) {
	if r.isStandby() {
		return nil, nil, false
	}
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, nil, false
	}
	// The scan has seen each job, so no lock hides one. It reports an error of storage when it meets the same.
	results, _ := r.readPage(at, kv.ReadRange{Span: span, Limit: pageSize, IgnoresLocks: true})
	if results == nil {
		return nil, nil, false
	}
	for _, pair := range results[0].Pairs {
		if jobstore.GetPendingFunction(pair) == functionName && r.claimJob(pair.Key) {
			keys = append(keys, bytes.Clone(pair.Key))
		}
	}
	if resumeKey = results[0].ResumeKey; !span.Contains(resumeKey) {
		resumeKey = nil
	}
	return keys, resumeKey, true
}

// takeFromBacklog returns up to maxCount keys. It removes the backlog if that has fewer jobs, so that later jobs start without delay.
func (r *Runner) takeFromBacklog(functionName string, maxCount int) (taken [][]byte, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	b := r.backlogs[functionName]
	if len(b.keys) < max(1, maxCount) && !b.hasOverflow() {
		delete(r.backlogs, functionName)
		return b.keys, false
	}
	count := min(maxCount, len(b.keys))
	taken, b.keys = b.keys[:count:count], b.keys[count:]
	return taken, true
}

func (r *Runner) drainBacklog(ctx context.Context, functionName string, callee function.Function) {
	for exists := true; exists && ctx.Err() == nil; {
		time.Sleep(capacityCheckInterval)
		if callee.Kind().Has(function.Effects) && !r.isPauseOver() {
			time.Sleep(maintenanceInterval)
			continue
		}
		r.refillBacklog(functionName)
		isStandby, maxCount := r.isStandby(), math.MaxInt // a standby releases all keys, whose jobs may be gone
		if !isStandby {
			maxCount = r.countAdmissibleJobs(functionName, callee)
		}
		var keys [][]byte
		keys, exists = r.takeFromBacklog(functionName, maxCount)
		for _, key := range keys {
			if isStandby || r.isStandby() {
				r.releaseClaim(key, outcomeRetried)
			} else if !r.startJob(ctx, key, false) {
				return
			}
		}
	}
}
