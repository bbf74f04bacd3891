package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/testing/knownissue"
)

const (
	// maxDetectionDelay bounds the delay that the failure of a region causes for queries of other keys.
	maxDetectionDelay = 750 * time.Millisecond
	pushDeadline      = 2 * time.Second
	lostQueryCount    = 3000
)

var lostSpan = kv.Span{Start: []byte("lost"), End: []byte("losu")}

func formatLostKey(index int) string { return fmt.Sprintf("lost%04d", index) }

// requireUnaffected requires that other keys are queried, pushed and written without any delay for 12 s,
// which is longer than a run may wait for storage.
func (f *fixture) requireUnaffected(bystander *recorder) {
	for index := range 60 {
		timestamp := f.write("a", strconv.Itoa(index))
		sleepFor(5 * time.Millisecond)
		require.GreaterOrEqual(f.t, bystander.getLabel(), timestamp)
		_, _, err := f.Query(newRequest("get", "uncached"+strconv.Itoa(index)), 20*time.Millisecond)
		require.NoError(f.t, err)
		f.requireAdmission()
		sleepFor(200 * time.Millisecond)
	}
}

func requireStaleUntilResumed(t *testing.T, recorders []*recorder, resume func()) {
	getLastEvent := func(r *recorder) string { return r.getEvents()[len(r.getEvents())-1] }
	for _, r := range recorders {
		require.Equal(t, "stale", getLastEvent(r))
	}
	resume()
	sleepFor(5 * time.Second)
	for _, r := range recorders {
		require.NotEqual(t, "stale", getLastEvent(r))
	}
}

func TestFirstRunsThatWaitForALostRegionBlockNoOthers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"get", "list"} {
		runFixture(t, func(t *testing.T, f *fixture) {
			bystander := f.subscribe(newRequest("get", "a"))
			f.store.readDelay.Store(int64(time.Millisecond))
			var waiting []*recorder
			for index := range lostQueryCount {
				waiting = append(waiting, f.subscribe(newRequest(name, formatLostKey(index))))
			}
			resume := f.store.StallSpan(lostSpan)
			sleepFor(maxDetectionDelay)
			f.requireUnaffected(bystander)
			requireStaleUntilResumed(t, waiting, resume)
		})
	}
}

func TestRerunsThatWaitForALostRegionBlockNoOthers(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		bystander := f.subscribe(newRequest("get", "a"))
		var waiting []*recorder
		var links []string
		for index := range lostQueryCount {
			waiting = append(waiting, f.subscribe(newRequest("get", strconv.Itoa(index))))
			links = append(links, strconv.Itoa(index), "->"+formatLostKey(index))
		}
		f.store.readDelay.Store(int64(time.Millisecond))
		f.write(links...)
		resume := f.store.StallSpan(lostSpan)
		sleepFor(maxDetectionDelay)
		f.requireUnaffected(bystander)
		requireStaleUntilResumed(t, waiting, resume)
	})
}

// These queries run again and again to see whether they still read the lost region, which takes the two
// workers 1.5 s each time.
func TestRetriesOfQueriesOfALostRegionBlockNoOthers(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(time.Millisecond)
		bystander := f.subscribe(newRequest("get", "a"))
		resume := f.store.StallSpan(lostSpan)
		var waiting []*recorder
		for index := range lostQueryCount {
			waiting = append(waiting, f.subscribe(newRequest("slow", formatLostKey(index))))
		}
		sleepFor(4 * time.Second)
		f.requireUnaffected(bystander)
		requireStaleUntilResumed(t, waiting, resume)
	})
}

func TestQueryStopsWaitingForALostRegionThatItNoLongerReads(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		r := f.subscribe(newRequest("get", "link"))
		f.store.readDelay.Store(int64(time.Millisecond))
		f.write("link", "->lost")
		f.store.StallSpan(lostSpan)
		f.write("link", "local")
		sleepFor(pushDeadline)
		require.Contains(t, r.getEvents(), "local")
	})
}

