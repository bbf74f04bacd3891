package scheduler

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
)

// countingHost counts the readings of its clock.
type countingHost struct {
	host.Host
	nowCount atomic.Int64
}

func (h *countingHost) Now() time.Duration {
	h.nowCount.Add(1)
	return h.Host.Now()
}

// Each addition to the pool waits for its mutex, behind all workers.
func TestJoinsAddTheirJobsToThePoolInChunks(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const chunkCount, stampDelay = 4, 10 * time.Millisecond
		clock := &countingHost{Host: f.host}
		pool := batch.NewPool(clock, 2, func() {})
		pool.Close() // it now reads its clock once for each addition, and runs nothing
		f.pool = pool
		f.store.stampDelay.Store(int64(stampDelay))
		clock.nowCount.Store(0)
		// The first subscription gets a stamp of its own, and the others share the next.
		for index := range 1 + chunkCount*joinChunkSize {
			f.subscribe(newResumedRequest("get", strconv.Itoa(index)))
		}
		sleepFor(2 * stampDelay)
		require.Len(t, f.queriesByKey, 1+chunkCount*joinChunkSize)
		require.EqualValues(t, 1+chunkCount, clock.nowCount.Load())
	})
}
