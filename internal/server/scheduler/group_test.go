package scheduler

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func (f *fixture) subscribeGroup(requests ...Request) (*Group, *recorder) {
	defer sleepFor(0)
	r := &recorder{t: f.t}
	group, err := f.SubscribeGroup(requests, r)
	require.NoError(f.t, err)
	return group, r
}

func TestGroupKeepsMovingWhenOneMemberIsAlwaysAhead(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["slow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			time.Sleep(7 * time.Millisecond)
			return getValue(call)
		}}
		_, r := f.subscribeGroup(newRequest("get", "a"), newRequest("slow", "b"))
		for index := range 500 {
			f.commit("a", strconv.Itoa(index), "b", strconv.Itoa(index))
			sleepFor(time.Millisecond)
		}
		require.Greater(t, len(r.getEvents()), 20)
		sleepFor(time.Second)
		for _, event := range r.getEvents() {
			first, second, _ := strings.Cut(event, "|")
			require.Equal(t, first, second)
		}
		require.Equal(t, "499|499", r.getEvents()[len(r.getEvents())-1])
	})
}

func TestGroupIsStaleWithAnyMember(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		group, r := f.subscribeGroup(newRequest("get", "a"), newRequest("get", "b"))
		resume := f.store.StallSpan(kv.Span{Start: []byte("b")})
		f.write("a", "1")
		sleepFor(2 * time.Second)
		r.requireEvents("|", "stale")
		resume()
		sleepFor(time.Second)
		events := r.getEvents()
		require.Equal(t, "1|", events[len(events)-1])

		timestamp := f.write("other", "1")
		group.Advance()
		sleepFor(0)
		require.Greater(t, r.getLabel(), timestamp)
	})
}

func TestInvalidMemberEndsTheGroup(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, r := f.subscribeGroup(newRequest("get", "a"), newRequest("missing", "a"), newRequest("missing", "b"))
		r.requireEvents("final not_found")
		require.Zero(t, f.GetSummary().SubscriptionCount)
	})
}

// The members coalesce different commits. The first reads a claim only on even values.
func TestEqualGroupsShareTheirRunsAtABarrierByClaims(t *testing.T) {
	const groupCount, commitCount = 400, 100
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(7 * time.Millisecond)
		f.program["personal"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			time.Sleep(3 * time.Millisecond)
			outcome, err := getValue(call)
			if number, _ := strconv.Atoi(string(outcome.Value)); number%2 == 0 {
				outcome = function.Outcome{Value: []byte(string(outcome.Value) + call.Identity["sub"]), ClaimsRead: []string{"sub"}}
			}
			return outcome, err
		}}
		f.write("a", "1", "b", "1")
		subjects := []string{"ann", "bob"}
		var recorders []*recorder
		for index := range groupCount {
			personal := newRequest("personal", "a")
			personal.Identity = function.Identity{"sub": subjects[index%2]}
			_, r := f.subscribeGroup(personal, newRequest("slow", "b"))
			recorders = append(recorders, r)
		}
		for index := range commitCount {
			sleepFor(time.Millisecond)
			f.commit("a", strconv.Itoa(index), "b", strconv.Itoa(index))
		}
		sleepFor(pushDeadline)
		for index, r := range recorders {
			for _, event := range r.getEvents() {
				first, expected, _ := strings.Cut(event, "|")
				if number, _ := strconv.Atoi(expected); number%2 == 0 {
					expected += subjects[index%2]
				}
				require.Equal(t, expected, first)
			}
			require.Equal(t, "99|99", r.getEvents()[len(r.getEvents())-1])
		}
		require.Less(t, f.program["personal"].RunCount.Load()+f.program["slow"].RunCount.Load(), int64(3*(commitCount+2)), "at most one run per value, member and subject")
	})
}
