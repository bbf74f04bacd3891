package checker

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/model"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	answerLatency   = 2 * time.Millisecond
	deliveryLatency = 5 * time.Millisecond
	runDuration     = 8 * time.Second
	timestampStep   = 10
)

var testFleet = workload.Fleet{Seed: 7, DistrictCount: 1, CheckpointsPerTruck: 1}

// getCorrectHistory returns the history of a serial system with constant latencies.
var getCorrectHistory = sync.OnceValue(func() (run history.District) {
	district := testFleet.GetDistrict(0)
	state := model.New(district)
	subscriptions := map[workload.Query]*history.Subscription{}
	push := func(query workload.Query, label uint64, at history.Time) {
		result, _ := state.Evaluate(query)
		subscriptions[query].Pushes = append(subscriptions[query].Pushes,
			history.Push{Label: label, ReceivedAt: at, Digest: history.ComputeDigest(encodeJSON(result))})
	}
	for _, query := range district.ListQueries()[:500] {
		subscriptions[query] = &history.Subscription{Query: query, Connection: &history.Connection{}, ClosedAt: history.Never}
		run.Subscriptions = append(run.Subscriptions, subscriptions[query])
		push(query, 1, 0)
	}
	traffic := workload.NewTraffic(district, workload.TrafficOptions{})
	for now := time.Second; now < runDuration; {
		gap, calls := traffic.GenerateArrival()
		now += gap
		for _, call := range calls {
			effect := state.Apply(testFleet.GetMutationArguments(call.Mutation))
			timestamp := uint64(timestampStep * (len(run.Mutations) + 1))
			run.Mutations = append(run.Mutations, &history.Mutation{
				Mutation: call.Mutation, ScheduledAt: now, SentAt: now, AnsweredAt: now + answerLatency,
				Outcome: history.Returned, Timestamp: timestamp, Reply: string(encodeJSON(effect.Reply)),
			})
			for _, query := range effect.Touched {
				if subscriptions[query] != nil {
					push(query, timestamp, now+deliveryLatency)
				}
			}
		}
	}
	return run
})

// testRun is a private copy of the correct history, for a test to alter.
type testRun struct {
	history.District
	window Window
}

func newTestRun() *testRun {
	run := &testRun{window: Window{End: runDuration + time.Second}}
	for _, mutation := range getCorrectHistory().Mutations {
		run.Mutations = append(run.Mutations, new(*mutation))
	}
	for _, original := range getCorrectHistory().Subscriptions {
		subscription := *original
		subscription.Pushes, subscription.Connection = slices.Clone(original.Pushes), &history.Connection{}
		run.Subscriptions = append(run.Subscriptions, &subscription)
	}
	return run
}

// getBoard returns the subscription to the busiest board.
func (r *testRun) getBoard() *history.Subscription { return r.Subscriptions[0] }

func (r *testRun) getLastBoardPush() *history.Push {
	return &r.getBoard().Pushes[len(r.getBoard().Pushes)-1]
}

func (r *testRun) findMutation(kind workload.MutationKind, reply string) *history.Mutation {
	return r.Mutations[slices.IndexFunc(r.Mutations, func(m *history.Mutation) bool { return m.Kind == kind && m.Reply == reply })]
}

func (r *testRun) check() *Findings {
	return Check(Options{
		Fleet: testFleet, Windows: []Window{r.window},
		Acknowledgments: history.NewAcknowledgments(history.ListAcknowledgments(r.Mutations)),
	}, Part{History: r.District, OwnsMutations: true})
}

func TestCorrectHistoryPasses(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	require.Greater(t, len(run.getBoard().Pushes), 3)
	findings := run.check()
	assert.Empty(t, findings.Violations)
	assert.Greater(t, findings.CheckedResultCount, int64(1000))
	assert.EqualValues(t, len(run.Mutations), findings.CheckedReplyCount)

	all := findings.Windows[0].MergeClasses(func(Class) bool { return true })
	assert.Equal(t, deliveryLatency, all.Delivery.GetPercentile(99))
	assert.Equal(t, findings.CheckedResultCount-int64(len(run.Subscriptions)), all.Delivery.Count)
	assert.Equal(t, answerLatency, all.Answer.Max)
	assert.Equal(t, deliveryLatency-answerLatency, findings.Windows[0].PushDelay.Max)
}

