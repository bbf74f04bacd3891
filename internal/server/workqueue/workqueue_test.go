package workqueue

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
)

type jobFunc func(*Worker)

func (f jobFunc) RunJob(w *Worker) { f(w) }

// jobStart records when and where a job began.
type jobStart struct {
	index  int
	worker *Worker
	time   time.Duration
}

// runJobs adds jobCount jobs at once, and returns their starts in order.
func runJobs(t *testing.T, maxActiveCount, jobCount int, run func(index int, w *Worker)) (starts []jobStart) {
	synctest.Test(t, func(t *testing.T) {
		h := host.NewSystem()
		var mutex sync.Mutex
		var remaining sync.WaitGroup
		jobs := make([]Job, jobCount)
		for index := range jobs {
			remaining.Add(1)
			jobs[index] = jobFunc(func(w *Worker) {
				defer remaining.Done()
				mutex.Lock()
				starts = append(starts, jobStart{index, w, h.Now()})
				mutex.Unlock()
				run(index, w)
			})
		}
		queue := New(h, maxActiveCount)
		queue.Add(jobs...)
		remaining.Wait()
		synctest.Wait()
		require.Empty(t, queue.active)
		require.Nil(t, queue.timer)
	})
	require.Len(t, starts, jobCount)
	return starts
}

func TestShortJobsRunInOrderOnOneWorker(t *testing.T) {
	starts := runJobs(t, 8, 100, func(int, *Worker) { time.Sleep(checkInterval / 200) })
	for index, start := range starts {
		require.Equal(t, index, start.index)
		require.Same(t, starts[0].worker, start.worker)
	}
}

func TestBacklogStartsWorkersUpToTheLimit(t *testing.T) {
	workers := map[*Worker]bool{}
	for _, start := range runJobs(t, 6, 1000, func(int, *Worker) { time.Sleep(checkInterval / 10) }) {
		workers[start.worker] = true
	}
	require.Len(t, workers, 6)
}

func TestReleasedWorkerDelaysNoJob(t *testing.T) {
	starts := runJobs(t, 1, 100, func(_ int, w *Worker) {
		w.Release()
		time.Sleep(time.Hour)
	})
	require.Zero(t, starts[len(starts)-1].time)
}

func TestStuckWorkerIsReplaced(t *testing.T) {
	starts := runJobs(t, 1, 100, func(index int, _ *Worker) {
		if index == 0 {
			time.Sleep(time.Hour)
		}
	})
	require.LessOrEqual(t, starts[len(starts)-1].time, 2*checkInterval)
}
