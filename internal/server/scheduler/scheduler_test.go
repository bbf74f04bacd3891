package scheduler

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestOnlyCommitsInTheReadSetCauseARun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("p2", "b", "p4", "d", "p6", "f", "p8", "h")
		r := f.subscribe(newRequest("list", "p"))
		f.write("p7", "g", "q", "x")
		sleepFor(time.Minute)
		r.requireEvents("b,d,f")
		require.EqualValues(t, 1, f.program["list"].RunCount.Load())

		readCount := f.store.GetReadCount()
		f.write("p3", "c")
		timestamp := f.write("p2", "")
		r.requireEvents("b,d,f", "b,c,d", "c,d,f")
		require.GreaterOrEqual(t, r.getLabel(), timestamp)
		require.Equal(t, readCount, f.store.GetReadCount())
	})
}

func TestUnchangedValueGetsANewLabelAndKeepsItsResult(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1")
		r := f.subscribe(newRequest("get", "a"))
		timestamp := f.write("a", "1")
		require.GreaterOrEqual(t, r.getLabel(), timestamp)
		require.Same(t, r.results[0], r.results[1])
	})
}

func TestNewSubscriberGetsTheSharedResultAtAFreshLabel(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1")
		first := f.subscribe(newRequest("get", "a"))
		timestamp := f.write("other", "x")
		second := f.subscribe(Request{Function: "get", Arguments: []byte(` "a" `)})
		require.Greater(t, second.getLabel(), timestamp)
		require.Same(t, first.results[0], second.results[0])
		first.requireEvents("1")
		require.EqualValues(t, 1, f.program["get"].RunCount.Load())

		first.Close()
		sleepFor(0)
		f.write("a", "2")
		first.requireEvents("1")
		second.requireEvents("1", "2")
	})
}

func TestLaggingFeedDelaysTheFirstResult(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1")
		f.subscribe(newRequest("get", "a"))
		f.store.PauseFeed()
		timestamp := f.write("a", "2") // a client may have seen this on another server
		resumed := f.subscribe(newRequest("get", "a"))
		sleepFor(time.Second)
		resumed.requireEvents()
		f.store.ResumeFeed()
		sleepFor(time.Second)
		resumed.requireEvents("2")
		require.Greater(t, resumed.getLabel(), timestamp)
	})
}

func TestCommitBetweenSnapshotAndRegistration(t *testing.T) {
	// The second delay outlasts the log, and ends between two checks of staleness.
	for _, delay := range []time.Duration{time.Millisecond, 5*time.Second + staleCheckPeriod/2} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			var once sync.Once
			f.program["racing"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				outcome, err := getValue(call)
				if err == nil {
					once.Do(func() {
						f.commit("a", "2")
						time.Sleep(delay)
					})
				}
				return outcome, err
			}}
			f.write("a", "1")
			r := f.subscribe(newRequest("racing", "a"))
			sleepFor(delay + time.Millisecond)
			if delay < staleDelay {
				r.requireEvents("1", "2")
			} else {
				r.requireEvents("stale", "1", "stale", "2")
			}
		})
	}
}

func TestConstantWritesAreCoalescedAndStarveNobody(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(20 * time.Millisecond)
		r := f.subscribe(newRequest("slow", "a"))
		f.store.frontierDelay.Store(int64(5 * time.Millisecond)) // it never reaches the newest commit
		for index := range 1000 {
			f.commit("a", strconv.Itoa(index))
			sleepFor(time.Millisecond)
		}
		require.Greater(t, len(r.getEvents()), 20)
		late := f.subscribe(newRequest("get", "a"))
		for len(late.getEvents()) == 0 {
			f.commit("a", "999")
			sleepFor(time.Millisecond)
		}
		sleepFor(time.Second)
		require.Less(t, len(r.getEvents()), 60)
		require.Equal(t, "999", r.getEvents()[len(r.getEvents())-1])
	})
}

func TestConstantWritesDoNotStarveARunThatMovesToASlowerSpan(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 1200 * time.Millisecond} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.write("slow", "s")
			r := f.subscribe(newRequest("get", "a"))
			f.store.promptSpan = kv.Span{Start: []byte("a"), End: []byte("b")}
			f.store.frontierDelay.Store(int64(delay))
			for range delay/time.Millisecond + 100 {
				f.commit("a", "->slow")
				sleepFor(time.Millisecond)
			}
			require.Contains(t, r.getEvents(), "s")
		})
	}
}

func TestThrownErrorIsALabeledResult(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "a"))
		timestamp := f.write("a", "throw")
		require.GreaterOrEqual(t, r.getLabel(), timestamp)
		f.write("a", "1")
		r.requireEvents("", "thrown", "1")
	})
}

func TestThrownErrorHasTheDetailOfItsOwnRun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "a"))
		for _, detail := range []string{"first", "second"} {
			f.write("a", "throw"+detail)
			require.Equal(t, detail, r.results[len(r.results)-1].Thrown.Detail)
		}
	})
}

