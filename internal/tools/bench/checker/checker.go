// Package checker judges a client history against the promises of docs/guarantees.md, and measures
// its latencies. It replays acknowledged commits on the reference model in timestamp order; that
// order must explain every reply and every result, and must agree with real time.
package checker

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/model"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// MaxPushDelay is the time limit of P4.
const MaxPushDelay = 2 * time.Second

// Options holds what the checks of all districts have in common.
type Options struct {
	Fleet workload.Fleet
	// Acknowledgments covers the mutations of every district.
	Acknowledgments history.Acknowledgments
	// ClockError bounds the difference between the clocks of any two generator processes.
	ClockError time.Duration
	Windows    []Window
}

// Part is what one process checks of one district.
type Part struct {
	District int
	History  history.District
	// OwnsMutations is false if another process checks and measures the same mutations, as for the hub.
	OwnsMutations bool
}

// checker holds the state of one replay.
type checker struct {
	Options
	part     Part
	model    *model.Model
	findings *Findings
	groups   map[workload.Query]*group // by touch key
	delayed  []delayedQueries          // by window
	// windowsBySecond holds the indexes of the windows that overlap each second.
	windowsBySecond map[time.Duration][]int
	// unverifiableFrom is the least timestamp at which a mutation of unknown outcome may have committed.
	// The model lacks such a commit, so it is exact only below that timestamp.
	unverifiableFrom uint64
}

// group is the subscriptions that the same commits touch.
type group struct {
	lastCommit uint64 // the newest replayed commit that touched the group
	// pending holds the subscriptions that no replayed commit has yet followed, by descending first label.
	pending []*history.Subscription
	active  []cursor
}

// cursor is a subscription with the index of its first push at or after the last replayed commit.
type cursor struct {
	subscription *history.Subscription
	pushIndex    int
}

// Check returns the findings for part.
func Check(options Options, part Part) *Findings {
	c := &checker{
		Options: options, part: part, model: model.New(options.Fleet.GetDistrict(part.District)),
		findings: &Findings{Windows: make([]Statistics, len(options.Windows))}, groups: map[workload.Query]*group{},
	}
	c.indexWindows()
	c.findUnverifiableTimestamp()
	c.findDelayedRanges()
	for _, subscription := range part.History.Subscriptions {
		c.checkLabels(subscription)
		c.measureSubscription(subscription)
	}
	c.groupSubscriptions()
	if part.OwnsMutations {
		for _, mutation := range part.History.Mutations {
			c.checkOutcome(mutation)
			c.measureAnswer(mutation)
		}
	}

	results := newResultChecker(c)
	for _, commit := range sortCommits(part.History.Mutations) {
		c.replayExpiries(results, *commit)
		results.checkThrough(commit.Timestamp - 1)
		effect := c.model.Apply(c.Fleet.GetMutationArguments(commit.Mutation))
		if part.OwnsMutations {
			c.checkReply(commit, effect)
		}
		c.followCommit(commit, effect, false)
	}
	c.countIntervals()
	// Drain does not wait for the expiries after the last commit, so only the results reflect them.
	for timestamp, arguments := range c.model.TakeExpiries(math.MaxUint64) {
		results.checkThrough(timestamp - 1)
		for _, query := range c.model.Apply(arguments).Touched {
			c.getGroup(query).lastCommit = timestamp
		}
	}
	results.checkThrough(math.MaxUint64)
	return c.findings
}

// replayExpiries removes the rows that expire up to the commit next. Their time limits run from its acknowledgment, which is later.
func (c *checker) replayExpiries(results *resultChecker, next history.Mutation) {
	for timestamp, arguments := range c.model.TakeExpiries(next.Timestamp) {
		results.checkThrough(timestamp - 1)
		expiry := next
		expiry.Timestamp = timestamp
		c.followCommit(&expiry, c.model.Apply(arguments), true)
	}
}

