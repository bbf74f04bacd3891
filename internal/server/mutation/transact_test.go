package mutation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// newAppendCall appends a byte to the value of a key, and returns the length that the value had before.
func (f *fixture) newAppendCall() *Call[int] {
	return NewCall(f.transactor, func(snapshot function.Snapshot, _ kv.Stamp) (int, []kv.Pair, error) {
		stored, err := snapshot.Get([]byte("a"))
		return len(stored), []kv.Pair{{Key: []byte("a"), Value: []byte(string(stored) + "x")}}, err
	})
}

func TestCallReturnsTheResultOfTheRunThatCommitted(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number == 1 { // so that neither the first nor the last run commits
				f.store.Write(kv.Pair{Key: []byte("a"), Value: []byte("x")})
			}
			result, err := commit()
			if number == 2 {
				return kv.CommitResult{}, kv.ErrOutcomeUnknown
			}
			return result, err
		}
		length, err := f.newAppendCall().Commit(testTimeout)
		require.NoError(t, err)
		require.Equal(t, 1, length)
		require.EqualValues(t, 3, f.store.commitCount.Load())
	})
}

func TestRepeatedCallCommitsOnceAndStaysInDoubt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		failure := kv.ErrUnavailable
		f.store.interceptCommit = func(number int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			if number == 1 {
				_, _ = commit()
				return kv.CommitResult{}, kv.ErrOutcomeUnknown
			} else if failure != nil {
				return kv.CommitResult{}, failure
			}
			return commit()
		}
		call := f.newAppendCall()
		for range 2 {
			_, err := call.Commit(time.Second)
			require.ErrorIs(t, err, kv.ErrOutcomeUnknown)
		}
		failure = nil
		length, err := call.Commit(time.Second)
		require.NoError(t, err)
		require.Zero(t, length)
		length, err = f.newAppendCall().Commit(time.Second)
		require.NoError(t, err)
		require.Equal(t, 1, length)
	})
}