// Frontiers that lag but advance are no reason to give up a read, and neither is its duration.
func TestSlowReadsCompleteWhileFrontiersLag(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.write("a", "1")
		f.store.readDelay.Store(int64(time.Second))
		f.store.frontierDelay.Store(int64(time.Second))
		r := f.subscribe(newRequest("get", "a"))
		for range 50 {
			f.write("other", "1")
			sleepFor(100 * time.Millisecond)
		}
		require.Contains(t, r.getEvents(), "1")
	})
}

func TestGroupSkipsATimestampAtWhichAMemberReadsALostRegion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, r := f.subscribeGroup(newRequest("get", "link"), newRequest("get", "b"))
		f.store.StallSpan(lostSpan)
		f.write("link", "->lost")
		f.write("b", "1")
		f.write("link", "local")
		sleepFor(pushDeadline)
		require.Equal(t, "local|1", r.getEvents()[len(r.getEvents())-1])
	})
}

// No member is late by itself in these groups.
func TestGroupIsStaleWhenItsBarrierIsLate(t *testing.T) {
	// addSlowFunction adds a query that takes 1 ms for the value "brief", 1.2 s for "slow", and 4 s for "slower".
	addSlowFunction := func(f *fixture) {
		f.program["slow"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			time.Sleep(map[string]time.Duration{"brief": time.Millisecond, "slow": 1200 * time.Millisecond, "slower": 4 * time.Second}[string(outcome.Value)])
			return outcome, err
		}}
	}
	t.Run("one member runs after the other", func(t *testing.T) {
		runFixture(t, func(t *testing.T, f *fixture) {
			addSlowFunction(f)
			_, r := f.subscribeGroup(newRequest("slow", "a"), newRequest("slow", "b"))
			f.write("a", "slow")
			sleepFor(time.Second)
			f.write("b", "slow")
			sleepFor(pushDeadline - time.Second)
			r.requireEvents("|", "stale")
			sleepFor(3 * time.Second)
			require.Equal(t, "slow|slow", r.getEvents()[len(r.getEvents())-1])
		})
	})
	t.Run("the feed is late, and then a member is slow", func(t *testing.T) {
		runFixture(t, func(_ *testing.T, f *fixture) {
			addSlowFunction(f)
			_, r := f.subscribeGroup(newRequest("slow", "a"), newRequest("slow", "b"))
			f.store.PauseFeed()
			f.write("a", "brief") // a run that took no time could get a label between the two commits, which is not late
			sleepFor(time.Second)
			f.write("b", "slow")
			f.store.ResumeFeed()
			sleepFor(pushDeadline - time.Second)
			r.requireEvents("|", "stale")
		})
	})
	t.Run("a member is slow only at the timestamp of the barrier", func(t *testing.T) {
		runFixture(t, func(t *testing.T, f *fixture) {
			addSlowFunction(f)
			_, r := f.subscribeGroup(newRequest("slow", "a"), newRequest("get", "b"))
			f.write("a", "slow")
			f.write("a", "slower", "b", "1")
			f.write("a", "fast")
			sleepFor(pushDeadline)
			r.requireEvents("|", "stale")
			sleepFor(5 * time.Second)
			require.Equal(t, "fast|1", r.getEvents()[len(r.getEvents())-1])
		})
	})
}

// subscribeSharers returns two subscribers who share a query until "a" is written. Each then has a query of
// their own, which takes runTime and reads the key of their name.
func (f *fixture) subscribeSharers(firstName, secondName string, runTime time.Duration) (first, second *recorder) {
	f.program["personal"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		outcome, err := getValue(call)
		if outcome.Value != nil {
			time.Sleep(runTime)
			outcome = function.Outcome{Value: []byte(call.Identity["sub"]), ClaimsRead: []string{"sub"}}
			_, err = call.Snapshot.Get(outcome.Value)
		}
		return outcome, err
	}}
	subscribeAs := func(name string) *recorder {
		request := newRequest("personal", "a")
		request.Identity = function.Identity{"sub": name}
		return f.subscribe(request)
	}
	return subscribeAs(firstName), subscribeAs(secondName)
}