func TestEachDefectBreaksItsRule(t *testing.T) {
	tests := []struct {
		name     string
		expected Rule
		alter    func(run *testRun)
	}{
		{"dropped invalidation", MissedUpdate, func(run *testRun) {
			run.getBoard().Pushes = run.getBoard().Pushes[:len(run.getBoard().Pushes)-1]
		}},
		{"dropped invalidations that a later commit hides", LateUpdate, func(run *testRun) {
			run.getBoard().Pushes = []history.Push{run.getBoard().Pushes[0], *run.getLastBoardPush()}
		}},
		{"dropped invalidations that churn hides", LateUpdate, func(run *testRun) {
			run.getBoard().Pushes, run.getBoard().ClosedAt = run.getBoard().Pushes[:1], runDuration
		}},
		{"silent server that is left too late", LateUpdate, func(run *testRun) {
			run.getBoard().Pushes = []history.Push{run.getBoard().Pushes[0], *run.getLastBoardPush()}
			run.getBoard().Connection.LossTimes = []history.Time{run.getLastBoardPush().ReceivedAt - time.Millisecond}
		}},
		{"subscription that is closed without having resumed", LateUpdate, func(run *testRun) {
			run.getBoard().Pushes, run.getBoard().ClosedAt = run.getBoard().Pushes[:1], 2*runDuration
			run.getBoard().Connection.LossTimes = []history.Time{time.Second}
		}},
		{"subscription that stays stale after a fault", LateUpdate, func(run *testRun) {
			run.getBoard().Pushes, run.getBoard().ClosedAt = run.getBoard().Pushes[:1], run.window.End+maxRecoveryDelay+1
			run.getBoard().StaleTimes, run.window.AllowsLateUpdates = []history.Time{time.Second}, true
		}},
		{"outdated result that is fresh during a fault", FreshBeyondLease, func(run *testRun) {
			pushes := run.getBoard().Pushes
			pushes[0].FreshAt, run.window.AllowsLateUpdates = pushes[1].ReceivedAt+MaxPushDelay, true
			run.getBoard().Pushes = pushes[:1]
		}},
		{"old value under a new label", WrongResult, func(run *testRun) {
			run.getBoard().Pushes[2].Digest = run.getBoard().Pushes[1].Digest
		}},
		{"label one below its commit", WrongResult, func(run *testRun) { run.getBoard().Pushes[1].Label-- }},
		{"repeated label", LabelOrder, func(run *testRun) {
			run.getBoard().Pushes = append(run.getBoard().Pushes, *run.getLastBoardPush())
		}},
		{"first result older than an acknowledged commit", StaleFirstLabel, func(run *testRun) {
			run.getBoard().OpenedAt = 2 * time.Second
		}},
		{"no first result", NoResult, func(run *testRun) { run.getBoard().Pushes = nil }},
		{"second winner of a contest", WrongReply, func(run *testRun) {
			run.findMutation(workload.ClaimLoad, `"unavailable"`).Reply = `"claimed"`
		}},
		{"mutation applied twice", WrongReply, func(run *testRun) { run.findMutation(workload.SetStatus, "1").Reply = "2" }},
		{"refused mutation that took effect", WrongResult, func(run *testRun) {
			commit := run.Mutations[run.getLastBoardPush().Label/timestampStep-1]
			commit.Outcome, commit.Timestamp = history.Refused, 0
		}},
		{"abandoned mutation that took effect", WrongResult, func(run *testRun) {
			commit := run.Mutations[run.getLastBoardPush().Label/timestampStep-1]
			commit.Outcome, commit.Timestamp = history.Abandoned, 0
		}},
		{"commit ordered before one that was already acknowledged", RealTimeOrder, func(run *testRun) {
			run.Mutations[0].SentAt = runDuration
		}},
		{"mutation without an answer", UnknownOutcome, func(run *testRun) {
			run.Mutations = append(run.Mutations, &history.Mutation{AnsweredAt: history.Never})
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			run := newTestRun()
			test.alter(run)
			assert.Contains(t, slices.Collect(maps.Keys(run.check().Violations)), test.expected)
		})
	}
}

