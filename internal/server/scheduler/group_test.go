package scheduler

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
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
