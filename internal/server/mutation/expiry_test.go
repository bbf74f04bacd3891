package mutation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/knownissue"
)

// A commit takes longer than the time between two expiries, so the oldest row of each attempt expires before its commit.
func TestKnownIssueMutationOfTheOldestExpiringRowNeverEnds(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const timeout, expiryPeriod = 200 * time.Millisecond, 500 * time.Microsecond
		var rows []kv.Pair
		for index := range int(2 * timeout / expiryPeriod) {
			expiry := time.Now().Add(time.Duration(index) * expiryPeriod).UnixMicro()
			rows = append(rows, kv.Pair{Key: fmt.Appendf([]byte{kv.TablePrefix}, "%04d", index), Value: kv.AddExpiry([]byte("open"), kv.Timestamp(expiry))})
		}
		f.store.Write(rows...)
		f.catalog.SetProgram(0, functiontest.Program{"copyOldest": {IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			outcome := function.Outcome{Value: []byte("null")}
			err := call.Snapshot.Scan(kv.Span{Start: rows[0].Key, End: rows[len(rows)-1].Key}, false, 1, func(key, _ []byte) bool {
				outcome.Writes = []kv.Pair{{Key: []byte("oldest"), Value: append([]byte(nil), key...)}}
				return false
			})
			return outcome, err
		}}})
		ended := make(chan error, 1)
		f.Start(newRequest("copyOldest", ""), timeout, func(_ Reply, err error) { ended <- err })
		var violation error
		if err := <-ended; err != nil && function.ToError(err).Code.IsRetryable() {
			violation = fmt.Errorf("%d attempts end with an error that clients retry: %w", f.store.commitCount.Load(), err)
		}
		require.Positive(t, f.store.commitCount.Load())
		knownissue.ExpectFailure(t, violation)
	})
}
