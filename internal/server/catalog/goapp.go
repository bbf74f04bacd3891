package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/server/schema"
)

func (r *record) isUpgradingGo() bool {
	return r.Target != nil && r.Target.Go.Version != "" && r.Target.Go.Version != r.Active.Go.Version
}

// checkCanReplace returns an error if this server's Go version must not yet become current, which ends the service of the other servers.
func (c *Catalog) checkCanReplace(stored *record) error {
	if c.CheckServing == nil || stored.Active.ID == 0 || stored.Active.Go.Version == c.goComponent.Version {
		return nil
	}
	return c.CheckServing()
}

// RegisterGoApp makes this server's Go app and its schema current, and returns when they are.
// Servers with another version then refuse its functions. A version that has been replaced is
// refused without allowRollback, or an old server that restarts would undo an upgrade. A
// rollback removes whatever the upgrade added, so allowRollback also allows breaking changes.
func (c *Catalog) RegisterGoApp(ctx context.Context, allowRollback bool) error {
	if c.GoApp == nil || c.goErr != nil {
		return c.goErr
	}
	var lastReportTime time.Time
	report := func(progress Progress) {
		if time.Since(lastReportTime) >= time.Second {
			lastReportTime = time.Now()
			c.Logger.Info("changing the schema", "table", progress.Table, "row_count", progress.RowCount)
		}
	}
	options := DeployOptions{AllowsBreakingChanges: allowRollback || c.GoApp.AllowsBreakingChanges, Report: report}
	registration := &rollout{Catalog: c, DeployOptions: options, isRollback: allowRollback, localStartTime: cmp.Or(c.GoApp.StartTime, time.Now())}
	registration.plan = func(base *program) (release, error) { return registration.planGoRelease(ctx, base) }
	deployment, err := registration.run(ctx)
	if err != nil && registration.hasSeenPause {
		registration.resumeServers()
	}
	if err == nil && allowRollback {
		if err := registration.recordAcceptedStart(); err != nil { // the version is current, so its server must not exit
			c.Logger.Warn("the start time of the rollback is stored only in the catalog record", "error", err)
		}
	}
	for _, change := range deployment.Changes {
		c.Logger.Info("registered the Go app", "change", change.String())
	}
	return err
}

var errAlreadyActive = errors.New("the release is already active")

func (r *rollout) planGoRelease(ctx context.Context, base *program) (release, error) {
	current, version := base.record, r.goComponent.Version
	isActive := current.Active.Go.Version == version
	if !r.isRollback && r.isReplaced(current) {
		if r.goStarts[version] == r.StartTime {
			return release{}, errReplacedDeploy // the first start was delayed
		}
		return release{}, newRefusal("Go app version %q has been replaced, and the cluster runs %q; start the latest binary, "+
			"or pass --rollback to make this one current", version, current.Active.Go.Version)
	}
	if !r.isRollback && r.EngineErr != nil && current.Active.TypeScript.Version != "" {
		return release{}, newRefusal("this binary cannot load the deployed bundle, so it would stop the recurring jobs and the TypeScript functions: %v", r.EngineErr)
	}
	if err := r.checkLegacyRows(ctx, base); err != nil {
		return release{}, err
	}
	if isActive {
		return release{}, cmp.Or(r.confirmActiveVersion(ctx, base), errAlreadyActive)
	}
	definition := r.GoApp.GetDefinition()
	if previous := &current.Active.Go; !previous.HasExactTypes {
		// The rows of an unchanged app may fail an exact validator although they are readable. The next upgrade scans them with it.
		definition.Tables = slices.Clone(definition.Tables)
		for position, table := range definition.Tables {
			if slices.Contains(previous.Tables, table.Name) {
				definition.Tables[position] = table.MakeOpaque()
			}
		}
	}
	kept := current.Active.TypeScript
	next, err := completeRelease(release{Go: r.goComponent, TypeScript: kept}, current, definition, kept.Tables)
	if err == nil && (current.Active.Go.HasExactTypes || current.Active.Go.Version == "" && kept.Version != "") {
		next.Layout.LastIndexID++
		next.GoCheck = &schema.GoCheck{Fields: listAppDecoderFields(r.GoApp.GetDefinition()), QueueID: next.Layout.LastIndexID}
	}
	return next, err
}

func listAppDecoderFields(definition schema.Definition) map[string][]string {
	fields := map[string][]string{}
	for _, table := range definition.Tables {
		for _, field := range table.Fields {
			if field.HasAppDecoder {
				fields[table.Name] = append(fields[table.Name], field.Name)
			}
		}
	}
	return fields
}

// confirmActiveVersion lets a pending upgrade go on, unless this is a rollback.
func (r *rollout) confirmActiveVersion(ctx context.Context, base *program) error {
	next := *base.record
	if !r.isRollback || !r.recordStartTime(&next) {
		return r.recordExactTypes(ctx, base)
	}
	next.RetiredGoVersions = r.retireEarlierVersions(base.record)
	if next.isUpgradingGo() {
		next.Target, next.IsEnforced = nil, false
	}
	_, err := r.publish(ctx, base, next.markExactTypes(), nil)
	return err
}

// recordExactTypes requires that this server's version is active. A server of a release up to 9c81c87 omits HasExactTypes
// from each record that it publishes, including one that activates this version.
func (r *rollout) recordExactTypes(ctx context.Context, base *program) (err error) {
	if !base.record.Active.Go.HasExactTypes {
		_, err = r.publish(ctx, base, base.record.markExactTypes(), nil)
	}
	return err
}

// markExactTypes sets HasExactTypes for the active Go version, which covers the validators.
func (r record) markExactTypes() record {
	r.Active.Go.HasExactTypes = true
	if r.Target != nil && r.Target.Go.Version == r.Active.Go.Version {
		r.Target = new(*r.Target)
		r.Target.Go.HasExactTypes = true
	}
	return r
}
