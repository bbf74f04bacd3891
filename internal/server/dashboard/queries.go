package dashboard

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

const maxArgumentRunes = 200

type query struct {
	scheduler.QueryStatistics
	LastChange  *change `json:"lastChange"`
	ServerCount int     `json:"serverCount"`
}

type change struct {
	Timestamp kv.Timestamp `json:"timestamp"`
	IsDeploy  bool         `json:"deploy"`
	Key       string       `json:"key"`      // empty after a deploy or a feed reset
	Interval  string       `json:"interval"` // empty if the query no longer reads Key
}

type hotKey struct {
	scheduler.KeyStatistics
	Key string `json:"key"`
}

// queryReport describes the queries of one or more servers.
type queryReport struct {
	Functions []scheduler.FunctionStatistics `json:"functions"`
	Queries   []query                        `json:"queries"`
	Keys      []hotKey                       `json:"keys"`
}

func (d *Dashboard) buildQueryReport(*http.Request) (any, error) {
	d.mutex.Lock()
	d.viewTime, d.queryViewTime = time.Now(), time.Now()
	peers := d.peers
	d.mutex.Unlock()
	reports := []queryReport{d.collectQueries()}
	for _, peer := range peers.listCurrent(time.Now()) {
		if peer.Queries != nil {
			reports = append(reports, *peer.Queries)
		}
	}
	return struct {
		queryReport
		ReportedCount int    `json:"reportedCount"`
		ServerCount   int    `json:"serverCount"`
		PeerProblem   string `json:"peerProblem"`
	}{mergeQueryReports(reports), len(reports), len(peers.reports) + 1, d.describePeerProblem(peers)}, nil
}

func (d *Dashboard) collectQueries() queryReport {
	statistics, keys := d.config.Scheduler.GetStatistics(), d.newKeyDescriber()
	report := queryReport{Functions: statistics.Functions}
	for index, source := range report.Functions {
		report.Functions[index].ObstacleField = keys.describeObstacle(source.Obstacle)
	}
	for _, totals := range d.config.Monitor.ListTotals() {
		if !totals.Kind.Has(function.Pure) { // the scheduler has listed the queries, with their patches
			report.Functions = append(report.Functions, scheduler.FunctionStatistics{
				Function: totals.Function, Kind: totals.Kind, RunCount: totals.RunCount, RunSeconds: totals.RunTime.Seconds(),
			})
		}
	}
	for _, source := range statistics.CostliestQueries {
		described := query{QueryStatistics: source, ServerCount: 1}
		described.Arguments = truncateText(source.Arguments, maxArgumentRunes)
		if last := source.LastChange; last != nil {
			described.LastChange = &change{last.Timestamp, last.IsDeploy, keys.describeKey(last.Key), keys.describeInterval(last.Interval)}
		}
		report.Queries = append(report.Queries, described)
	}
	for _, source := range statistics.HottestKeys {
		report.Keys = append(report.Keys, hotKey{source, keys.describeKey(source.Key)})
	}
	return report
}

// mergeQueryReports adds up the rankings of servers, so an entry counts only those on which it is ranked.
func mergeQueryReports(reports []queryReport) (merged queryReport) {
	for _, report := range reports {
		merged.Functions = mergeRows(merged.Functions, report.Functions, mergeFunction)
		merged.Queries = mergeRows(merged.Queries, report.Queries, mergeQuery)
		merged.Keys = mergeRows(merged.Keys, report.Keys, mergeKey)
	}
	slices.SortStableFunc(merged.Functions, func(a, b scheduler.FunctionStatistics) int { return cmp.Compare(b.RunSeconds, a.RunSeconds) })
	slices.SortStableFunc(merged.Queries, func(a, b query) int { return cmp.Compare(b.RunSeconds, a.RunSeconds) })
	slices.SortStableFunc(merged.Keys, func(a, b hotKey) int { return cmp.Compare(b.MatchCount, a.MatchCount) })
	merged.Queries = merged.Queries[:min(len(merged.Queries), scheduler.RankingLength)]
	merged.Keys = merged.Keys[:min(len(merged.Keys), scheduler.RankingLength)]
	return merged
}

// mergeRows appends each of added to rows, unless merge reports that it has added it to one of those.
func mergeRows[Row any](rows, added []Row, merge func(sum *Row, added Row) bool) []Row {
	rowCount := len(rows)
	for _, row := range added {
		index := 0
		for index < rowCount && !merge(&rows[index], row) {
			index++
		}
		if index == rowCount {
			rows = append(rows, row)
		}
	}
	return rows
}

func mergeFunction(sum *scheduler.FunctionStatistics, added scheduler.FunctionStatistics) bool {
	if sum.Function != added.Function || sum.Kind != added.Kind {
		return false
	}
	sum.RunCount, sum.RunSeconds = sum.RunCount+added.RunCount, sum.RunSeconds+added.RunSeconds
	sum.PatchCount, sum.ObstacleField = sum.PatchCount+added.PatchCount, cmp.Or(sum.ObstacleField, added.ObstacleField)
	return true
}

// mergeQuery keeps apart the queries that may differ in their claims, or in arguments that were truncated.
func mergeQuery(sum *query, added query) bool {
	if len(sum.ClaimsRead)+len(added.ClaimsRead) > 0 || sum.Arguments != added.Arguments || strings.HasSuffix(added.Arguments, ellipsis) ||
		!mergeFunction(&sum.FunctionStatistics, added.FunctionStatistics) {
		return false
	}
	sum.SubscriberCount, sum.ServerCount = sum.SubscriberCount+added.SubscriberCount, sum.ServerCount+added.ServerCount
	if added.LastChange != nil && (sum.LastChange == nil || added.LastChange.Timestamp > sum.LastChange.Timestamp) {
		sum.LastChange = added.LastChange
	}
	return true
}

// mergeKey does not add the writes, since the same ones reach every server.
func mergeKey(sum *hotKey, added hotKey) bool {
	if sum.Key != added.Key {
		return false
	}
	sum.MatchCount += added.MatchCount
	sum.WriteCount, sum.LastTimestamp = max(sum.WriteCount, added.WriteCount), max(sum.LastTimestamp, added.LastTimestamp)
	return true
}
