package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

const (
	retryDelay = 100 * time.Millisecond
	// MaxOutage is how long a deploy waits for storage. A schema change that has begun outlives it.
	MaxOutage = 30 * time.Second
)

func (r *release) hasSameCode(other *release) bool {
	return r.Go.Version == other.Go.Version && r.TypeScript.Version == other.TypeScript.Version
}

// rollout is one deploy, of either language.
type rollout struct {
	*Catalog
	DeployOptions
	// plan derives the release from the current record. It is called again if that record is replaced.
	plan        func(current *program) (release, error)
	bundle      Code // of the release, or nil if it keeps the current one
	extraWrites []kv.Pair
	// needsPreload makes the release a target even if no row needs a check, so that the servers load its bundle meanwhile.
	needsPreload   bool
	isRollback     bool
	localStartTime time.Time
	goStarts       goStarts // see recordGoStarts
	hasTombstone   bool     // see getTombstoneKey

	releaseID   uint64 // 0 until the release is the target or active
	changes     []Change
	hasProposed bool
	isDone      bool
	// hasSeenPause means that the servers may be paused for this rollout.
	hasSeenPause bool
	targetStall  stallTimer // see yieldsToTarget
	logWaiting   sync.Once
}

// run proposes the release, and advances it until it is active, refused or replaced.
func (r *rollout) run(ctx context.Context) (Deployment, error) {
	for lastSuccessTime := time.Now(); ; {
		delay, err := r.advance(ctx)
		_, isRefusal := errors.AsType[*function.Error](err)
		switch {
		case r.isDone:
			return Deployment{ReleaseID: r.releaseID, IsUnchanged: !r.hasProposed, Changes: r.changes}, nil
		case err == nil || errors.Is(err, kv.ErrCatalogChanged):
			lastSuccessTime = time.Now()
		case isRefusal || errors.Is(err, kv.ErrInvalid) || time.Since(lastSuccessTime) > MaxOutage:
			return Deployment{}, err
		default:
			delay = retryDelay
		}
		if err := sleep(ctx, delay); err != nil {
			return Deployment{}, err
		}
	}
}

// advance takes one step, and returns the delay before the next.
func (r *rollout) advance(ctx context.Context) (time.Duration, error) {
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return 0, err
	}
	if err := r.setStartTime(at); err != nil {
		return 0, err
	}
	current, err := r.getProgram(at)
	if err != nil {
		return 0, err
	}
	r.hasSeenPause = r.hasSeenPause || current.record.PauseOwner == r.getPauseOwner()
	switch stored := current.record; {
	case r.releaseID == 0:
		if r.needsGoStarts(stored) {
			if err := r.recordGoStarts(current, at); err != nil {
				return 0, err
			}
		}
		if cause := r.checkCanReplace(stored); cause != nil && r.bundle == nil {
			r.logWaiting.Do(func() { r.Logger.Warn("the Go version will become current once this server is ready", "cause", cause) })
			return retryDelay, nil
		}
		if yields, err := r.yieldsToTarget(stored, at); yields || err != nil {
			return retryDelay, err
		}
		return 0, r.propose(ctx, current, at)
	case stored.Active.ID == r.releaseID || r.bundle == nil && stored.Active.Go.Version == r.goComponent.Version:
		if r.bundle == nil {
			err = r.recordExactTypes(ctx, current)
		}
		r.isDone = err == nil
		return 0, err
	case stored.Refusal != nil && stored.Refusal.ReleaseID == r.releaseID:
		return 0, newRefusal("the schema is refused: %s", stored.Refusal.Reason)
	case stored.Target == nil || stored.Target.ID != r.releaseID:
		if r.bundle == nil && r.canProposeAgain(stored) && len(r.listLegacyChecks(stored)) > 0 {
			r.releaseID = 0 // another server of this version was stopped; see resumeServers
			return 0, nil
		}
		return 0, errReplacedDeploy
	}
	progress, isOwner, err := r.advanceChange(ctx, current, at)
	if err == nil && progress.Table != "" && r.Report != nil {
		r.Report(progress)
	}
	if isOwner {
		return 0, err
	}
	return retryDelay, err
}

