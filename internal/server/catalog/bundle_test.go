package catalog_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/typescript"
	"github.com/readset/readset/internal/testing/knownissue"
)

func TestStoredBundleThatDoesNotLoadBlocksOnlyItsFunctions(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(10).Close()
	goApp, err := (&readset.App{Version: "1"}).Build()
	require.NoError(t, err)
	node := catalogtest.Start(t, catalog.Config{Store: c.store, GoApp: goApp, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		if string(bundle) == "plain" {
			return nil, errors.New("RangeError")
		}
		return loadBundle(bundle)
	}})
	_, at, err := node.Find("items:version")
	require.Equal(t, errorcode.Unavailable, function.ToError(err).Code)
	require.ErrorContains(t, node.CheckLoaded(at), "RangeError")
	tables, err := node.GetSchema(at)
	require.NoError(t, err)
	require.Len(t, tables.Tables, 1)
	require.NoError(t, node.DeployGoApp(t.Context(), false))
	c.waitUntil(func() bool { return node.CheckReady() == nil })

	_, err = node.Deploy(t.Context(), []byte("empty"), catalog.DeployOptions{})
	require.ErrorContains(t, err, "- function items:version")
	_, err = node.Deploy(t.Context(), []byte("indexed"), catalog.DeployOptions{})
	require.NoError(t, err)
	require.Equal(t, `"0"`, node.MustCall(t, "items:compare", ""))
}

func TestStoredModuleThatThrowsLeavesOtherModulesRunning(t *testing.T) {
	c := newCluster(t)
	directory := t.TempDir()
	for name, source := range map[string]string{
		"schema.ts": `export default defineSchema({});`,
		"depots.ts": `const order = "a".localeCompare("b", "en-GB"); export const sort = mutation(() => order);`,
		"loads.ts":  `export const count = query(() => 7); export const plan = mutation((ctx) => ctx.scheduler.runAfter(0, "depots:sort", {}));`,
	} {
		source = `import { defineSchema, mutation, query } from "readset/server";` + source
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
	}
	bundle, err := typescript.Build(directory)
	require.NoError(t, err)
	startNode := func(locale string) *catalogtest.Node {
		return catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
			return typescript.Load(bytes.ReplaceAll(bundle, []byte("en-GB"), []byte(locale)), slog.Default())
		}})
	}
	require.NoError(t, c.deploy(startNode("en-GB"), string(bundle)))

	node := startNode("es-MX")
	require.Equal(t, "7", node.MustCall(t, "loads:count", ""))
	for _, name := range []string{"depots:sort", "loads:plan"} {
		_, err = node.Call(name, "")
		require.ErrorContains(t, err, `unavailable: the code of function "depots:sort" does not load`)
		require.Contains(t, function.ToError(err).Detail, "RangeError")
	}
}

func TestPreviousVersionServesWhileASlowBundleLoads(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(0).Close()
	var loadCount atomic.Int32
	unblocked := make(chan struct{})
	unblockLoad := sync.OnceFunc(func() { close(unblocked) })
	defer unblockLoad()
	node := catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		switch {
		case string(bundle) == "plain":
		case loadCount.Add(1) == 1:
			time.Sleep(300 * time.Millisecond)
		default:
			<-unblocked
		}
		return loadBundle(bundle)
	}})
	deployed, answered := make(chan error, 1), make(chan string, 1)
	go func() { deployed <- c.deploy(node, "plain2") }()
	c.waitUntil(func() bool { return loadCount.Load() == 2 || len(deployed) > 0 })
	require.Empty(t, deployed, "the bundle is current, but no server has loaded it")
	go func() {
		version, _ := node.Call("items:version", "")
		answered <- version
	}()
	c.waitUntil(func() bool { return len(answered) > 0 })
	require.Equal(t, `"plain"`, <-answered)
	unblockLoad()
	require.NoError(t, <-deployed)
	require.Equal(t, `"plain2"`, node.MustCall(t, "items:version", ""))
	require.EqualValues(t, 2, loadCount.Load())
}

