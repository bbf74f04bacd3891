package scheduler

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/knownissue"
)

// nativeFunction implements function.Native, as a Go function does.
type nativeFunction struct{ function.Function }

func (nativeFunction) GetTimeLimit() time.Duration { return 5 * time.Second }

// nativeCatalog makes every function of a catalog a nativeFunction.
type nativeCatalog struct{ function.Catalog }

type nativeProgram struct{ function.Program }

func (c nativeCatalog) GetProgram(at kv.Stamp) (function.Program, error) {
	program, err := c.Catalog.GetProgram(at)
	return nativeProgram{program}, err
}

func (p nativeProgram) FindFunction(name string) (function.Function, error) {
	found, err := p.Program.FindFunction(name)
	return nativeFunction{found}, err
}

// A query has one run at a time, and the time limit of a Go function acts only in a read.
func TestKnownIssueBlockedGoQueryNeverRunsAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		f.Scheduler.catalog = nativeCatalog{&f.catalog}
		f.program["blocking"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			if string(outcome.Value) == "block" {
				<-unblocked
			}
			return outcome, err
		}}
		r := f.subscribe(newRequest("blocking", "a"))
		r.requireEvents("")
		f.write("a", "block")
		f.write("a", "new")
		sleepFor(time.Minute)
		var violation error
		if events := r.getEvents(); !slices.Contains(events, "new") {
			violation = fmt.Errorf("a minute after the commit, the events are %q", events)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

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
