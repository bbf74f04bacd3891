// Package catalog stores the schema and the code of each catalog version, and changes them on a
// live cluster.
//
// Each version has an immutable record. It is committed first, then made current by a
// compare-and-swap in the oracle (kv.Store.ActivateCatalog). Storage refuses a commit that ran under
// another version than that of its timestamp. So a snapshot under a version contains every write
// made under an earlier one, which is what an online schema change rests on; see change.go.
package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/schema"
)

// retainedProgramCount covers the versions of one schema change, and the one before it.
const retainedProgramCount = 4

// Config holds the dependencies of a Catalog.
type Config struct {
	Store      kv.Store
	Transactor *mutation.Transactor
	Logger     *slog.Logger
	// LoadBundle evaluates a TypeScript bundle. Beside an error, it returns the part that loaded, or nil.
	LoadBundle func(bundle []byte) (Code, error)
	// CompleteBundle, if set, is LoadBundle for a bundle of which partial has loaded. Its result has at least that part.
	CompleteBundle func(partial Code, bundle []byte) (Code, error)
	// MayReadIndex, if set, reports whether the functions of a bundle may read the index called name.
	MayReadIndex func(bundle []byte, name string) bool
	// EngineErr is why LoadBundle can load no bundle in this binary, or nil.
	EngineErr error
	// GoApp is the code compiled into this server, or nil.
	GoApp *GoApp
	// CheckServing, if set, returns an error while this server could not take over the callers of another Go version.
	CheckServing func() error
	// FoldBacklog, if set, is fold.Folder.FoldBacklog.
	FoldBacklog func(indexes []*schema.Index, catalogVersion uint64)
	// BindSystemFunctions, if set, returns the server's own functions for a schema. Their names start
	// with an underscore.
	BindSystemFunctions func(*schema.Schema) map[string]function.Function
}

// Catalog implements function.Catalog. It is safe for concurrent use.
type Catalog struct {
	Config
	goManifest *goManifest // of GoApp, or nil
	goVersion  string      // the full version of GoApp, or empty
	goErr      error       // why GoApp cannot be deployed
	ownerID    uint64      // identifies this server in the progress of a schema change

	loads    singleflight.Group
	mutex    sync.Mutex                 // serializes the writers of programs
	programs atomic.Pointer[[]*program] // most recently loaded first

	changeMutex sync.Mutex // lets one task at a time advance a schema change
	stall       stallTimer // guarded by changeMutex

	stop       context.CancelFunc
	maintainer sync.WaitGroup
}

// New returns a Catalog, and starts the tasks that finish schema changes and announce a waiting Go version. It does not block.
func New(config Config) *Catalog {
	ctx, stop := context.WithCancel(context.Background())
	c := &Catalog{Config: config, ownerID: rand.Uint64(), stop: stop}
	c.programs.Store(new([]*program))
	if config.GoApp != nil {
		c.goManifest, c.goErr = newGoManifest(config.GoApp)
		c.goVersion = c.goManifest.Component.Version
		c.maintainer.Go(func() { c.announceWhileWaiting(ctx) })
	}
	c.maintainer.Go(func() { c.maintain(ctx) })
	return c
}

// Close stops the background tasks. Another server continues a schema change in progress.
func (c *Catalog) Close() {
	c.stop()
	c.maintainer.Wait()
}

// GetProgram implements function.Catalog.
func (c *Catalog) GetProgram(at kv.Stamp) (function.Program, error) {
	loaded, err := c.getBoundProgram(at)
	if err != nil {
		return nil, err
	}
	return loaded, nil
}

func (c *Catalog) getBoundProgram(at kv.Stamp) (*program, error) {
	loaded, err := c.getProgram(at)
	if err == nil {
		_, err = loaded.bindBundle(at)
	}
	return loaded, err
}

// CheckLoaded returns an error unless this server has loaded every TypeScript module at the stamp.
func (c *Catalog) CheckLoaded(at kv.Stamp) error {
	loaded, err := c.getBoundProgram(at)
	if err != nil {
		return err
	}
	return loaded.boundBundle.Load().failure
}

