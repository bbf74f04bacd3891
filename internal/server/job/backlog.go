package job

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/server/function"
)

// capacityCheckInterval is how often a backlog looks for free capacity.
const capacityCheckInterval = 20 * time.Millisecond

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
	keys, isDraining := r.backlogs[shortage.functionName]
	index, _ := slices.BinarySearchFunc(keys, key, bytes.Compare) // the scan may have added later jobs meanwhile
	r.backlogs[shortage.functionName] = slices.Insert(keys, index, key)
	if !isDraining {
		r.tasks.Go(func() { r.drainBacklog(ctx, shortage.functionName, shortage.callee) })
	}
}

// tryJoinBacklog adds the claimed key to the backlog of its function, if that has one. The scan thus passes the job without a transaction.
func (r *Runner) tryJoinBacklog(functionName string, key []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys, exists := r.backlogs[functionName]
	if exists {
		r.backlogs[functionName] = append(keys, key)
	}
	return exists
}

// takeFromBacklog returns up to maxCount keys. It removes the backlog if that has fewer, so that later jobs start without delay.
func (r *Runner) takeFromBacklog(functionName string, maxCount int) (taken [][]byte, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := r.backlogs[functionName]
	if len(keys) < max(1, maxCount) {
		delete(r.backlogs, functionName)
		return keys, false
	}
	r.backlogs[functionName] = keys[maxCount:]
	return keys[:maxCount:maxCount], true
}

func (r *Runner) drainBacklog(ctx context.Context, functionName string, callee function.Function) {
	for exists := true; exists && ctx.Err() == nil; {
		time.Sleep(capacityCheckInterval)
		if callee.Kind().Has(function.Effects) && !r.isPauseOver() {
			time.Sleep(maintenanceInterval)
			continue
		}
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