func TestSubscriberThatMovesToAQueryOfALostRegionIsStale(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ann, lost := f.subscribeSharers("ann", "lost", 0)
		resume := f.store.StallSpan(lostSpan)
		f.write("a", "1")
		sleepFor(pushDeadline)
		ann.requireEvents("", "ann")
		requireStaleUntilResumed(t, []*recorder{lost}, resume)
	})
}

func TestSubscriberThatMovesIsLateByTheRunsOfBothQueries(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		ann, bob := f.subscribeSharers("ann", "bob", 1200*time.Millisecond)
		f.write("a", "1")
		sleepFor(pushDeadline)
		ann.requireEvents("", "ann")
		bob.requireEvents("", "stale")
		sleepFor(time.Second)
		bob.requireEvents("", "stale", "bob")
	})
}

func TestLongRunOfOneUserBlocksNoOtherUserOfTheQuery(t *testing.T) {
	runFixtureOn(t, 8, func(_ *testing.T, f *fixture) {
		f.program["mine"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			session := table.Open(call, function.Query)
			subject, _ := session.GetClaim("sub")
			if subject == "slow" {
				time.Sleep(time.Second)
			}
			return session.Finish([]byte(subject), nil)
		}}
		slow := f.subscribeAs("slow", "mine", "")
		other := f.subscribeAs("ann", "mine", "")
		sleepFor(100 * time.Millisecond)
		other.requireEvents("ann")
		sleepFor(time.Second)
		slow.requireEvents("slow")
	})
}

func TestUserOfALostRegionBlocksNoOtherUserOfTheQuery(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.program["mine"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			value, err := call.Snapshot.Get([]byte(call.Identity["sub"]))
			return function.Outcome{Value: value, ClaimsRead: []string{"sub"}}, err
		}}
		f.write("ann", "1")
		resume := f.store.StallSpan(lostSpan)
		lost := f.subscribeAs("lost", "mine", "")
		f.subscribeAs("ann", "mine", "").requireEvents("1")
		sleepFor(pushDeadline)
		requireStaleUntilResumed(t, []*recorder{lost}, resume)
	})
}

// Each subscription waits for the stamp of an earlier one, then for its own, and then for a lost region.
func TestSubscriptionWithoutAResultIsStaleWithinTheDeadline(t *testing.T) {
	for _, stampDelay := range []time.Duration{600 * time.Millisecond, 1400 * time.Millisecond} {
		runFixture(t, func(_ *testing.T, f *fixture) {
			f.store.StallSpan(lostSpan)
			f.store.stampDelay.Store(int64(stampDelay))
			f.subscribe(newRequest("get", "a"))
			r := f.subscribe(newRequest("get", "lost"))
			sleepFor(pushDeadline)
			r.requireEvents("stale")
		})
	}
}

func TestDeployRerunsAQueryThatWaitsForALostRegion(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.program["changed"], f.program["removed"] = f.program["get"], f.program["get"]
		unchanged, changed, removed := f.subscribe(newRequest("get", "lost")), f.subscribe(newRequest("changed", "lost")), f.subscribe(newRequest("removed", "lost"))
		f.store.StallSpan(lostSpan)
		sleepFor(pushDeadline)
		f.deploy(1, functiontest.Program{"get": f.program["get"], "changed": {CodeVersion: 1, Body: func(*function.Call) (function.Outcome, error) {
			return function.Outcome{Value: []byte("new")}, nil
		}}})
		sleepFor(pushDeadline - time.Second)
		unchanged.requireEvents("", "stale")
		changed.requireEvents("", "stale", "new")
		removed.requireEvents("", "stale", "not_found")
	})
}

