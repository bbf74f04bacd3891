package batch

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
)

// runPool gives test a Pool in virtual time, in which a job that sleeps stands for one that computes.
func runPool(t *testing.T, processorCount int, flush func(), test func(*testing.T, *Pool)) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(host.NewSystem(), processorCount, flush)
		defer pool.Close()
		test(t, pool)
	})
}

// recorder is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	events []string
}

func (r *recorder) newJob(event string, duration time.Duration) JobFunc {
	return func(*Worker) { r.newCall(event, duration)() }
}

func (r *recorder) newCall(event string, duration time.Duration) func() {
	return func() {
		time.Sleep(duration)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.events = append(r.events, event)
	}
}

// takeEvents first lets duration pass, and the tasks settle.
func (r *recorder) takeEvents(duration time.Duration) (events []string) {
	sleepFor(duration)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, r.events = r.events, nil
	return events
}

func TestIdlePoolFlushesAtOnceAndABusyOneSharesTheFlush(t *testing.T) {
	var r recorder
	runPool(t, 4, r.newCall("flush", 0), func(t *testing.T, pool *Pool) {
		pool.Add(r.newJob("alone", 0))
		require.Equal(t, []string{"alone", "flush"}, r.takeEvents(0))
		for _, event := range []string{"a", "b", "c"} {
			pool.Add(r.newJob(event, maxQueueDelay/4))
		}
		require.Equal(t, []string{"a", "b", "c", "flush"}, r.takeEvents(maxQueueDelay))
	})
}

func TestBacklogDelaysAFlushInProportionToItsCost(t *testing.T) {
	const jobDuration = 100 * time.Microsecond
	for flushDuration, expectedJobCount := range map[time.Duration]int{jobDuration: workPerFlush, time.Second: int(LongJobTime / jobDuration)} {
		var r recorder
		runPool(t, 1, r.newCall("flush", flushDuration), func(t *testing.T, pool *Pool) {
			for range 200 {
				pool.Add(r.newJob("job", jobDuration))
			}
			events := r.takeEvents(time.Minute)
			require.Equal(t, "flush", events[len(events)-1])
			require.Equal(t, expectedJobCount, slices.Index(events[slices.Index(events, "flush")+1:], "flush"))
		})
	}
}

func TestLongJobsDelayOtherJobsAndOutputOnlyBriefly(t *testing.T) {
	var r recorder
	runPool(t, 1, r.newCall("flush", 0), func(t *testing.T, pool *Pool) {
		for _, event := range []string{"first", "long", "second", "long"} {
			pool.Add(r.newJob(event, map[string]time.Duration{"long": time.Hour, "first": time.Microsecond}[event]))
		}
		require.Subset(t, r.takeEvents(LongJobTime), []string{"first", "flush"})
		require.Contains(t, r.takeEvents(LongJobTime), "second")
		require.Equal(t, []string{"flush"}, r.takeEvents(LongJobTime))
	})
}

func TestOnlyABacklogStartsMoreWorkers(t *testing.T) {
	for jobCount, expectedCount := range map[int]int{9: 1, 1000: 6} {
		runPool(t, 6, func() {}, func(t *testing.T, pool *Pool) {
			jobs := (&workload{pool: pool, computeTime: maxQueueDelay / 10}).addJobs(jobCount)
			sleepFor(time.Second)
			require.Equal(t, expectedCount, jobs.getStatistics().peakConcurrency)
		})
	}
}

func TestBlockedJobHoldsBackNeitherOutputNorOtherJobs(t *testing.T) {
	var r recorder
	runPool(t, 1, r.newCall("flush", 0), func(t *testing.T, pool *Pool) {
		pool.Add(r.newJob("before", time.Microsecond))
		pool.Add(JobFunc(func(w *Worker) { w.RunBlocking(r.newCall("blocked", time.Second)) }))
		pool.Add(r.newJob("after", 0))
		require.Equal(t, []string{"before", "flush", "after", "flush"}, r.takeEvents(time.Microsecond))
		r.takeEvents(2 * LongJobTime)
		require.Equal(t, []string{"blocked", "flush"}, r.takeEvents(time.Second))
	})
}

