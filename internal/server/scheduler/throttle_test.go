package scheduler

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// minInterval exceeds every deadline.
const minInterval = 10 * time.Second

func newThrottledRequest(name, key string) Request {
	request := newRequest(name, key)
	request.MinInterval = minInterval
	return request
}

func (f *fixture) requireComplete(subscription interface{ GetCompleteTime(*Progress) time.Duration }) {
	f.t.Helper()
	require.GreaterOrEqual(f.t, subscription.GetCompleteTime(f.GetProgress()), f.host.Now()-4*oracleProbePeriod)
}

func TestMinIntervalSkipsRunsAndPushesWithoutStaleness(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var runCount atomic.Int64
		f.program["counted"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			runCount.Add(1)
			return getValue(call)
		}}
		throttled, plain := f.subscribe(newThrottledRequest("counted", "a")), f.subscribe(newRequest("get", "a"))
		group, groupRecorder := f.subscribeGroup(newThrottledRequest("get", "a"), newThrottledRequest("get", "b"))
		sleepFor(time.Second / 4)
		runCount.Store(0)
		for index := range 50 {
			f.write("a", strconv.Itoa(index))
			sleepFor(time.Second / 2)
			f.requireComplete(throttled)
			f.requireComplete(group)
		}
		sleepFor(3 * minInterval)
		throttled.requireEvents("", "19", "39", "49")
		groupRecorder.requireEvents("|", "19|", "39|", "49|")
		require.EqualValues(t, 3, runCount.Load())
		require.Len(t, plain.getEvents(), 51)
		require.WithinDuration(t, throttled.staleTimes[0].Add(minInterval), throttled.staleTimes[1], 2*staleCheckPeriod, "the deadline counts from the end of the interval")

		f.write("a", "after a pause")
		throttled.requireEvents("", "19", "39", "49", "after a pause")
	})
}

func TestWaitingMembersSkipTheMinIntervalOfNoOther(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		reader, writer := f.subscribe(newThrottledRequest("get", "a")), f.subscribe(newThrottledRequest("get", "a"))
		f.write("a", "1")
		writer.Advance()
		sleepFor(time.Second)
		writer.requireEvents("", "1")
		f.write("a", "2")
		f.subscribe(newThrottledRequest("get", "a")).requireEvents("2")
		sleepFor(minInterval - time.Second - 1)
		reader.requireEvents("")
		f.requireComplete(reader)
		sleepFor(1)
		reader.requireEvents("", "2")
		writer.requireEvents("", "1", "2")
	})
}

func TestSlowRunIsStaleOnlyAfterTheMinInterval(t *testing.T) {
	runFixtureOn(t, 8, func(t *testing.T, f *fixture) {
		f.addSlowQuery(5 * time.Second)
		r := f.subscribe(newThrottledRequest("slow", "a"))
		for r.getLabel() == 0 {
			sleepFor(time.Millisecond)
		}
		r.events = r.events[len(r.events)-1:] // the first run was late too
		f.write("a", "1")
		commitTime := f.host.Now()
		sleepFor(minInterval + staleDelay - 2*staleCheckPeriod)
		r.requireEvents("")
		sleepFor(3 * staleCheckPeriod)
		r.requireEvents("", "stale")
		require.LessOrEqual(t, r.GetCompleteTime(f.GetProgress()), commitTime+minInterval)
		sleepFor(5 * time.Second)
		r.requireEvents("", "stale", "1")
	})
}

func TestMinIntervalAppliesInAHerd(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		var herd []*recorder
		for index := range batch.MinHerdSize {
			f.commit(strconv.Itoa(index), "->hot")
			herd = append(herd, f.subscribe(newThrottledRequest("get", strconv.Itoa(index))))
		}
		for _, value := range []string{"1", "2"} {
			f.write("hot", value)
			sleepFor(minInterval / 3)
		}
		herd[0].Close()
		sleepFor(minInterval)
		herd[0].requireEvents("")
		for _, r := range herd[1:] {
			r.requireEvents("", "2")
		}
	})
}

func TestBarriersOfSlowMembersKeepTheMinInterval(t *testing.T) {
	runFixtureOn(t, 8, func(t *testing.T, f *fixture) {
		const intervalCount, writePeriod = 3, 20 * time.Millisecond
		f.addSlowQuery(150 * time.Millisecond)
		_, r := f.subscribeGroup(newThrottledRequest("slow", "a"), newThrottledRequest("slow", "b"))
		for index := range int(intervalCount * minInterval / writePeriod) {
			f.write("a", strconv.Itoa(index), "b", strconv.Itoa(index))
			sleepFor(writePeriod)
		}
		require.NotContains(t, r.getEvents(), "stale")
		require.GreaterOrEqual(t, len(r.getEvents()), intervalCount)
		require.LessOrEqual(t, len(r.getEvents()), 2*intervalCount, "one change for each member and interval")
	})
}

func TestRegroupedSubscriptionKeepsItsMinInterval(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const writePeriod = 100 * time.Millisecond
		f.program["view"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			if len(outcome.Value) == 0 {
				outcome.ClaimsRead = []string{"sub"}
			}
			return outcome, err
		}}
		var second *recorder
		for _, subject := range []string{"first", "second"} {
			request := newThrottledRequest("view", "a")
			request.Identity = function.Identity{"sub": subject}
			second = f.subscribe(request)
			sleepFor(minInterval * 3 / 10)
		}
		var changeTimes []time.Duration
		for index := range int(3 * minInterval / writePeriod) {
			label := second.getLabel()
			f.write("a", strconv.Itoa(index))
			sleepFor(writePeriod)
			f.requireComplete(second)
			if second.getLabel() > label {
				changeTimes = append(changeTimes, f.host.Now())
			}
		}
		require.GreaterOrEqual(t, len(changeTimes), 2)
		require.GreaterOrEqual(t, changeTimes[1]-changeTimes[0], minInterval-writePeriod)
		require.NotContains(t, second.getEvents(), "stale")
	})
}
