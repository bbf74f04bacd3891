package scheduler

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

const failingRunTime = time.Second

// startFailingRun returns halfway through a run of "follow" that will time out, because key "a" has the value "cycle".
func (f *fixture) startFailingRun() *recorder {
	f.program["follow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		outcome, err := getValue(call)
		if string(outcome.Value) == "cycle" {
			time.Sleep(failingRunTime)
			return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "too slow")
		}
		return outcome, err
	}}
	f.write("a", "cycle")
	defer sleepFor(failingRunTime / 2)
	return f.subscribe(newRequest("follow", "a"))
}

func TestNewSubscriberSkipsTheFailureOfAnOlderRun(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected string
	}{
		"a commit repairs the data": {func(f *fixture) { f.write("a", "1") }, "1"},
		"a deploy repairs the code": {func(f *fixture) {
			f.catalog.SetProgram(1, functiontest.Program{"follow": {Body: getValue}})
			require.NoError(f.t, f.store.ActivateCatalog(0, 1, 0, time.Second))
		}, "cycle"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				first := f.startFailingRun()
				test.change(f)
				second := f.subscribe(newRequest("follow", "a"))
				result, _, err := f.Query(newRequest("follow", "a"), failingRunTime/2+time.Millisecond)
				require.NoError(t, err)
				require.Equal(t, test.expected, string(result.Value))
				sleepFor(0)
				first.requireEvents("function_timeout", test.expected)
				second.requireEvents(test.expected)
			})
		})
	}
}

func TestNewSubscriberGetsTheFailureOfTheNextRun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startFailingRun()
		_, _, err := f.Query(newRequest("follow", "a"), 2*failingRunTime)
		require.Equal(t, errorcode.FunctionTimeout, function.ToError(err).Code)
	})
}

// A run for ann reads no claim any more, which moves her to the query of a run that is about to fail at an older snapshot.
func TestFailureDoesNotFollowANewerResult(t *testing.T) {
	runFixtureOn(t, 4, func(t *testing.T, f *fixture) {
		f.program["personal"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			switch user := call.Identity["sub"]; {
			case outcome.Value == nil:
				outcome = function.Outcome{Value: []byte(user), ClaimsRead: []string{"sub"}}
			case string(outcome.Value) == "shared" && user == "ann":
				time.Sleep(failingRunTime / 4)
				outcome.ClaimsRead = []string{"sub"}
			case string(outcome.Value) == "cycle":
				time.Sleep(failingRunTime)
				return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "too slow")
			}
			return outcome, err
		}}
		ann := f.subscribeAs("ann", "personal", "a")
		f.subscribeAs("bob", "personal", "a")
		f.write("a", "shared")
		sleepFor(50 * time.Millisecond)
		f.write("a", "cycle")
		sleepFor(50 * time.Millisecond)
		f.write("a", "1")
		sleepFor(2 * failingRunTime)
		require.Contains(t, ann.getEvents(), "1")
		require.NotContains(t, ann.getEvents(), "function_timeout")
	})
}

func TestRetryableErrorOfOneUserIsNotReportedAndBlocksNoOther(t *testing.T) {
	for _, failure := range []error{kv.ErrUnavailable, function.NewError(errorcode.Overloaded, "no VM is free")} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.program["mine"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				if call.Identity["sub"] == "ann" {
					return function.Outcome{ClaimsRead: []string{"sub"}}, failure
				}
				return function.Outcome{Value: []byte("1"), ClaimsRead: []string{"sub"}}, nil
			}}
			ann := f.subscribeAs("ann", "mine", "")
			f.subscribeAs("bob", "mine", "").requireEvents("1")
			sleepFor(pushDeadline)
			ann.requireEvents("stale")
		})
	}
}

func TestSingleQueryGetsItsRefusalAtOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		refusal := function.NewError(errorcode.Overloaded, "no memory is free")
		f.program["large"] = &functiontest.Function{Body: func(*function.Call) (function.Outcome, error) { return function.Outcome{}, refusal }}
		_, _, err := f.Query(Request{Function: "large", Arguments: []byte("{}")}, time.Minute)
		require.Equal(t, refusal, err)
	})
}

func TestRunContinuesWhileStorageAnswersAndItHasASubscriber(t *testing.T) {
	const readDelay, readCount = readTimeout / 100, 500
	runFixture(t, func(t *testing.T, f *fixture) {
		var startCount, activeCount atomic.Int64
		f.program["serial"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			startCount.Add(1)
			activeCount.Add(1)
			defer activeCount.Add(-1)
			for index := range readCount {
				if _, err := call.Snapshot.Get(fmt.Appendf(parseKey(call), "%03d", readCount-index)); err != nil {
					return function.Outcome{}, err
				}
			}
			if string(parseKey(call)) == "collected" {
				return function.Outcome{}, kv.ErrSnapshotTooOld
			}
			return function.Outcome{Value: []byte("done")}, nil
		}}
		for _, prefix := range []string{"open", "closed", "collected"} {
			for index := range 2 * readCount { // so that no read-ahead covers the keys of another query
				f.commit(fmt.Sprintf("%s%03d", prefix, index), "1")
			}
		}
		sleepFor(time.Second)
		f.store.readDelay.Store(int64(readDelay))
		open, collected := f.subscribe(newRequest("serial", "open")), f.subscribe(newRequest("serial", "collected"))
		closed := f.subscribe(newRequest("serial", "closed"))
		sleepFor(time.Second) // a first run ends at its first few misses
		require.EqualValues(t, 3, activeCount.Load())
		closed.Close()
		startCount.Store(0)
		sleepFor(readTimeout + time.Second)
		require.EqualValues(t, 2, activeCount.Load())
		require.Zero(t, startCount.Load())
		sleepFor(readCount*readDelay - readTimeout - 2*time.Second)
		require.Contains(t, open.getEvents(), "done")
		collected.requireEvents("stale", "limit_exceeded")
		collected.Close()
	})
}
