package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// The servers of a release up to 9c81c87 neither queue the values that they write, nor wait for a scan that they do not know of.
// So the first Go upgrade from such a release scans before its proposal, and twice. The first scan refuses most bad upgrades while
// those servers run. The second decides, under a record of pausedFormatVersion, which lasts until the upgrade is active or abandoned.

func (r *record) isPaused() bool { return r.FormatVersion == pausedFormatVersion }

// listLegacyChecks returns by table the fields that have a check, unless the active Go app has exact types.
func (r *rollout) listLegacyChecks(current *record) map[string][]schema.Field {
	checks := map[string][]schema.Field{}
	for _, declared := range r.GoApp.GetDefinition().Tables {
		if current.Active.Go.HasExactTypes || !slices.Contains(current.Active.Go.Tables, declared.Name) {
			continue
		}
		for _, field := range declared.Fields {
			if r.AllowsBreakingChanges {
				field.CheckLegacyValue = nil
			}
			if field.CheckLegacyKey != nil || field.CheckLegacyValue != nil {
				checks[declared.Name] = append(checks[declared.Name], field)
			}
		}
	}
	return checks
}

// checkLegacyRows refuses the Go app if a row fails one of listLegacyChecks.
func (r *rollout) checkLegacyRows(ctx context.Context, base *program) error {
	checks := r.listLegacyChecks(base.record)
	for _, name := range slices.Sorted(maps.Keys(checks)) {
		stored, err := base.schema.FindTable(name)
		if err != nil {
			return err
		}
		r.Logger.Info("checking the rows against their Go types", "table", name, "are_servers_paused", base.record.isPaused())
		err = r.scanLegacyRows(ctx, stored, func(row kv.Pair) error { return table.CheckLegacyRow(stored, checks[name], row) })
		if err != nil {
			return err
		}
	}
	return nil
}

// checkTargetRows applies the checks of the backfill of proposed.Target, which would otherwise refuse it only during the pause.
func (c *Catalog) checkTargetRows(ctx context.Context, proposed *record) error {
	pending := &program{record: proposed, schema: proposed.compileSchema()}
	c.bindGoChecks(pending)
	for _, changed := range listChangedTables(pending.schema) {
		c.Logger.Info("checking the rows against the new schema", "table", changed.Name)
		err := c.scanLegacyRows(ctx, changed, func(row kv.Pair) error {
			_, err := table.BackfillRow(nil, changed, row)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scanLegacyRows returns a refusal if checkRow returns a *table.RowViolation.
func (c *Catalog) scanLegacyRows(ctx context.Context, stored *schema.Table, checkRow func(kv.Pair) error) error {
	for span := stored.Primary.GetSpan(); span.Start != nil; {
		batch, err := c.readFresh(span, backfillRowCount)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		for _, row := range batch.Pairs {
			err := checkRow(row)
			if violation, isViolation := errors.AsType[*table.RowViolation](err); isViolation {
				return newRefusal("the schema is refused: %s", violation.Text)
			}
			if err != nil {
				return err
			}
		}
		span.Start = batch.ResumeKey
	}
	return nil
}

// getPauseOwner is equal for the rollouts that the same rows refuse. So one that is refused can end the pause of another that has
// died, but not of one that may succeed.
func (r *rollout) getPauseOwner() string {
	return fmt.Sprintf("%s --allow-breaking=%t", r.goComponent.Version, r.AllowsBreakingChanges)
}

// pauseServers also drops a pending target, as the proposal would.
func (r *rollout) pauseServers(ctx context.Context, base *program) error {
	next := *base.record
	next.Target, next.IsEnforced = nil, false
	next.FormatVersion, next.UnpausedFormatVersion, next.PauseOwner = pausedFormatVersion, next.FormatVersion, r.getPauseOwner()
	_, err := r.publish(ctx, base, next, nil)
	return err
}

// resumeServers ends this rollout's pause, and waits for storage as long as that takes: no other server may be left to do it.
func (r *rollout) resumeServers() {
	for {
		err := r.endPause()
		if err == nil {
			return
		}
		if _, isRefusal := errors.AsType[*function.Error](err); isRefusal || errors.Is(err, kv.ErrInvalid) {
			r.Logger.Error("the servers may still be paused; start this server again", "error", err)
			return
		}
		if !errors.Is(err, kv.ErrCatalogChanged) {
			r.Logger.Warn("waiting for storage to end the pause of the servers", "error", err)
			time.Sleep(retryDelay)
		}
	}
}

// endPause also withdraws the target, and deletes the paused records, since the maintenance of an earlier release fails on them.
func (r *rollout) endPause() error {
	for {
		at, err := r.Store.GetFreshStamp(storageTimeout)
		if err != nil {
			return err
		}
		current, err := r.getProgram(at)
		if err != nil {
			return err
		}
		next := *current.record
		switch {
		case next.PauseOwner == r.getPauseOwner():
			next.Target, next.IsEnforced = nil, false
		case next.isPaused() || next.Target != nil || next.Active.Go.HasExactTypes:
			return nil
		default:
			return r.deleteOldVersions(current)
		}
		if _, err := r.publish(context.Background(), current, next, nil); err != nil {
			return err
		}
	}
}
