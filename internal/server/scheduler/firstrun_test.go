package scheduler

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

const coldReadDelay = 10 * time.Millisecond

func TestFirstRunsHoldNoWorkerAndShareReads(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const queryCount = 100
		var activeCount atomic.Int64
		f.program["counted"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			return getValue(call)
		}}
		f.commit("shared", "1")
		for index := range queryCount {
			f.commit(strconv.Itoa(index), "->shared")
		}
		f.store.readDelay.Store(int64(coldReadDelay))
		var subscribers []*recorder
		for index := range queryCount {
			subscribers = append(subscribers, f.subscribe(newRequest("counted", strconv.Itoa(index))))
		}
		for range 2 {
			require.Zero(t, activeCount.Load())
			sleepFor(coldReadDelay)
		}
		for _, subscriber := range subscribers {
			subscriber.requireEvents("1")
		}
		require.Less(t, f.store.GetReadCount(), queryCount*3/2, "a run joins the read of an older stamp")
	})
}

func TestFirstRunSeesACommitDuringItsLoad(t *testing.T) {
	for _, name := range []string{"get", "list"} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.commit("a", "1")
			f.store.readDelay.Store(int64(coldReadDelay))
			subscriber := f.subscribe(newRequest(name, "a"))
			f.write("a", "2")
			sleepFor(time.Second)
			subscriber.requireEvents("1", "2")
		})
	}
}

func TestFirstRunWaitsForStorageAfterAFailedLoad(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const readDelay = readTimeout / 4 // above the timeout of a load
		f.commit("a", "1")
		f.store.readDelay.Store(int64(readDelay))
		subscriber := f.subscribe(newRequest("get", "a"))
		sleepFor(2 * readDelay)
		require.Contains(t, subscriber.getEvents(), "1")
		require.EqualValues(t, 1, testutil.ToFloat64(f.metrics.repeatedRuns))
	})
}

func TestSlowFirstRunIsNotRepeated(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(batch.LongJobTime)
		f.commit("a", "->b", "b", "1")
		subscriber := f.subscribe(newRequest("slow", "a"))
		sleepFor(time.Second)
		subscriber.requireEvents("1")
		require.Zero(t, testutil.ToFloat64(f.metrics.repeatedRuns))
	})
}

func TestFirstRunLoadsTheReadsThatFollowFromItsInputsTogether(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		rowPrefix := "row/"
		f.program["view"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			var arguments struct{ Truck string }
			_ = json.Unmarshal(call.Arguments, &arguments)
			call.ClaimObserver.ObserveClaim("sub")
			row, _ := call.Snapshot.Get([]byte(rowPrefix + arguments.Truck))
			_, _ = call.Snapshot.Get([]byte("user/" + strings.Trim(call.Identity["sub"], `"`)))
			prefix := []byte("stops/" + arguments.Truck + "/")
			err := call.Snapshot.Scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, true, 1, func(_, _ []byte) bool { return false })
			return function.Outcome{Value: row, ClaimsRead: []string{"sub"}}, err
		}}
		f.store.readDelay.Store(int64(coldReadDelay))
		truckCount := 0
		measureRun := func() (roundTripCount, readCount int) {
			truckCount++
			truck, earlierCount := fmt.Sprintf("truck%d", truckCount), f.store.GetReadCount()
			f.commit(rowPrefix+truck, truck, "stops/"+truck+"/1", "1")
			subscriber := f.subscribe(Request{
				Function: "view", Arguments: fmt.Appendf(nil, `{"count":1,"other":"text","truck":%q}`, truck), Identity: function.Identity{"sub": fmt.Sprintf(`"user%d"`, truckCount)},
			})
			for ; subscriber.getLabel() == 0; roundTripCount++ {
				sleepFor(coldReadDelay)
			}
			subscriber.requireEvents(truck)
			return roundTripCount, f.store.GetReadCount() - earlierCount
		}
		requireCosts := func(expectedRoundTripCount, expectedReadCount int) {
			t.Helper()
			roundTripCount, readCount := measureRun()
			require.Equal(t, []int{expectedRoundTripCount, expectedReadCount}, []int{roundTripCount, readCount})
		}
		requireCosts(3, 3)
		requireCosts(1, 3)
		rowPrefix = "moved/"
		requireCosts(2, 4)
		for range templateUpdateInterval {
			measureRun()
		}
		requireCosts(1, 3)
	})
}

// A window of 128 runs of 120 ms each would need 3.75 s.
func TestWindowGrowsWhileEachRoundTripOfFirstRunsIsShort(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const queryCount = 4000
		for index := range queryCount {
			f.commit(strconv.Itoa(index), fmt.Sprint("->next", index))
		}
		f.store.readDelay.Store(int64(60 * time.Millisecond))
		var resumed []*recorder
		for index := range queryCount {
			resumed = append(resumed, f.subscribe(newResumedRequest("get", strconv.Itoa(index))))
		}
		sleepFor(2 * time.Second)
		require.Equal(t, queryCount, countResults(resumed))
	})
}

func TestFirstRunThatHasLoggedIsNotRepeated(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["logging"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			call.GetLogger().Info("started")
			return getValue(call)
		}}
		f.commit("a", "->b", "b", "1")
		f.subscribe(newRequest("logging", "a")).requireEvents("1")
		require.Zero(t, testutil.ToFloat64(f.metrics.repeatedRuns))
	})
}
