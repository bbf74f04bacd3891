package job

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// expiringStore refuses the rows of the job with the argument "late" as too late, and records the commit of that job's failure.
type expiringStore struct {
	kv.Store
	hasFailure *atomic.Bool
}

func (s expiringStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return bytes.HasPrefix(write.Key, []byte("late")) }) {
		done(kv.CommitResult{}, kv.ErrTooLate)
		return
	}
	if slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return bytes.Contains(write.Value, []byte("before it could commit")) }) {
		s.hasFailure.Store(true)
	}
	s.Store.StartCommit(transaction, timeout, done)
}

// The timeout of one transaction holds too few of these runs to show that the job is always late.
func TestLateRunsOfASlowJobAddUpAcrossItsTransactions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.app.Body = func(call *function.Call) (function.Outcome, error) {
			time.Sleep(3 * time.Second)
			return insertRow(call)
		}
		var hasFailure atomic.Bool
		f.startRunner(expiringStore{f.store, &hasFailure})
		f.store.Write(newJobWrite("late"))
		time.Sleep(3 * time.Minute)
		require.True(f, hasFailure.Load())
	})
}
