package oracleload

import (
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// Report holds the figures of a run.
type Report struct {
	Options
	CommitsPerSecond float64 `json:"commitsPerSecond"`
	GrantP50Ms       float64 `json:"grantP50Ms"`
	GrantP99Ms       float64 `json:"grantP99Ms"`
	GrantMaxMs       float64 `json:"grantMaxMs"`
	OracleCPUCores   float64 `json:"oracleCpuCores"`
	// OtherCPUCores is the sum over the relays and the oracle's two witnesses.
	OtherCPUCores float64 `json:"otherCpuCores"`
	// FeedGapCount counts the times that a server fell behind the oracle's log. The intents of such a server are not checked.
	FeedGapCount   int `json:"feedGapCount"`
	ViolationCount int `json:"violationCount"`
}

func (r Report) String() string {
	return fmt.Sprintf("%d stores, %d servers, %d relays; participants of a commit: %d\n"+
		"%.0f of %d offered commits/s; a grant takes %.1f ms at p50, %.1f ms at p99, and at most %.1f ms\n"+
		"CPU cores: %.2f of the oracle, %.2f of relays and witnesses\n%d gaps in feeds, %d violations\n",
		r.StoreCount, r.ServerCount, r.RelayCount, r.ParticipantCount, r.CommitsPerSecond, r.OfferedCommitsPerSecond,
		r.GrantP50Ms, r.GrantP99Ms, r.GrantMaxMs, r.OracleCPUCores, r.OtherCPUCores, r.FeedGapCount, r.ViolationCount)
}

// countViolations counts the commits that share a timestamp or that the first feed lacks, and the feeds that differ from the
// first. It skips feeds with gaps.
func countViolations(commits []kv.Timestamp, feeds []feedSummary) int {
	distinct := slices.Compact(slices.Sorted(slices.Values(commits)))
	count := len(commits) - len(distinct)
	if len(feeds) == 0 || feeds[0].gapCount > 0 {
		return count
	}
	for _, timestamp := range distinct {
		if _, isFound := slices.BinarySearch(feeds[0].timestamps, timestamp); !isFound {
			count++
		}
	}
	for _, feed := range feeds[1:] {
		if feed.gapCount == 0 && feed.checksum != feeds[0].checksum {
			count++
		}
	}
	return count
}
