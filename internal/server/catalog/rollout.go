package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/table"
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
	plan func(current *program, at kv.Stamp) (release, error)
	// listBundleSignatures is nil if the release keeps the current bundle. It drops the checked code at its first call, since a server
	// may have no memory for that beside the copy that it loads.
	listBundleSignatures func() ([]signature, error)
	chunks               []kv.Pair // of bundle
	// mayReadIndex is nil if the new code may read every index that it declares.
	mayReadIndex func(name string) bool
	// needsPreload makes the release a target even if no row needs a check, so that the servers load its bundle meanwhile.
	needsPreload   bool
	localStartTime time.Time
	knownTimestamp kv.Timestamp // the newest at localStartTime

	releaseID      uint64 // 0 until the release is the target or active
	planned        release
	isHotfix       bool
	pendingIndexes []string // that are being built when a hotfix is done
	changes        []Change
	hasProposed    bool
	isDone         bool
	awaitsRewrite  bool
	duplicates     []table.Duplicate // as last read
	deployed       component         // the code of this deploy's language
}

// run proposes the release, and advances it until it is active, refused or replaced.
func (r *rollout) run(ctx context.Context) (Deployment, error) {
	err := r.advanceUntilDone(ctx, r.advance)
	if err == nil && r.awaitsRewrite && !r.IsDryRun {
		r.isDone = false
		err = r.advanceUntilDone(ctx, r.awaitRewrite)
	}
	switch {
	case IsOutage(err) && r.hasProposed:
		return Deployment{}, function.NewError(errorcode.Unavailable, "the deploy has begun, and may finish by itself once storage is available; "+
			"deploy again to wait for it, or deploy another version to replace it: %v", err)
	case IsOutage(err):
		return Deployment{}, function.NewError(errorcode.Unavailable, "nothing was deployed: %v", err)
	case err != nil:
		return Deployment{}, err
	}
	return Deployment{
		ReleaseID: r.releaseID, IsUnchanged: !r.hasProposed, Changes: r.changes, Functions: r.deployed.Functions, Tables: r.deployed.Tables,
		PendingIndexes: r.pendingIndexes, Warnings: describeDuplicates(r.duplicates),
	}, nil
}

