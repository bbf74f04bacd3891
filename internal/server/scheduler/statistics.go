package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

const (
	writeSampleCount = 4096
	// RankingLength limits the costliest queries and the hottest keys.
	RankingLength = 20
	// maxOracleSilence is the time without an answer after which the oracle is named as the cause of a lag.
	maxOracleSilence = 3 * oracleProbePeriod
)

// Summary is the size and the lag of a scheduler.
type Summary struct {
	SubscriptionCount         int     `json:"subscriptionCount"`
	QueryCount                int     `json:"queryCount"`
	SubscriptionIntervalCount int     `json:"subscriptionIntervalCount"` // before any sharing
	QueryIntervalCount        int     `json:"queryIntervalCount"`
	DistinctIntervalCount     int     `json:"distinctIntervalCount"`
	IndexBytes                int     `json:"indexBytes"`
	PushDelaySeconds          float64 `json:"pushDelaySeconds"`
	FrontierLagSeconds        float64 `json:"frontierLagSeconds"`
	FrontierHolder            string  `json:"frontierHolder"`
}

// Statistics shows where a scheduler spends its time. It contains arguments and keys, so it is for
// the admin only.
type Statistics struct {
	Summary
	Functions        []FunctionStatistics `json:"functions"`
	CostliestQueries []QueryStatistics    `json:"costliestQueries"`
	HottestKeys      []KeyStatistics      `json:"hottestKeys"`
}

// FunctionStatistics sums the runs of one function since the server started.
type FunctionStatistics struct {
	Function   string        `json:"function"`
	Kind       function.Kind `json:"kind,omitzero"` // 0 for a query
	RunCount   uint64        `json:"runCount"`
	RunSeconds float64       `json:"runSeconds"`
	// PatchCount is the number of patches, which RunCount does not include.
	PatchCount uint64 `json:"patchCount"`
	// Obstacle is a recent reason for a run instead of a patch, or nil. The dashboard names it in ObstacleField.
	Obstacle      *patch.Obstacle `json:"-"`
	ObstacleField string          `json:"obstacleField"`
}

// QueryStatistics describes one shared query.
type QueryStatistics struct {
	FunctionStatistics
	Arguments       string       `json:"arguments"`
	ClaimsRead      []string     `json:"claimsRead"`
	SubscriberCount int          `json:"subscriberCount"`
	IntervalCount   int          `json:"intervalCount"`
	ResultBytes     int          `json:"resultBytes"`
	Label           kv.Timestamp `json:"label"`
	LastChange      *Change      `json:"lastChange"` // nil if no commit or deploy has hit the query
}

// Change is the reason for a re-run: the commit at Timestamp wrote Key, which is in Interval. Key
// is empty after a feed reset, and Interval if the query has stopped reading Key.
type Change struct {
	Timestamp kv.Timestamp `json:"timestamp"`
	Key       []byte       `json:"key"`
	Interval  kv.Span      `json:"interval"`
	// IsDeploy means instead that the run at Timestamp was the first of a new version of the function.
	IsDeploy bool `json:"deploy"`
}

// KeyStatistics counts the recent writes of one key, and the queries that they invalidated.
type KeyStatistics struct {
	Key           []byte       `json:"key"`
	WriteCount    int          `json:"writeCount"`
	MatchCount    int          `json:"matchCount"`
	LastTimestamp kv.Timestamp `json:"lastTimestamp"`
}

// writeSamples is a ring of the last writes that matched a query.
type writeSamples struct {
	samples [writeSampleCount]KeyStatistics
	next    int
}

func (w *writeSamples) add(key []byte, timestamp kv.Timestamp, matchCount int) {
	sample := &w.samples[w.next]
	*sample = KeyStatistics{append(sample.Key[:0], key...), 1, matchCount, timestamp}
	w.next = (w.next + 1) % writeSampleCount
}

func (w *writeSamples) rankKeys() []KeyStatistics {
	byKey := map[string]KeyStatistics{}
	for _, sample := range w.samples {
		if sample.WriteCount > 0 {
			sum := byKey[string(sample.Key)]
			byKey[string(sample.Key)] = KeyStatistics{
				slices.Clone(sample.Key), sum.WriteCount + 1, sum.MatchCount + sample.MatchCount, max(sum.LastTimestamp, sample.LastTimestamp),
			}
		}
	}
	ranked := slices.SortedFunc(maps.Values(byKey), func(a, b KeyStatistics) int {
		return cmp.Or(cmp.Compare(b.MatchCount, a.MatchCount), slices.Compare(a.Key, b.Key))
	})
	return ranked[:min(len(ranked), RankingLength)]
}

