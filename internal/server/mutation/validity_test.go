package mutation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestMutationFailsWhileAnUnconfirmedStepCouldChangeIt(t *testing.T) {
	const minuteMicros = 60_000_000
	runFixture(t, func(t *testing.T, f *fixture) {
		now, program := f.store.GetNewestStamp().Timestamp, newProgram()
		for name, deadline := range map[string]kv.Timestamp{"past": now, "near": now + minuteMicros, "far": now + 10*minuteMicros} {
			program[name] = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
				return function.Outcome{Value: strconv.AppendBool(nil, call.Snapshot.GetClock().IsPast(deadline))}, nil
			}}
		}
		f.catalog.SetProgram(0, program)
		f.store.SetUnconfirmedTime(now + 5*minuteMicros)
		f.requireFailure(t, newRequest("near", "a"), errorcode.Unavailable)
		_, err := f.Execute(newRequest("near", "a"), testTimeout)
		require.ErrorContains(t, err, "confirm-clock")
		f.requireValue(t, newRequest("past", "a"), "true")
		f.requireValue(t, newRequest("far", "a"), "false")
		f.requireValue(t, newRequest("increment", "a"), "1")
	})
}

// The store of the fixture issues no stamp by itself, as during an outage.
func TestRateLimitDoesNotRefillByTheAgeOfTheNewestStamp(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		limit := &function.RateLimit{Count: 5, Period: 5 * time.Second}
		limited := &functiontest.Function{IsMutation: true, Body: func(*function.Call) (function.Outcome, error) {
			return function.Outcome{Value: []byte("true")}, nil
		}}
		limited.RateLimit = limit
		f.catalog.SetProgram(0, functiontest.Program{"limited": limited})
		time.Sleep(limit.Period)
		for range limit.Count {
			f.requireValue(t, newRequest("limited", ""), "true")
		}
		f.requireFailure(t, newRequest("limited", ""), errorcode.RateLimited)
	})
}
