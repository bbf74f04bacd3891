package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// slowMutationDuration is the time after which a pending mutation is presumed to be in doubt in an
// impaired region, holding locks on what it writes.
const slowMutationDuration = 250 * time.Millisecond

// maxUnannouncedDelay is how late an update may be before the client must have been told that its
// subscription is stale.
const maxUnannouncedDelay = 2 * MaxPushDelay

// maxRecoveryDelay bounds an update from the end of a window that allows late ones.
const maxRecoveryDelay = MaxPushDelay + 5*time.Second

// delayedQueries decides which queries P7 lets a window's fault delay.
type delayedQueries struct {
	ranges  workload.KeyRangeSet
	answers map[workload.Query]bool
}

func (c *checker) findDelayedRanges() {
	var slowMutations []*history.Mutation
	for _, mutation := range c.part.History.Mutations {
		if mutation.AnsweredAt-mutation.SentAt > slowMutationDuration {
			slowMutations = append(slowMutations, mutation)
		}
	}
	c.delayed = make([]delayedQueries, len(c.Windows))
	for index, window := range c.Windows {
		if len(window.ImpairedRanges) == 0 {
			continue
		}
		ranges := slices.Clone(window.ImpairedRanges)
		for _, mutation := range slowMutations {
			if mutation.SentAt < window.End && mutation.AnsweredAt > window.Start {
				ranges = append(ranges, c.Fleet.ListWriteRanges(mutation.Mutation)...)
			}
		}
		c.delayed[index] = delayedQueries{ranges: workload.NewKeyRangeSet(ranges), answers: map[workload.Query]bool{}}
	}
}

func (c *checker) mayBeDelayed(windowIndex int, query workload.Query) bool {
	delayed := c.delayed[windowIndex]
	if delayed.ranges == nil {
		return false
	}
	answer, isKnown := delayed.answers[query]
	if !isKnown {
		answer = slices.ContainsFunc(c.Fleet.ListReadRanges(query), delayed.ranges.Overlaps)
		delayed.answers[query] = answer
	}
	return answer
}

func (c *checker) indexWindows() {
	c.windowsBySecond = map[time.Duration][]int{}
	for index, window := range c.Windows {
		for second := window.Start / time.Second; second <= window.End/time.Second; second++ {
			c.windowsBySecond[second] = append(c.windowsBySecond[second], index)
		}
	}
}

// visitWindows calls visit for each window that contains a time.
func (c *checker) visitWindows(at history.Time, visit func(index int, statistics *Statistics)) {
	for _, index := range c.windowsBySecond[at/time.Second] {
		if c.Windows[index].contains(at) {
			visit(index, &c.findings.Windows[index])
		}
	}
}

func (c *checker) count(at history.Time, counts Counts) {
	c.findings.getSecond(at).merge(counts)
	c.visitWindows(at, func(_ int, statistics *Statistics) { statistics.merge(counts) })
}

// getElapsed returns end - start, or Infinite if the end never came.
func getElapsed(start, end history.Time) time.Duration {
	if end == history.Never {
		return Infinite
	}
	return end - start
}

func getClass(mutation *history.Mutation) Class {
	return Class{Kind: mutation.Kind, IsHub: mutation.District == workload.HubDistrict}
}

func (c *checker) measureAnswer(mutation *history.Mutation) {
	latency := Infinite
	switch {
	case mutation.Outcome == history.Refused:
		c.count(mutation.ScheduledAt, Counts{Refusals: 1})
		return
	case mutation.Timestamp != 0:
		c.count(mutation.ScheduledAt, Counts{Mutations: 1})
		latency = mutation.AnsweredAt - mutation.ScheduledAt
	}
	second := c.findings.getSecond(mutation.ScheduledAt)
	second.MaxAnswer = max(second.MaxAnswer, latency)
	c.visitWindows(mutation.ScheduledAt, func(_ int, statistics *Statistics) {
		statistics.getClass(getClass(mutation)).Answer.Record(latency)
		statistics.GeneratorLag.Record(mutation.SentAt - mutation.ScheduledAt)
	})
}

func (c *checker) measureSubscription(subscription *history.Subscription) {
	for _, push := range subscription.Pushes {
		c.count(push.ReceivedAt, Counts{Pushes: 1})
	}
	if receivedAt, isKnown := findNextPush(subscription, subscription.OpenedAt); isKnown {
		c.visitWindows(subscription.OpenedAt, func(_ int, statistics *Statistics) {
			statistics.FirstResult.Record(getElapsed(subscription.OpenedAt, receivedAt))
		})
	}
	for _, lostAt := range subscription.Connection.LossTimes {
		receivedAt, isKnown := findNextPush(subscription, lostAt)
		if !isKnown || lostAt < subscription.OpenedAt {
			continue
		}
		second := c.findings.getSecond(lostAt)
		second.MaxResume = max(second.MaxResume, getElapsed(lostAt, receivedAt))
		c.visitWindows(lostAt, func(index int, statistics *Statistics) {
			if slices.Contains(subscription.Connection.FailbackTimes, lostAt) {
				statistics.Failback.Record(getElapsed(lostAt, receivedAt))
				return
			}
			failedAt := cmp.Or(c.Windows[index].ServerFailureTime, lostAt)
			statistics.Resume.Record(getElapsed(failedAt, receivedAt))
			statistics.Departure.Record(max(0, lostAt-failedAt))
			statistics.Resubscription.Record(getElapsed(lostAt, receivedAt))
		})
	}
}

