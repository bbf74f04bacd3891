package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

// maxLoadPause is the longest load of a bundle for which calls wait after a deploy. A slower bundle is loaded in advance.
const maxLoadPause = 250 * time.Millisecond

// clusterVersionTimeout covers the delay after which the cluster version follows the last upgraded process.
const clusterVersionTimeout = 20 * time.Second

// Deployment describes the code that a deploy made current.
type Deployment struct {
	ReleaseID   uint64   `json:"releaseId"`
	IsUnchanged bool     `json:"isUnchanged"` // it was current already
	Functions   []string `json:"functions"`
	Tables      []string `json:"tables"`
	// Changes is empty for the first release of a cluster.
	Changes []Change `json:"changes"`
	// PendingIndexes are still being built, because the deploy was a hotfix.
	PendingIndexes []string `json:"pendingIndexes,omitempty"`
	// Warnings describe the unique indexes that have duplicates.
	Warnings []string `json:"warnings,omitempty"`
}

// DeployOptions are the choices of the admin who deploys.
type DeployOptions struct {
	// AllowsBreakingChanges permits each Change that IsBreaking.
	AllowsBreakingChanges bool
	// KeepsRows refuses a lifetime that would remove an existing row at once, even with AllowsBreakingChanges.
	KeepsRows bool
	// AllowsUnreadableRows skips the check of the rows against their Go types in the first upgrade of a legacy Go version.
	AllowsUnreadableRows bool
	// IsDryRun stops before anything is stored, and so before the rows are checked.
	IsDryRun bool
	// StartTime orders the deploy among others. It is a result of EstimateStartTime, or 0 for the time of the call.
	StartTime kv.Timestamp
	// Report, if set, is called as existing rows are checked and indexed.
	Report func(Progress)
}

// Deploy makes a TypeScript bundle and its schema current on every server, and returns when they
// are. If existing rows must be checked or indexed first, that continues even if ctx ends.
// A refusal is a *function.Error.
func (c *Catalog) Deploy(ctx context.Context, bundle []byte, options DeployOptions) (Deployment, error) {
	if len(bundle) > MaxBundleBytes {
		return Deployment{}, function.NewError(errorcode.LimitExceeded,
			"the bundle of %d bytes exceeds the limit of %d", len(bundle), MaxBundleBytes)
	}
	c.unloadReplacedBundles(nil)
	knownTimestamp, startTime := c.Store.GetNewestStamp().Timestamp, time.Now()
	code, err := c.LoadBundle(bundle)
	needsPreload := time.Since(startTime) > maxLoadPause
	if err != nil {
		return Deployment{}, newRefusal("%v", err)
	}
	if versioned, hasMinimum := code.(versionedCode); hasMinimum && c.Store.GetClusterVersion() < versioned.GetMinClusterVersion() {
		return Deployment{}, newRefusal("the size or the features of this bundle need cluster version %d; finish the upgrade of the cluster, and deploy again", versioned.GetMinClusterVersion())
	}
	deployed, declared := newComponent(hashContent(bundle), code), code.GetDefinition()
	var chunks []kv.Pair
	for chunk := range slices.Chunk(bundle, bundleChunkBytes) {
		chunks = append(chunks, kv.Pair{Key: getChunkKey(deployed.Version, len(chunks)), Value: chunk})
	}
	deployed.ChunkCount = len(chunks)
	plan := func(base *program, _ kv.Stamp) (release, error) {
		current := base.record
		next := release{Go: current.Active.Go, TypeScript: deployed}
		if c.GoApp == nil {
			next.Go = component{} // the cluster has moved to servers without Go code
		}
		definition, err := c.adoptSharedTables(declared, current.Active.Layout.GetDefinition(), next.Go)
		if err != nil {
			return release{}, err
		}
		return c.completeRelease(next, current, definition, next.Go.Tables)
	}
	started := &rollout{
		Catalog: c, DeployOptions: options, chunks: chunks, needsPreload: needsPreload, plan: plan,
		localStartTime: startTime, knownTimestamp: knownTimestamp,
		listBundleSignatures: sync.OnceValues(func() ([]signature, error) { return listSignatures(code) }),
	}
	if c.MayReadIndex != nil {
		started.mayReadIndex = func(name string) bool { return c.MayReadIndex(bundle, name) }
	}
	return started.run(ctx)
}

// IsOutage reports whether err means that storage did not answer.
func IsOutage(err error) bool {
	return errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrOutcomeUnknown)
}

func newRefusal(format string, arguments ...any) error {
	return function.NewError(errorcode.InvalidRequest, format, arguments...)
}

// completeRelease gives next the tables of definition, and those of the other language's code.
func (c *Catalog) completeRelease(next release, current *record, definition schema.Definition, otherTables []string) (release, error) {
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
	for position, table := range merged.Tables {
		if !slices.Contains(next.Go.Tables, table.Name) {
			merged.Tables[position] = table.RemoveGoConstraints() // the Go app may have shared it until now
		}
	}
	if err := merged.Verify(); err != nil {
		return release{}, newRefusal("%v", err)
	}
	if name := merged.FindTypedIndex(); name != "" {
		if err := c.checkClusterVersion(clusterversion.IndexTypes, "index "+name+", which is an aggregate, geospatial or search index,"); err != nil {
			return release{}, err
		}
	}
	if name := merged.FindExtendedIndex(); name != "" {
		if err := c.checkClusterVersion(clusterversion.IndexKinds, "index "+name+", which is unique or has a nested or array field,"); err != nil {
			return release{}, err
		}
	}
	if name := merged.FindExpiringTable(); name != "" {
		if err := c.checkClusterVersion(clusterversion.Expiry, "expireAfter of table "+name); err != nil {
			return release{}, err
		}
	}
	next.Layout = c.evolveLayout(current.Active.Layout, merged)
	return next, next.checkSize()
}

// checkClusterVersion refuses a deploy with a feature that a process of the cluster may lack.
func (c *Catalog) checkClusterVersion(required clusterversion.Version, feature string) error {
	if current := c.Store.GetClusterVersion(); current < required {
		return &earlyRefusal{clusterVersionTimeout, newRefusal("nothing was deployed: %s needs cluster version %d, and the cluster has version %d; "+
			"that rises once all storage nodes and servers are upgraded, as readset status shows", feature, required, current)}
	}
	return nil
}

// earlyRefusal stands only if its cause lasts for timeout after the start of the deploy.
type earlyRefusal struct {
	timeout time.Duration
	error
}