// propose publishes the release only as the successor of the version that it was compared with, so
// it cannot remove what a concurrent deploy added.
func (r *rollout) propose(ctx context.Context, current *program, at kv.Stamp) error {
	stored := current.record
	active, err := current.bundle.load(at)
	if err != nil {
		return err
	}
	next, err := r.plan(current)
	switch {
	case errors.Is(err, errAlreadyActive):
		r.releaseID, r.isDone = stored.Active.ID, true
		return nil
	case err != nil:
		return err
	case stored.Target == nil && next.hasSameCode(&stored.Active):
		if err = r.confirmRelease(ctx, current); err == nil {
			r.releaseID, r.isDone = stored.Active.ID, true
		}
		return err
	}
	if r.changes, err = listChanges(&stored.Active, &next, active.code, cmp.Or(r.bundle, active.code)); err != nil {
		return err
	}
	isJoining := stored.Target != nil && next.hasSameCode(stored.Target) // a deploy that was allowed
	switch refusal := refuseBreakingChanges(r.changes); {
	case refusal != nil && !r.AllowsBreakingChanges && !isJoining:
		return refusal
	case r.IsDryRun:
		r.hasProposed, r.isDone = true, true
		return nil
	case isJoining:
		if err = r.confirmRelease(ctx, current); err == nil {
			r.releaseID, r.hasProposed = stored.Target.ID, true
		}
		return err
	}
	ordered := *stored
	if !r.recordStartTime(&ordered) {
		return errReplacedDeploy
	}
	if err := next.inheritScheduleVersions(&stored.Active, cmp.Or(r.bundle, active.code)); err != nil {
		return err
	}
	successor := record{Active: stored.Active, Target: &next, RetiredGoVersions: stored.RetiredGoVersions, deployOrder: ordered.deployOrder}
	if err := r.checkNewIndexesAvailable(&successor); err != nil {
		return err
	}
	if r.bundle == nil && len(r.listLegacyChecks(stored)) > 0 {
		if !stored.isPaused() {
			if err := r.checkTargetRows(ctx, &successor); err != nil {
				return err
			}
			r.hasSeenPause = true
			return r.pauseServers(ctx, current)
		}
		r.hasSeenPause = true
		successor.FormatVersion, successor.UnpausedFormatVersion, successor.PauseOwner = stored.FormatVersion, stored.UnpausedFormatVersion, r.getPauseOwner()
	}
	if r.bundle == nil {
		successor.RetiredGoVersions = r.retireEarlierVersions(stored)
	}
	successor.Active.Layout.LastIndexID = next.Layout.LastIndexID // even if next is abandoned
	isPending := r.needsPreload || len(listChangedTables(successor.compileSchema())) > 0
	if !isPending {
		successor = successor.activateTarget()
	}
	r.hasProposed = true
	version, err := r.publish(ctx, current, successor, r.extraWrites)
	if err == nil {
		r.releaseID, r.isDone = version, !isPending
	}
	return err
}

// checkNewIndexesAvailable reads the indexes that mutations will write once the target of successor is published. One in a
// region without a majority would block the writes to its table.
func (c *Catalog) checkNewIndexesAvailable(successor *record) error {
	for _, changed := range listChangedTables(successor.compileSchema()) {
		for _, index := range changed.Change.NewIndexes {
			if _, err := c.readFresh(index.GetSpan(), 1); err != nil {
				return fmt.Errorf("read the new index %q of table %q: %w", index.Name, changed.Name, err)
			}
		}
		if next := changed.Change.Successor; next != nil && next.HasQueuedColumn() {
			if _, err := c.readFresh(getIndexSpan(successor.Target.GoCheck.QueueID), 1); err != nil {
				return fmt.Errorf("read the queue for the values of table %q: %w", changed.Name, err)
			}
		}
	}
	return nil
}

// activateTarget returns the record in which the target is active.
func (r *record) activateTarget() record {
	activated := *r.Target
	activated.GoCheck = nil
	retired := removeVersion(appendVersions(r.RetiredGoVersions, r.Active.Go.Version), activated.Go.Version)
	return record{Active: activated, deployOrder: r.deployOrder, RetiredGoVersions: retired}
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