func TestInvalidRequestsEndTheSubscription(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["internal"] = &functiontest.Function{Internal: true, Body: getValue}
		f.program["mutation"] = &functiontest.Function{IsMutation: true}
		f.subscribe(newRequest("missing", "a")).requireEvents("final not_found")
		f.subscribe(newRequest("internal", "a")).requireEvents("final not_found")
		f.subscribe(newRequest("mutation", "a")).requireEvents("final invalid_request")
		f.subscribe(Request{Function: "get", Arguments: []byte("{")}).requireEvents("final invalid_arguments")
		require.Zero(t, f.GetSummary().SubscriptionCount)
		f.subscribe(Request{Function: "internal", Arguments: []byte(`"a"`), IsAdmin: true}).requireEvents("")
	})
}

func TestClosedSubscriptionsLeaveNothingBehind(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var recorders []*recorder
		for index := range 300 {
			recorders = append(recorders, f.subscribe(newRequest("get", strconv.Itoa(index%3))))
		}
		summary := f.GetSummary()
		require.Equal(t, []int{300, 3, 300, 3}, []int{summary.SubscriptionCount, summary.QueryCount, summary.SubscriptionIntervalCount, summary.DistinctIntervalCount})
		f.write("0", "x")
		for index := 0; index < len(recorders); index += 3 {
			recorders[index].requireEvents("", "x")
		}
		for _, r := range recorders {
			r.Close()
		}
		sleepFor(0)
		f.write("0", "y")
		summary = f.GetSummary()
		require.Zero(t, summary.SubscriptionCount+summary.QueryCount+summary.SubscriptionIntervalCount+summary.DistinctIntervalCount)
		require.Empty(t, f.queriesByKey)
		require.EqualValues(t, 4, f.program["get"].RunCount.Load())
	})
}

func TestCloseWaitsForNoChangeOfTheIndex(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		subscriber := f.subscribe(newRequest("get", "a"))
		f.mutex.Lock()
		subscriber.Close()
		f.mutex.Unlock()
		sleepFor(0)
		require.Zero(t, f.GetSummary().QueryCount)
	})
}

func TestSharingFollowsTheClaimsRead(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["personal"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			if claim, isClaim := map[string]string{"byUser": "sub", "byRole": "role"}[string(outcome.Value)]; isClaim {
				return function.Outcome{Value: []byte("for " + call.Identity[claim]), ClaimsRead: []string{claim}}, err
			}
			return outcome, err
		}}
		subscribeAs := func(identity function.Identity) *recorder {
			request := newRequest("personal", "mode")
			request.Identity = identity
			return f.subscribe(request)
		}
		f.write("mode", "public")
		ann := subscribeAs(function.Identity{"sub": "ann", "role": "driver"})
		bob := subscribeAs(function.Identity{"sub": "bob", "role": "driver"})
		anonymous := subscribeAs(nil)
		var queryCounts []int
		for _, mode := range []string{"byUser", "byRole", "public"} {
			queryCounts = append(queryCounts, f.GetSummary().QueryCount)
			f.write("mode", mode)
		}
		require.Equal(t, []int{1, 3, 2, 1}, append(queryCounts, f.GetSummary().QueryCount))
		ann.requireEvents("public", "for ann", "for driver", "public")
		bob.requireEvents("public", "for bob", "for driver", "public")
		anonymous.requireEvents("public", "for ", "for ", "public")
	})
}

func TestStalledSpanDelaysOnlyItsReaders(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1", "stalled", "s", "link", "->stalled")
		healthy, direct, linked := f.subscribe(newRequest("get", "a")), f.subscribe(newRequest("get", "stalled")), f.subscribe(newRequest("get", "link"))
		resume := f.store.StallSpan(kv.Span{Start: []byte("stalled")})
		late := f.subscribe(newRequest("list", "st"))
		f.write("a", "2")
		healthy.requireEvents("1", "2")
		sleepFor(2 * time.Second)
		direct.requireEvents("s", "stale")
		late.requireEvents("stale")
		require.Equal(t, kvtest.StalledHolder, direct.holder)

		f.write("link", "->a")
		sleepFor(time.Second)
		linked.requireEvents("s", "stale", "2")
		resume()
		sleepFor(time.Second)
		direct.requireEvents("s", "stale", "s")
		late.requireEvents("stale", "s")
		healthy.requireEvents("1", "2")
	})
}

// The feed keeps advancing here, as it does on a server whose whole input is seconds behind.
func TestSubscriptionsAreStaleWhileStampsAreLate(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "a"))
		f.store.stampDelay.Store(int64(3 * time.Second))
		for index := range 20 {
			f.write("other", strconv.Itoa(index))
			sleepFor(100 * time.Millisecond)
		}
		r.requireEvents("", "stale")
		f.store.stampDelay.Store(int64(time.Microsecond)) // with 0, the probes would race with the checks of staleness
		sleepFor(2 * time.Second)
		r.requireEvents("", "stale", "")
	})
}