func TestCommitDuringARunIsPushedOrReportedAsStaleWithinTheDeadline(t *testing.T) {
	const writePeriod = 100 * time.Millisecond
	for _, runTime := range []time.Duration{950 * time.Millisecond, 1310 * time.Millisecond, 3010 * time.Millisecond} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.addSlowQuery(runTime)
			r := f.subscribe(newRequest("slow", "a"))
			var timestamps []kv.Timestamp
			for index := range 200 {
				timestamps = append(timestamps, f.write("a", strconv.Itoa(index)))
				sleepFor(writePeriod)
				if dueIndex := index + 1 - int(pushDeadline/writePeriod); dueIndex >= 0 && r.getLabel() < timestamps[dueIndex] {
					require.Equal(t, "stale", r.getEvents()[len(r.getEvents())-1], "commit %d with runs of %v", dueIndex, runTime)
				}
			}
		})
	}
}

func TestLagRisesWhileNoTimestampIsIssued(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		sleepFor(10 * time.Second)
		require.Less(t, f.GetSummary().FrontierLagSeconds, 1.0)
		f.store.stampDelay.Store(int64(30 * time.Second))
		sleepFor(20 * time.Second)
		require.InDelta(t, 20, f.GetSummary().FrontierLagSeconds, 1)
		require.Contains(t, f.GetSummary().FrontierHolder, "oracle")
	})
}

func TestLagRisesOnAServerThatStartsWithoutStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := host.NewSystem()
		store := &laggingStore{Store: kvtest.NewStore(h), host: h}
		store.stampDelay.Store(int64(30 * time.Second))
		c := cache.New(cache.Config{Host: h, Store: store})
		s := New(Config{Host: h, Store: store, Cache: c, Pool: batch.NewPool(h, 1, store.Flush)})
		sleepFor(20 * time.Second)
		require.InDelta(t, 20, s.GetSummary().FrontierLagSeconds, 1)
		s.Close()
		c.Close()
		sleepFor(time.Minute) // lets every task end
	})
}

func (r *recorder) requireLabelOrStale(timestamp kv.Timestamp) {
	r.t.Helper()
	if events := r.getEvents(); r.getLabel() < timestamp {
		require.Equal(r.t, "stale", events[len(events)-1])
	}
}

// The re-runs of other commits keep both processors busy for 4 s.
func TestHerdBehindALateRunQueueIsStaleWithinTheDeadline(t *testing.T) {
	t.Parallel()
	runFixture(t, func(_ *testing.T, f *fixture) {
		var readers []*recorder
		for index := range batch.MinHerdSize {
			f.commit("link"+strconv.Itoa(index), "->shared")
			readers = append(readers, f.subscribe(newRequest("get", "link"+strconv.Itoa(index))))
		}
		f.commitToEach(f.subscribeHerd(8000))
		sleepFor(100 * time.Millisecond)
		timestamp := f.write("shared", "1")
		sleepFor(pushDeadline)
		for _, r := range readers {
			r.requireLabelOrStale(timestamp)
		}
	})
}

// slowSink blocks its worker after each changed result.
type slowSink struct{ recorder }

func (s *slowSink) DeliverResult(result *Result, _ kv.Timestamp, _ time.Duration) {
	if result.Value != nil {
		s.Subscription.mutex.Unlock() // a wait for a mutex stops the virtual clock
		defer s.Subscription.mutex.Lock()
		time.Sleep(430 * time.Millisecond)
	}
}

func TestCommitIsPushedOrReportedAsStaleDuringALongFanOut(t *testing.T) {
	for _, frontierDelay := range []time.Duration{0, time.Second} {
		runFixture(t, func(t *testing.T, f *fixture) {
			var readers []*recorder
			for range 32 {
				for range fanOutChunkSize - 1 {
					readers = append(readers, f.subscribe(newRequest("get", "a")))
				}
				sink := &slowSink{recorder{t: t}}
				var err error
				sink.Subscription, err = f.Subscribe(newRequest("get", "a"), sink)
				require.NoError(t, err)
				sleepFor(0)
			}
			sleepFor(time.Second + time.Millisecond)
			f.store.frontierDelay.Store(int64(frontierDelay))
			for index := range 3 {
				timestamp := f.write("a", strconv.Itoa(index))
				sleepFor(pushDeadline)
				for _, r := range readers {
					r.requireLabelOrStale(timestamp)
				}
			}
		})
	}
}

