package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
)

// flatFrontier resolves every key at one timestamp.
type flatFrontier struct{ timestamp, minimum kv.Timestamp }

func (f flatFrontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return f.Get(span) >= timestamp
}

func (f flatFrontier) Get(kv.Span) kv.Timestamp    { return f.timestamp }
func (f flatFrontier) GetMinimum() kv.Timestamp    { return f.minimum }
func (flatFrontier) DescribeHolder(kv.Span) string { return "" }

var (
	counterKey = application.ListKeys()[0]
	increment  = application.Call{Operation: application.Increment}
)

func newCounterResult(value string) application.Result {
	return application.Result{Output: "Acounter=" + value + " "}
}

func newMutation(call application.Call, startTime time.Duration, timestamp kv.Timestamp, output string) *Mutation {
	return &Mutation{
		Call: call, StartTime: startTime,
		Replies:  []Reply{{Time: startTime + time.Second, Timestamp: timestamp, Result: application.Result{Output: output}}},
		Attempts: []Attempt{{Server: "server", StartTime: startTime, EndTime: startTime + time.Second}},
	}
}

func newUpdate(at time.Duration, timestamp kv.Timestamp, value string) FeedUpdate {
	commit := kv.Commit{Stamp: kv.Stamp{Timestamp: timestamp}, Writes: []kv.Pair{{Key: counterKey, Value: []byte(value)}}}
	return FeedUpdate{Time: at, FeedUpdate: kv.FeedUpdate{Commits: []kv.Commit{commit}, Frontier: flatFrontier{timestamp: timestamp}}}
}

// newValidHistory has a counter that becomes 1 at timestamp 100, and 2 at timestamp 200. Those are
// acknowledged at 11 s and 21 s.
func newValidHistory() *History {
	newPush := func(at time.Duration, label kv.Timestamp, value string) Push {
		return Push{Time: at, Label: label, Results: []application.Result{newCounterResult(value)}}
	}
	return &History{
		Mutations: []*Mutation{
			newMutation(increment, 10*time.Second, 100, "Acounter= "),
			newMutation(increment, 20*time.Second, 200, "Acounter=1 "),
			{Call: increment, StartTime: 25 * time.Second}, // failed
		},
		Stamps: []FreshStamp{{StartTime: 15 * time.Second, EndTime: 16 * time.Second, Stamp: kv.Stamp{Timestamp: 150}}},
		Reads: []Read{{
			Stamp: kv.Stamp{Timestamp: 199}, Range: kv.ReadRange{Span: application.GetTableSpan(0)},
			Result: kv.ReadResult{Pairs: []kv.Pair{{Key: counterKey, Value: []byte("1")}}},
		}},
		Feeds: []*Feed{{From: 50, Updates: []FeedUpdate{newUpdate(12*time.Second, 100, "1"), newUpdate(22*time.Second, 200, "2")}}},
		Subscriptions: []*Subscription{{
			Server: "server", Calls: []application.Call{{Operation: application.Counter}}, StartTime: time.Second, EndTime: time.Minute,
			Pushes: []Push{newPush(2*time.Second, 50, ""), newPush(12*time.Second, 100, "1"), newPush(23*time.Second, 200, "2")},
		}},
	}
}

func delayLastPush(h *History, outages ...Outage) {
	h.Subscriptions[0].Pushes[2].Time, h.Outages = 30*time.Second, outages
	h.Subscriptions[0].StaleTimes = []time.Duration{22 * time.Second}
}

func replaceEventByReset(update *FeedUpdate) {
	update.Commits, update.Resets = nil, []kv.Span{application.GetTableSpan(0)}
}

// replaceEventByIntent also delivers the answer to a request for the intent's value.
func replaceEventByIntent(update *FeedUpdate, outcome kv.IntentOutcome, value string) {
	intent := kv.Intent{Stamp: update.Commits[0].Stamp, Key: counterKey}
	update.Commits, update.Intents = nil, []kv.Intent{intent}
	update.Values = []kv.FetchedValue{{Intent: intent, Outcome: outcome, Value: []byte(value)}}
}

