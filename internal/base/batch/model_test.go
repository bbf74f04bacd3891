package batch

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// maxFlushWait is one period of checkWorkers, the same before a backlog flushes, and the delays of the simulated tasks.
const maxFlushWait = 2*LongJobTime + time.Millisecond

// model runs random jobs, and recomputes the counts of the pool from its workers every millisecond.
type model struct {
	t               *testing.T
	host            host.Host
	pool            *Pool
	routes          []Route
	causes, callers [4]Flow
	address         Flow
	// isSerial means that no task runs between the pool's choice of a job and its start.
	isSerial bool

	mutex         sync.Mutex
	random        *rand.Rand
	jobs          []*modelJob
	endedCount    int
	lastStarts    map[Route]int   // the number of each route's last job
	unflushedEnds []time.Duration // of the jobs that have ended since the last flush
}

type modelJob struct {
	*model
	number, runCount int
	route            Route
}

func (m *model) drawInt(limit int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.IntN(limit)
}

// sleepRandomly mostly takes microseconds, sometimes about LongJobTime, and rarely longer than a permit lasts.
func (m *model) sleepRandomly() {
	limit := 300 * time.Microsecond
	if choice := m.drawInt(100); choice < 1 {
		limit = 600 * time.Millisecond
	} else if choice < 15 {
		limit = 4 * LongJobTime
	}
	host.Sleep(m.host, time.Duration(m.drawInt(int(limit))))
}

func (m *model) addJob() {
	job := &modelJob{model: m, route: m.routes[m.drawInt(len(m.routes))]}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobs = append(m.jobs, job)
	job.number = len(m.jobs)
	m.pool.AddTo(job.route, job)
}

func (j *modelJob) RunJob(w *Worker) {
	j.mutex.Lock()
	if j.runCount++; j.isSerial {
		assert.Greater(j.t, j.number, j.lastStarts[j.route], "the jobs of a route start in order")
		j.lastStarts[j.route] = j.number
	}
	j.mutex.Unlock()
	for range j.drawInt(4) {
		switch choice := j.drawInt(10); {
		case choice < 4:
			j.sleepRandomly()
		case choice < 7:
			w.RunBlocking(j.sleepRandomly)
		case choice < 8:
			j.addJob()
		default:
			for range 1 + 100*j.drawInt(2) {
				permit, isSuccess := w.AcquirePermit(), j.drawInt(4) > 0
				j.host.AfterFunc(time.Duration(j.drawInt(300))*time.Millisecond, func() { permit.Release(isSuccess) })
			}
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.endedCount++
	j.unflushedEnds = append(j.unflushedEnds, j.host.Now())
}

func (m *model) flush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.unflushedEnds) > 0 {
		assert.Less(m.t, m.host.Now()-m.unflushedEnds[0], maxFlushWait)
	}
	m.unflushedEnds = nil
}

func (m *model) checkInvariants() {
	t, p := m.t, m.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var counts [stateCount]int
	runningCounts, longCounts, hasFreeWorker := map[*Flow]int32{}, map[*Flow]int32{}, false
	for _, w := range p.busy {
		counts[w.state]++
		hasFreeWorker = hasFreeWorker || w.leaf == nil
		for flow := range w.listFlows {
			if w.state != blocked {
				runningCounts[flow]++
			}
			if w.state == runningLong {
				longCounts[flow]++
			}
		}
	}
	assert.Equal(t, counts, p.counts)
	assert.LessOrEqual(t, counts[running], p.processorCount+1)
	assert.LessOrEqual(t, len(p.idle), maxIdleCount)
	for index := range m.causes {
		for _, flow := range []*Flow{&m.causes[index], &m.callers[index], &m.address} {
			assert.Equal(t, [2]int32{runningCounts[flow], longCounts[flow]}, [2]int32{flow.runningCount, flow.longCount})
			for _, q := range flow.queues {
				assert.Positive(t, q.queuedCount+q.activeCount, "a node without jobs was not deleted")
				assert.True(t, q.next == nil || q.queuedCount > 0, "a node without waiting jobs is in a ring")
				if q.jobs.GetLength() > 0 && q.next == nil && (!q.class.IsNewWork() || !q.hasContinuation()) {
					assert.Positive(t, flow.runningCount, "no job will return a capped leaf to its ring")
				}
			}
		}
	}
	if p.root.queuedCount > 0 {
		assert.True(t, p.isCheckPending || hasFreeWorker, "jobs wait without a wake-up")
	}
	sum := func(counts []int) (total int) {
		for _, count := range counts {
			assert.GreaterOrEqual(t, count, 0)
			total += count
		}
		return total
	}
	for _, window := range p.windows {
		assert.Equal(t, sum(window.opened[:]), window.openCount)
		var ended []int
		for period := max(0, window.period-window.target.getPeriodCount()); period <= window.period; period++ {
			ended = append(ended, window.ended[period%int64(len(window.ended))])
		}
		assert.Equal(t, sum(ended), window.endedCount)
	}
}