// The feed is polled, so all frontiers stand still for a round trip at a time.
func TestColdQueryCompletesWithRoundTripsAboveTheStallDelay(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const roundTrip = 610 * time.Millisecond
		f.write("a", "1")
		f.store.readDelay.Store(int64(roundTrip))
		f.store.PauseFeed()
		r := f.subscribe(newRequest("get", "a"))
		for range 10 {
			sleepFor(roundTrip)
			f.store.ResumeFeed()
			sleepFor(0)
			f.store.PauseFeed()
		}
		require.Contains(t, r.getEvents(), "1")
	})
}

func TestKnownIssueUncachedQueryWaitsUntilALostRegionIsDetected(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.readDelay.Store(int64(time.Millisecond))
		for index := range lostQueryCount {
			f.subscribe(newRequest("get", formatLostKey(index)))
		}
		f.store.StallSpan(lostSpan)
		_, _, err := f.Query(newRequest("get", "healthy"), 200*time.Millisecond)
		knownissue.ExpectFailure(t, err)
	})
}

// The frontier and the run queue each take a part of the time, which the sink must not be granted again.
func TestTimeLeftForASinkCountsFromTheCommit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		herd := f.subscribeHerd(2 * batch.MinHerdSize)
		grouped := &recorder{t: t}
		_, err := f.SubscribeGroup([]Request{newRequest("herd", "0"), newRequest("get", "a")}, grouped)
		require.NoError(t, err)
		sleepFor(5 * time.Second)
		f.store.frontierDelay.Store(int64(400 * time.Millisecond))
		latest := time.Now().Add(staleDelay)
		timestamp := f.write("hot", "1")
		sleepFor(5 * time.Second)
		for _, r := range append(herd, grouped) {
			require.GreaterOrEqual(t, r.getLabel(), timestamp)
			require.WithinRange(t, r.staleTimes[1], latest.Add(-oracleProbePeriod-staleCheckPeriod), latest)
		}
	})
}

// The value of the older commit arrives after the newer commit, and before its frontier is overdue.
func TestOlderCommitThatArrivesSecondKeepsItsAge(t *testing.T) {
	for queryCount, isSamePass := range map[int]bool{1: false, batch.MinHerdSize: false, batch.MinHerdSize + 1: true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			const valueDelay = 1100 * time.Millisecond
			f.program["both"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				value, _ := call.Snapshot.Get([]byte("a")) // the snapshot keeps the error
				_, err := call.Snapshot.Get([]byte("b"))
				if len(value) > 0 {
					time.Sleep(3 * time.Second / time.Duration(min(queryCount, 50)))
				}
				return function.Outcome{Value: value}, err
			}}
			var recorders []*recorder
			for index := range queryCount {
				recorders = append(recorders, f.subscribe(newRequest("both", strconv.Itoa(index))))
			}
			resumeValues, older := f.store.PauseValues(), f.write("a", "1")
			sleepFor(valueDelay - 100*time.Millisecond)
			listener := &feedListener{Scheduler: f.Scheduler}
			intents := []kv.Intent{{Stamp: kv.Stamp{Timestamp: f.write("b", "1")}, Key: []byte("b")}}
			if isSamePass {
				intents = append(intents, kv.Intent{Stamp: kv.Stamp{Timestamp: older}, Key: []byte("a")})
			}
			listener.ObserveIntents(intents)
			listener.FinishUpdate()
			if sleepFor(100 * time.Millisecond); isSamePass { // the value reports the older commit a second time
				q := recorders[0].query
				q.mutex.Lock()
				firstChangedAt := q.firstChangedAt
				q.mutex.Unlock()
				require.Equal(t, older, firstChangedAt)
			}
			resumeValues()
			sleepFor(pushDeadline - valueDelay)
			for _, r := range recorders {
				if r.getLabel() < older {
					r.requireEvents("", "stale")
				}
			}
			require.True(t, slices.ContainsFunc(recorders, func(r *recorder) bool { return r.getLabel() < older }))
		})
	}
}

