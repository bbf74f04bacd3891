package scheduler

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/knownissue"
)

// The time of the next push belongs to the query, so a subscription that moves to another query gets the time of that query.
func TestKnownIssueRegroupedSubscriptionGetsAnEarlyPush(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const writePeriod = 100 * time.Millisecond
		f.program["view"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			if len(outcome.Value) == 0 {
				outcome.ClaimsRead = []string{"sub"}
			}
			return outcome, err
		}}
		var second *recorder
		for _, subject := range []string{"first", "second"} {
			request := newThrottledRequest("view", "a")
			request.Identity = function.Identity{"sub": subject}
			second = f.subscribe(request)
			sleepFor(minInterval * 3 / 10)
		}
		var changeTimes []time.Duration
		for index := range int(3 * minInterval / writePeriod) {
			label := second.getLabel()
			f.write("a", strconv.Itoa(index))
			sleepFor(writePeriod)
			if second.getLabel() > label {
				changeTimes = append(changeTimes, f.host.Now())
			}
		}
		require.GreaterOrEqual(t, len(changeTimes), 2)
		var violation error
		if gap := changeTimes[1] - changeTimes[0]; gap < minInterval-writePeriod {
			violation = fmt.Errorf("two changes are %v apart, with a minimum interval of %v", gap, minInterval)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
