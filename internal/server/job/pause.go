package job

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
)

// A restored cluster may be a copy for a test, whose actions would call real services. So a restore stores keyspace.PausedActionsKey, and
// scheduled actions stay due, in their backlogs, until the admin deletes it. Nothing stores it again once servers use the cluster.

// pauseWarningInterval is how often a server that holds paused actions says so.
const pauseWarningInterval = time.Minute

// areActionsPaused reads storage until it has once found the key absent. at must not be the stamp of an unfinished restore.
func (r *Runner) areActionsPaused(at kv.Stamp) (bool, error) {
	if r.mayRunActions.Load() {
		return false, nil
	}
	stored, err := kv.ReadValue(r.Store, at, keyspace.PausedActionsKey, storageTimeout)
	if err != nil {
		return true, err
	}
	if stored == nil {
		r.mayRunActions.Store(true)
		return false, nil
	}
	r.pauseWarnings.Do(func() {
		r.Logger.Warn("scheduled actions are due, but have been paused since the restore of this cluster; `readset job resume` lets them run")
	})
	return true, nil
}

// isPauseOver reports false if storage does not answer.
func (r *Runner) isPauseOver() bool {
	if r.mayRunActions.Load() {
		return true
	}
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return false
	}
	arePaused, _ := r.areActionsPaused(at)
	return !arePaused
}

// ResumeActions lets the scheduled actions of a restored cluster run. It does nothing in any other cluster.
func (r *Runner) ResumeActions() error {
	_, err := r.Transactor.Transact(storageTimeout, func(_ function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		return []kv.Pair{{Key: keyspace.PausedActionsKey}}, function.CheckNotRestoring(at)
	})
	return err
}