func TestDeployHoldsOneCopyOfItsCode(t *testing.T) {
	c := newCluster(t)
	c.startLoadedNode(0).Close()
	var checked weak.Pointer[versionedCode]
	var loadCount atomic.Int32
	isCheckedCodeFreed := make(chan bool, 1)
	node := catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		code, err := loadBundle(bundle)
		switch {
		case string(bundle) == "plain":
		case loadCount.Add(1) == 1:
			time.Sleep(300 * time.Millisecond) // so that the deploy waits for the second load
			wrapped := &versionedCode{code}
			checked, code = weak.Make(wrapped), wrapped
		default:
			runtime.GC()
			isCheckedCodeFreed <- checked.Value() == nil
		}
		return code, err
	}})
	require.NoError(t, c.deploy(node, "plain2"))
	require.True(t, <-isCheckedCodeFreed)
}

// versionedCode stands for a compressed bundle.
type versionedCode struct{ catalog.Code }

func (versionedCode) GetMinClusterVersion() clusterversion.Version { return clusterversion.Versioned }

func TestBundleWaitsForItsClusterVersion(t *testing.T) {
	c := newCluster(t)
	c.store.SetClusterVersion(clusterversion.Initial)
	node := catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		code, err := loadBundle(bundle)
		return versionedCode{code}, err
	}})
	require.ErrorContains(t, c.deploy(node, "plain"), "finish the upgrade")
	c.store.SetClusterVersion(clusterversion.Versioned)
	require.NoError(t, c.deploy(node, "plain"))
}

// retainingCode is reachable as long as a program that was bound to it is, like a TypeScript bundle.
type retainingCode struct{ catalog.Code }

type retainingProgram struct {
	function.Program
	code *retainingCode
}

func (c *retainingCode) Bind(tables *schema.Schema) (function.Program, error) {
	bound, err := c.Code.Bind(tables)
	return retainingProgram{bound, c}, err
}

// startNodeWithMemoryLimit starts a node that fails to load a bundle while two others are reachable.
func (c *cluster) startNodeWithMemoryLimit() *catalogtest.Node {
	var mutex sync.Mutex
	codes := map[weak.Pointer[retainingCode]]string{}
	return catalogtest.Start(c, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		mutex.Lock()
		defer mutex.Unlock()
		for deadline := time.Now().Add(catalogtest.Timeout / 2); ; time.Sleep(10 * time.Millisecond) {
			runtime.GC()
			maps.DeleteFunc(codes, func(code weak.Pointer[retainingCode], name string) bool {
				return name == string(bundle) || code.Value() == nil
			})
			if len(codes) < 2 {
				break
			}
			if time.Now().After(deadline) {
				return nil, fmt.Errorf("no memory beside the bundles %q", slices.Sorted(maps.Values(codes)))
			}
		}
		code, err := loadBundle(bundle)
		retaining := &retainingCode{code}
		codes[weak.Make(retaining)] = string(bundle)
		return retaining, err
	}})
}

func TestReplacedBundlesAreFreedBeforeTheNextLoad(t *testing.T) {
	c := newCluster(t)
	deployer, other := c.startNodeWithMemoryLimit(), c.startNodeWithMemoryLimit()
	for index := range 4 {
		name := []string{"plain", "plain2"}[index%2]
		require.NoError(t, c.deploy(deployer, fmt.Sprint(name, " ", index)))
		for _, node := range []*catalogtest.Node{deployer, other} {
			require.Equal(t, `"`+name+`"`, node.MustCall(t, "items:version", ""))
		}
	}
}

func TestReplacedBundleIsFreedWithoutAnotherLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, store: kvtest.NewStore(host.NewSystem())}
		var codes sync.Map // the last weak.Pointer[retainingCode] of each bundle
		node := catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
			code, err := loadBundle(bundle)
			retaining := &retainingCode{code}
			codes.Store(string(bundle), weak.Make(retaining))
			return retaining, err
		}})
		isLoaded := func(bundle string) bool {
			runtime.GC()
			code, _ := codes.Load(bundle)
			return code.(weak.Pointer[retainingCode]).Value() != nil
		}
		for _, bundle := range []string{"plain", "plain2"} {
			require.NoError(t, c.deploy(node, bundle))
			require.Equal(t, `"`+bundle+`"`, node.MustCall(t, "items:version", ""))
		}
		time.Sleep(20 * time.Second)
		require.True(t, isLoaded("plain"), "a mutation may still run under the previous version")
		time.Sleep(20 * time.Second)
		require.False(t, isLoaded("plain"))
		require.True(t, isLoaded("plain2"))
	})
}

