package scheduler

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/batch"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

const largeCount = 4096

// subscribeHerd starts distinct queries that read the key "hot" and their own number. Once either
// is set, a run takes 1 ms of virtual time.
func (f *fixture) subscribeHerd(queryCount int) []*recorder {
	f.program["herd"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		own, _ := call.Snapshot.Get(parseKey(call))
		value, err := call.Snapshot.Get([]byte("hot"))
		if value != nil || own != nil {
			time.Sleep(time.Millisecond)
		}
		return function.Outcome{Value: value}, err
	}}
	var herd []*recorder
	for index := range queryCount {
		herd = append(herd, f.subscribe(newRequest("herd", strconv.Itoa(index))))
	}
	return herd
}

func TestHerdDoesNotDelayBystanders(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		herd, bystander := f.subscribeHerd(1000), f.subscribe(newRequest("get", "a"))
		readCount := f.store.GetReadCount()
		f.write("hot", "1")
		f.write("a", "1")
		sleepFor(3 * time.Millisecond)
		bystander.requireEvents("", "1")
		herd[len(herd)/2].requireEvents("")
		sleepFor(time.Second)
		for _, r := range herd {
			r.requireEvents("", "1")
		}
		require.Equal(t, readCount, f.store.GetReadCount())
	})
}

func TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const passTime, writeGap = time.Second, 100 * time.Millisecond
		herd := f.subscribeHerd(2 * int(passTime/time.Millisecond))
		var timestamps []kv.Timestamp
		var worstDelay time.Duration
		for index := range 40 {
			timestamps = append(timestamps, f.write("hot", strconv.Itoa(index)))
			sleepFor(writeGap)
			for _, r := range herd {
				deliveredCount, _ := slices.BinarySearch(timestamps, r.getLabel()+1)
				worstDelay = max(worstDelay, time.Duration(len(timestamps)-deliveredCount)*writeGap)
			}
		}
		require.LessOrEqual(t, worstDelay, passTime+writeGap)
	})
}

// getAdmissions reports whether a query and a mutation are admitted.
func (f *fixture) getAdmissions() [2]bool {
	subscription, err := f.Subscribe(newRequest("get", "a"), &recorder{t: f.t})
	if err != nil {
		require.Equal(f.t, function.CodeOverloaded, function.ToError(err).Code)
	} else {
		subscription.Close()
	}
	return [2]bool{err == nil, f.pool.GetAdmission(nil).Delay < batch.MaxWaitTime}
}

func TestOverloadRefusesSubscriptionsThenMutationsAndRecovers(t *testing.T) {
	for name, isHerd := range map[string]bool{"one commit": true, "many commits": false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			subscribers := f.subscribeHerd(3600)
			startTime := time.Now()
			if isHerd {
				f.write("hot", "1")
			} else {
				for index := range subscribers {
					f.commit(strconv.Itoa(index), "1")
				}
			}
			var states [][2]bool
			var firstRefusalDelay time.Duration
			for range 200 {
				if state := f.getAdmissions(); len(states) == 0 || state != states[len(states)-1] {
					if states = append(states, state); len(states) == 2 {
						firstRefusalDelay = time.Since(startTime)
					}
				}
				sleepFor(10 * time.Millisecond)
			}
			require.Equal(t, [][2]bool{{true, true}, {false, true}, {false, false}}, states[:3], name)
			require.Equal(t, [2]bool{true, true}, f.getAdmissions(), name)
			require.Equal(t, isHerd, firstRefusalDelay > time.Second, name)
		})
	}
}

func TestLargeHerdThatIsLateRefusesOnlySubscriptions(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		herd, bystander := f.subscribeHerd(largeCount), f.subscribe(newRequest("get", "a"))
		f.write("hot", "1")
		sleepFor(1800 * time.Millisecond)
		herd[len(herd)-1].requireEvents("", "stale")
		require.Equal(t, [2]bool{false, true}, f.getAdmissions())
		f.write("a", "1")
		bystander.requireEvents("", "1")
		sleepFor(time.Second)
		require.Equal(t, [2]bool{true, true}, f.getAdmissions())
	})
}

func TestColdSubscriptionsOnSlowStorageDoNotDelayReruns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		existing := f.subscribe(newRequest("get", "a"))
		f.store.readDelay.Store(int64(300 * time.Millisecond))
		var cold []*recorder
		for index := range 1024 {
			cold = append(cold, f.subscribe(newRequest("get", strconv.Itoa(index))))
		}
		for index := range 30 {
			timestamp := f.write("a", strconv.Itoa(index))
			require.GreaterOrEqual(t, existing.getLabel(), timestamp)
			sleepFor(100 * time.Millisecond)
		}
		for _, r := range cold {
			require.NotZero(t, r.getLabel())
		}
	})
}