// findNextPush returns the time of the first push from a time on, or Never. It is not known if the
// client closed the subscription first.
func findNextPush(subscription *history.Subscription, from history.Time) (receivedAt history.Time, isKnown bool) {
	pushes := subscription.Pushes
	if index := sort.Search(len(pushes), func(index int) bool { return pushes[index].ReceivedAt >= from }); index < len(pushes) {
		return pushes[index].ReceivedAt, true
	}
	return history.Never, subscription.ClosedAt == history.Never
}

// deliveryRecorder measures the deliveries of one commit.
type deliveryRecorder struct {
	*checker
	commit        *history.Mutation
	second        *Second
	windowIndexes []int
	classes       []*ClassStatistics // parallel to windowIndexes
	hasExample    bool
	isExpiry      bool // commit has the expiry's timestamp, and is otherwise the next commit
}

func (c *checker) newDeliveryRecorder(commit *history.Mutation) *deliveryRecorder {
	recorder := &deliveryRecorder{checker: c, commit: commit, second: c.findings.getSecond(commit.ScheduledAt)}
	c.visitWindows(commit.ScheduledAt, func(index int, statistics *Statistics) {
		recorder.windowIndexes = append(recorder.windowIndexes, index)
		recorder.classes = append(recorder.classes, statistics.getClass(getClass(commit)))
	})
	return recorder
}

func (r *deliveryRecorder) recordDelivery(subscription *history.Subscription, receivedAt history.Time) {
	r.recordLatency(subscription, receivedAt-r.commit.ScheduledAt)
	r.checkTimeLimits(subscription, receivedAt)
}

// checkFreshness checks the lease: from MaxPushDelay after the acknowledgment, no result that lacks the commit is shown as fresh.
// No fault suspends that. earlierPushes are those below the commit, and the model is at the commit.
func (r *deliveryRecorder) checkFreshness(subscription *history.Subscription, earlierPushes []history.Push) {
	deadline := r.commit.AnsweredAt + MaxPushDelay + r.ClockError
	for _, push := range slices.Backward(earlierPushes) {
		if push.FreshAt > deadline {
			if result, _ := r.model.Evaluate(subscription.Query); history.ComputeDigest(encodeJSON(result)) != push.Digest {
				r.findings.Report(r.selectRule(FreshBeyondLease, r.commit.Timestamp), "%s at the label %d was fresh at %s, %s after the acknowledgment of %s",
					subscription.Query, push.Label, formatTime(push.FreshAt), formatTime(push.FreshAt-r.commit.AnsweredAt), r.describeMutation(r.commit))
				return
			}
		}
		if push.ReceivedAt <= deadline {
			return
		}
	}
}

// recordAbsence handles a subscription that never got the commit. It reports whether a later
// commit may have been due to the subscription too.
func (r *deliveryRecorder) recordAbsence(subscription *history.Subscription) (mayBeDue bool) {
	switch closedAt := subscription.ClosedAt; {
	case closedAt == history.Never:
		r.report(r.selectRule(MissedUpdate, r.commit.Timestamp), subscription,
			fmt.Sprintf("stayed at the label %d and never got", subscription.Pushes[len(subscription.Pushes)-1].Label))
		r.recordInfiniteLatency(subscription, "the run ended")
		r.checkTimeLimits(subscription, history.Never)
	case closedAt-r.commit.AnsweredAt > MaxPushDelay:
		// The client gave the subscription up, so its delay is known only to be at least this long.
		end := "the subscription was closed"
		if r.isLatenessAllowed(closedAt) {
			end += " during a fault that allows late updates"
		}
		r.recordInfiniteLatency(subscription, end)
		r.checkTimeLimits(subscription, closedAt)
	}
	// A commit with a later timestamp is acknowledged after this one was sent.
	return subscription.ClosedAt > r.commit.SentAt
}

