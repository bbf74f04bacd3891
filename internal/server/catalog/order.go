package catalog

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/errorcode"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
)

// deployOrder keeps a deploy that a fault has delayed from replacing one that started later. For each language,
// it holds the start of the latest deploy that was accepted.
type deployOrder struct {
	TypeScriptStartTime kv.Timestamp `json:"typescriptStartTime,omitzero"`
	GoStartTime         kv.Timestamp `json:"goStartTime,omitzero"`
}

var errReplacedDeploy = function.NewError(errorcode.Conflict, "a later deploy replaced this one")

// BackdateTimestamp returns the start of a deploy that got the fresh timestamp after delay. It ignores the first second of
// the delay, because timestamps may advance more slowly than clocks, and consecutive deploys must keep their order.
func BackdateTimestamp(fresh kv.Timestamp, delay time.Duration) kv.Timestamp {
	return fresh - min(fresh-1, uint64(max(0, delay-time.Second).Microseconds()))
}

// setStartTime takes the first fresh stamp of the rollout.
func (r *rollout) setStartTime(at kv.Stamp) {
	if r.StartTime == 0 || r.StartTime > at.Timestamp {
		r.StartTime = BackdateTimestamp(at.Timestamp, time.Since(r.localStartTime))
	}
}

// recordStartTime updates the order in next. It reports false, and changes nothing, if that has this deploy or a later one.
func (r *rollout) recordStartTime(next *record) bool {
	latest := &next.TypeScriptStartTime
	if r.bundle == nil {
		if !r.isRollback && slices.Contains(next.getGoHistory().CandidateGoVersions, r.goComponent.Version) {
			return true // a restart is no new deploy, and goHistory has the version's order
		}
		latest = &next.GoStartTime
	}
	isLatest := r.StartTime > *latest
	*latest = max(*latest, r.StartTime)
	return isLatest
}

// confirmRelease records a deploy whose release is active or pending already.
func (r *rollout) confirmRelease(base *program) (err error) {
	if next := *base.record; !r.IsDryRun && r.recordStartTime(&next) && next.deployOrder != base.record.deployOrder {
		_, err = r.publish(base, next, nil)
	}
	return err
}