// addLoopingFunction adds a query that times out for the caller "looper" while "loop" is set.
func (f *fixture) addLoopingFunction() {
	f.program["looping"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		value, err := call.Snapshot.Get([]byte("loop"))
		if value != nil && call.Identity["sub"] == "looper" {
			time.Sleep(time.Second)
			return function.Outcome{ClaimsRead: []string{"sub"}}, function.NewError(function.CodeFunctionTimeout, "timeout")
		}
		return function.Outcome{Value: []byte("done"), ClaimsRead: []string{"sub"}}, err
	}}
	f.subscribe(newRequest("get", "loop")) // caches the key
	f.write("loop", "1")
}

func (f *fixture) subscribeLooping(key, subject string) *recorder {
	request := newRequest("looping", key)
	request.Identity = function.Identity{"sub": subject}
	return f.subscribe(request)
}

func TestLoopingQueriesDoNotDelayHealthyOnes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addLoopingFunction()
		healthy := f.subscribe(newRequest("get", "a"))
		var looping []*recorder
		for index := range 10 {
			looping = append(looping, f.subscribeLooping(strconv.Itoa(index), "looper"))
		}
		for index := range 200 {
			timestamp := f.write("a", strconv.Itoa(index))
			sleepFor(50 * time.Millisecond)
			require.GreaterOrEqual(t, healthy.getLabel(), timestamp)
		}
		f.write("loop", "")
		sleepFor(maxFailureDelay + time.Second)
		for _, r := range looping {
			require.Equal(t, []string{"function_timeout", "done"}, r.getEvents()[len(r.getEvents())-2:])
		}
	})
}

func TestLoopsInManyFunctionsDoNotHoldEverySlot(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		const functionCount = 12
		f.addLoopingFunction()
		for index := range functionCount {
			f.program[strconv.Itoa(index)] = f.program["looping"]
		}
		healthy := f.subscribe(newRequest("get", "a"))
		for index := range functionCount {
			f.subscribe(Request{Function: strconv.Itoa(index), Arguments: []byte("0"), Identity: function.Identity{"sub": "looper"}})
		}
		sleepFor(100 * time.Millisecond)
		f.write("a", "1")
		sleepFor(3 * slowRunTime)
		healthy.requireEvents("", "1")
	})
}

func TestTimeoutOfOneIdentityDoesNotFailAnother(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.addLoopingFunction()
		loopers := []*recorder{f.subscribeLooping("a", "looper"), f.subscribeLooping("a", "looper")}
		other := f.subscribeLooping("a", "other")
		sleepFor(5 * time.Second)
		for _, looper := range loopers {
			looper.requireEvents("function_timeout")
		}
		other.requireEvents("done")
	})
}

// A failed run leaves the last result in place, so it must not widen the audience of that result.
func TestFailedRunThatReadsNoClaimKeepsIdentitiesApart(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.program["subject"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			return function.Outcome{Value: []byte(call.Identity["sub"]), ClaimsRead: []string{"sub"}}, nil
		}}
		subscribeAs := func(subject string) *recorder {
			return f.subscribe(Request{Function: "subject", Arguments: []byte("0"), Identity: function.Identity{"sub": subject}})
		}
		ann := subscribeAs("ann")
		f.deploy(1, functiontest.Program{})
		ann.requireEvents("ann", "not_found")
		f.deploy(2, f.program)
		subscribeAs("bob").requireEvents("bob")
	})
}

func TestWritesToAQueryWithVeryManySubscribersArePaced(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range largeCount - 1 {
			_, err := f.Subscribe(newRequest("get", "a"), &recorder{t: t})
			require.NoError(t, err)
		}
		r := f.subscribe(newRequest("get", "a"))
		sleepFor(time.Second)
		f.write("a", "first")
		require.Equal(t, "first", r.getEvents()[1], "a single write is not delayed")
		for index := range 100 {
			f.commit("a", strconv.Itoa(index))
			sleepFor(time.Millisecond)
		}
		sleepFor(maxRestTime)
		events := r.getEvents()
		require.Len(t, events, 2+4) // 100 ms of writes, and a delay of 29 ms
		require.Equal(t, "99", events[len(events)-1])
	})
}

func TestWritesThatInvalidateVeryManyQueriesArePaced(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("hot", "initial")
		var herd []*recorder
		for index := range largeCount {
			f.commit(strconv.Itoa(index), "->hot")
			herd = append(herd, f.subscribe(newRequest("get", strconv.Itoa(index))))
		}
		f.write("hot", "first")
		herd[len(herd)-1].requireEvents("initial", "first")
		require.True(t, herd[0].results[1].IsBulk)
		require.False(t, herd[0].results[0].IsBulk)
		const period = maxRestTime
		for index := range 30 {
			f.write("hot", strconv.Itoa(index))
			sleepFor(period / 10)
		}
		sleepFor(period)
		for _, r := range herd {
			events := r.getEvents()
			require.Equal(t, "29", events[len(events)-1])
			require.LessOrEqual(t, len(events), 2+2*3, "three passes, in each of which a query may run for the first and the newest write")
		}
	})
}
