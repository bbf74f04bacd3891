package catalog

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

const (
	retryDelay = 100 * time.Millisecond
	// maxOutage is how long a deploy waits for storage. A schema change that has begun outlives it.
	maxOutage = 30 * time.Second

	maxRetiredGoVersionCount = 100
)

// Deployment describes the code that a deploy made current.
type Deployment struct {
	ReleaseID   uint64   `json:"releaseId"`
	IsUnchanged bool     `json:"isUnchanged"` // it was current already
	Functions   []string `json:"functions"`
	Tables      []string `json:"tables"`
}

// Deploy makes a TypeScript bundle and its schema current on every server, and returns when they
// are. If existing rows must be checked or indexed first, it calls report, which may be nil, as that
// advances; the change then continues even if ctx ends. A refusal is a *function.Error.
func (c *Catalog) Deploy(ctx context.Context, bundle []byte, report func(Progress)) (Deployment, error) {
	if len(bundle) > MaxBundleBytes {
		return Deployment{}, function.NewError(function.CodeLimitExceeded,
			"the bundle of %d bytes exceeds the limit of %d", len(bundle), MaxBundleBytes)
	}
	code, err := c.LoadBundle(bundle)
	if err != nil {
		return Deployment{}, newRefusal("%v", err)
	}
	deployed := newComponent(hashContent(bundle), code)
	var chunks []kv.Pair
	for chunk := range slices.Chunk(bundle, bundleChunkBytes) {
		chunks = append(chunks, kv.Pair{Key: getChunkKey(deployed.Version, len(chunks)), Value: chunk})
	}
	deployed.ChunkCount = len(chunks)
	deployment, err := c.rollOut(ctx, chunks, report, func(current *record) (release, error) {
		next := release{Go: current.Active.Go, TypeScript: deployed}
		if c.GoApp == nil {
			next.Go = component{} // the cluster has moved to servers without Go code
		}
		definition := code.GetDefinition()
		if err := checkSharedTables(definition, current.Active.Layout.GetDefinition(), next.Go); err != nil {
			return release{}, err
		}
		return completeRelease(next, current, definition, next.Go.Tables)
	})
	deployment.Functions, deployment.Tables = deployed.Functions, deployed.Tables
	return deployment, err
}

// RegisterGoApp makes this server's Go app and its schema current, and returns when they are.
// Servers with another version then refuse its functions. A version that has been replaced is
// refused without allowRollback, or an old server that restarts would undo an upgrade.
func (c *Catalog) RegisterGoApp(ctx context.Context, allowRollback bool) error {
	if c.GoApp == nil {
		return nil
	}
	version := c.goComponent.Version
	var lastReportTime time.Time
	report := func(progress Progress) {
		if time.Since(lastReportTime) >= time.Second {
			lastReportTime = time.Now()
			c.Logger.Info("changing the schema", "table", progress.Table, "row_count", progress.RowCount)
		}
	}
	_, err := c.rollOut(ctx, nil, report, func(current *record) (release, error) {
		if current.Active.Go.Version == version {
			return release{}, errAlreadyActive // and a pending upgrade must go on
		}
		if slices.Contains(current.RetiredGoVersions, version) && !allowRollback {
			return release{}, newRefusal("Go app version %q has been replaced by %q; start the current binary, "+
				"or pass --rollback to make this one current again", version, current.Active.Go.Version)
		}
		next := release{Go: c.goComponent, TypeScript: current.Active.TypeScript}
		return completeRelease(next, current, c.GoApp.GetDefinition(), next.TypeScript.Tables)
	})
	return err
}

var errAlreadyActive = errors.New("the release is already active")

func newRefusal(format string, arguments ...any) error {
	return function.NewError(function.CodeInvalidRequest, format, arguments...)
}

// checkSharedTables lets a bundle use a table of the Go app, but not change it.
func checkSharedTables(definition, active schema.Definition, goCode component) error {
	for _, name := range goCode.Tables {
		if shared := definition.FindTable(name); shared != nil && !bytes.Equal(encodeJSON(shared), encodeJSON(active.FindTable(name))) {
			return newRefusal("table %q belongs to the Go app, which declares it differently", name)
		}
	}
	return nil
}

