package history

import (
	"slices"
	"time"
)

// maxNoticeDelay is how long a subscriber may hold an outdated result without being told, in any outage.
const maxNoticeDelay = MaxPushDelay

// checkStaleNotices checks that a push that is due is followed by that push or by a stale notice. Only a
// fault of the subscriber's own server is an exception, since that may keep it from sending anything.
func (h *History) checkStaleNotices(m *model) error {
	for _, subscription := range h.Subscriptions {
		for index, push := range subscription.Pushes {
			dueTime, cause, isDue := h.findNextPushCause(m, subscription, index+1)
			nextTime := subscription.EndTime
			if index+1 < len(subscription.Pushes) {
				nextTime = subscription.Pushes[index+1].Time
			}
			deadline := max(dueTime, push.Time) + maxNoticeDelay
			isNotice := func(noticeTime time.Duration) bool { return push.Time <= noticeTime && noticeTime <= deadline }
			isServerFault := func(outage Outage) bool {
				return outage.Server == subscription.Server && outage.StartTime < deadline && outage.EndTime > push.Time
			}
			if isDue && nextTime > deadline && !slices.ContainsFunc(subscription.StaleTimes, isNotice) && !slices.ContainsFunc(h.Outages, isServerFault) {
				return newViolation("P7 (stale notice)", deadline, "%s sent neither a push nor a stale notice for %+v within %v after %s at %v",
					subscription.Server, subscription.Calls, maxNoticeDelay, cause, dueTime)
			}
		}
	}
	return nil
}