// deployBesideFullNode deploys "plain2" on another node, and returns one that has "plain" and the memory for one bundle only.
func deployBesideFullNode(t *testing.T) *catalogtest.Node {
	c := &cluster{T: t, store: kvtest.NewStore(host.NewSystem())}
	var previous atomic.Pointer[weak.Pointer[retainingCode]]
	partial := &retainingCode{emptyCode{}}
	load := func(bundle []byte) (catalog.Code, error) {
		runtime.GC()
		if pointer := previous.Load(); pointer != nil && pointer.Value() != nil {
			return partial, errors.New("no memory beside the previous bundle")
		}
		code, err := loadBundle(bundle)
		retaining := &retainingCode{code}
		previous.Store(new(weak.Make(retaining)))
		return retaining, err
	}
	deployer, node := c.startNode(), catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: load,
		CompleteBundle: func(loaded catalog.Code, bundle []byte) (catalog.Code, error) {
			assert.Same(t, partial, loaded)
			return load(bundle)
		}})
	require.NoError(t, c.deploy(deployer, "plain"))
	require.Equal(t, `"plain"`, node.MustCall(t, "items:version", ""))
	require.NoError(t, c.deploy(deployer, "plain2"))
	return node
}

// emptyCode is a bundle of which no module has loaded.
type emptyCode struct{ catalog.Code }

func (emptyCode) Bind(*schema.Schema) (function.Program, error) { return emptyCode{}, nil }

func (emptyCode) FindFunction(name string) (function.Function, error) {
	return nil, function.NewNotFoundError(name)
}

func TestBundleThatFailedBesideThePreviousOneLoadsOnceThatIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := deployBesideFullNode(t)
		_, _ = node.Call("items:version", "") // starts the first load
		time.Sleep(5 * time.Second)
		require.Equal(t, `"plain2"`, node.MustCall(t, "items:version", ""))
	})
}

func TestKnownIssueServerWithoutMemoryForTwoBundlesRefusesCallsAfterADeploy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, violation := deployBesideFullNode(t).Call("items:version", "")
		knownissue.ExpectFailure(t, violation)
		require.ErrorContains(t, violation, "does not load on this server")
	})
}

// storeWithDeletedVersion finds no immutable key under deletedVersion, like a replica that has applied their deletion.
type storeWithDeletedVersion struct {
	kv.Store
	deletedVersion atomic.Uint64
}

func (s *storeWithDeletedVersion) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if at.CatalogVersion == s.deletedVersion.Load() && ranges[0].IsImmutable {
		return make([]kv.ReadResult, len(ranges)), nil
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestCallsUnderAReplacedVersionKeepTheirCode(t *testing.T) {
	c := newCluster(t)
	store := &storeWithDeletedVersion{Store: c.store}
	deployer, node := c.startLoadedNode(0), catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
	_, at, err := node.Find("items:version")
	require.NoError(t, err)
	held, err := node.GetProgram(at)
	require.NoError(t, err)
	for _, bundle := range []string{"plain2", "plain2 padding"} {
		require.NoError(t, c.deploy(deployer, bundle))
		require.Equal(t, `"plain2"`, node.MustCall(t, "items:version", ""))
	}
	store.deletedVersion.Store(at.CatalogVersion)
	_, err = node.GetProgram(at)
	require.ErrorIs(t, err, kv.ErrSnapshotTooOld)
	store.deletedVersion.Store(0)
	reloaded, err := node.GetProgram(at)
	require.NoError(t, err)
	for _, program := range []function.Program{held, reloaded} {
		callee, err := program.FindFunction("items:version")
		require.NoError(t, err)
		require.NoError(t, node.Cache.View(at, catalogtest.Timeout, func(snapshot function.Snapshot) error {
			outcome, err := callee.Run(&function.Call{Arguments: []byte("{}"), Snapshot: snapshot})
			require.Equal(t, `"plain"`, string(outcome.Value))
			return err
		}))
	}
}