func (c *checker) findUnverifiableTimestamp() {
	c.unverifiableFrom = math.MaxUint64
	for _, mutation := range c.part.History.Mutations {
		if mutation.Outcome == history.Unknown {
			c.unverifiableFrom = min(c.unverifiableFrom, c.Acknowledgments.GetNewestBefore(mutation.SentAt-c.ClockError))
		}
	}
}

// selectRule returns the rule that a disagreement with the model at timestamp is reported under.
func (c *checker) selectRule(rule Rule, timestamp uint64) Rule {
	if timestamp >= c.unverifiableFrom {
		return unverifiable
	}
	return rule
}

// FindRequiredLabels returns a function that gives, for a query of the district, the timestamp of the
// last of mutations that touched it. A subscription is up to date once it holds that label.
func FindRequiredLabels(fleet workload.Fleet, district int, mutations []*history.Mutation) func(workload.Query) uint64 {
	state := model.New(fleet.GetDistrict(district))
	labels := map[workload.Query]uint64{}
	for _, commit := range sortCommits(mutations) {
		for timestamp, arguments := range state.TakeExpiries(commit.Timestamp) {
			for _, query := range state.Apply(arguments).Touched {
				labels[query] = max(labels[query], timestamp)
			}
		}
		for _, query := range state.Apply(fleet.GetMutationArguments(commit.Mutation)).Touched {
			labels[query] = commit.Timestamp
		}
	}
	return func(query workload.Query) uint64 { return labels[state.GetTouchKey(query)] }
}

// sortCommits returns the mutations that have a commit timestamp, in serial order.
func sortCommits(mutations []*history.Mutation) []*history.Mutation {
	commits := slices.DeleteFunc(slices.Clone(mutations), func(mutation *history.Mutation) bool { return mutation.Timestamp == 0 })
	slices.SortFunc(commits, func(a, b *history.Mutation) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.SentAt, b.SentAt))
	})
	return commits
}

func (c *checker) describeMutation(mutation *history.Mutation) string {
	return fmt.Sprintf("%s%.80s (sent at %s, timestamp %d)", mutation.Kind.GetFunction(),
		encodeJSON(c.Fleet.GetMutationArguments(mutation.Mutation)), formatTime(mutation.SentAt), mutation.Timestamp)
}

func formatTime(at history.Time) string { return fmt.Sprintf("%.3f s", at.Seconds()) }

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

// checkLabels checks P3, and that a new subscription sees every commit acknowledged before it (P1).
func (c *checker) checkLabels(subscription *history.Subscription) {
	pushes := subscription.Pushes
	if len(pushes) == 0 {
		if subscription.ClosedAt == history.Never {
			c.findings.Report(NoResult, "%s, opened at %s, never got a result", subscription.Query, formatTime(subscription.OpenedAt))
		}
		return
	}
	if acknowledged := c.Acknowledgments.GetNewestBefore(subscription.OpenedAt - c.ClockError); pushes[0].Label < acknowledged {
		c.findings.Report(StaleFirstLabel, "%s, opened at %s, got the label %d although commit %d was already acknowledged",
			subscription.Query, formatTime(subscription.OpenedAt), pushes[0].Label, acknowledged)
	}
	for index := 1; index < len(pushes); index++ {
		if pushes[index].Label <= pushes[index-1].Label {
			c.findings.Report(LabelOrder, "%s got the label %d after %d, at %s",
				subscription.Query, pushes[index].Label, pushes[index-1].Label, formatTime(pushes[index].ReceivedAt))
		}
	}
}

// checkOutcome checks that a mutation has a definite answer, and a timestamp that respects real time (P6).
func (c *checker) checkOutcome(mutation *history.Mutation) {
	switch mutation.Outcome {
	case history.Unknown:
		c.findings.Report(UnknownOutcome, "%s: %s", c.describeMutation(mutation), mutation.Reply)
	case history.Rejected:
		c.findings.Report(UnexpectedError, "%s: %s", c.describeMutation(mutation), mutation.Reply)
	case history.Returned, history.Thrown:
		if acknowledged := c.Acknowledgments.GetNewestBefore(mutation.SentAt - c.ClockError); mutation.Timestamp < max(acknowledged, 1) {
			c.findings.Report(RealTimeOrder, "%s was sent after commit %d was acknowledged", c.describeMutation(mutation), acknowledged)
		}
	case history.Refused, history.Abandoned:
	}
}