// addGroup adds a group that sets the counter to 3 and 4 at timestamps 300 and 301, and then sets a note at 302.
func addGroup(h *History, isInDoubt bool, updates ...FeedUpdate) {
	h.Mutations = append(h.Mutations, newMutation(increment, 30*time.Second, 300, "Acounter=2 "), newMutation(increment, 30*time.Second+1, 301, "Acounter=3 "),
		newMutation(application.Call{Operation: application.Overwrite}, 30*time.Second+2, 302, ""))
	h.CommitGroups, h.Subscriptions = []CommitGroup{{First: 300, Last: 302, IsInDoubt: isInDoubt}}, nil
	note := kv.Intent{Stamp: kv.Stamp{Timestamp: 302}, Key: append(application.GetTableSpan(0).Start, "note"...)}
	h.Feeds[0].Updates = append(h.Feeds[0].Updates, updates...)
	h.Feeds[0].Updates = append(h.Feeds[0].Updates, FeedUpdate{FeedUpdate: kv.FeedUpdate{Intents: []kv.Intent{note}, Frontier: flatFrontier{timestamp: 302}}})
}

// newEarlyUpdate is newUpdate with a frontier that stays below timestamp.
func newEarlyUpdate(timestamp kv.Timestamp, value string) FeedUpdate {
	update := newUpdate(31*time.Second, timestamp, value)
	update.Frontier = flatFrontier{timestamp: timestamp - 1}
	return update
}

// addClaims adds two claims on a group with one row. The second returns secondOutput.
func addClaims(h *History, secondOutput string) {
	claim := application.Call{Operation: application.Claim, Table: 1}
	h.Mutations = append(h.Mutations,
		newMutation(application.Call{Operation: application.Put, Table: 1}, 30*time.Second, 300, "Brow00= "),
		newMutation(claim, 40*time.Second, 400, "Bgroup0.00=0#0 Brow00=0#0 "),
		newMutation(claim, 40*time.Second+1, 401, secondOutput))
	h.Mutations[len(h.Mutations)-1].Replies[0].Result.IsThrown = secondOutput == ""
}

func TestValidHistories(t *testing.T) {
	for name, change := range map[string]func(*History){
		"unchanged":      func(*History) {},
		"repeated reply": func(h *History) { h.Mutations[0].Replies = append(h.Mutations[0].Replies, h.Mutations[0].Replies[0]) },
		"repeated event": func(h *History) { h.Feeds[0].Updates = append(h.Feeds[0].Updates, h.Feeds[0].Updates[1]) },
		"reset":          func(h *History) { replaceEventByReset(&h.Feeds[0].Updates[0]) },
		"fetched value":  func(h *History) { replaceEventByIntent(&h.Feeds[0].Updates[0], kv.IntentCommitted, "1") },
		"unknown value":  func(h *History) { replaceEventByIntent(&h.Feeds[0].Updates[0], kv.IntentUnknown, "") },
		"aborted intent": func(h *History) {
			h.Feeds[0].Updates = append(h.Feeds[0].Updates, newUpdate(26*time.Second, 250, "3"))
			replaceEventByIntent(&h.Feeds[0].Updates[2], kv.IntentAborted, "")
		},
		"group":                  func(h *History) { addGroup(h, false, newEarlyUpdate(302, "4")) },
		"group in doubt":         func(h *History) { addGroup(h, true, newEarlyUpdate(300, "3"), newEarlyUpdate(301, "4")) },
		"partial read":           func(h *History) { h.Reads[0].Result = kv.ReadResult{ResumeKey: counterKey} },
		"one claim wins":         func(h *History) { addClaims(h, "") },
		"delay during an outage": func(h *History) { delayLastPush(h, Outage{StartTime: 22 * time.Second, EndTime: 29 * time.Second}) },
		"ended in time":          func(h *History) { s := h.Subscriptions[0]; s.Pushes, s.EndTime = s.Pushes[:2], 22*time.Second },
		"unrelated write": func(h *History) {
			s := h.Subscriptions[0]
			s.Calls[0].Table, s.Pushes = 1, s.Pushes[:1]
			s.Pushes[0].Results[0].Output = "Bcounter= "
		},
	} {
		h := newValidHistory()
		change(h)
		_, err := h.Check()
		require.NoError(t, err, name)
	}
	report, _ := newValidHistory().Check()
	require.Equal(t, Report{
		CommitCount: 2, PushCount: 3, ReadCount: 1,
		MaxPushDelay: 2 * time.Second, MaxPushDelayTime: 23 * time.Second, MaxMutationDelay: time.Second,
	}, report)
}