func TestResultMayBeFreshUntilItsLeaseEnds(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	pushes := run.getBoard().Pushes
	pushes[0].FreshAt = pushes[1].ReceivedAt - deliveryLatency + answerLatency + MaxPushDelay
	run.getBoard().Pushes = pushes[:1]
	assert.NotContains(t, run.check().Violations, FreshBeyondLease)
}

func TestUnknownOutcomeMakesOnlyLaterResultsUnverifiable(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	commit := run.Mutations[run.getLastBoardPush().Label/timestampStep-1]
	commit.Outcome, commit.Timestamp, commit.AnsweredAt = history.Unknown, 0, history.Never
	findings := run.check()
	assert.Equal(t, []Rule{UnknownOutcome}, slices.Collect(maps.Keys(findings.Violations)))
	assert.Positive(t, findings.UnverifiableCount)

	run.getBoard().Pushes[1].Digest = run.getBoard().Pushes[0].Digest
	assert.EqualValues(t, 1, run.check().Violations[WrongResult].Count)
}

func TestInfiniteDeliveriesHaveCauses(t *testing.T) {
	t.Parallel()
	for cause, alter := range map[string]func(board *history.Subscription){
		"connected with no label and no notice until the run ended": func(*history.Subscription) {},
		"not resumed after a lost socket until the run ended": func(board *history.Subscription) {
			board.Connection.LossTimes = []history.Time{runDuration}
		},
		"receiving only older labels until the run ended": func(board *history.Subscription) {
			board.Pushes[len(board.Pushes)-1].ReceivedAt = 2 * runDuration
		},
		"announced as stale until the subscription was closed": func(board *history.Subscription) {
			board.StaleTimes, board.ClosedAt = []history.Time{runDuration}, 2*runDuration
		},
	} {
		run := newTestRun()
		run.getBoard().Pushes = run.getBoard().Pushes[:len(run.getBoard().Pushes)-1]
		alter(run.getBoard())
		assert.Equal(t, map[string]int64{cause: 1}, run.check().InfiniteDeliveries)
	}
}

func TestSubscriptionMayBeClosedUndeliveredDuringAFault(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	board := run.getBoard()
	board.Pushes, board.StaleTimes, board.ClosedAt = board.Pushes[:len(board.Pushes)-1], []history.Time{runDuration}, 3*runDuration
	run.window.End, run.window.AllowsLateUpdates = 4*runDuration, true
	findings := run.check()
	assert.Empty(t, findings.Violations)
	assert.Equal(t, map[string]int64{
		"announced as stale until the subscription was closed during a fault that allows late updates": 1,
	}, findings.InfiniteDeliveries)
}

func TestGoodputCountsCommitsWhenTheyAreAnswered(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	run.findMutation(workload.SetStatus, "1").AnsweredAt = run.window.End
	statistics := run.check().Windows[0]
	assert.Equal(t, statistics.Commits-1, statistics.Goodput)
}

func TestCoalescedCommitsEachCount(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	run.Subscriptions, run.window.AllowsLateUpdates = run.Subscriptions[:1], true
	pushes := run.getBoard().Pushes
	last := *run.getLastBoardPush()
	last.ReceivedAt = runDuration
	run.getBoard().Pushes = []history.Push{pushes[0], last}

	findings := run.check()
	assert.Empty(t, findings.Violations)
	delivery := findings.Windows[0].MergeClasses(func(Class) bool { return true }).Delivery
	assert.EqualValues(t, len(pushes)-1, delivery.Count)
	assert.Equal(t, runDuration-pushes[1].ReceivedAt+deliveryLatency, delivery.Max)
	assert.Positive(t, findings.Windows[0].UnannouncedDelayCount)
}

func TestPushDelayIncludesTheReconnect(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	run.getBoard().Pushes = []history.Push{run.getBoard().Pushes[0], *run.getLastBoardPush()}
	run.getBoard().Connection.LossTimes = []history.Time{time.Second}
	run.window.ServerFailureTime = time.Millisecond

	findings := run.check()
	assert.Contains(t, findings.Violations, LateUpdate)
	assert.Equal(t, run.getLastBoardPush().ReceivedAt-time.Millisecond, findings.Windows[0].Resume.Max)
}

