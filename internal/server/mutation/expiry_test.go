package mutation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// A commit takes longer than the time between two expiries, so the oldest row of each attempt expires before its commit.
func TestMutationOfTheOldestExpiringRowGetsAFinalError(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const timeout, expiryPeriod = 200 * time.Millisecond, 500 * time.Microsecond
		var rows []kv.Pair
		for index := range int(4 * timeout / expiryPeriod) {
			expiry := time.Now().Add(time.Duration(index) * expiryPeriod).UnixMicro()
			rows = append(rows, kv.Pair{Key: fmt.Appendf([]byte{kv.TablePrefix}, "%04d", index), Value: kv.AddExpiry([]byte("open"), kv.Timestamp(expiry))})
		}
		f.store.Write(rows...)
		copyOldest := func(call *function.Call) (function.Outcome, error) {
			outcome := function.Outcome{Value: []byte("null")}
			err := call.Snapshot.Scan(kv.Span{Start: rows[0].Key, End: rows[len(rows)-1].Key}, false, 1, func(key, _ []byte) bool {
				outcome.Writes = []kv.Pair{{Key: []byte("oldest"), Value: append([]byte(nil), key...)}}
				return false
			})
			return outcome, err
		}
		f.catalog.SetProgram(0, functiontest.Program{"copyOldest": {IsMutation: true, Body: copyOldest}})
		request := newRequest("copyOldest", "")
		_, err := f.Execute(request, timeout)
		require.Equal(t, errAlwaysLate, err)

		time.Sleep(4 * timeout) // all rows have expired, so a run would commit
		f.requireFailure(t, request, errorcode.FunctionTimeout)
		f.requireValue(t, newRequest("copyOldest", ""), "null")
	})
}

func TestMutationThatIsLateAFewTimesCommits(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		failureCount := 0
		f.store.findFailure = func(*kv.Transaction) error {
			if failureCount++; failureCount <= 6 {
				return kv.ErrTooLate
			}
			return nil
		}
		f.requireValue(t, newRequest("increment", "a"), "1")
	})
}

// No timeout holds minLateCount attempts and the commit of their error.
func TestSlowMutationThatIsAlwaysLateGetsAFinalErrorInARetry(t *testing.T) {
	for runTime, maxCallCount := range map[time.Duration]int{time.Second: 2, 3500 * time.Millisecond: 8, 6 * time.Second: 16, 9990 * time.Millisecond: 16} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.store.findFailure = func(transaction *kv.Transaction) error {
				if len(transaction.Writes) > 0 {
					return kv.ErrTooLate
				}
				return nil
			}
			f.catalog.SetProgram(0, functiontest.Program{"slow": newMutation(func(string) (string, string) {
				time.Sleep(runTime)
				return "new", "null"
			})})
			request := newRequest("slow", "a")
			for range maxCallCount - 1 {
				_, err := f.Execute(request, testTimeout)
				require.True(t, function.ToError(err).Code.IsRetryable(), "%v", err)
				time.Sleep(testTimeout) // until the run has ended
			}
			_, err := f.Execute(request, testTimeout)
			require.Equal(t, errAlwaysLate, err, "with runs of %v", runTime)
		})
	}
}

func TestMutationThatIsLateOnceInEachOutageGetsNoFinalError(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := newRequest("increment", "a")
		for range minLateCount + 1 {
			failure := kv.ErrTooLate
			f.store.findFailure = func(transaction *kv.Transaction) (err error) {
				if len(transaction.Writes) == 0 {
					return nil // so that a final error would be stored
				}
				time.Sleep(time.Second)
				err, failure = failure, kv.ErrConflict
				return err
			}
			_, err := f.Execute(request, testTimeout)
			require.True(t, function.ToError(err).Code.IsRetryable(), "%v", err)
		}
		f.store.findFailure = nil
		f.requireValue(t, request, "1")
	})
}

func TestPauseDoesNotEndAMutationThatIsLateAFewTimes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		failureCount := 0
		f.store.findFailure = func(*kv.Transaction) error {
			if failureCount++; failureCount == 2 {
				time.Sleep(4500 * time.Millisecond)
			}
			if failureCount <= 20 {
				return kv.ErrTooLate
			}
			return nil
		}
		f.requireValue(t, newRequest("increment", "a"), "1")
	})
}
