package job

import (
	"context"
	"time"

	"github.com/readset/readset/internal/server/function"
)

// capacityCheckInterval is how often a backlog looks for free capacity.
const capacityCheckInterval = 20 * time.Millisecond

// noCapacityError means that this server runs as many actions of a function as it can, or that actions are paused.
type noCapacityError struct {
	functionName string
	callee       function.Function
}

func (e noCapacityError) Error() string { return "no capacity for another run of " + e.functionName }

// addToBacklog keeps the claimed key until its action has capacity. Each function has a backlog of its own, so the jobs of a
// service that hangs hold up neither the scan nor other functions. The job stays due, so a standby with capacity takes over.
func (r *Runner) addToBacklog(ctx context.Context, shortage noCapacityError, key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys, isDraining := r.backlogs[shortage.functionName]
	r.backlogs[shortage.functionName] = append(keys, key)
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

// takeFromBacklog returns up to maxCount keys. It removes the backlog instead if that is empty.
func (r *Runner) takeFromBacklog(functionName string, maxCount int) (taken [][]byte, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := r.backlogs[functionName]
	if len(keys) == 0 {
		delete(r.backlogs, functionName)
		return nil, false
	}
	count := min(maxCount, len(keys))
	r.backlogs[functionName] = keys[count:]
	return keys[:count:count], true
}

func (r *Runner) drainBacklog(ctx context.Context, functionName string, callee function.Function) {
	for ctx.Err() == nil {
		time.Sleep(capacityCheckInterval)
		if !r.isPauseOver() {
			time.Sleep(maintenanceInterval)
			continue
		}
		keys, exists := r.takeFromBacklog(functionName, r.Actions.CountAdmissibleJobs(functionName, callee))
		if !exists {
			return
		}
		for _, key := range keys {
			if r.isStandby() {
				r.releaseClaim(key, outcomeRetried)
			} else if !r.startJob(ctx, key, false) {
				return
			}
		}
	}
}
