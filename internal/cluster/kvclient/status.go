package kvclient

import (
	"slices"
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
func (c *Client) GetFreshStatus(timeout time.Duration) (*wire.Status, error) {
	status, err := c.collectReports(timeout)
	if err == nil {
		c.addUnreportedLag(status)
	}
	return status, err
}

// addUnreportedLag completes the reports of leaders of 9c81c87, which name no lagging voters, by asking the stores themselves.
func (c *Client) addUnreportedLag(status *wire.Status) {
	incomplete := slices.DeleteFunc(slices.Clone(status.Regions), func(report *wire.RegionReport) bool {
		return report.Region.Id == wire.SystemRegionID || report.LeaderStoreId == 0 || report.MaxLegacyRequestMillis != nil
	})
	if len(incomplete) == 0 {
		return
	}
	_, results := c.ProbeStores(ProbeTimeout)
	for _, store := range status.Info.GetStores() {
		if result := results[store.Address]; result == ProbeCatchingUp || result == ProbeWaitingCopy {
			for _, report := range incomplete {
				if report.Region.HasVoter(store.Id) && report.LeaderStoreId != store.Id {
					report.LaggingStoreIds = append(report.LaggingStoreIds, store.Id)
				}
			}
		}
	}
}

func (c *Client) collectReports(timeout time.Duration) (*wire.Status, error) {
	operation := c.beginOperation(timeout)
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
