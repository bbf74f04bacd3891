package job_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

// lossyStore loses the outcome of the first commit that writes to span, after it has called onLoss.
type lossyStore struct {
	kv.Store
	span    kv.Span
	onLoss  func()
	hasLost atomic.Bool
}

func (s *lossyStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	s.Store.StartCommit(transaction, timeout, func(result kv.CommitResult, err error) {
		if err == nil && len(transaction.Writes) > 0 && s.span.Contains(transaction.Writes[0].Key) && !s.hasLost.Swap(true) {
			s.onLoss()
			result, err = kv.CommitResult{}, kv.ErrOutcomeUnknown
		}
		done(result, err)
	})
}

// newIdleRunner returns a runner that runs no job until it is started.
func (c *cluster) newIdleRunner(store kv.Store) *job.Runner {
	node := c.startNode(store)
	c.runner = job.NewRunner(job.Config{Pool: newPool(c.T, store), Store: store, Transactor: node.Transactor, Catalog: node, Logger: slog.New(slog.DiscardHandler)})
	return c.runner
}

func (c *cluster) scheduleInAnHour() string {
	return strings.Trim(c.schedule(`{"name":"later","delayMillis":3600000}`), `"`)
}

func TestCancelWithALostOutcomeSucceeds(t *testing.T) {
	c := newCluster(t)
	store := &lossyStore{Store: c.store, span: jobstore.QueueSpan, onLoss: func() {}}
	require.NoError(t, c.newIdleRunner(store).CancelJob(c.scheduleInAnHour()))
	require.True(t, store.hasLost.Load())
}

func TestJobCommandsAreRefusedDuringARestore(t *testing.T) {
	c := newCluster(t)
	runner, id := c.newIdleRunner(c.store), c.scheduleInAnHour()
	version := c.store.GetNewestStamp().CatalogVersion
	require.NoError(t, c.store.ActivateCatalog(version, version|kv.RestoringFlag, 0, catalogtest.Timeout))
	for _, err := range []error{runner.CancelJob(id), runner.RetryJob(id), runner.VisitJobs(job.Filter{}, func(*jobstore.Job) bool { return true })} {
		require.ErrorContains(t, err, "unfinished restore")
	}
}

func TestUndecodableJobHidesNoOther(t *testing.T) {
	c := newCluster(t)
	c.newIdleRunner(c.store)
	ids := []string{c.scheduleInAnHour(), c.scheduleInAnHour()}
	first := c.waitForJobs(jobstore.Pending, 2)[0]
	c.store.Write(kv.Pair{Key: jobstore.ListWrites(nil, first)[0].Key, Value: []byte{0xff}})
	jobs := c.waitForJobs(jobstore.Pending, 2)
	require.ElementsMatch(t, ids, []string{jobs[0].ID.String(), jobs[1].ID.String()})
	require.ErrorContains(t, jobs[0].Failure, "undecodable")
}

// doubtingStore has a lock in doubt on the first pending job.
type doubtingStore struct{ kv.Store }

func (s doubtingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	results, err := s.Store.Read(at, ranges, timeout)
	for index, result := range results {
		if !jobstore.QueueSpan.Contains(ranges[index].Span.Start) || len(result.Pairs) == 0 {
			continue
		}
		if !ranges[index].IgnoresLocks {
			return nil, kv.ErrUnavailable
		}
		results[index].LockedKeys, results[index].Pairs = [][]byte{result.Pairs[0].Key}, result.Pairs[1:]
	}
	return results, err
}

func TestSalvageListsTheJobsBesideOneInDoubt(t *testing.T) {
	c := newCluster(t)
	doubtfulID := c.scheduleInAnHour()
	laterID := strings.Trim(c.schedule(`{"name":"later","delayMillis":7200000}`), `"`)
	c.newIdleRunner(doubtingStore{c.store})
	_, err := c.listJobs(job.Filter{})
	require.ErrorIs(t, err, kv.ErrUnavailable)
	jobs, err := c.listJobs(job.Filter{IsSalvage: true})
	require.NoError(t, err)
	states := map[string]jobstore.State{}
	for _, listed := range jobs {
		states[listed.ID.String()] = listed.State
	}
	require.Equal(t, map[string]jobstore.State{doubtfulID: job.InDoubt, laterID: jobstore.Pending}, states)
}
