package kvclient

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// MaxLiveSilence is the time without a report after which a store counts as down: three of its report intervals.
	MaxLiveSilence = 1500 * time.Millisecond
	// expectedSilence is one report interval, with some slack.
	expectedSilence = 520 * time.Millisecond
)

// GetFreshStatus is GetStatus, but waits for the next report of each store. A store has no Report in the result unless one
// arrived after the call began, so a store that stopped before the call never appears to be live.
func (a *admin) GetFreshStatus(timeout time.Duration) (*wire.Status, error) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	status, err := operation.getStatus()
	for startTime, requestTime := operation.now, operation.now; err == nil; status, err = operation.getStatus() {
		delay := dropOldReports(status, requestTime-startTime)
		if !HasAllRegions(status) && operation.now < startTime+reportCollectionTime {
			delay = max(delay, adminRetryInterval)
		}
		if delay == 0 || !operation.sleepUntil(operation.now+delay) || operation.now >= operation.deadline {
			return status, nil
		}
		requestTime = operation.now
	}
	return nil, err
}

// dropOldReports removes the reports that are not younger than maxAge. It returns the delay until their successors are
// expected, or 0 if none is.
func dropOldReports(status *wire.Status, maxAge time.Duration) (delay time.Duration) {
	for _, store := range status.Stores {
		silence := time.Duration(store.SilenceMillis+1) * time.Millisecond // rounded up
		if silence > maxAge {
			store.Report = nil
		}
		if store.Report == nil && silence <= MaxLiveSilence && store.Record.State != wire.StoreRecord_REPLACED {
			delay = max(delay, expectedSilence-silence, adminRetryInterval)
		}
	}
	return delay
}