func TestCloseAwaitsRunningJobsAndDropsTheOthers(t *testing.T) {
	var r recorder
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		pool.Add(r.newJob("running", time.Second))
		pool.Add(r.newJob("queued", 0))
		synctest.Wait()
		pool.Close()
		require.Equal(t, []string{"running"}, r.takeEvents(0))
		pool.Add(r.newJob("late", 0))
		require.Empty(t, r.takeEvents(time.Second))
	})
}

func TestCloseResumesBlockedJobs(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		jobs := (&workload{pool: pool, route: Route{Class: Update, Caller: &Flow{}}, blockTime: time.Millisecond, computeTime: time.Second}).addJobs(10)
		sleepFor(100 * time.Millisecond)
		require.Less(t, jobs.getStatistics().computingCount, 10)
		pool.Close()
		require.Equal(t, 10, jobs.getStatistics().endedCount)
		require.Less(t, pool.host.Now(), 2*time.Second)
	})
}

func TestMailboxBatchesBoundsAndDefersEvents(t *testing.T) {
	var r recorder
	runPool(t, 4, func() {}, func(t *testing.T, pool *Pool) {
		mailbox := NewMailbox(pool, func(events []byte) { r.newCall(string(events), time.Second)() })
		mailbox.PostLazily('a')
		require.Empty(t, r.takeEvents(time.Minute))
		mailbox.Post('b')
		synctest.Wait()
		for _, event := range []byte("cde") {
			mailbox.PostUnlessFull(event, 2)
		}
		mailbox.Post('f')
		require.Equal(t, []string{"ab", "cdf"}, r.takeEvents(time.Minute))
		mailbox.Wake()
		synctest.Wait()
		mailbox.Wake()
		require.Equal(t, []string{"", ""}, r.takeEvents(time.Minute))
	})
}

// The counters are not atomic, so the race detector sees two calls of one handler that overlap.
func TestMailboxesDeliverEveryEventInOrderAndFlushIt(t *testing.T) {
	const mailboxCount, senderCount, eventCount = 8, 4, 2000
	type event struct{ sender, number int }
	var handledCount, flushedCount, misorderedCount atomic.Int64
	flusher := NewFlusher(host.NewSystem(), func() { flushedCount.Store(handledCount.Load()) })
	runPool(t, 4, flusher.Flush, func(t *testing.T, pool *Pool) {
		var mailboxes []*Mailbox[event]
		for index := range mailboxCount {
			var counts [senderCount]int
			mailboxes = append(mailboxes, NewMailbox(pool, func(events []event) {
				for _, e := range events {
					if counts[e.sender]++; counts[e.sender] != e.number+1 {
						misorderedCount.Add(1)
					}
					if handledCount.Add(1)%100 == 0 {
						mailboxes[index].RunBlocking(func() { time.Sleep(time.Millisecond) })
					}
				}
			}))
		}
		for sender := range senderCount {
			go func() {
				for index := range mailboxCount * eventCount {
					if mailboxes[index%mailboxCount].Post(event{sender, index / mailboxCount}); index%50 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
			}()
		}
		time.Sleep(time.Minute)
		require.Zero(t, misorderedCount.Load())
		require.EqualValues(t, mailboxCount*senderCount*eventCount, flushedCount.Load())
	})
}

func TestFlushDuringACallLeadsToExactlyOneMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r recorder
		flusher, startTime := NewFlusher(host.NewSystem(), r.newCall("call", time.Second)), time.Now()
		go flusher.Flush()
		synctest.Wait()
		for range 3 {
			flusher.Flush()
		}
		require.Zero(t, time.Since(startTime))
		require.Equal(t, []string{"call"}, r.takeEvents(time.Second))
		require.Equal(t, []string{"call"}, r.takeEvents(time.Minute))
	})
}

// The caller may be the task that reads a connection, or that syncs the log.
func TestFlushReturnsWhileOtherTasksKeepRequestingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		var flusher *Flusher
		var callCount atomic.Int64
		flusher = NewFlusher(host.NewSystem(), func() {
			if time.Sleep(time.Millisecond); callCount.Add(1) < requestCount {
				flusher.Flush()
			}
		})
		startTime := time.Now()
		flusher.Flush()
		require.Less(t, time.Since(startTime), 10*time.Millisecond)
		sleepFor(time.Minute)
		require.EqualValues(t, requestCount, callCount.Load())
	})
}
