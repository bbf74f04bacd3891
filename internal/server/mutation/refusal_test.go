package mutation

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// addFailingMutation adds "follow", which returns the value of key "a". It times out on the value "cycle", and voids its
// snapshot on "oversized".
func (f *fixture) addFailingMutation(beforeTimeout func()) {
	program := newProgram()
	program["follow"] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
		value, err := call.Snapshot.Get([]byte("a"))
		switch string(value) {
		case "cycle":
			beforeTimeout()
			err = function.NewError(errorcode.FunctionTimeout, "too slow")
		case "oversized":
			_, err = call.Snapshot.Get(make([]byte, 2*kv.MaxKeyBytes))
		}
		return function.Outcome{Value: value}, err
	}}
	f.catalog.SetProgram(0, program)
}

func (f *fixture) writeValue(key, value string) {
	f.store.Write(kv.Pair{Key: []byte(key), Value: []byte(value)})
}

func TestRefusalDoesNotComeFromReplacedData(t *testing.T) {
	for _, oldValue := range []string{"cycle", "oversized"} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.addFailingMutation(func() {})
			f.writeValue("a", oldValue)
			f.store.frozenStamp.Store(new(f.store.GetNewestStamp()))
			f.writeValue("a", "1")
			f.requireValue(t, newRequest("follow", ""), "1")
		})
	}
}

func TestTimeoutIsReportedAlthoughItsReadsKeepChanging(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addFailingMutation(func() {
			time.Sleep(testTimeout/2 - time.Millisecond)
			f.writeValue("a", "cycle")
		})
		f.writeValue("a", "cycle")
		f.requireFailure(t, newRequest("follow", ""), errorcode.FunctionTimeout)
		require.Zero(t, f.store.reserveCount.Load())
	})
}

func TestRetryGetsATimeoutThatCouldNotBeConfirmed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		runCount := 0
		f.catalog.SetProgram(0, functiontest.Program{"scan": {IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			_, _ = call.Snapshot.Get([]byte("a")) // an error voids the snapshot
			time.Sleep(testTimeout * 6 / 10)
			runCount++
			f.writeValue("a", "1")
			_, err := call.Snapshot.Get(fmt.Append(nil, "uncached", runCount))
			return function.Outcome{}, cmp.Or[error](err, function.NewError(errorcode.FunctionTimeout, "too slow"))
		}}})
		request := newRequest("scan", "")
		_, _ = f.Execute(request, testTimeout)
		time.Sleep(testTimeout / 5) // until its second run has ended
		f.requireFailure(t, request, errorcode.FunctionTimeout)
	})
}

func TestMutationDoesNotWaitForAKeyThatOnlyOldDataLeadsTo(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			target, _ := call.Snapshot.Get([]byte("pointer")) // an error voids the snapshot
			_, _ = call.Snapshot.Get(target)
		}))
		f.store.StallSpan(kv.Span{Start: []byte("x")})
		f.writeValue("pointer", "x")
		time.Sleep(time.Second)
		f.store.frozenStamp.Store(new(f.store.GetNewestStamp()))
		f.writeValue("pointer", "healthy")
		startTime := time.Now()
		f.requireValue(t, newRequest("slow", "a"), "1")
		require.Less(t, time.Since(startTime), maxBystanderLatency)
	})
}

func TestStalledMutationChecksItsReadsAtDoublingIntervals(t *testing.T) {
	for _, pollCount := range []time.Duration{4, 32} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
				target, _ := call.Snapshot.Get([]byte("pointer")) // an error voids the snapshot
				_, _ = call.Snapshot.Get(target)
			}))
			f.store.StallSpan(kv.Span{Start: []byte("x")})
			f.writeValue("pointer", "x")
			time.Sleep(time.Second)
			time.AfterFunc((pollCount+1)*stallPollPeriod/2, func() { f.writeValue("pointer", "healthy") })
			startTime := time.Now()
			f.requireValue(t, newRequest("slow", "a"), "1")
			require.Equal(t, pollCount, time.Since(startTime)/stallPollPeriod)
		})
	}
}

func TestStalledMutationRunsAgainOnlyOnceForChangesOfItsReads(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var runCount atomic.Int64
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			runCount.Add(1)
			_, _ = call.Snapshot.Get([]byte("hot")) // an error voids the snapshot
			_, _ = call.Snapshot.Get([]byte("x"))
		}))
		f.store.StallSpan(kv.Span{Start: []byte("x")})
		f.writeValue("hot", "1")
		time.Sleep(time.Second)
		for delay := time.Millisecond; delay < testTimeout; delay += stallPollPeriod {
			time.AfterFunc(delay, func() { f.writeValue("hot", "1") })
		}
		f.requireFailure(t, newRequest("slow", "a"), errorcode.Unavailable)
		require.EqualValues(t, 2, runCount.Load())
	})
}

