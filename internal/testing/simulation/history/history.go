// Package history records what clients observe, and checks it against the promises of the system.
// It knows nothing about how the system works.
//
// The reference is serial execution: the acknowledged mutations run one at a time on a model, in
// the order of their timestamps. Every reply, read, feed event and pushed result must agree with
// that model. A mutation that took effect twice, was lost, or took effect after a definite failure
// shows as a disagreement.
package history

import (
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
)

// The bounds that hold while a majority of every region is reachable.
const (
	// MaxPushDelay is the time from a commit's acknowledgement to its label.
	MaxPushDelay = 2 * time.Second
	// MaxMutationDelay is the time that a server takes to answer a mutation.
	MaxMutationDelay = 3 * time.Second
)

// History is the record of one simulation. All times are on one clock, and no two are equal.
type History struct {
	Mutations     []*Mutation
	CommitGroups  []CommitGroup
	Stamps        []FreshStamp
	Activations   []Activation
	Reads         []Read
	Records       []*Record
	Feeds         []*Feed
	SkippedSpans  []SkippedSpan
	ChangeWindows []ChangeWindow
	Subscriptions []*Subscription
	Outages       []Outage // in order of StartTime
}

// Mutation is one request, with all its attempts.
type Mutation struct {
	Call      application.Call
	StartTime time.Duration // of the first attempt
	// Replies has one element per successful attempt. If it is empty, every attempt failed with an
	// error that rules out a commit.
	Replies  []Reply
	Attempts []Attempt // those that ended, with or without a reply
}

// Attempt is one execution of a request by a server.
type Attempt struct {
	Server             string
	StartTime, EndTime time.Duration
}

// Reply acknowledges a mutation.
type Reply struct {
	Time      time.Duration
	Timestamp kv.Timestamp
	Result    application.Result
}

// CommitGroup is the consecutive timestamps of mutations that one attempt carried. The feed reports their writes at the last.
type CommitGroup struct {
	First, Last kv.Timestamp
	// IsInDoubt means that the attempt got no answer. Its mutations may have committed apart, at consecutive timestamps.
	IsInDoubt bool
}

// FreshStamp is a successful call of kv.Store.GetFreshStamp.
type FreshStamp struct {
	StartTime, EndTime time.Duration
	Stamp              kv.Stamp
}

// Activation is an acknowledged change of the catalog version. Versions rise.
type Activation struct {
	Time           time.Duration
	CatalogVersion uint64
}

// Read is one range of a successful call of kv.Store.Read.
type Read struct {
	Time   time.Duration
	Stamp  kv.Stamp
	Range  kv.ReadRange
	Result kv.ReadResult
}

// Feed is what one call of kv.Store.Follow delivered.
type Feed struct {
	Name    string
	From    kv.Timestamp
	Updates []FeedUpdate
}

// FeedUpdate is a kv.FeedUpdate and when it was delivered.
type FeedUpdate struct {
	kv.FeedUpdate
	Time time.Duration
}

// Subscription is a subscription to one query or to a group, or a query that is answered once.
type Subscription struct {
	Server             string
	Calls              []application.Call
	StartTime, EndTime time.Duration
	Pushes             []Push
	StaleTimes         []time.Duration // when the subscriber was told that it is stale
}

// Push is a labeled result for each of a subscription's calls.
type Push struct {
	Time    time.Duration
	Label   kv.Timestamp
	Results []application.Result
}

// Outage is a period in which no delay is bounded.
type Outage struct {
	StartTime, EndTime time.Duration
	// Span, if set, limits the outage to the calls on the tables that it overlaps.
	Span *kv.Span
	// Server, if set, limits the outage to the clients of that server.
	Server string
}

// Report summarizes a valid history.
type Report struct {
	CommitCount, GroupCount, PushCount, ReadCount, ResetCount int
	// MaxPushDelay is the longest delay of a push outside outages.
	MaxPushDelay time.Duration
	// MaxPushDelayTime is when that delay ended.
	MaxPushDelayTime time.Duration
	MaxMutationDelay time.Duration
}

// Check returns the first violation that each checker finds.
func (h *History) Check() (Report, error) {
	m, err := h.executeSerially()
	if err != nil {
		// The model ends at the violation, so the other checkers would only report its consequences.
		return Report{}, errors.Join(err, h.checkRealTimeOrder())
	}
	report := Report{CommitCount: len(m.commits), GroupCount: len(h.CommitGroups), ReadCount: len(h.Reads)}
	for _, subscription := range h.Subscriptions {
		report.PushCount += len(subscription.Pushes)
	}
	for _, feed := range h.Feeds {
		for _, update := range feed.Updates {
			report.ResetCount += len(update.Resets)
		}
	}
	err = errors.Join(h.checkRealTimeOrder(), h.checkCatalogVersions(), h.checkReads(m), h.checkRecords(), h.checkFeeds(m), h.checkChanges(m), h.checkPushes(m),
		h.checkPushDelays(m, &report), h.checkStaleNotices(m), h.checkMutationDelays(&report))
	return report, err
}

func newViolation(promise string, at time.Duration, format string, arguments ...any) error {
	return fmt.Errorf("violation of %s at %v: %s", promise, at, fmt.Sprintf(format, arguments...))
}
