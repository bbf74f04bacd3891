package catalog

import (
	"context"
	"math"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// deployOrder keeps a deploy that a fault has delayed from replacing one that started later. For each language,
// it holds the start of the latest deploy that was accepted.
type deployOrder struct {
	TypeScriptStartTime kv.Timestamp `json:"typescriptStartTime,omitzero"`
	GoStartTime         kv.Timestamp `json:"goStartTime,omitzero"`
}

var errReplacedDeploy = function.NewError(errorcode.Conflict, "a later deploy replaced this one")

const (
	// IgnoredDelay is not subtracted from a timestamp, because timestamps may advance more slowly than clocks, and
	// consecutive deploys must keep their order.
	IgnoredDelay = time.Second
	// maxFetchCount bounds the requests of EstimateStartTime on a path that is always slow.
	maxFetchCount = 3
)

// EstimateStartTime returns the timestamp of localStartTime, or one that is later by up to IgnoredDelay or the shortest round trip.
// fetchTimestamp returns a fresh one. A slow call is repeated, since its timestamp may be from any moment of the call.
//
// knownTimestamp was issued before localStartTime, or is 0. Timestamps can stand still during an outage of storage, so the time
// since the start says nothing while subtracting it leads below knownTimestamp. If they do not catch up, the first fresh one counts.
func EstimateStartTime(localStartTime time.Time, knownTimestamp kv.Timestamp, fetchTimestamp func() (kv.Timestamp, error)) (kv.Timestamp, error) {
	estimate := kv.Timestamp(math.MaxUint64)
	for fetchNumber := 1; fetchNumber <= maxFetchCount; fetchNumber++ {
		requestTime := time.Now()
		fresh, err := fetchTimestamp()
		if err != nil {
			return 0, err
		}
		roundTripTime := time.Since(requestTime)
		delay := requestTime.Sub(localStartTime) + min(0, roundTripTime-IgnoredDelay)
		switch candidate := kv.SubtractDuration(fresh, max(0, delay)); {
		case candidate <= knownTimestamp:
			if estimate = min(estimate, fresh); fetchNumber < maxFetchCount {
				time.Sleep(IgnoredDelay)
			}
		case roundTripTime <= IgnoredDelay: // a lower estimate than this bound is from timestamps that had not caught up
			return max(min(estimate, candidate), kv.SubtractDuration(candidate, IgnoredDelay)), nil
		default:
			estimate = min(estimate, candidate)
		}
	}
	return estimate, nil
}

// setStartTime replaces a StartTime that is missing, or later than the fresh stamp at.
func (r *rollout) setStartTime(at kv.Stamp) (err error) {
	if r.StartTime == 0 || r.StartTime > at.Timestamp {
		r.StartTime, err = EstimateStartTime(r.localStartTime, r.knownTimestamp, func() (kv.Timestamp, error) {
			fresh, err := r.Store.GetFreshStamp(storageTimeout)
			return fresh.Timestamp, err
		})
	}
	return err
}

// recordStartTime updates the order in next. It reports false, and changes nothing, unless this deploy started after the last
// one of its language, and after the deploy in progress.
func (r *rollout) recordStartTime(next *record) bool {
	latest := &next.TypeScriptStartTime
	if r.listBundleSignatures == nil {
		latest = &next.GoStartTime
	}
	if r.StartTime <= *latest || next.Target != nil && r.StartTime <= max(next.TypeScriptStartTime, next.GoStartTime) {
		return false
	}
	*latest = r.StartTime
	return true
}

// confirmRelease records a deploy whose release is active or pending already.
func (r *rollout) confirmRelease(ctx context.Context, base *program) (err error) {
	next := *base.record
	isLatest := r.recordStartTime(&next)
	if isLatest && !r.IsDryRun {
		_, err = r.publish(ctx, base, next, nil)
	}
	return err
}