func TestMutationThatExceedsTheTransactionLimitIsCharged(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		program := functiontest.Program{}
		for name, size := range map[string]struct{ writeCount, readCount int }{"both": {24, 1200}, "reads": {0, 4400}} {
			program[name] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (outcome function.Outcome, err error) {
				for index := range size.writeCount {
					outcome.Writes = append(outcome.Writes, kv.Pair{Key: fmt.Append(nil, "written", index), Value: make([]byte, 1<<20)})
				}
				for index := 0; index < size.readCount && err == nil; index++ {
					_, err = call.Snapshot.Get(fmt.Appendf(nil, "read%8000d", index))
				}
				return outcome, err
			}}
			program[name].RateLimit = &function.RateLimit{Count: 1, Period: time.Hour}
		}
		f.catalog.SetProgram(0, program)
		for name := range program {
			request := newRequest(name, "")
			for range 2 { // the retry gets the stored error
				reply, err := f.Execute(request, testTimeout)
				require.NoError(t, err)
				require.Equal(t, errorcode.LimitExceeded, reply.Thrown.Code)
			}
			f.requireFailure(t, newRequest(name, ""), errorcode.RateLimited)
		}
	})
}

func TestNoAttemptCommitsAfterARefusal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		missing, timedOut := newRequest("follow", ""), newRequest("follow", "")
		f.requireFailure(t, missing, errorcode.NotFound)
		f.addFailingMutation(func() {})
		f.writeValue("a", "cycle")
		f.requireFailure(t, timedOut, errorcode.FunctionTimeout)

		f.writeValue("a", "1")
		synctest.Wait()
		f.requireFailure(t, missing, errorcode.NotFound)
		f.requireFailure(t, timedOut, errorcode.FunctionTimeout)
		f.requireValue(t, newRequest("follow", ""), "1")
	})
}

func TestRefusalThatIsNotRecordedIsRetryable(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.findFailure = func(*kv.Transaction) error { return kv.ErrUnavailable }
		f.requireFailure(t, newRequest("missing", ""), errorcode.Unavailable)
	})
}

func newRequestWithGeneratedID(name, key string) Request {
	request := newRequest(name, key)
	request.IsIDGenerated = true
	return request
}

func TestErrorThatNoClientCanRetryIsNotStored(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		runCount := 0
		f.addFailingMutation(func() { runCount++ })
		f.writeValue("a", "cycle")
		synctest.Wait()
		f.requireFailure(t, newRequestWithGeneratedID("missing", ""), errorcode.NotFound)
		f.requireFailure(t, newRequestWithGeneratedID("follow", ""), errorcode.FunctionTimeout)
		require.Equal(t, 1, runCount)

		before := f.store.GetNewestStamp()
		reply, err := f.Execute(newRequestWithGeneratedID("claim", "a"), testTimeout)
		require.NoError(t, err)
		require.Equal(t, "taken", reply.Thrown.Message)
		require.Greater(t, reply.Timestamp, before.Timestamp)
		require.Zero(t, f.store.commitCount.Load())
	})
}

func TestUnstoredErrorDoesNotComeFromReplacedData(t *testing.T) {
	for _, isFeedPaused := range []bool{false, true} {
		for name, oldValue := range map[string]string{"follow": "cycle", "claim": "claimed"} {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.addFailingMutation(func() {})
				f.writeValue("a", oldValue)
				synctest.Wait()
				f.store.frozenStamp.Store(new(f.store.GetNewestStamp()))
				if isFeedPaused {
					f.store.PauseFeed()
				}
				f.writeValue("a", "")
				reply, err := f.Execute(newRequestWithGeneratedID(name, "a"), testTimeout)
				require.NoError(t, err)
				require.Nil(t, reply.Thrown)
			})
		}
	}
}

// The second run throws because of the first run's write.
func TestErrorAfterAnUnknownOutcomeLooksForTheRecord(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			result, err := commit()
			if number == 1 {
				return kv.CommitResult{}, kv.ErrOutcomeUnknown
			}
			return result, err
		}
		f.requireValue(t, newRequestWithGeneratedID("claim", "a"), "true")
	})
}

func TestOversizedMutationThatOutlastsItsTimeoutIsCharged(t *testing.T) {
	for _, runTime := range []time.Duration{testTimeout * 2 / 3, testTimeout * 3 / 2} {
		runFixture(t, func(t *testing.T, f *fixture) {
			large := &functiontest.Function{IsMutation: true, Body: func(*function.Call) (outcome function.Outcome, _ error) {
				time.Sleep(runTime)
				outcome.Writes = []kv.Pair{{Key: []byte("written"), Value: make([]byte, kv.MaxTransactionBytes)}}
				return outcome, nil
			}}
			large.RateLimit = &function.RateLimit{Count: 1, Period: time.Hour}
			f.catalog.SetProgram(0, functiontest.Program{"large": large})
			request := newRequest("large", "")
			for range 2 {
				_, _ = f.Execute(request, testTimeout)
				time.Sleep(2 * testTimeout) // until the run has ended
			}
			reply, err := f.Execute(request, testTimeout)
			require.NoError(t, err, "with runs of %v", runTime)
			require.Equal(t, errorcode.LimitExceeded, reply.Thrown.Code)
			f.requireFailure(t, newRequest("large", ""), errorcode.RateLimited)
		})
	}
}
