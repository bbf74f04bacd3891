package scheduler

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// subscribeHerd starts distinct queries that read the key "hot" and take 1 ms of virtual time.
func (f *fixture) subscribeHerd(queryCount int) []*recorder {
	f.program["herd"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		value, err := call.Snapshot.Get([]byte("hot"))
		if value != nil {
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

func TestOverloadRefusesSubscriptionsThenMutationsAndRecovers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribeHerd(2600)
		getAdmissions := func() [2]bool {
			_, _, err := f.Query(newRequest("get", "a"), time.Second)
			if err != nil {
				require.Equal(t, function.CodeOverloaded, toFailure(err).Code)
			}
			return [2]bool{err == nil, f.AdmitMutation() == nil}
		}
		f.write("hot", "1")
		require.Equal(t, [2]bool{true, true}, getAdmissions())
		sleepFor(700 * time.Millisecond)
		require.Equal(t, [2]bool{false, true}, getAdmissions())
		sleepFor(450 * time.Millisecond)
		require.Equal(t, [2]bool{false, false}, getAdmissions())
		sleepFor(time.Second)
		require.Equal(t, [2]bool{true, true}, getAdmissions())
	})
}

// addLoopingFunction adds a query that times out for the caller "looper" while "loop" is set.
func (f *fixture) addLoopingFunction() {
	f.program["looping"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		value, err := call.Snapshot.Get([]byte("loop"))
		if value != nil && call.Identity["sub"] == "looper" {
			time.Sleep(time.Second)
			return function.Outcome{}, function.NewError(function.CodeFunctionTimeout, "timeout")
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

func TestTimeoutOfOneIdentityDoesNotFailAnother(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addLoopingFunction()
		looper, other := f.subscribeLooping("a", "looper"), f.subscribeLooping("a", "other")
		sleepFor(5 * time.Second)
		looper.requireEvents("function_timeout")
		require.Equal(t, "done", other.getEvents()[0])
	})
}