func (m *model) isFinished() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.endedCount == len(m.jobs)
}

func runModel(t *testing.T, h host.Host, seed uint64, isSerial bool) {
	m := &model{t: t, host: h, isSerial: isSerial, random: rand.New(rand.NewPCG(seed, 1)), lastStarts: map[Route]int{}}
	p := NewPool(h, 1<<m.drawInt(4), m.flush)
	m.pool, m.routes = p, []Route{{}}
	m.callers[0].Parent, m.callers[1].Parent = &m.address, &m.address
	drawFlow := func(flows []Flow) *Flow {
		if index := m.drawInt(len(flows) + 1); index < len(flows) {
			return &flows[index]
		}
		return nil
	}
	for range 1 + m.drawInt(16) {
		m.routes = append(m.routes, Route{Class(m.drawInt(int(classCount))), drawFlow(m.causes[:]), drawFlow(m.callers[:])})
	}
	for step := 0; (step < 500 || !m.isFinished()) && !t.Failed(); step++ {
		if step < 500 && m.drawInt(20) == 0 {
			for range 1 + m.drawInt(25) {
				m.addJob()
			}
		}
		host.Sleep(h, time.Millisecond)
		m.checkInvariants()
		assert.Less(t, step, 60_000, "jobs have not ended")
	}
	host.Sleep(h, 2*time.Second) // for the windows to shrink
	m.checkInvariants()
	assert.Equal(t, Admission{WindowSize: minWindowSize}, p.GetAdmission())
	p.mutex.Lock()
	assert.Zero(t, len(p.busy)+int(p.root.activeCount))
	for _, window := range p.windows {
		assert.Zero(t, window.openCount)
	}
	assert.False(t, p.root.queuedCount > 0 || p.isCheckPending || p.isStarting, "an idle pool has a job, a timer or a task")
	p.mutex.Unlock()
	p.Close()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.Empty(t, m.unflushedEnds)
	assert.False(t, slices.ContainsFunc(m.jobs, func(job *modelJob) bool { return job.runCount != 1 }), "a job did not run exactly once")
}

func TestEveryJobRunsOnceAndIsFlushed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			driver := machine.NewDriver(seed)
			process := driver.NewProcess("pool")
			process.Go(func() {
				runModel(t, process, seed, true)
				driver.Stop(nil)
			})
			require.NoError(t, driver.Run(time.Hour))
		})
	}
}

// The threads choose the interleaving here, for the race detector. synctest fails if a worker outlives Close.
func TestEveryJobRunsOnceOnThreads(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) { runModel(t, host.NewSystem(), seed, false) })
	}
}

func TestIdlePoolRetainsNoFlowOrJob(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		var checks []func() bool
		for index := range 100 {
			flow, cause, payload := &Flow{}, &Flow{}, new([64]byte)
			for range 5 {
				pool.AddTo(Route{Class(index) % classCount, cause, flow}, JobFunc(func(w *Worker) {
					w.RunBlocking(func() { time.Sleep(time.Millisecond) })
					time.Sleep(2 * LongJobTime)
					runtime.KeepAlive(payload)
				}))
			}
			weakFlow, weakCause, weakPayload := weak.Make(flow), weak.Make(cause), weak.Make(payload)
			checks = append(checks, func() bool { return weakFlow.Value() != nil || weakCause.Value() != nil || weakPayload.Value() != nil })
		}
		sleepFor(time.Minute)
		runtime.GC()
		require.Equal(t, -1, slices.IndexFunc(checks, func(isRetained func() bool) bool { return isRetained() }))
	})
}
