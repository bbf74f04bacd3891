package job_test

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/tools/localcluster"
)

type counter struct {
	ID       int `json:"id"`
	JobCount int `json:"jobCount"`
}

// newCounterApp has one row. "counter:add" writes it, takes 50 ms for each job that it adds, and returns the total.
func newCounterApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	counters := readset.NewTable[counter](app, "counters", "id")
	readset.Mutation(app, "counter:add", func(ctx *readset.MutationContext, row counter) (int, error) {
		stored, err := counters.Get(ctx, row.ID)
		if err != nil {
			return 0, err
		}
		time.Sleep(time.Duration(row.JobCount) * 50 * time.Millisecond)
		if stored != nil {
			row.JobCount += stored.JobCount
		}
		return row.JobCount, counters.Put(ctx, &row)
	})
	readset.Mutation(app, "counter:schedule", func(ctx *readset.MutationContext, burst counter) (bool, error) {
		for range burst.JobCount {
			if _, err := ctx.RunAfter(0, "counter:add", counter{JobCount: 1}); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return app
}

// The bound counts commits, and so does not depend on the speed of the machine.
func TestWriteDoesNotWaitForAllSlowJobsOfItsRow(t *testing.T) {
	const jobCount, maxPrecedingCount = 30, 5
	storage, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir(), StorageNodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, storage.Stop()) })
	store, err := storage.NewClient(nil)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	node := catalogtest.StartApp(t, store, newCounterApp())
	node.MustCall(t, "counter:schedule", fmt.Sprintf(`{"id":0,"jobCount":%d}`, jobCount))

	runner := job.NewRunner(job.Config{Pool: newPool(t, store), Store: store, Transactor: node.Transactor, Catalog: node, Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { runner.Run(ctx) })

	for startCount := 0; startCount < jobCount; {
		endCount, err := strconv.Atoi(node.MustCall(t, "counter:add", `{"id":0,"jobCount":0}`))
		require.NoError(t, err)
		require.LessOrEqual(t, endCount-startCount, maxPrecedingCount, "jobs that one write waited for")
		startCount = endCount
	}
}