// measureLag returns how far the lowest frontier is behind the present, and what holds it.
func (s *Scheduler) measureLag() (lag time.Duration, holder string) {
	frontier := s.cache.GetFrontier()
	if holder = frontier.DescribeHolder(kv.KeySpace); s.host.Now()-s.lastProbe.Load().time >= maxOracleSilence {
		holder = "the timestamp oracle, which does not answer"
	}
	return s.measureAge(frontier.GetMinimum()), holder
}

// measureAge returns how far resolved is behind the present. Timestamps stop with the oracle, so the present is its last
// answer plus the time since.
func (s *Scheduler) measureAge(resolved kv.Timestamp) time.Duration {
	probe, now := s.lastProbe.Load(), s.host.Now()
	if resolved == 0 || probe.timestamp == 0 {
		return now - s.startTime
	}
	present := max(s.store.GetNewestStamp().Timestamp, probe.timestamp+kv.Timestamp((now-probe.time).Microseconds()), resolved)
	return time.Duration(present-resolved) * time.Microsecond
}

// Delays says how far behind a Scheduler is.
type Delays struct {
	// Feed is the lag of the keys that nothing holds back, and Frontier that of the lowest key.
	Feed, Frontier time.Duration
	// Resume is how long the first run of a resumed subscription waits.
	Resume time.Duration
}

// GetDelays takes constant time.
func (s *Scheduler) GetDelays() Delays {
	frontier := s.cache.GetFrontier()
	return Delays{
		Feed:     s.measureAge(frontier.Get(kv.Span{Start: kv.MaxKey})), // no region or transaction has that key
		Frontier: s.measureAge(frontier.GetMinimum()),
		Resume:   s.pool.GetClassDelay(batch.Opening, batch.Resume),
	}
}

// GetSummary takes constant time.
func (s *Scheduler) GetSummary() Summary {
	lag, holder := s.measureLag()
	summary := Summary{PushDelaySeconds: s.pool.GetDelay().Seconds(), FrontierLagSeconds: lag.Seconds(), FrontierHolder: holder}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.index.GetStatistics()
	summary.SubscriptionCount, summary.QueryCount = int(s.subscriptionCount.Load()), len(s.queries)-len(s.freeIDs)
	summary.SubscriptionIntervalCount, summary.QueryIntervalCount = s.subscriptionIntervalCount, index.IntervalCount
	summary.DistinctIntervalCount, summary.IndexBytes = index.DistinctIntervalCount, index.MemoryBytes
	return summary
}

// GetStatistics visits every query.
func (s *Scheduler) GetStatistics() Statistics {
	statistics := Statistics{Summary: s.GetSummary()}
	s.visitQueries(false, func(q *query) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if ranked := statistics.CostliestQueries; len(ranked) < RankingLength || q.runTime.Seconds() > ranked[RankingLength-1].RunSeconds {
			ranked = append(ranked[:min(len(ranked), RankingLength-1)], q.describe())
			slices.SortStableFunc(ranked, func(a, b QueryStatistics) int { return cmp.Compare(b.RunSeconds, a.RunSeconds) })
			statistics.CostliestQueries = ranked
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, value := range s.profiles.Range {
		p := value.(*profile)
		runSeconds := time.Duration(p.runNanoseconds.Load()).Seconds()
		statistics.Functions = append(statistics.Functions, FunctionStatistics{
			Function: p.name, RunCount: p.runCount.Load(), RunSeconds: runSeconds, PatchCount: p.patchCount.Load(), Obstacle: p.obstacle.Load(),
		})
	}
	slices.SortFunc(statistics.Functions, func(a, b FunctionStatistics) int {
		return cmp.Or(cmp.Compare(b.RunSeconds, a.RunSeconds), cmp.Compare(a.Function, b.Function))
	})
	statistics.HottestKeys = s.recentWrites.rankKeys()
	return statistics
}

func (q *query) describe() QueryStatistics {
	described := QueryStatistics{
		FunctionStatistics: FunctionStatistics{Function: q.profile.name, RunCount: q.runCount, RunSeconds: q.runTime.Seconds()},
		Arguments:          string(q.arguments),
		ClaimsRead:         q.claimNames,
		SubscriberCount:    q.memberCount,
		IntervalCount:      q.intervalCount,
		Label:              q.current.label.Timestamp,
	}
	if q.current.result != nil {
		described.ResultBytes = len(q.current.result.Value)
	}
	if q.lastChange.Timestamp != 0 {
		described.LastChange = &Change{Timestamp: q.lastChange.Timestamp, Key: slices.Clone(q.lastChange.Key), IsDeploy: q.lastChange.IsDeploy}
		for span := range q.readSet.Spans() {
			if span.Contains(q.lastChange.Key) {
				described.LastChange.Interval = span
			}
		}
	}
	return described
}