func TestSteadyFeedCausesNoStaleness(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "a"))
		for index := range 40 {
			f.write("other", strconv.Itoa(index))
			sleepFor(100 * time.Millisecond)
		}
		r.requireEvents("")
	})
}

func TestFeedResetRerunsQueries(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "a"))
		f.store.PauseFeed()
		f.write("a", "1")
		f.store.ResetFeed()
		synctest.Wait()
		r.requireEvents("", "1")
	})
}

func TestDeployRerunsOnlyChangedFunctions(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1", "a2", "2")
		changed, unchanged := f.subscribe(newRequest("get", "a")), f.subscribe(newRequest("list", "a"))
		f.deploy(1, functiontest.Program{"get": {CodeVersion: 1, Body: listValues}, "list": f.program["list"]})
		f.deploy(2, functiontest.Program{"get": {CodeVersion: 2, Internal: true, Body: getValue}, "list": f.program["list"]})
		f.deploy(3, f.program)
		changed.requireEvents("1", "1,2", "not_found", "1")
		unchanged.requireEvents("1,2")
		require.EqualValues(t, 1, f.program["list"].RunCount.Load())
	})
}

func TestQueryAndAdvanceIncludeEarlierCommits(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "b"))
		timestamp := f.commit("a", "1")
		result, label, err := f.Query(newRequest("get", "a"), time.Second)
		require.NoError(t, err)
		require.Equal(t, "1", string(result.Value))
		require.Greater(t, label, timestamp)
		r.Advance()
		synctest.Wait()
		require.Greater(t, r.getLabel(), timestamp)

		f.store.StallSpan(kv.Span{Start: []byte("a")})
		_, _, err = f.Query(newRequest("get", "a"), time.Second)
		require.ErrorContains(t, err, "unavailable")
		sleepFor(0)
		require.Equal(t, 1, f.GetSummary().QueryCount)
	})
}

func TestStatisticsExplainARerun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.subscribe(newRequest("list", "p"))
		timestamp := f.write("p1", "x")
		statistics := f.GetStatistics()
		require.Equal(t, &Change{Timestamp: timestamp, Key: []byte("p1"), Interval: kv.Span{Start: []byte("p"), End: []byte("q")}}, statistics.CostliestQueries[0].LastChange)
		require.Equal(t, []KeyStatistics{{[]byte("p1"), 1, 1, timestamp}}, statistics.HottestKeys)
		require.EqualValues(t, 2, statistics.Functions[0].RunCount)
		_, err := f.registry.Gather()
		require.NoError(t, err)
	})
}

func TestWritesBeyondANarrowedRangeCauseAtMostOneRun(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("k3", "3", "k5", "5", "k7", "7")
		r := f.subscribe(newRequest("list", "k"))
		f.write("k2", "2")
		f.write("k1", "1")
		runCount := f.program["list"].RunCount.Load()
		for index := range 5 {
			f.write("k6", strconv.Itoa(index))
		}
		require.Equal(t, runCount+1, f.program["list"].RunCount.Load())
		f.write("k0", "0")
		f.write("k0", "", "k1", "")
		f.write("k4", "4")
		r.requireEvents("3,5,7", "2,3,5", "1,2,3", "1,2,3", "0,1,2", "2,3,5", "2,3,4")
	})
}

func TestUnfinishedResetDelaysOnlyTheReadersOfItsSpans(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.write("a", "1", "b", "1")
		inside, outside := f.subscribe(newRequest("get", "a")), f.subscribe(newRequest("get", "b"))
		f.store.stampDelay.Store(int64(time.Second))
		f.store.PauseFeed()
		f.write("a", "missed")
		f.store.ResetFeed(kv.Span{Start: []byte("a"), End: []byte("b")})
		f.write("b", "2")
		inside.requireEvents("1")
		outside.requireEvents("1", "2")
		sleepFor(time.Second + 2*monitorPeriod)
		inside.requireEvents("1", "missed")
		outside.requireEvents("1", "2")
	})
}

func TestResultWaitsForTheOutcomeOfAnIntent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1")
		point, list, bystander := f.subscribe(newRequest("get", "a")), f.subscribe(newRequest("list", "a")), f.subscribe(newRequest("get", "c"))
		resume := f.store.PauseValues()
		f.store.WriteAbortedIntent([]byte("a"))
		abortedTimestamp := f.store.GetNewestStamp().Timestamp
		sleepFor(2 * time.Second)
		bystander.requireEvents("")
		for _, r := range []*recorder{point, list} {
			r.requireEvents("1", "stale")
			require.Contains(t, r.holder, "outcome is not known")
		}
		resume()
		sleepFor(time.Second)
		for _, r := range []*recorder{point, list} {
			require.Equal(t, []string{"1", "stale", "1"}, slices.Compact(r.getEvents()))
			require.GreaterOrEqual(t, r.getLabel(), abortedTimestamp)
		}
	})
}