func (r *rollout) advanceUntilDone(ctx context.Context, advance func(context.Context) (time.Duration, error)) error {
	for lastSuccessTime := time.Now(); ; {
		delay, err := advance(ctx)
		_, isRefusal := errors.AsType[*function.Error](err)
		early, isEarly := errors.AsType[*earlyRefusal](err)
		switch {
		case r.isDone:
			return nil
		case err == nil || errors.Is(err, kv.ErrCatalogChanged):
			lastSuccessTime = time.Now()
		case isEarly && time.Since(r.localStartTime) > early.timeout:
			return early.error
		case isRefusal || errors.Is(err, kv.ErrInvalid) || time.Since(lastSuccessTime) > MaxOutage:
			return err
		default:
			delay = retryDelay
		}
		if err := sleep(ctx, delay); err != nil {
			return err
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
	r.duplicates = current.record.Duplicates
	switch stored := current.record; {
	case r.releaseID == 0:
		return 0, r.propose(ctx, current, at)
	case stored.Active.hasSameCode(&r.planned) && (stored.Active.ID == r.releaseID || r.isHotfix):
		r.isDone, r.pendingIndexes = true, listPendingIndexes(current.schema)
		return 0, nil
	case stored.Refusal != nil && stored.Refusal.ReleaseID == r.releaseID:
		return 0, stored.Refusal.toError()
	case stored.Target == nil || stored.Target.ID != r.releaseID:
		return 0, errReplacedDeploy
	case !stored.Target.hasSameCode(&r.planned):
		return 0, function.NewError(errorcode.Conflict, "a later deploy replaced the code of this one, and continues its check of the rows")
	}
	progress, isOwner, err := r.advanceChange(ctx, current, at)
	progress.IsRewrite, progress.IsEarlierRewrite = false, progress.IsRewrite
	return r.reportStep(progress, isOwner, err)
}

// reportStep returns the delay before the next step of a backfill.
func (r *rollout) reportStep(progress Progress, isOwner bool, err error) (time.Duration, error) {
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
	next, err := r.plan(current, at)
	if err != nil {
		return err
	}
	if err := r.planExtensions(&stored.Active, &next); err != nil {
		return err
	}
	if err := stored.checkNoSecondExtension(&next); err != nil {
		return err
	}
	r.awaitsRewrite = next.DefersExtensions
	r.planned, r.deployed = next, next.TypeScript
	if r.listBundleSignatures == nil {
		r.deployed = next.Go
	}
	// After a hotfix, the active code may declare an index that is not active.
	addedIndexes, _ := listAddedIndexes(stored.Active.Layout, next.Layout)
	isActive := next.hasSameCode(&stored.Active) && len(addedIndexes) == 0
	if stored.Target == nil && isActive {
		if err = r.confirmRelease(ctx, current); err == nil {
			r.releaseID, r.isDone = stored.Active.ID, true
			r.awaitsRewrite = stored.StaleExpiries.PrimaryIDs != nil // the deploy that this repeats was interrupted
		}
		return err
	}
	listActive := func() ([]signature, error) { return listSignatures(active.code) }
	activeSignatures, err := stored.Active.listSignatures(listActive)
	if err != nil {
		return err
	}
	listNext := r.listBundleSignatures
	if listNext == nil {
		listNext = listActive
	}
	signatures, err := next.listSignatures(listNext)
	if err != nil {
		return err
	}
	for _, described := range signatures {
		if described.getKind().Has(function.Effects) || described.HasRateLimit {
			if err := r.checkClusterVersion(clusterversion.Actions, "function "+described.Name+", which is an action or has a rate limit,"); err != nil {
				return err
			}
		}
	}
	if r.changes, err = listChanges(&stored.Active, &next, activeSignatures, signatures, active.code); err != nil {
		return err
	}
	if err := r.countRemovedRows(&stored.Active, &next, at); err != nil {
		return err
	}
	// It joins a deploy that was allowed. A deploy of the active release instead cancels the target.
	isJoining := stored.Target != nil && next.hasSameCode(stored.Target) && (!isActive || r.isHotfix)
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
	next.inheritScheduleVersions(&stored.Active, signatures)
	r.isHotfix = r.continueBackfill(stored, &next)
	successor := record{Active: stored.Active, Target: &next, IsHotfix: r.isHotfix, deployOrder: ordered.deployOrder}
	if next.ID == 0 {
		if err := r.checkNewIndexesAvailable(&successor, at); err != nil {
			return err
		}
	}
	successor.Active.Layout.LastIndexID = next.Layout.LastIndexID // even if next is abandoned
	hasChangedTables := len(listChangedTables(successor.compileSchema())) > 0
	if !hasChangedTables {
		next.GoCheck = nil // no value can be queued, and the previous release panics in a queue check without tables
	}
	isPending := r.needsPreload || !r.canAdvance(&successor) || hasChangedTables
	if !isPending {
		successor = successor.activateTarget()
	}
	r.hasProposed = true
	version, err := r.publish(ctx, current, successor, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		writes := slices.Clip(r.chunks)
		for _, replaced := range listReplacedSchedules(activeSignatures, signatures) {
			jobWrites, err := replaced.listWrites(current, snapshot, at)
			if err != nil {
				return nil, fmt.Errorf("store recurring job %q: %w", replaced.jobName, err)
			}
			writes = append(writes, jobWrites...)
		}
		return writes, nil
	})
	if err == nil {
		r.releaseID, r.isDone = cmp.Or(next.ID, version), !isPending
		r.duplicates = r.advanceVerification(stored, &successor).Duplicates
	}
	return err
}

// activateTarget returns the record in which the target is active.
func (r *record) activateTarget() record {
	activated := *r.Target
	activated.GoCheck, activated.DefersExtensions = nil, false
	if activated.hasSameCode(&r.Active) { // after a hotfix, whose schedules have begun
		activated.ScheduleVersions = r.Active.ScheduleVersions
	}
	return record{Active: activated, deployOrder: r.deployOrder}
}

func sleep(ctx context.Context, delay time.Duration) error {
	if delay <= 0 { // under synctest, two timers that are due at once crash the race detector of Go 1.26
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
