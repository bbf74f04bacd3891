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
					if string(call.Arguments) != `"fast"` {
						runCount.Add(1)
						time.Sleep(runTime)
					}
					return outcome, err
				}
				f.startRunner(interceptedStore{f.store, func(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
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
