package typescript

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
)

// stalledSnapshot lets no read finish until all runs are waiting, as in an outage.
type stalledSnapshot struct {
	function.Snapshot
	waiting *sync.WaitGroup
}

func (s stalledSnapshot) Prefetch([][]byte) error { return nil }

func (s stalledSnapshot) Get([]byte) ([]byte, error) {
	s.waiting.Done()
	s.waiting.Wait()
	return nil, nil
}

func runStalledQueries(t *testing.T, get *boundFunction, runCount int) {
	var waiting, running sync.WaitGroup
	waiting.Add(runCount)
	for range runCount {
		running.Go(func() {
			if _, err := get.Run(&function.Call{Arguments: []byte("{}"), Snapshot: stalledSnapshot{waiting: &waiting}}); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
}

func TestSurplusVMsServeLaterRunsAndAreClosedOnceUnused(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const runCount = 8
	app := newTestApp(t, `export const get = query({ args: {}, handler: ({ db }) => db.get("loads", "a") });`)
	get := app.findFunction("app:get").(*boundFunction)
	pool := get.instances
	pool.limitBytes, pool.isCheckPending = 0, true // the test makes the checks
	pool.idleBytes.Store(1 << 40)                  // so that no VM stays for the processor
	runStalledQueries(t, get, runCount)
	first := slices.Clone(pool.surplus)
	require.Len(t, first, runCount)
	pool.closeUnused()
	runStalledQueries(t, get, runCount/2)
	require.Equal(t, listAddresses(first), listAddresses(pool.surplus))
	pool.closeUnused()
	require.Equal(t, listAddresses(first[runCount/2:]), listAddresses(pool.surplus))
	pool.closeUnused()
	require.Empty(t, pool.surplus)
}

func TestVMsOfStalledRunsAreClosedBeyondTheIdleLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const runCount, limitBytes = 20, 8 << 20
	app := newTestApp(t, `export const get = query({ args: {}, handler: async ({ db }) => [await db.get("loads", "a"), "x".repeat(1 << 20).length] });`)
	get := app.findFunction("app:get").(*boundFunction)
	pool := get.instances
	pool.limitBytes = limitBytes
	// Under the race detector, sync.Pool drops a random quarter of its items, so an attempt can leave none.
	for attemptCount, idleCount := 0, 0; idleCount == 0; attemptCount++ {
		require.Less(t, attemptCount, 20, "no VM stayed idle")
		runStalledQueries(t, get, runCount)
		require.Eventually(t, func() bool {
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			return len(pool.surplus) == 0
		}, 10*time.Second, 10*time.Millisecond)
		require.Positive(t, pool.idleBytes.Load(), "every VM was closed")
		pool.mutex.Lock()
		idleCount, pool.shared = len(pool.shared), nil
		pool.mutex.Unlock()
		for pool.idle.Get() != nil { // drops them, as a collection does
			idleCount++
		}
		require.Less(t, idleCount, limitBytes>>20)
		require.Eventually(t, func() bool { runtime.GC(); return pool.idleBytes.Load() == 0 }, 10*time.Second, 10*time.Millisecond)
	}
}

func TestCollectionsLeaveAModuleItsVMs(t *testing.T) {
	app := newTestApp(t, `export const get = query({ args: {}, handler: ({ db }) => db.get("loads", "a") });`)
	get := app.findFunction("app:get").(*boundFunction)
	runStalledQueries(t, get, maxSharedCount)
	first := slices.Clone(get.instances.shared)
	require.Len(t, first, maxSharedCount)
	runtime.GC()
	runtime.GC()
	runStalledQueries(t, get, maxSharedCount)
	require.Equal(t, listAddresses(first), listAddresses(get.instances.shared))
}

func listAddresses(instances []*instance) (addresses []string) {
	for _, listed := range instances {
		addresses = append(addresses, fmt.Sprintf("%p", listed))
	}
	slices.Sort(addresses)
	return addresses
}