// GetSchema returns the schema in force at the stamp.
func (c *Catalog) GetSchema(at kv.Stamp) (*schema.Schema, error) {
	loaded, err := c.getProgram(at)
	if err != nil {
		return nil, err
	}
	return loaded.schema, nil
}

// FindSchema is GetSchema without blocking. It returns nil if the catalog version is not loaded.
func (c *Catalog) FindSchema(at kv.Stamp) *schema.Schema {
	if loaded := c.findProgram(at.CatalogVersion); loaded != nil {
		return loaded.schema
	}
	return nil
}

// ListFunctions returns the sorted names of the app's functions at the stamp.
func (c *Catalog) ListFunctions(at kv.Stamp) ([]string, error) {
	loaded, err := c.getProgram(at)
	if err != nil {
		return nil, err
	}
	active := &loaded.record.Active
	return slices.Sorted(slices.Values(slices.Concat(active.Go.Functions, active.TypeScript.Functions))), nil
}

// CheckReady returns an error if this server's Go version is not active. A server without a Go app is also ready beside an
// active Go version, if it can run the deployed TypeScript functions.
func (c *Catalog) CheckReady() error {
	loaded, err := c.getBoundProgram(c.Store.GetNewestStamp())
	if err != nil {
		return err
	}
	if loaded.record.Active.Go.Version == c.goVersion || c.GoApp == nil && loaded.bundle != nil && !loaded.lacksGoCode {
		return c.checkEngine(loaded.record)
	}
	return c.describeWaiting(loaded.record)
}

// LacksFunction reports whether the function called name needs Go code at the stamp that this server does not have. It reports
// false if that catalog version cannot be read.
func (c *Catalog) LacksFunction(at kv.Stamp, name string) bool {
	loaded, err := c.getProgram(at)
	return err == nil && loaded.lacksFunction(name)
}

// CheckGoCode returns a retryable error unless this server has the Go code that any function may need at the stamp.
func (c *Catalog) CheckGoCode(at kv.Stamp) error {
	loaded, err := c.getProgram(at)
	if err == nil && (loaded.lacksGoCode || loaded.goFunctions == nil && len(loaded.record.Active.Go.Functions) > 0) {
		return function.NewError(errorcode.Unavailable, "this server does not have Go app version %q; use another server", loaded.record.Active.Go.Version)
	}
	return err
}

func (c *Catalog) findProgram(version uint64) *program {
	for _, loaded := range *c.programs.Load() {
		if loaded.version == version {
			return loaded
		}
	}
	return nil
}

// getProgram runs no TypeScript, so deploys and exports do not depend on the stored code.
func (c *Catalog) getProgram(at kv.Stamp) (*program, error) {
	if loaded := c.findProgram(at.CatalogVersion); loaded != nil {
		return loaded, nil
	}
	loaded, err, _ := c.loads.Do(strconv.FormatUint(at.CatalogVersion, 10), func() (any, error) {
		if loaded := c.findProgram(at.CatalogVersion); loaded != nil {
			return loaded, nil
		}
		return c.loadProgram(at)
	})
	if err != nil {
		return nil, err
	}
	return loaded.(*program), nil
}

