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
	GoStartVersion      string       `json:"goStartVersion,omitzero"` // the version that started at GoStartTime
}

var errReplacedDeploy = function.NewError(errorcode.Conflict, "a later deploy replaced this one")

const (
	// ignoredDelay is not subtracted from a timestamp, because timestamps may advance more slowly than clocks, and
	// consecutive deploys must keep their order.
	ignoredDelay = time.Second
	// maxFetchCount bounds the requests of EstimateStartTime on a path that is always slow.
	maxFetchCount = 3
)

// EstimateStartTime returns the timestamp of localStartTime, or one that is later by up to ignoredDelay or the shortest round trip.
// fetchTimestamp returns a fresh one. A slow call is repeated, since its timestamp may be from any moment of the call.
func EstimateStartTime(localStartTime time.Time, fetchTimestamp func() (kv.Timestamp, error)) (kv.Timestamp, error) {
	estimate := kv.Timestamp(math.MaxUint64)
	for range maxFetchCount {
		requestTime := time.Now()
		fresh, err := fetchTimestamp()
		if err != nil {
			return 0, err
		}
		roundTripTime := time.Since(requestTime)
		delay := requestTime.Sub(localStartTime) + min(0, roundTripTime-ignoredDelay)
		if estimate = min(estimate, fresh-min(fresh-1, uint64(max(0, delay).Microseconds()))); roundTripTime <= ignoredDelay {
			break
		}
	}
	return estimate, nil
}

// setStartTime replaces a StartTime that is missing, or later than the fresh stamp at.
func (r *rollout) setStartTime(at kv.Stamp) (err error) {
	if r.StartTime == 0 || r.StartTime > at.Timestamp {
		r.StartTime, err = EstimateStartTime(r.localStartTime, func() (kv.Timestamp, error) {
			fresh, err := r.Store.GetFreshStamp(storageTimeout)
			return fresh.Timestamp, err
		})
	}
	return err
}

// yieldsToTarget reports whether this Go server must wait for a pending TypeScript deploy, which it would otherwise replace
// although it started earlier. It stops waiting after MaxOutage without progress, since no server may be left to make any.
func (r *rollout) yieldsToTarget(stored *record, at kv.Stamp) (bool, error) {
	if r.bundle != nil || stored.Target == nil || stored.isUpgradingGo() || stored.Active.Go.Version == r.goComponent.Version {
		return false, nil
	}
	// During the scans of a first upgrade, a server of a release up to 9c81c87 may accept a deploy, whose start it does not store.
	isOrderKnown := r.isRollback || len(r.listLegacyChecks(stored)) == 0
	if isOrderKnown && !r.isRestart() && r.StartTime > stored.TypeScriptStartTime {
		return false, nil
	}
	if r.targetStall == (stallTimer{}) {
		r.Logger.Info("waiting for a TypeScript deploy in progress")
	}
	progress, err := readKey(r.Store, at, getProgressKey(stored.Target.ID))
	return r.targetStall.measure(at, progress) < MaxOutage, err
}

// recordStartTime updates the order in next. It reports false if that has a later deploy, or has this one and it must not be repeated.
func (r *rollout) recordStartTime(next *record) bool {
	if r.bundle != nil {
		isLatest := r.StartTime > next.TypeScriptStartTime && (!next.isUpgradingGo() || r.StartTime > next.GoStartTime)
		next.TypeScriptStartTime = max(next.TypeScriptStartTime, r.StartTime)
		return isLatest
	}
	startTime, acceptedStartTime := r.getGoStartTime(), r.goStarts.getAcceptedStartTime(next)
	version := r.goComponent.Version
	// Another server of this version was stopped and withdrew the target; see resumeServers.
	isWithdrawn := version == next.GoStartVersion && version != next.Active.Go.Version && len(r.listLegacyChecks(next)) > 0
	isAccepted := isWithdrawn || startTime > acceptedStartTime || startTime == acceptedStartTime && !r.isRollback
	if isAccepted {
		next.GoStartTime, next.GoStartVersion = max(startTime, acceptedStartTime), version
	}
	return isAccepted
}

// confirmRelease records a deploy whose release is active or pending already.
func (r *rollout) confirmRelease(ctx context.Context, base *program) (err error) {
	if next := *base.record; !r.IsDryRun && r.recordStartTime(&next) && next.deployOrder != base.record.deployOrder {
		if r.bundle == nil {
			next.RetiredGoVersions = r.retireEarlierVersions(base.record)
		}
		_, err = r.publish(ctx, base, next, nil)
	}
	return err
}
