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
	// Under the race detector, sync.Pool drops a random quarter of its items, so an attempt can leave none.
	for attemptCount, idleCount := 0, 0; idleCount == 0; attemptCount++ {
		require.Less(t, attemptCount, 20, "no VM stayed idle")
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
		require.Positive(t, pool.idleBytes.Load(), "every VM was closed")
		for pool.idle.Get() != nil { // drops them, as a collection does
			idleCount++
		}
		require.Less(t, idleCount, limitBytes>>20)
		require.Eventually(t, func() bool { runtime.GC(); return pool.idleBytes.Load() == 0 }, 10*time.Second, 10*time.Millisecond)
	}
}