func (c *Catalog) loadProgram(at kv.Stamp) (*program, error) {
	stored, err := readRecord(c.Store, at)
	if err == nil {
		err = stored.checkClusterVersion(c.Store.GetClusterVersion())
	}
	if err != nil {
		return nil, err
	}
	loaded := &program{version: at.CatalogVersion, record: stored, schema: stored.compileSchema()}
	c.bindGoChecks(loaded)
	if c.BindSystemFunctions != nil {
		loaded.systemFunctions = c.BindSystemFunctions(loaded.schema)
	}
	if c.GoApp != nil && stored.Active.Go.Version == c.goVersion {
		if loaded.goFunctions, err = c.GoApp.Bind(loaded.schema); err != nil {
			return nil, fmt.Errorf("bind the Go app to catalog version %d: %w", at.CatalogVersion, err)
		}
	}
	loaded.bundle = c.findBundle(stored.Active.TypeScript)
	if stored.Target != nil && stored.Target.TypeScript.Version != stored.Active.TypeScript.Version {
		loaded.targetBundle = c.findBundle(stored.Target.TypeScript)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := *c.programs.Load()
	c.programs.Store(new(append([]*program{loaded}, previous[:min(len(previous), retainedProgramCount-1)]...)))
	if loaded.targetBundle != nil {
		go func() { _, _ = loaded.targetBundle.load(at) }() // its next use retries
	}
	return loaded, nil
}

// bindGoChecks gives the checks of this server's Go app to the tables of the release that has it.
func (c *Catalog) bindGoChecks(loaded *program) {
	if c.GoApp != nil {
		active, target := &loaded.record.Active, loaded.record.Target
		for _, declared := range c.GoApp.GetDefinition().Tables {
			stored, err := loaded.schema.FindTable(declared.Name)
			if err != nil {
				continue // only the target has it
			}
			if active.Go.Version == c.goVersion {
				stored.BindGoChecks(&declared)
			}
			if stored.Change != nil && stored.Change.Successor != nil && target.Go.Version == c.goVersion {
				stored.Change.Successor.BindGoChecks(new(loaded.record.relaxLegacyChecks(declared, stored)))
			}
		}
	}
	loaded.lacksGoCode = slices.ContainsFunc(loaded.schema.Tables, (*schema.Table).LacksGoCode)
}

// program implements function.Program for one catalog version.
type program struct {
	version         uint64
	record          *record
	schema          *schema.Schema
	goFunctions     function.Program // nil unless this server has the active Go code
	lacksGoCode     bool             // this server cannot check the values of some column
	bundle          *storedBundle    // nil if there is no TypeScript code
	targetBundle    *storedBundle    // nil unless the target has other TypeScript code
	bindMutex       sync.Mutex       // serializes the writers of boundBundle
	boundBundle     atomic.Pointer[boundBundle]
	systemFunctions map[string]function.Function
}

// copyWithBundles returns an unbound copy of p that has the given bundles.
func (p *program) copyWithBundles(bundle, targetBundle *storedBundle) *program {
	return &program{
		version: p.version, record: p.record, schema: p.schema, goFunctions: p.goFunctions, lacksGoCode: p.lacksGoCode,
		bundle: bundle, targetBundle: targetBundle, systemFunctions: p.systemFunctions,
	}
}

// lacksFunction reports whether the function called name is deployed, but needs Go code that this server does not have.
func (p *program) lacksFunction(name string) bool {
	active := &p.record.Active
	return p.goFunctions == nil && active.Go.hasFunction(name) || p.lacksGoCode && active.TypeScript.hasFunction(name)
}

func (p *program) FindFunction(name string) (function.Function, error) {
	switch {
	case p.goFunctions != nil && p.record.Active.Go.hasFunction(name):
		return p.goFunctions.FindFunction(name)
	case p.lacksFunction(name):
		// Running other code than the catalog names would give two results for one label. The writes
		// of a TypeScript function run Go code too.
		return nil, function.NewError(errorcode.Unavailable,
			"this server does not have the current version of function %q; use another server", name)
	case p.systemFunctions[name] != nil:
		return p.systemFunctions[name], nil
	case p.record.Active.TypeScript.hasFunction(name):
		return p.boundBundle.Load().findFunction(name)
	}
	return nil, function.NewNotFoundError(name)
}

// transact is Transactor.Transact, except that it fails with kv.ErrCatalogChanged once base is no
// longer current, and commits nothing if body returns no writes.
func (c *Catalog) transact(base *program, body mutation.Body) error {
	errNoWrites := errors.New("no writes")
	errReplaced := errors.New("replaced") // the transactor would retry kv.ErrCatalogChanged
	_, err := c.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		if at.CatalogVersion != base.version {
			return nil, errReplaced
		}
		writes, err := body(snapshot, at)
		if err == nil && len(writes) == 0 {
			err = errNoWrites
		}
		return writes, err
	})
	if errors.Is(err, errNoWrites) {
		return nil
	}
	if errors.Is(err, errReplaced) {
		return kv.ErrCatalogChanged
	}
	return err
}

