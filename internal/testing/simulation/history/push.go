package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/server/function"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
)

// checkPushes checks that labels rise, and that each result is exact at its label.
func (h *History) checkPushes(m *model) error {
	for _, subscription := range h.Subscriptions {
		var previousLabel kv.Timestamp
		for _, push := range subscription.Pushes {
			if push.Label <= previousLabel {
				return newViolation("P3 (labels rise)", push.Time, "%s pushed label %d after %d for %+v", subscription.Server, push.Label, previousLabel, subscription.Calls)
			}
			previousLabel = push.Label
			for index, call := range subscription.Calls {
				result := push.Results[index]
				if expected, _ := m.execute(call, result.CatalogVersion, push.Label); expected.Result != result {
					return newViolation("P2 (exact results)", push.Time, "%s pushed %+v for %+v at %d, expected %+v", subscription.Server, result, call, push.Label, expected.Result)
				}
			}
		}
	}
	return nil
}

// checkPushDelays checks that a push follows the start of a subscription, each commit that touches
// its read set and each catalog change, and reports the longest delay.
func (h *History) checkPushDelays(m *model, report *Report) error {
	for _, subscription := range h.Subscriptions {
		for pushCount := range len(subscription.Pushes) + 1 {
			dueTime, cause, isDue := h.findNextPushCause(m, subscription, pushCount)
			if !isDue {
				continue
			}
			pushTime := subscription.EndTime
			if pushCount < len(subscription.Pushes) {
				pushTime = subscription.Pushes[pushCount].Time
			}
			delay := h.getDelayOutsideOutages(subscription.Server, subscription.Calls, dueTime, pushTime)
			if delay > report.MaxPushDelay {
				report.MaxPushDelay, report.MaxPushDelayTime = delay, pushTime
			}
			if delay > MaxPushDelay {
				return newViolation("P4, P7 (push delay)", pushTime, "%s pushed nothing for %+v for %v without an outage, after %s at %v",
					subscription.Server, subscription.Calls, delay, cause, dueTime)
			}
		}
	}
	return nil
}

// findNextPushCause returns when the subscriber became entitled to more than pushCount pushes.
func (h *History) findNextPushCause(m *model, subscription *Subscription, pushCount int) (dueTime time.Duration, cause string, isDue bool) {
	if pushCount == 0 {
		return subscription.StartTime, "the subscription began", true
	}
	push := subscription.Pushes[pushCount-1]
	var readSet []kv.Span
	var clock function.Clock
	for _, call := range subscription.Calls {
		_, snapshot := m.execute(call, 0, push.Label)
		readSet = append(readSet, snapshot.readSet...)
		clock.LimitValidity(snapshot.clock.ValidUntil)
	}
	if acknowledgement, isFound := m.findFirstWrite(readSet, push.Label); isFound {
		dueTime, cause, isDue = acknowledgement.Time, fmt.Sprintf("commit %d was acknowledged", acknowledgement.Timestamp), true
	}
	for index := 0; clock.ValidUntil != 0 && index < len(h.Stamps); index++ {
		if fresh := h.Stamps[index]; fresh.Stamp.Timestamp >= clock.ValidUntil && (!isDue || fresh.EndTime < dueTime) {
			dueTime, cause, isDue = fresh.EndTime, fmt.Sprintf("a row expired at %d", clock.ValidUntil), true
		}
	}
	for _, activation := range h.Activations {
		if activation.CatalogVersion > push.Results[0].CatalogVersion && (!isDue || activation.Time < dueTime) {
			return activation.Time, "the catalog changed", true
		}
	}
	return dueTime, cause, isDue
}

// checkMutationDelays checks that no mutation starves or waits for a failover for too long.
func (h *History) checkMutationDelays(report *Report) error {
	for _, mutation := range h.Mutations {
		for _, attempt := range mutation.Attempts {
			delay := h.getDelayOutsideOutages(attempt.Server, []application.Call{mutation.Call}, attempt.StartTime, attempt.EndTime)
			if report.MaxMutationDelay = max(report.MaxMutationDelay, delay); delay > MaxMutationDelay {
				return newViolation("P7 (mutation delay)", attempt.EndTime, "%s did not answer %+v for %v without an outage", attempt.Server, mutation.Call, delay)
			}
		}
	}
	return nil
}

// getDelayOutsideOutages returns the longest part of [startTime, endTime] without an outage that affects
// calls on server.
func (h *History) getDelayOutsideOutages(server string, calls []application.Call, startTime, endTime time.Duration) (delay time.Duration) {
	for _, outage := range h.Outages {
		isAffected := func(call application.Call) bool {
			return outage.Span == nil || outage.Span.Overlaps(application.GetTableSpan(call.Table))
		}
		if outage.StartTime < endTime && cmp.Or(outage.Server, server) == server && slices.ContainsFunc(calls, isAffected) {
			delay, startTime = max(delay, outage.StartTime-startTime), max(startTime, outage.EndTime)
		}
	}
	return max(delay, endTime-startTime)
}
