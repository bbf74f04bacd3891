package job

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// slowReadStore delays the reads of rows, so that all admitted runs start before the first computes.
type slowReadStore struct{ kv.Store }

func (s slowReadStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if ranges[0].Span.Start[0] == 'x' {
		time.Sleep(10 * time.Millisecond)
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestJobDoesNotComputeAtASnapshotThatCannotCommit(t *testing.T) {
	const busyTime = storageTimeout + kv.MaxSnapshotAge + 5*time.Second // the second transaction has a longer timeout
	runFixture(t, func(f *fixture) {
		var oldRunCount atomic.Int64
		endTime := time.Now().Add(busyTime)
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			if time.Since(time.UnixMicro(int64(call.Snapshot.GetClock().Timestamp))) >= kv.MaxSnapshotAge {
				oldRunCount.Add(1)
			}
			if string(call.Arguments) == `"slow"` {
				time.Sleep(time.Until(endTime))
			}
			return insertRow(call)
		}
		f.startRunner(f.store)
		for index := range processorCount {
			f.store.Write(newNamedJobWrite(fmt.Sprint("slow", index), "slow"))
		}
		time.Sleep(time.Second)
		f.store.Write(newJobWrite("a"))
		time.Sleep(busyTime - 2*time.Second)
		require.Zero(f, f.countRows("a"))
		time.Sleep(2 * time.Second)
		require.Equal(f, 1, f.countRows("a"))
		require.Zero(f, oldRunCount.Load())
	})
}

// Each case needs the processors for several times as long as a snapshot or a lease lasts.
func TestBacklogOfSlowJobsRunsAtRecentSnapshots(t *testing.T) {
	const jobCount, runTime, snapshotRetention = 2 * maxConcurrentCount, 3 * time.Second, 20 * time.Second
	for name, test := range map[string]struct {
		prefix        string
		functionCount int
		wasFast       bool
	}{
		"they only write":       {"x", 1, false},
		"they read":             {"xRead", 1, false},
		"of many functions":     {"x", 32, false},
		"the function was fast": {"x", 1, true},
		"it was fast and reads": {"xRead", 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var runCount atomic.Int64
				f.app.Body = func(call *function.Call) (function.Outcome, error) {
					outcome, err := insertRow(call)
					if err == nil && string(call.Arguments) != `"fast"` {
						runCount.Add(1)
						time.Sleep(runTime)
					}
					return outcome, err
				}
				f.startRunner(interceptedStore{slowReadStore{f.store}, func(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
					if time.Since(time.UnixMicro(int64(transaction.Snapshot.Timestamp))) > snapshotRetention {
						return kv.CommitResult{}, kv.ErrSnapshotTooOld
					}
					return f.store.Commit(transaction, timeout)
				}})
				if test.wasFast {
					f.store.Write(newNamedJobWrite("function0", "fast"))
					time.Sleep(time.Second)
				}
				for index := range jobCount {
					f.store.Write(newNamedJobWrite(fmt.Sprint("function", index%test.functionCount), test.prefix))
				}
				time.Sleep(jobCount * runTime / (processorCount / 2) * 5 / 4)
				require.Equal(f, jobCount, f.countRows("x"))
				require.LessOrEqual(f, int(runCount.Load()), jobCount*9/8)
			})
		})
	}
}

func TestBacklogOfSlowJobsLeavesSlotsToOtherFunctions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			if string(call.Arguments) == `"slow"` {
				time.Sleep(time.Second)
			}
			return insertRow(call)
		}
		f.startRunner(f.store)
		for range 4 * maxConcurrentCount {
			f.store.Write(newJobWrite("slow"))
		}
		time.Sleep(2500 * time.Millisecond)
		f.store.Write(newNamedJobWrite("other", "fast"))
		time.Sleep(10 * time.Millisecond)
		require.Equal(f, 1, f.countRows("fast"))
	})
}

func TestCanceledBacklogDelaysNoLaterJob(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			time.Sleep(300 * time.Millisecond)
			return insertRow(call)
		}
		f.startRunner(f.store)
		var cancellations []kv.Pair
		for range 2000 {
			write := newJobWrite("canceled")
			f.store.Write(write)
			cancellations = append(cancellations, kv.Pair{Key: write.Key})
		}
		time.Sleep(time.Second)
		f.store.Write(cancellations...)
		f.store.Write(newJobWrite("later"))
		time.Sleep(5 * time.Second)
		require.Equal(f, 1, f.countRows("later"))
	})
}

func TestLongBacklogKeepsABoundedNumberOfKeys(t *testing.T) {
	const jobCount = 2 * maxBacklogKeyCount
	for name, isCanceled := range map[string]bool{"they run": false, "most are canceled": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var isSlow atomic.Bool
				isSlow.Store(true)
				f.app.Body = func(call *function.Call) (function.Outcome, error) {
					if isSlow.Load() && string(call.Arguments) != `"other"` {
						time.Sleep(time.Second)
					}
					return insertRow(call)
				}
				var writes []kv.Pair
				for range jobCount {
					time.Sleep(time.Millisecond) // orders the keys
					writes = append(writes, newJobWrite("waiting"))
				}
				time.Sleep(time.Millisecond)
				f.store.Write(append(writes, newJobWrite("last"), newNamedJobWrite("other", "other"))...)
				f.startRunner(f.store)
				time.Sleep(5 * time.Second)
				require.Equal(f, 1, f.countRows("other"))
				require.Zero(f, f.countRows("last"))
				f.runner.mutex.Lock()
				claimCount := len(f.runner.claims)
				f.runner.mutex.Unlock()
				require.LessOrEqual(f, claimCount, maxBacklogKeyCount+pageSize+maxConcurrentCount)
				if isCanceled {
					for index := range writes {
						writes[index].Value = nil
					}
					f.store.Write(writes...)
				}
				isSlow.Store(false)
				time.Sleep(time.Minute)
				require.Equal(f, 1, f.countRows("last"))
				if !isCanceled {
					require.Equal(f, jobCount, f.countRows("waiting"))
				}
			})
		})
	}
}
