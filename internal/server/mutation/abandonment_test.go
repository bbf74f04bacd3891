package mutation

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cpuclock"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// idleMonitor is the watchdog.CPUMonitor of a process in which no goroutine computes.
type idleMonitor struct{}

func (idleMonitor) TakeLap(*cpuclock.Stopwatch) time.Duration { return 100 * time.Millisecond }
func (idleMonitor) IsIdle() bool                              { return true }

func TestBlockedGoMutationGetsAFinalErrorAndStopsNoOtherCall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const callerCount = 4
		var blockedCount atomic.Int64
		unblocked := make(chan struct{})
		f.Executor.catalog, f.cpuMonitor = functiontest.NativeCatalog{Catalog: &f.catalog}, idleMonitor{}
		f.catalog.SetProgram(0, functiontest.Program{"stuck": newMutation(func(value string) (string, string) {
			if value == "block" {
				blockedCount.Add(1)
				<-unblocked
			}
			return "written", "true"
		})})
		f.writeValue("a", "block")
		time.Sleep(time.Second)
		func() {
			defer close(unblocked)
			for range callerCount {
				request := newRequest("stuck", "a")
				request.Flow = &batch.Flow{}
				for range maxAbandonedRunCount {
					f.requireFailure(t, request, errorcode.Unavailable)
				}
				f.requireFailure(t, request, errorcode.FunctionTimeout)
				f.requireValue(t, newRequest("stuck", "b"), "true")
			}
		}()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, f.getClass("stuck").abandoned.failures)
		require.EqualValues(t, callerCount*maxAbandonedRunCount, blockedCount.Load())
		stored, err := kv.ReadValue(f.store, f.store.GetNewestStamp(), []byte("a"), testTimeout)
		require.NoError(t, err)
		require.Equal(t, "block", string(stored), "no late run has committed")
	})
}