func TestDeployDuringARunIsPushedOrReportedAsStaleWithinTheDeadline(t *testing.T) {
	for _, runTime := range []time.Duration{1110 * time.Millisecond, 1810 * time.Millisecond} {
		for _, deployCount := range []uint64{1, 2} {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.addSlowQuery(runTime)
				single, grouped := f.subscribe(newRequest("slow", "a")), &recorder{t: t}
				_, err := f.SubscribeGroup([]Request{newRequest("slow", "a"), newRequest("get", "b")}, grouped)
				require.NoError(t, err)
				sleepFor(10 * time.Second)
				oldLabel, deadline := f.write("a", "1"), time.Now().Add(pushDeadline)
				for version := range deployCount {
					program := maps.Clone(f.program)
					program["slow"] = &functiontest.Function{CodeVersion: version + 1, Body: f.program["slow"].Body}
					f.catalog.SetProgram(version+1, program)
					require.NoError(t, f.store.ActivateCatalog(version, version+1, 0, time.Second))
					sleepFor(900 * time.Millisecond)
				}
				sleepFor(time.Until(deadline))
				for _, r := range []*recorder{single, grouped} {
					require.LessOrEqual(t, r.getLabel(), oldLabel)
					require.Equal(t, "stale", r.getEvents()[len(r.getEvents())-1], "%d deploys with runs of %v", deployCount, runTime)
				}
			})
		}
	}
}

func TestDeployOfAQueryWithAnOldLabelIsNotLateAtOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addSlowQuery(900 * time.Millisecond)
		r := f.subscribe(newRequest("slow", "a"))
		sleepFor(time.Minute)
		deployTime := time.Now()
		f.deploy(1, functiontest.Program{"slow": {CodeVersion: 1, Body: f.program["slow"].Body}})
		first := f.subscribe(newRequest("slow", "b"))
		sleepFor(time.Minute)
		r.requireEvents("", "")
		first.requireEvents("")
		require.WithinRange(t, r.staleTimes[1], deployTime.Add(time.Second), deployTime.Add(staleDelay+monitorPeriod))
	})
}

func TestOutdatedResultDoesNotEndStalenessWithoutAnOracle(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const writePeriod = 100 * time.Millisecond
		f.addSlowQuery(2310 * time.Millisecond)
		r := f.subscribe(newRequest("slow", "a"))
		sleepFor(10 * time.Second)
		f.store.stampDelay.Store(int64(20 * time.Second))
		var timestamps []kv.Timestamp
		for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += time.Millisecond {
			if elapsed%writePeriod == 0 {
				timestamps = append(timestamps, f.write("a", strconv.Itoa(len(timestamps))))
			}
			if elapsed >= pushDeadline && r.getLabel() < timestamps[(elapsed-pushDeadline)/writePeriod] {
				require.Equal(t, "stale", r.getEvents()[len(r.getEvents())-1], "after %v", elapsed)
			}
			sleepFor(time.Millisecond)
		}
	})
}

// The first barrier waits for three runs of "b". The next waits for a run of "c", which is not late.
func TestOutdatedBarrierDoesNotEndTheStalenessOfAGroup(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const runTime = 1210 * time.Millisecond
		f.addSlowQuery(runTime)
		_, r := f.subscribeGroup(newRequest("get", "a"), newRequest("slow", "b"), newRequest("slow", "c"))
		sleepFor(10 * time.Second)
		runCount, label := &f.program["slow"].RunCount, r.getLabel()
		runCount.Store(0)
		for index, key := range []string{"b", "a", "b"} {
			f.write(key, strconv.Itoa(index))
			sleepFor(10 * time.Millisecond)
		}
		for runCount.Load() < 2 {
			sleepFor(time.Millisecond)
		}
		sleepFor(runTime / 2)
		f.write("c", "3")
		f.write("a", "4")
		for r.getLabel() == label {
			sleepFor(time.Millisecond)
		}
		require.Equal(t, []string{"1|0|", "stale"}, r.getEvents()[len(r.getEvents())-2:])
	})
}

