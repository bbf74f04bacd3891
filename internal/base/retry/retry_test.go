package retry

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	errBusy    = errors.New("busy")
	testPolicy = Policy{Timeout: time.Minute, IsTransient: func(err error) bool { return errors.Is(err, errBusy) }}
)

func TestRetriesLastFromTheFirstFailureUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := testPolicy.Run(t.Context(), func() error {
			time.Sleep(time.Until(start.Add(time.Hour)))
			return errBusy
		})
		require.ErrorIs(t, err, errBusy)
		require.Equal(t, time.Hour+time.Minute, time.Since(start))
	})
}

func TestSuccessOrAPermanentErrorEndsTheRetries(t *testing.T) {
	for _, expected := range []error{nil, io.EOF} {
		synctest.Test(t, func(t *testing.T) {
			outcomes, attemptCount := []error{errBusy, errBusy, expected}, 0
			require.Equal(t, expected, testPolicy.Run(t.Context(), func() error {
				attemptCount++
				return outcomes[attemptCount-1]
			}))
		})
	}
}

func TestEndOfTheContextKeepsTheLastFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		require.ErrorIs(t, testPolicy.Run(ctx, func() error { return errBusy }), errBusy)
		require.Equal(t, time.Second, time.Since(start))
	})
}
