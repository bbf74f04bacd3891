package typescript

import (
	"runtime"
	"runtime/debug"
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

func TestVMsOfStalledRunsAreClosedBeyondTheIdleLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const runCount, limitBytes = 20, 8 << 20
	app := newTestApp(t, `export const get = query({ args: {}, handler: async ({ db }) => [await db.get("loads", "a"), "x".repeat(1 << 20).length] });`)
	get := app.findFunction("app:get").(*boundFunction)
	pool := get.instances
	pool.limitBytes = limitBytes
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
	// idleCount has no lower bound: under the race detector, sync.Pool drops a random quarter of its items.
	require.Positive(t, pool.idleBytes.Load(), "every VM was closed")
	idleCount := 0
	for pool.idle.Get() != nil { // drops them, as a collection does
		idleCount++
	}
	require.Less(t, idleCount, limitBytes>>20)
	require.Eventually(t, func() bool { runtime.GC(); return pool.idleBytes.Load() == 0 }, 10*time.Second, 10*time.Millisecond)
}

func TestReleasedVMIsReused(t *testing.T) {
	app := newTestApp(t, `export const get = query({ args: {}, handler: async () => 1 });`)
	get := app.findFunction("app:get").(*boundFunction)
	for range 100 { // sync.Pool may drop any one item
		_, err := get.Run(&function.Call{Arguments: []byte("{}"), Snapshot: stalledSnapshot{}})
		require.NoError(t, err)
		if get.instances.take() != nil {
			return
		}
	}
	t.Fatal("no run left an idle VM")
}