func TestFailbackIsTimedApartFromAServerFailure(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	run.getBoard().Pushes = []history.Push{run.getBoard().Pushes[0], *run.getLastBoardPush()}
	connection := run.getBoard().Connection
	connection.LossTimes, connection.FailbackTimes = []history.Time{time.Second}, []history.Time{time.Second}
	run.window.ServerFailureTime = time.Millisecond

	statistics := run.check().Windows[0]
	assert.Zero(t, statistics.Resume.Max)
	assert.Equal(t, run.getLastBoardPush().ReceivedAt-time.Second, statistics.Failback.Max)
}

func TestImpairedRangeExcludesOnlyItsReaders(t *testing.T) {
	t.Parallel()
	run := newTestRun()
	depot := run.getBoard().Query.Subject
	run.window.ImpairedRanges = []workload.KeyRange{{Index: "depots", Start: depot, End: depot + "0"}}
	run.getLastBoardPush().ReceivedAt += time.Second

	statistics := run.check().Windows[0]
	assert.Greater(t, statistics.PushDelay.Max, time.Second)
	assert.Equal(t, deliveryLatency-answerLatency, statistics.UnaffectedPushDelay.Max)
	assert.EqualValues(t, len(run.getBoard().Pushes)-1, statistics.PushDelay.Count-statistics.UnaffectedPushDelay.Count)
}

func TestUndeliveredCommitsAreInfiniteInPercentiles(t *testing.T) {
	var distribution Distribution
	for range 98 {
		distribution.Record(time.Millisecond)
	}
	distribution.Record(Infinite)
	distribution.Record(Infinite)
	assert.Equal(t, time.Millisecond, distribution.GetPercentile(98).Round(100*time.Microsecond))
	assert.Equal(t, Infinite, distribution.GetPercentile(99))
}

func TestExpiryIsExactAtTheLabelAndIsPushed(t *testing.T) {
	t.Parallel()
	const expiry = 2_000_000 // of every preloaded checkpoint
	fleet := testFleet
	fleet.CheckpointLifetime, fleet.PreloadMillis = time.Second, 1001
	district := fleet.GetDistrict(0)
	state, query := model.New(district), workload.Query{Kind: workload.RouteView, Subject: district.GetTruckID(0)}
	computeDigest := func() history.Digest {
		result, _ := state.Evaluate(query)
		return history.ComputeDigest(encodeJSON(result))
	}
	live := computeDigest()
	for _, arguments := range state.TakeExpiries(expiry) {
		state.Apply(arguments)
	}
	expired := computeDigest()
	laterCommit := &history.Mutation{
		Mutation: workload.Mutation{Kind: workload.SetStatus, Subject: 1}, SentAt: time.Second, AnsweredAt: time.Second,
		Outcome: history.Returned, Timestamp: expiry + 10, Reply: "1",
	}
	for name, test := range map[string]struct {
		pushes   []history.Push
		expected []Rule
	}{
		"exact":  {[]history.Push{{Label: expiry - 1, Digest: live}, {Label: expiry, Digest: expired}}, nil},
		"early":  {[]history.Push{{Label: expiry - 1, Digest: expired}, {Label: expiry, Digest: expired}}, []Rule{WrongResult}},
		"kept":   {[]history.Push{{Label: expiry, Digest: live}}, []Rule{WrongResult}},
		"missed": {[]history.Push{{Label: expiry - 1, Digest: live}}, []Rule{MissedUpdate}},
		"late":   {[]history.Push{{Label: expiry - 1, Digest: live}, {Label: expiry, Digest: expired, ReceivedAt: time.Minute}}, []Rule{LateUpdate}},
	} {
		subscription := &history.Subscription{Query: query, Connection: &history.Connection{}, ClosedAt: history.Never, Pushes: test.pushes}
		findings := Check(Options{Fleet: fleet}, Part{History: history.District{
			Mutations: []*history.Mutation{laterCommit}, Subscriptions: []*history.Subscription{subscription},
		}})
		assert.Equal(t, test.expected, slices.Collect(maps.Keys(findings.Violations)), name)
	}
}