// checkReply finds lost updates, write skew and repeated effects, since replies depend on the state (P6).
func (c *checker) checkReply(commit *history.Mutation, effect model.Effect) {
	c.findings.CheckedReplyCount++
	if effect.HasWrites {
		c.count(commit.ScheduledAt, Counts{Commits: 1})
		c.count(commit.AnsweredAt, Counts{Goodput: 1})
	}
	expected := encodeJSON(effect.Reply)
	isCorrect := history.ComputeDigest([]byte(commit.Reply)) == history.ComputeDigest(expected)
	if effect.HasThrown {
		expected, isCorrect = []byte("a thrown error"), commit.Outcome == history.Thrown
	}
	if !isCorrect {
		c.findings.Report(c.selectRule(WrongReply, commit.Timestamp), "%s answered %s; expected %s", c.describeMutation(commit), commit.Reply, expected)
	}
}

func (c *checker) getGroup(query workload.Query) *group {
	key := c.model.GetTouchKey(query)
	if c.groups[key] == nil {
		c.groups[key] = &group{}
	}
	return c.groups[key]
}

func (c *checker) groupSubscriptions() {
	for _, subscription := range c.part.History.Subscriptions {
		if group := c.getGroup(subscription.Query); len(subscription.Pushes) > 0 {
			group.pending = append(group.pending, subscription)
		}
	}
	for _, group := range c.groups {
		slices.SortFunc(group.pending, func(a, b *history.Subscription) int { return cmp.Compare(b.Pushes[0].Label, a.Pushes[0].Label) })
	}
}

// followCommit checks P4: each subscription that held an older label and that the commit touched must
// get a label at or after it. The model knows what the query read just before the commit, not at the
// subscription's own label. If the two differ, a commit in between touched the subscription, whose
// next result is then at or after this commit, or has read what this commit wrote.
func (c *checker) followCommit(commit *history.Mutation, effect model.Effect, isExpiry bool) {
	var delivery *deliveryRecorder
	for _, query := range effect.Touched {
		group := c.groups[query]
		if group == nil {
			continue
		}
		group.lastCommit = commit.Timestamp
		for last := len(group.pending) - 1; last >= 0 && group.pending[last].Pushes[0].Label < commit.Timestamp; last-- {
			group.active, group.pending = append(group.active, cursor{subscription: group.pending[last]}), group.pending[:last]
		}
		remaining := group.active[:0]
		for _, cursor := range group.active {
			if delivery == nil {
				delivery = c.newDeliveryRecorder(commit)
				delivery.isExpiry = isExpiry
			}
			pushes := cursor.subscription.Pushes
			for cursor.pushIndex < len(pushes) && pushes[cursor.pushIndex].Label < commit.Timestamp {
				cursor.pushIndex++
			}
			delivery.checkFreshness(cursor.subscription, pushes[:cursor.pushIndex])
			if cursor.pushIndex < len(pushes) {
				delivery.recordDelivery(cursor.subscription, pushes[cursor.pushIndex].ReceivedAt)
			} else if !delivery.recordAbsence(cursor.subscription) {
				continue
			}
			remaining = append(remaining, cursor)
		}
		group.active = remaining
	}
}

func (c *checker) countIntervals() {
	counts := map[workload.Query]int{}
	for _, subscription := range c.part.History.Subscriptions {
		if subscription.ClosedAt != history.Never {
			continue
		}
		if counts[subscription.Query] == 0 {
			_, counts[subscription.Query] = c.model.Evaluate(subscription.Query)
		}
		c.findings.SubscriptionCount++
		c.findings.IntervalCount += int64(counts[subscription.Query])
	}
}
