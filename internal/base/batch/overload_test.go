package batch

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// On two processors, one running job caps its caller, who then leaves the ring in the middle of each turn.
func TestOverloadKeepsTheMixOfCallersWithSeveralMutations(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		var commonCause, rareCause Flow
		common := &workload{pool: pool, computeTime: time.Millisecond}
		rare := &workload{pool: pool, computeTime: time.Millisecond}
		callers, random := make([]Flow, 2000), rand.New(rand.NewPCG(1, 1))
		for index := range 40_000 {
			if index%11 == 0 {
				pool.AddTo(Route{Mutation, &rareCause, &Flow{}}, rare)
			} else {
				pool.AddTo(Route{Mutation, &commonCause, &callers[random.IntN(len(callers))]}, common)
			}
			time.Sleep(201 * time.Microsecond)
		}
		require.InEpsilon(t, common.getStatistics().endedCount, 10*rare.getStatistics().endedCount, 0.35)
	})
}

func TestRefusalsAfterAStallDelayNoOtherClass(t *testing.T) {
	for _, class := range []Class{Heartbeat, Input, Update} {
		runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
			(&workload{pool: pool, route: Route{Class: Update}, computeTime: time.Millisecond}).addJobs(int(MaxWaitTime / time.Millisecond))
			sleepFor(2 * maxUpdateDelay) // which stops admission
			(&workload{pool: pool, route: Route{Class: Update}, computeTime: time.Millisecond}).addJobs(int(3 * maxUpdateDelay / time.Millisecond))
			for range 5000 {
				pool.AddTo(Route{Class: Mutation}, JobFunc(func(*Worker) { time.Sleep(100 * time.Microsecond) }))
			}
			sleepFor(MaxWaitTime + maxUpdateDelay)
			require.LessOrEqual(t, measureBystander(t, pool, class, time.Second), 4*maxUpdateDelay, "class %d", class)
		})
	}
}

func TestReadsOfOneCallerDelayNoMutationOrReadOfAnother(t *testing.T) {
	for _, class := range []Class{Input, Mutation} {
		runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
			(&workload{pool: pool, route: Route{Class: Input, Caller: &Flow{}}, computeTime: time.Millisecond}).addJobs(5000)
			require.LessOrEqual(t, measureBystander(t, pool, class, 2*time.Second), callerTurnTime, "class %d", class)
		})
	}
}

func TestSlowFunctionsOfACallerDelayNoneOfItsReads(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		caller := &Flow{}
		for range 2 {
			(&workload{pool: pool, route: Route{Update, &Flow{}, caller}, computeTime: time.Second}).addJobs(1)
		}
		sleepFor(100 * time.Millisecond)
		reads := (&workload{pool: pool, route: Route{Class: Input, Caller: caller}}).addJobs(1)
		sleepFor(LongJobTime)
		require.Equal(t, 1, reads.getStatistics().endedCount)
	})
}

// The delay tells other servers' clients that this server has no spare capacity.
func TestRefusalsDoNotHideTheDelayOfAdmission(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		(&workload{pool: pool, route: Route{Class: Update}, computeTime: time.Millisecond}).addJobs(5000)
		sleepFor(2 * maxUpdateDelay) // which stops admission
		callers := make([]Flow, 10)
		for range 2 {
			for index := range callers {
				(&workload{pool: pool, route: Route{Class: Mutation, Caller: &callers[index]}}).addJobs(1)
			}
			sleepFor(MaxWaitTime * 3 / 4)
		}
		require.GreaterOrEqual(t, pool.GetAdmission().Delay, MaxWaitTime/2)
	})
}

// Heartbeats need most of the processor, as during a collection on saturated cores, and every other class has a backlog.
func TestLateHeartbeatsPrecedeAllOtherWork(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		const jobTime = 250 * time.Microsecond
		for _, class := range []Class{prompt, Input, Opening, Continuation, Update, smallHerd, Resume, Background} {
			(&workload{pool: pool, route: Route{Class: class}, computeTime: jobTime}).addJobs(4000)
		}
		heartbeats := &workload{pool: pool, route: Route{Class: Heartbeat}, computeTime: jobTime}
		for range 20 {
			heartbeats.addJobs(300)
			sleepFor(100 * time.Millisecond)
		}
		require.Less(t, heartbeats.getStatistics().maxWaitTime, 2*maxHeartbeatDelay)
	})
}

// windowedCaller models a client in overload: it has at most two attempts, and a refused one keeps its slot until its retry.
type windowedCaller struct {
	flow         Flow
	cause        *Flow
	work         *workload
	pendingCount atomic.Int32
}

const modelClientWindowSize = 2

func (c *windowedCaller) addMutation() {
	if c.pendingCount.Add(1) <= modelClientWindowSize {
		c.sendAttempt()
	}
}

func (c *windowedCaller) sendAttempt() { c.work.pool.AddTo(Route{Mutation, c.cause, &c.flow}, c) }

func (c *windowedCaller) RunJob(w *Worker) {
	if w.IsOverdue() {
		time.AfterFunc(time.Second, c.sendAttempt)
		return
	}
	c.work.RunJob(w)
	if c.pendingCount.Add(-1) >= modelClientWindowSize {
		c.sendAttempt()
	}
}

// A server sees only two mutations of a client with a backlog, and all those of a client that sends few. If the latter cost more, as
// postings do through their re-runs, fewer commits fit than with the offered mix. See journal/overload.md.
func TestKnownIssueOverloadFavorsCostlyMutationsOfLightCallers(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		const (
			capacityPerSecond = 800 // of the offered mix, in which one mutation in 100 takes 26 times as long
			loadFactor        = 5
			duration          = 20 * time.Second
		)
		var commonCause, rareCause Flow
		common := &workload{pool: pool, computeTime: 2 * time.Millisecond}
		rare := &workload{pool: pool, computeTime: 2 * time.Millisecond}
		reruns := &workload{pool: pool, route: Route{Class: Update}, computeTime: 2 * time.Millisecond}
		callers := make([]windowedCaller, 2000)
		for index := range callers {
			callers[index].cause, callers[index].work = &commonCause, common
		}
		chargedCount := 0
		for index := range int(duration.Seconds()) * capacityPerSecond * loadFactor {
			if index%100 == 0 {
				(&windowedCaller{cause: &rareCause, work: rare}).addMutation()
			} else {
				callers[index%len(callers)].addMutation()
			}
			for ; chargedCount < rare.getStatistics().endedCount; chargedCount++ {
				reruns.addJobs(25)
			}
			time.Sleep(time.Second / (capacityPerSecond * loadFactor))
		}
		commitCount := common.getStatistics().endedCount + chargedCount
		var violation error
		if fraction := float64(commitCount) / (capacityPerSecond * duration.Seconds()); fraction < 0.85 {
			violation = fmt.Errorf("goodput is %.2f of the capacity, with %d costly mutations among %d", fraction, chargedCount, commitCount)
		}
		require.Greater(t, chargedCount, 2*commitCount/100, "the cause is the mix")
		knownissue.ExpectFailure(t, violation)
	})
}