// The run after the late value reads a claim, and so answers only one of the two members.
func TestMemberThatChangesQueriesKeepsTheAgeOfItsCommit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const valueDelay = 1100 * time.Millisecond
		var runCount atomic.Int64
		f.program["own"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			outcome, err := getValue(call)
			if len(outcome.Value) > 0 {
				outcome.ClaimsRead = []string{"sub"}
				if runCount.Add(1) > 1 {
					time.Sleep(3 * time.Second)
				}
			}
			return outcome, err
		}}
		var recorders []*recorder
		for _, subject := range []string{"alice", "bob"} {
			request := newRequest("own", "a")
			request.Identity = function.Identity{"sub": subject}
			recorders = append(recorders, f.subscribe(request))
		}
		resumeValues := f.store.PauseValues()
		f.write("a", "1")
		sleepFor(valueDelay)
		resumeValues()
		sleepFor(pushDeadline - valueDelay)
		require.ElementsMatch(t, [][]string{{"", "1"}, {"", "stale"}}, [][]string{recorders[0].getEvents(), recorders[1].getEvents()})
	})
}

// A frontier from the start of a partition arrives before the rest of the feed, and before monitorStaleness has seen an answer of the oracle.
func TestLabelFromBeforeAPartitionDoesNotEndStaleness(t *testing.T) {
	for name, stampDelay := range map[string]time.Duration{"no answer": 5 * time.Second, "answer since the last check": 2510 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			for _, subscriberCount := range []int{1, 2 * fanOutChunkSize} {
				runFixture(t, func(t *testing.T, f *fixture) {
					const frontierDelay = 3100 * time.Millisecond
					_, grouped := f.subscribeGroup(newRequest("get", "a"))
					recorders := []*recorder{grouped}
					for range subscriberCount {
						recorders = append(recorders, f.subscribe(newRequest("get", "a")))
					}
					changedOnce := f.subscribe(newRequest("get", "b"))
					sleepFor(time.Millisecond)
					f.store.stampDelay.Store(int64(stampDelay))
					f.store.frontierDelay.Store(int64(frontierDelay))
					f.write("a", "1", "b", "1")
					f.store.PauseFeed()
					f.write("a", "2")
					sleepFor(time.Second)
					f.store.stampDelay.Store(0) // only the request in flight is delayed
					sleepFor(frontierDelay + monitorPeriod - time.Second)
					for _, r := range append(recorders, changedOnce) {
						r.requireEvents("", "stale", "1", "stale")
					}

					f.store.frontierDelay.Store(0)
					f.store.ResumeFeed()
					sleepFor(5 * time.Second)
					for _, r := range recorders {
						require.Equal(t, "2", r.getEvents()[len(r.getEvents())-1])
					}
					changedOnce.requireEvents("", "stale", "1", "stale", "1")
				})
			}
		})
	}
}

// Both labels arrive before monitorStaleness has seen an answer of the oracle.
func TestFreshLabelAfterAnOracleOutageIsNotStale(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		existing := f.subscribe(newRequest("get", "a"))
		sleepFor(time.Millisecond)
		f.store.stampDelay.Store(int64(1300 * time.Millisecond))
		sleepFor(staleDelay)
		f.store.stampDelay.Store(0)
		added := f.subscribe(newRequest("get", "b"))
		sleepFor(100 * time.Millisecond) // probeOracle gets its answer
		f.write("a", "1")
		sleepFor(5 * time.Millisecond)
		added.requireEvents("")
		existing.requireEvents("", "stale", "1")
	})
}