// completeRelease gives next the tables of definition, and those of the other language's code.
func completeRelease(next release, current *record, definition schema.Definition, otherTables []string) (release, error) {
	for _, name := range next.Go.Functions {
		if next.TypeScript.hasFunction(name) {
			return release{}, newRefusal("function %q is defined both in Go and in TypeScript", name)
		}
	}
	merged := schema.Definition{Tables: slices.Clone(definition.Tables)}
	for _, table := range current.Active.Layout.Tables {
		if name := table.Definition.Name; slices.Contains(otherTables, name) && definition.FindTable(name) == nil {
			merged.Tables = append(merged.Tables, table.Definition)
		}
	}
	if err := merged.Verify(); err != nil {
		return release{}, newRefusal("%v", err)
	}
	next.Layout = current.Active.Layout.Evolve(merged)
	return next, nil
}

func (r *release) hasSameCode(other *release) bool {
	return r.Go.Version == other.Go.Version && r.TypeScript.Version == other.TypeScript.Version
}

// rollOut proposes the release that plan derives from the current record, and advances it until it
// is active, refused or replaced.
func (c *Catalog) rollOut(ctx context.Context, extraWrites []kv.Pair, report func(Progress),
	plan func(current *record) (release, error),
) (Deployment, error) {
	rollout := rollout{Catalog: c, extraWrites: extraWrites, report: report, plan: plan}
	for lastSuccessTime := time.Now(); ; {
		delay, err := rollout.advance()
		_, isRefusal := errors.AsType[*function.Error](err)
		switch {
		case rollout.isDone:
			return Deployment{ReleaseID: rollout.releaseID, IsUnchanged: !rollout.hasProposed}, nil
		case err == nil || errors.Is(err, kv.ErrCatalogChanged):
			lastSuccessTime = time.Now()
		case isRefusal || errors.Is(err, kv.ErrInvalid) || time.Since(lastSuccessTime) > maxOutage:
			return Deployment{}, err
		default:
			delay = retryDelay
		}
		if err := sleep(ctx, delay); err != nil {
			return Deployment{}, err
		}
	}
}

// rollout is the state of one call of rollOut.
type rollout struct {
	*Catalog
	extraWrites []kv.Pair
	report      func(Progress)
	plan        func(current *record) (release, error)

	releaseID   uint64 // 0 until the release is the target or active
	hasProposed bool
	isDone      bool
}

// advance takes one step, and returns the delay before the next.
func (r *rollout) advance() (time.Duration, error) {
	current, err := r.getFreshProgram()
	if err != nil {
		return 0, err
	}
	switch stored := current.record; {
	case r.releaseID == 0:
		return 0, r.propose(current)
	case stored.Active.ID == r.releaseID:
		r.isDone = true
		return 0, nil
	case stored.Refusal != nil && stored.Refusal.ReleaseID == r.releaseID:
		return 0, newRefusal("the schema is refused: %s", stored.Refusal.Reason)
	case stored.Target == nil || stored.Target.ID != r.releaseID:
		return 0, function.NewError(function.CodeConflict, "a later deploy replaced this one")
	}
	progress, isOwner, err := r.advanceChange(current)
	if err == nil && progress.Table != "" && r.report != nil {
		r.report(progress)
	}
	if isOwner {
		return 0, err
	}
	return retryDelay, err
}

func (r *rollout) propose(current *program) error {
	stored := current.record
	next, err := r.plan(stored)
	switch {
	case errors.Is(err, errAlreadyActive) || err == nil && stored.Target == nil && next.hasSameCode(&stored.Active):
		r.releaseID, r.isDone = stored.Active.ID, true
		return nil
	case err != nil:
		return err
	case stored.Target != nil && next.hasSameCode(stored.Target):
		r.releaseID, r.hasProposed = stored.Target.ID, true
		return nil
	}
	successor := record{Active: stored.Active, Target: &next, RetiredGoVersions: stored.RetiredGoVersions}
	successor.Active.Layout.LastIndexID = next.Layout.LastIndexID // even if next is abandoned
	isPending := len(listChangedTables(successor.compileSchema())) > 0
	if !isPending {
		successor = successor.activateTarget()
	}
	r.hasProposed = true
	version, err := r.publish(current, successor, r.extraWrites)
	if err == nil {
		r.releaseID, r.isDone = version, !isPending
	}
	return err
}

// activateTarget returns the record in which the target is active.
func (r *record) activateTarget() record {
	retired := slices.DeleteFunc(slices.Clone(r.RetiredGoVersions), func(version string) bool { return version == r.Target.Go.Version })
	if previous := r.Active.Go.Version; previous != "" && previous != r.Target.Go.Version {
		retired = append(retired, previous)
	}
	return record{Active: *r.Target, RetiredGoVersions: retired[max(0, len(retired)-maxRetiredGoVersionCount):]}
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