// errVersionTaken means that a concurrent caller of publish got the same stamp.
var errVersionTaken = errors.New("another record has this catalog version")

// A version that lengthens a lifetime is its extension time, so no run under the old lifetime may have a later timestamp: it could
// see a row as expired that then returns. Such a version is ahead of its stamp by a lead, which must cover the commit of its record.
const (
	firstVersionLead = 100 * time.Millisecond
	maxVersionLead   = 4 * storageTimeout
	// maxActivationSkip bounds the unused part of a lead, by which timestamps skip ahead. A failover of the oracle skips as far.
	maxActivationSkip = time.Second
)

// publish makes next the successor of base, and returns its version. A release without an ID gets
// that version. The writes of listWrites, which may be nil, are committed with the record.
// If ctx ends while storage delays that commit, base stays current.
func (c *Catalog) publish(ctx context.Context, base *program, next record, listWrites mutation.Body) (version uint64, err error) {
	for lead := firstVersionLead; ; lead = min(2*lead, maxVersionLead) {
		if version, err = c.attemptPublication(ctx, base, next, listWrites, lead); !errors.Is(err, kv.ErrTooLate) {
			return version, err
		}
	}
}

// attemptPublication is publish, except that it fails with kv.ErrTooLate if next lengthens a lifetime and lead is too short.
func (c *Catalog) attemptPublication(ctx context.Context, base *program, next record, listWrites mutation.Body, lead time.Duration) (version uint64, err error) {
	next.FormatVersion = next.getFormatVersion()
	next.DroppedIndexIDs = c.listDroppedIndexes(base.record, &next)
	if err := c.guardClock(base.record, &next); err != nil {
		return 0, err
	}
	// Versions increase, because this one is issued after base became current.
	at, err := c.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return 0, err
	}
	version = at.Timestamp
	next.indexVerification = c.advanceVerification(base.record, &next)
	activateCatalog, activationTime := c.Store.ActivateCatalog, time.Now()
	if startsExtension(base.record, &next) {
		version += kv.Timestamp(lead.Microseconds())
		activateCatalog, activationTime = c.Store.ActivateCatalogExactly, activationTime.Add(lead-maxActivationSkip)
	}
	next.PreviousVersion, next.StaleExpiries = &base.version, findStaleExpiries(base.record, &next, version)
	next.exactHistory = c.advanceHistory(base, version)
	next.Active.ScheduleVersions = next.Active.ScheduleVersions.assignVersion(version)
	written := kv.Pair{Key: getRecordKey(version), Value: encodeStored(next.assignIDs(version))}
	err = c.transact(base, func(snapshot function.Snapshot, at kv.Stamp) (writes []kv.Pair, _ error) {
		existing, err := snapshot.Get(written.Key)
		if existing != nil && !bytes.Equal(existing, written.Value) {
			err = errVersionTaken
		}
		if err == nil && listWrites != nil {
			writes, err = listWrites(snapshot, at)
		}
		return append(writes, written), err
	})
	if err == nil {
		err = sleep(ctx, time.Until(activationTime))
	}
	if err != nil {
		return 0, err
	}
	return version, activateCatalog(base.version, version, next.StaleExpiries.getFirstExtensionTime(), storageTimeout)
}

func (r record) assignIDs(version uint64) record {
	switch {
	case r.Target == nil && r.Active.ID == 0:
		r.Active.ID = version
	case r.Target != nil && r.Target.ID == 0:
		target := *r.Target
		target.ID, r.Target = version, &target
	}
	return r
}
