package job_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

// lateStore refuses each transaction that writes a row, as if a row that it read had just expired.
type lateStore struct{ kv.Store }

func (s lateStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if slices.ContainsFunc(transaction.Writes, func(write kv.Pair) bool { return write.Key[0] == kv.TablePrefix }) {
		done(kv.CommitResult{}, kv.ErrTooLate)
		return
	}
	s.Store.StartCommit(transaction, timeout, done)
}

func TestAttemptOfAJobThatIsAlwaysLateFails(t *testing.T) {
	c := newCluster(t)
	c.schedule(`{"name":"late"}`)
	c.newIdleRunner(c.store)
	c.startRunnerOn(lateStore{c.store}, time.Hour)
	var failure string
	require.Eventually(t, func() bool {
		listed, _ := c.listJobs(job.Filter{})
		if index := slices.IndexFunc(listed, func(listed *jobstore.Job) bool { return listed.Failure != nil }); index >= 0 {
			failure = listed[index].Failure.Message
		}
		return failure != ""
	}, 2*time.Minute, 100*time.Millisecond)
	require.Contains(t, failure, "before it could commit")
}