func TestInvalidHistories(t *testing.T) {
	longOutage := func(scope Outage) Outage {
		scope.EndTime = time.Hour
		return scope
	}
	for _, test := range []struct {
		name, expectedViolation string
		change                  func(*History)
	}{
		{"lost update", "serializability", func(h *History) { h.Mutations[1].Replies[0].Result = newCounterResult("") }},
		{"applied twice", "serializability", func(h *History) { h.Mutations[1].Replies[0].Result = newCounterResult("2") }},
		{"double claim", "serializability", func(h *History) { addClaims(h, "Bgroup0.00=0#0 Brow00=0#0 ") }},
		{"phantom", "serializability", func(h *History) {
			insert := application.Call{Operation: application.InsertIfRoom, Table: 1}
			h.Mutations = append(h.Mutations, newMutation(insert, 30*time.Second, 300, "Brow00= "))
			insert.Row = 1
			h.Mutations = append(h.Mutations, newMutation(insert, 30*time.Second+1, 301, "Brow01= "))
		}},
		{"retry committed again", "at most once", func(h *History) {
			h.Mutations[1].Replies = append(h.Mutations[1].Replies, Reply{Time: 30 * time.Second, Timestamp: 300, Result: newCounterResult("2")})
		}},
		{"shared timestamp", "unique timestamps", func(h *History) { h.Mutations[1].Replies[0].Timestamp = 100 }},
		{"stale stamp", "real-time order", func(h *History) { h.Stamps[0].Stamp.Timestamp = 100 }},
		{"commit in the past", "real-time order", func(h *History) { h.Stamps[0].Stamp.Timestamp = 250 }},
		{"stale first label", "real-time order", func(h *History) {
			s := h.Subscriptions[0]
			s.StartTime, s.Pushes = 22*time.Second, s.Pushes[2:]
		}},
		{"old code", "catalog version", func(h *History) { h.Stamps[0].Stamp.CatalogVersion = 1 }},
		{"activation ignored", "catalog version", func(h *History) { h.Activations = []Activation{{Time: 14 * time.Second, CatalogVersion: 1}} }},
		{"lost write", "exact reads", func(h *History) { h.Reads[0].Result.Pairs = nil }},
		{"stale read", "exact reads", func(h *History) { h.Reads[0].Stamp.Timestamp = 200 }},
		{"aborted record", "immutable reads", func(h *History) {
			h.Records = []*Record{{Value: []byte("committed"), DeletionTime: 1, Reads: []RecordRead{{Time: 2, Value: []byte("aborted")}}}}
		}},
		{"absent record", "immutable reads", func(h *History) { h.Records = []*Record{{Value: []byte("committed"), Reads: []RecordRead{{}}}} }},
		{"missing event", "missing event", func(h *History) { h.Feeds[0].Updates[0].Commits = nil }},
		{"event below the frontier", "missing event", func(h *History) { h.Feeds[0].Updates[0].Frontier = flatFrontier{timestamp: 200} }},
		{"miss after a reset", "missing event", func(h *History) {
			replaceEventByReset(&h.Feeds[0].Updates[0])
			h.Feeds[0].Updates[1].Commits = nil
		}},
		{"failed mutation committed", "feed events", func(h *History) {
			h.Feeds[0].Updates = append(h.Feeds[0].Updates, newUpdate(26*time.Second, 250, "3"))
		}},
		{"wrong fetched value", "feed events", func(h *History) { replaceEventByIntent(&h.Feeds[0].Updates[0], kv.IntentCommitted, "2") }},
		{"commit reported as aborted", "feed events", func(h *History) { replaceEventByIntent(&h.Feeds[0].Updates[0], kv.IntentAborted, "") }},
		{"intent at another timestamp", "missing event", func(h *History) {
			replaceEventByIntent(&h.Feeds[0].Updates[0], kv.IntentUnknown, "")
			h.Feeds[0].Updates[0].Intents[0].Stamp.Timestamp++
		}},
		{"group without an event", "missing event", func(h *History) { addGroup(h, false) }},
		{"group in doubt without an event", "missing event", func(h *History) { addGroup(h, true) }},
		{"value of an earlier member", "feed events", func(h *History) { addGroup(h, false, newEarlyUpdate(302, "3")) }},
		{"event inside a group", "feed events", func(h *History) { addGroup(h, false, newEarlyUpdate(301, "4")) }},
		{"intent inside a group", "missing event", func(h *History) {
			addGroup(h, false, newEarlyUpdate(301, "4"))
			replaceEventByIntent(&h.Feeds[0].Updates[2], kv.IntentUnknown, "")
		}},
		{"stamp inside a group", "unique timestamps", func(h *History) {
			addGroup(h, false, newEarlyUpdate(302, "4"))
			h.Stamps = append(h.Stamps, FreshStamp{StartTime: 30*time.Second + 3, EndTime: 32 * time.Second, Stamp: kv.Stamp{Timestamp: 301}})
		}},
		{"frontier falls", "frontier falls", func(h *History) { h.Feeds[0].Updates[1].Frontier = flatFrontier{timestamp: 99} }},
		{"minimum too high", "frontier minimum", func(h *History) { h.Feeds[0].Updates[0].Frontier = flatFrontier{100, 101} }},
		{"mislabeled result", "exact results", func(h *History) { h.Subscriptions[0].Pushes[1].Label = 99 }},
		{"repeated label", "labels rise", func(h *History) { h.Subscriptions[0].Pushes[1].Label = 50 }},
		{"no first result", "push delay", func(h *History) { h.Subscriptions[0].Pushes = nil }},
		{"missed commit", "push delay", func(h *History) { h.Subscriptions[0].Pushes = h.Subscriptions[0].Pushes[:2] }},
		{"missed deploy", "push delay", func(h *History) { h.Activations = []Activation{{Time: 40 * time.Second, CatalogVersion: 1}} }},
		{"late push", "push delay", func(h *History) { delayLastPush(h) }},
		{"late before an outage", "push delay", func(h *History) { delayLastPush(h, longOutage(Outage{StartTime: 24 * time.Second})) }},
		{"late after an outage", "push delay", func(h *History) { delayLastPush(h, Outage{EndTime: 27 * time.Second}) }},
		{"outage of other keys", "push delay", func(h *History) { delayLastPush(h, longOutage(Outage{Span: new(application.GetTableSpan(1))})) }},
		{"outage of another server", "push delay", func(h *History) { delayLastPush(h, longOutage(Outage{Server: "other"})) }},
		{"late without a notice", "stale notice", func(h *History) {
			delayLastPush(h, longOutage(Outage{}))
			h.Subscriptions[0].StaleTimes = []time.Duration{11 * time.Second, 24 * time.Second}
		}},
		{"starved mutation", "mutation delay", func(h *History) { h.Mutations[0].Attempts[0].EndTime += MaxMutationDelay }},
	} {
		h := newValidHistory()
		test.change(h)
		_, err := h.Check()
		require.ErrorContains(t, err, "("+test.expectedViolation+")", test.name)
	}
}