// recordInfiniteLatency takes the last thing that happened to the subscription as the cause.
func (r *deliveryRecorder) recordInfiniteLatency(subscription *history.Subscription, end string) {
	r.recordLatency(subscription, Infinite)
	lastPushAt := subscription.Pushes[len(subscription.Pushes)-1].ReceivedAt
	followsLastPush := func(at history.Time) bool { return lastPushAt < at && at <= subscription.ClosedAt }
	cause := "connected with no label and no notice"
	switch {
	case slices.ContainsFunc(subscription.Connection.LossTimes, followsLastPush):
		cause = "not resumed after a lost socket"
	case slices.ContainsFunc(subscription.StaleTimes, followsLastPush):
		cause = "announced as stale"
	case lastPushAt > r.commit.AnsweredAt:
		cause = "receiving only older labels"
	}
	r.findings.countInfiniteDeliveries(cause+" until "+end, 1)
}

// report keeps one example for each commit, which may be late for thousands of subscriptions alike.
func (r *deliveryRecorder) report(rule Rule, subscription *history.Subscription, defect string) {
	if r.hasExample {
		r.findings.countViolation(rule)
		return
	}
	r.hasExample = true
	if r.isExpiry {
		defect += " the expiry before"
	}
	r.findings.Report(rule, "%s %s %s", subscription.Query, defect, r.describeMutation(r.commit))
}

func (r *deliveryRecorder) recordLatency(subscription *history.Subscription, latency time.Duration) {
	if r.isExpiry {
		return
	}
	r.second.Delivery.Record(latency)
	isClaimToBoard := getClass(r.commit) == Class{Kind: workload.ClaimLoad} && subscription.Query.Kind == workload.LoadBoard
	if isClaimToBoard {
		r.second.ClaimToBoard.Record(latency)
	}
	for position, class := range r.classes {
		class.Delivery.Record(latency)
		if isClaimToBoard {
			r.findings.Windows[r.windowIndexes[position]].ClaimToBoard.Record(latency)
		}
	}
}

// checkTimeLimits checks those of P4. They run from the acknowledgment, or from the subscription's first result if that came later.
func (r *deliveryRecorder) checkTimeLimits(subscription *history.Subscription, receivedAt history.Time) {
	dueFrom := max(r.commit.AnsweredAt, subscription.Pushes[0].ReceivedAt)
	delay, limit := r.recordPushDelay(subscription, dueFrom, receivedAt), MaxPushDelay
	if delay <= limit+r.ClockError || r.isLatenessAllowed(dueFrom) {
		delay, limit = receivedAt-dueFrom, maxRecoveryDelay
		if delay > limit {
			limit += r.findEndOfLateness(dueFrom) - dueFrom
		}
	}
	if delay > limit+r.ClockError && receivedAt != history.Never {
		r.report(LateUpdate, subscription, fmt.Sprintf("waited %s from %s for", formatTime(delay), formatTime(dueFrom)))
	}
}

// findEndOfLateness returns dueFrom, or the end of the last window that allows late updates and begins before the update
// has had maxRecoveryDelay without one.
func (r *deliveryRecorder) findEndOfLateness(dueFrom history.Time) history.Time {
	for _, window := range r.Windows {
		if window.AllowsLateUpdates && window.Start < dueFrom+maxRecoveryDelay {
			dueFrom = max(dueFrom, window.End)
		}
	}
	return dueFrom
}

// recordPushDelay returns the delay to which MaxPushDelay applies, which includes any reconnect.
func (r *deliveryRecorder) recordPushDelay(subscription *history.Subscription, dueFrom, receivedAt history.Time) time.Duration {
	delay := getElapsed(dueFrom, receivedAt)
	r.second.MaxPushDelay = max(r.second.MaxPushDelay, delay)
	for _, index := range r.windowIndexes {
		r.findings.Windows[index].PushDelay.Record(delay)
		if delay > maxUnannouncedDelay && !isWaitingSince(subscription.StaleTimes, subscription, dueFrom, receivedAt) {
			r.findings.Windows[index].UnannouncedDelayCount++
		}
		if !r.mayBeDelayed(index, subscription.Query) {
			r.findings.Windows[index].UnaffectedPushDelay.Record(delay)
		}
	}
	return delay
}

// isWaitingSince reports whether one of eventTimes is before receivedAt, and the subscription got no
// label between that event and dueFrom.
func isWaitingSince(eventTimes []history.Time, subscription *history.Subscription, dueFrom, receivedAt history.Time) bool {
	for _, eventTime := range slices.Backward(eventTimes) {
		if eventTime <= receivedAt {
			nextPushAt, _ := findNextPush(subscription, eventTime)
			return nextPushAt > dueFrom
		}
	}
	return false
}

// isLatenessAllowed reports whether a window that allows it overlaps the time limit that starts at dueFrom.
func (r *deliveryRecorder) isLatenessAllowed(dueFrom history.Time) bool {
	return slices.ContainsFunc(r.Windows, func(window Window) bool {
		return window.AllowsLateUpdates && window.Start < dueFrom+MaxPushDelay && dueFrom < window.End
	})
}
