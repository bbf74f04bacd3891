package catalog

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// reloadDelay is how long a failure to load a bundle stands. Its cause may be a lack of time or memory.
const reloadDelay = 30 * time.Second

// storedBundle loads the TypeScript code of a release on first use. The programs that have the same code share it.
type storedBundle struct {
	catalog     *Catalog
	component   component
	mutex       sync.Mutex // held during the first load
	result      atomic.Pointer[loadResult]
	isReloading atomic.Bool
}

// loadResult is immutable. A stored bundle may fail to load, because another release of the server accepted it.
type loadResult struct {
	code     Code  // nil if nothing loaded
	failure  error // why code is nil or incomplete
	endTime  time.Time
	duration time.Duration
	// wasBesideOtherCode means that another bundle was kept during the attempt, and may have had the memory that it lacked.
	wasBesideOtherCode bool
}

// boundBundle is a loadResult on the schema of one program.
type boundBundle struct {
	*loadResult
	functions function.Program // nil if code is
}

// findBundle returns nil if stored is no code.
func (c *Catalog) findBundle(stored component) *storedBundle {
	if stored.Version == "" {
		return nil
	}
	for _, loaded := range *c.programs.Load() {
		for _, bundle := range []*storedBundle{loaded.bundle, loaded.targetBundle} {
			if bundle != nil && bundle.component.Version == stored.Version {
				return bundle
			}
		}
	}
	return &storedBundle{catalog: c, component: stored}
}

// unloadReplacedBundles precedes the load of next, which is nil for the bundle of a deploy, or for none. It makes the code that the newest
// program does not have collectable, so that this code cannot take the memory of the load. A caller that holds an older program
// keeps its code, and a later call under that version loads it again.
func (c *Catalog) unloadReplacedBundles(next *storedBundle) (keepsOtherCode bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	programs := slices.Clone(*c.programs.Load())
	if len(programs) == 0 {
		return false
	}
	newestFirst := slices.SortedFunc(slices.Values(programs), func(a, b *program) int { return cmp.Compare(b.version, a.version) })
	newest := newestFirst[0]
	replacements := map[*storedBundle]*storedBundle{nil: nil, newest.bundle: newest.bundle, newest.targetBundle: newest.targetBundle}
	if _, isCurrent := replacements[next]; !isCurrent {
		return true // calls under two older versions would unload each other's code
	}
	if next != nil && next == newest.bundle && next.result.Load() == nil {
		// The calls that began before this version became active still need the previous code.
		if index := slices.IndexFunc(newestFirst, func(p *program) bool { return p.bundle != nil && p.bundle.result.Load() != nil }); index >= 0 {
			replacements[newestFirst[index].bundle] = newestFirst[index].bundle
		}
	}
	for kept := range replacements {
		keepsOtherCode = keepsOtherCode || kept != nil && kept != next && kept.result.Load() != nil
	}
	replaceBundle := func(bundle *storedBundle) *storedBundle {
		if _, exists := replacements[bundle]; !exists {
			replacements[bundle] = &storedBundle{catalog: c, component: bundle.component}
		}
		return replacements[bundle]
	}
	for index, loaded := range programs {
		if bundle, target := replaceBundle(loaded.bundle), replaceBundle(loaded.targetBundle); bundle != loaded.bundle || target != loaded.targetBundle {
			programs[index] = loaded.copyWithBundles(bundle, target)
		}
	}
	c.programs.Store(&programs)
	return keepsOtherCode
}

// load blocks until the first attempt has ended. Its error is that of storage. A nil bundle has no code.
func (b *storedBundle) load(at kv.Stamp) (*loadResult, error) {
	if b == nil {
		return &loadResult{}, nil
	}
	result := b.result.Load()
	if result == nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if result = b.result.Load(); result == nil {
			return b.readAndEvaluate(at)
		}
	}
	if result.failure != nil && time.Since(result.endTime) > reloadDelay {
		b.startReload(at)
	}
	return result, nil
}

// reloadAfterReplacement is for the active bundle, once the others are deleted. It repeats an attempt that has failed beside one of them.
func (b *storedBundle) reloadAfterReplacement(at kv.Stamp) {
	if b == nil {
		return
	}
	if result := b.result.Load(); result != nil && result.failure != nil && result.wasBesideOtherCode {
		b.startReload(at)
	}
}

func (b *storedBundle) startReload(at kv.Stamp) {
	if b.isReloading.CompareAndSwap(false, true) {
		go func() {
			defer b.isReloading.Store(false)
			_, _ = b.readAndEvaluate(at) // the next caller retries
		}()
	}
}

func (b *storedBundle) readAndEvaluate(at kv.Stamp) (*loadResult, error) {
	encoded, err := readBundle(b.catalog.Store, at, b.component)
	if err != nil {
		return nil, err
	}
	var partial Code
	if previous := b.result.Load(); previous != nil {
		partial = previous.code
	}
	result, startTime := &loadResult{code: partial, wasBesideOtherCode: b.catalog.unloadReplacedBundles(b)}, time.Now()
	if hashContent(encoded) == b.component.Version {
		result.code, result.failure = b.catalog.loadMissingCode(partial, encoded)
	} else if at.CatalogVersion < b.catalog.Store.GetNewestStamp().CatalogVersion {
		return nil, kv.ErrSnapshotTooOld // the version was replaced and its chunks deleted
	} else {
		result.failure = errors.New("the stored bundle does not match its hash")
	}
	if result.failure != nil {
		b.catalog.Logger.Error("deployed TypeScript code does not load; deploy a version that does", "bundle", b.component.Version, "error", result.failure)
	}
	result.endTime, result.duration = time.Now(), time.Since(startTime)
	b.result.Store(result)
	return result, nil
}

// loadMissingCode keeps partial, which may be nil. A second copy of it could take the memory of the missing modules.
func (c *Catalog) loadMissingCode(partial Code, encoded []byte) (Code, error) {
	if partial == nil || c.CompleteBundle == nil {
		return c.LoadBundle(encoded)
	}
	return c.CompleteBundle(partial, encoded)
}

// bindBundle must precede FindFunction.
func (p *program) bindBundle(at kv.Stamp) (*boundBundle, error) {
	if bound := p.boundBundle.Load(); bound != nil && bound.failure == nil {
		return bound, nil
	}
	result, err := p.bundle.load(at)
	if err != nil {
		return nil, err
	}
	p.bindMutex.Lock()
	defer p.bindMutex.Unlock()
	bound := p.boundBundle.Load()
	if bound == nil || bound.loadResult != result {
		if bound = (&boundBundle{loadResult: result}); result.code != nil {
			if bound.functions, err = result.code.Bind(p.schema); err != nil {
				return nil, err
			}
		}
		p.boundBundle.Store(bound)
	}
	return bound, nil
}

// findFunction requires the name of a deployed TypeScript function.
func (b *boundBundle) findFunction(name string) (function.Function, error) {
	if b.functions != nil {
		if found, err := b.functions.FindFunction(name); err == nil || b.failure == nil {
			return found, err
		}
	}
	return nil, function.NewLoadError(name, b.failure)
}
