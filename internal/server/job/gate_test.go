package job

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGateAdmitsTheEarliestKeyFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{freeCount: 1}
		holder := g.newPass(t.Context(), []byte{9}, time.Minute)
		require.NoError(t, holder.acquire())
		var order []byte
		var jobs sync.WaitGroup
		for _, key := range []byte{2, 3, 1} {
			jobs.Go(func() {
				waiter := g.newPass(t.Context(), []byte{key}, time.Minute)
				assert.NoError(t, waiter.acquire())
				order = append(order, key)
				waiter.release()
			})
			synctest.Wait()
		}
		require.Empty(t, order)
		require.NoError(t, holder.read(func() error { jobs.Wait(); return nil }), "a job that reads lets the others in")
		require.Equal(t, []byte{1, 2, 3}, order)
	})
}

func TestExpiredPassLeavesTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{freeCount: 1}
		stuck := g.newPass(t.Context(), nil, time.Minute)
		require.NoError(t, stuck.acquire())
		require.ErrorIs(t, g.newPass(t.Context(), nil, time.Second).acquire(), context.DeadlineExceeded)
		require.NoError(t, g.newPass(t.Context(), nil, time.Hour).acquire())
		require.ErrorIs(t, stuck.read(func() error { return nil }), context.DeadlineExceeded)
		require.Zero(t, g.freeCount)
	})
}

func TestGateKeepsItsCountWhilePassesExpire(t *testing.T) {
	const slotCount = 3
	g := &gate{freeCount: slotCount}
	var admittedCount atomic.Int64
	var jobs sync.WaitGroup
	for index := range 32 {
		jobs.Go(func() {
			for iteration := range 200 {
				p := g.newPass(t.Context(), []byte{byte(index)}, time.Duration(index*iteration)*time.Microsecond)
				if p.acquire() == nil {
					admittedCount.Add(1)
					runtime.Gosched()
					_ = p.read(func() error { return nil })
				}
				p.release()
				p.close()
			}
		})
	}
	jobs.Wait()
	require.Positive(t, admittedCount.Load())
	g.mutex.Lock()
	defer g.mutex.Unlock()
	require.Equal(t, slotCount, g.freeCount)
	require.Empty(t, g.waiters)
}
