package scheduler

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/patch"
)

const secondMicroseconds = 1_000_000

func formatSecond(call *function.Call) (function.Outcome, error) {
	return function.Outcome{Value: fmt.Append(nil, call.Snapshot.GetClock().RoundDown(secondMicroseconds))}, nil
}

func TestQueryThatReadsTheClockRunsOnceInEachPeriod(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["second"] = &functiontest.Function{Body: formatSecond}
		subscriber := f.subscribe(newRequest("second", ""))
		sleepFor(5*time.Second + 2*oracleProbePeriod)
		require.Len(t, subscriber.events, 6)
		for index, label := range subscriber.labels {
			require.Equal(t, strconv.FormatUint(label-label%secondMicroseconds, 10), subscriber.events[index])
		}
		subscriber.Close()
		sleepFor(0)
		require.Empty(t, f.timers.listDue(unknownTimestamp))
	})
}

func TestOutdatedResultIsNotRelabeledBeforeItsTimer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		deadline := f.store.GetNewestStamp().Timestamp + 10_000
		f.program["late"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			return function.Outcome{Value: strconv.AppendBool(nil, call.Snapshot.GetClock().IsPast(deadline))}, nil
		}}
		first := f.subscribe(newRequest("late", ""))
		sleepFor(20 * time.Millisecond)
		second := f.subscribe(newRequest("late", ""))
		require.Equal(t, []string{"true"}, second.events)
		require.Equal(t, []string{"false", "true"}, first.events)
	})
}

func TestSharedSubqueryPassesOnlyItsOwnValidityToEachParent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		w, runCount := f.getWorker(&batch.Worker{}), 0
		runParent := func(parentValidUntil kv.Timestamp) kv.Timestamp {
			clock := w.snapshot.GetClock()
			w.getFrame(0).begin(w.snapshot)
			*clock = function.Clock{ValidUntil: parentValidUntil}
			_, err := w.LoadOrRun(&function.Subquery{Name: "child", Depth: 1}, nil, func(*patch.Recorder) (function.Outcome, error) {
				runCount++
				return function.Outcome{Value: strconv.AppendBool(nil, clock.IsPast(20))}, nil
			})
			require.NoError(t, err)
			return clock.ValidUntil
		}
		require.Equal(t, []kv.Timestamp{10, 20, 20}, []kv.Timestamp{runParent(10), runParent(0), runParent(30)})
		require.Equal(t, 1, runCount)
	})
}

func TestCommitOvertakesTheQueriesOfASharedBoundary(t *testing.T) {
	runFixtureOn(t, 1, func(_ *testing.T, f *fixture) {
		const runTime = time.Millisecond
		boundary := f.store.GetNewestStamp().Timestamp + 10*secondMicroseconds
		f.program["board"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			if call.Snapshot.GetClock().IsPast(boundary) {
				time.Sleep(runTime)
			}
			return getValue(call)
		}}
		var boards []*recorder
		for index := range 1000 {
			boards = append(boards, f.subscribe(newRequest("board", fmt.Sprint("k", index))))
		}
		sleepFor(time.Until(time.UnixMicro(int64(boundary))) + 2*oracleProbePeriod)
		// The boards run in order, but any number of the first may wait for the frontier and then follow the last.
		getPrevious := func(index int) *recorder { return boards[(index+len(boards)-1)%len(boards)] }
		next := 0
		for len(boards[next].getEvents()) > 1 || len(getPrevious(next).getEvents()) == 1 {
			next++
		}
		index := (next + 300) % len(boards)
		boards[index].requireEvents("")
		f.write(fmt.Sprint("k", index), "claimed")
		sleepFor(5 * runTime)
		boards[index].requireEvents("", "claimed")
		getPrevious(index).requireEvents("")
		sleepFor(time.Second)
		getPrevious(index).requireEvents("", "")
	})
}

func newDeadlineQuery(deadline kv.Timestamp) *functiontest.Function {
	return &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		return function.Outcome{Value: strconv.AppendBool(nil, call.Snapshot.GetClock().IsPast(deadline))}, nil
	}}
}

func TestQueryIsStaleWhileAnUnconfirmedStepCouldChangeIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		now := f.store.GetNewestStamp().Timestamp
		f.program["near"], f.program["far"] = newDeadlineQuery(now+100*secondMicroseconds), newDeadlineQuery(now+1000*secondMicroseconds)
		near, far := f.subscribe(newRequest("near", "")), f.subscribe(newRequest("far", ""))
		f.store.SetUnconfirmedTime(now + 500*secondMicroseconds)
		sleepFor(2 * time.Second)
		later := f.subscribe(newRequest("near", "other"))
		sleepFor(2 * time.Second)
		require.Equal(t, []string{"false", "stale"}, near.events)
		require.Equal(t, []string{"stale"}, later.events)
		require.Equal(t, []string{"false"}, far.events)
		_, _, err := f.Query(newRequest("near", ""), time.Second)
		require.ErrorContains(t, err, "confirm-clock")

		f.store.SetUnconfirmedTime(0)
		sleepFor(100 * time.Second)
		require.Equal(t, "true", near.events[len(near.events)-1])
		require.Equal(t, []string{"stale", "false", "true"}, later.events)
	})
}

func TestQueryThatReadsOnlyTheTimeIsStaleWithoutAnOracle(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.program["late"] = newDeadlineQuery(f.store.GetNewestStamp().Timestamp + 100*secondMicroseconds)
		subscriber := f.subscribe(newRequest("late", ""))
		f.store.stampDelay.Store(int64(3 * time.Second))
		sleepFor(2 * time.Second)
		subscriber.requireEvents("false", "stale")
		f.store.stampDelay.Store(int64(time.Microsecond))
		sleepFor(2 * time.Second)
		subscriber.requireEvents("false", "stale", "false")
	})
}
