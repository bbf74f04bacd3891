package mutation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestOnlyARequestThatStaysOversizedGetsAFinalError(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		overload, oversize := function.NewError(errorcode.Overloaded, "no memory is free"), function.NewError(errorcode.Overloaded, "no memory is free")
		oversize.BackgroundFailure = function.NewLimitError("the heap is too large")
		var refusal atomic.Pointer[function.Error]
		f.catalog.SetProgram(0, functiontest.Program{"large": &functiontest.Function{IsMutation: true, Body: func(*function.Call) (function.Outcome, error) {
			if failure := refusal.Load(); failure != nil {
				return function.Outcome{}, failure
			}
			return function.Outcome{Value: []byte("1")}, nil
		}}})
		oversized, transient := newRequest("large", "a"), newRequest("large", "a")
		refusal.Store(oversize)
		f.requireFailure(t, transient, errorcode.Overloaded)
		for range maxOversizedTime / time.Second {
			f.requireFailure(t, oversized, errorcode.Overloaded)
			time.Sleep(time.Second)
		}
		f.requireFailure(t, oversized, errorcode.LimitExceeded)
		f.requireFailure(t, newRequest("large", "a"), errorcode.Overloaded)

		refusal.Store(overload)
		f.requireFailure(t, transient, errorcode.Overloaded)
		time.Sleep(oversizedRetention + time.Second)
		refusal.Store(oversize)
		f.requireFailure(t, transient, errorcode.Overloaded)
		require.Len(t, f.oversized.periods, 1)

		refusal.Store(nil)
		f.requireValue(t, transient, "1")
		f.requireFailure(t, oversized, errorcode.LimitExceeded) // from its record
	})
}
