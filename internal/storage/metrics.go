package storage

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/base/stage"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/system"
	"github.com/readset/readset/internal/storage/txn"
)

const metricPrefix = "readset_storage_"

type metrics struct {
	regions     actor.Metrics
	syncSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		regions: actor.Metrics{
			Transactions: txn.Metrics{
				CommitCount:   newCounter("commits_total", "Commits that changed rows, counted per region by its leader."),
				RecoveryCount: newCounter("recoveries_total", "Prepares that the leader had to recover without their coordinator."),
				RefusalCount: factory.NewCounterVec(prometheus.CounterOpts{
					Name: metricPrefix + "refusals_total", Help: "Transactions refused, by failure code.",
				}, []string{"code"}),
				LockSeconds: stage.NewObserver(registerer, "lock"), TimestampSeconds: stage.NewObserver(registerer, "timestamp"),
				ReplicateSeconds: stage.NewObserver(registerer, "replicate"), ResolveSeconds: stage.NewObserver(registerer, "resolve"),
			},
			ReadCount:         newCounter("reads_total", "Read requests served."),
			ElectionCount:     newCounter("leaderships_total", "Terms of leadership started."),
			ConfirmationCount: newCounter("confirmations_total", "Times that a leader had to ask a quorum before it could serve a read."),
			SnapshotBytes:     newCounter("snapshot_sent_bytes_total", "Snapshot bytes sent."),
			MergeCount:        newCounter("merges_total", "Regions absorbed by their left neighbors, counted by the neighbor's leader."),
			AbortedMergeCount: newCounter("aborted_merges_total", "Merges that had frozen a region and were aborted, counted by that region's leader."),
			SweptVersionCount: newCounter("swept_versions_total", "Old versions deleted."),
		},
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "sync_seconds", Help: "Duration of log syncs.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
	}
}

// registerGauges adds the figures that are computed at each scrape.
func (*metrics) registerGauges(registerer prometheus.Registerer, e *actor.Environment, listReplicas func() []*system.ReplicaStatus) {
	if registerer == nil {
		return
	}
	toCount := func(condition bool) int {
		if condition {
			return 1
		}
		return 0
	}
	addSum := func(name, help string, count func(*system.ReplicaStatus) int) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() (sum float64) {
			for _, replica := range listReplicas() {
				sum += float64(count(replica))
			}
			return sum
		}))
	}
	addSum("replicas", "Replicas on this store.", func(*system.ReplicaStatus) int { return 1 })
	addSum("leaders", "Regions that this store leads.", func(r *system.ReplicaStatus) int { return toCount(r.LiveVoterCount > 0) })
	addSum("leaderless_replicas", "Replicas that know no leader with a quorum.", func(r *system.ReplicaStatus) int { return toCount(r.IsLeaderless) })
	addSum("under_replicated_regions", "Regions led here with fewer live, caught-up voters than the replication factor.", func(r *system.ReplicaStatus) int {
		return toCount(r.LiveVoterCount > 0 && r.LiveVoterCount < int(e.GetClusterInfo().ReplicationFactor))
	})
	addSum("transactions", "Transactions in progress.", func(r *system.ReplicaStatus) int { return r.TransactionCount })
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "shedding_leaders", Help: "1 while the disk, CPU or network is slow, or the node is shutting down.",
	}, func() float64 { return float64(toCount(e.Peers.IsShedding())) }))
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "cluster_version", Help: "The cluster version, as far as this node knows.",
	}, func() float64 { return float64(e.GetClusterInfo().GetClusterVersion()) }))
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "oracle_clock_error_seconds", Help: "How far the time of day is ahead of the oracle, on its leader; otherwise 0.",
	}, func() float64 { return e.OracleServer.GetClockError().Seconds() }))
	holdSeconds := prometheus.NewDesc(metricPrefix+"frontier_hold_seconds", "How far the oldest holds keep a frontier behind.", []string{"region", "reason", "transaction"}, nil)
	registerer.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for _, hold := range system.ListHolds(listReplicas()) {
			output <- prometheus.MustNewConstMetric(holdSeconds, prometheus.GaugeValue, float64(e.Clock.GetTimestamp()-hold.Bound)/1e6,
				strconv.FormatUint(hold.RegionId, 10), hold.Reason.String(), strconv.FormatUint(hold.TransactionId.GetNonce(), 16))
		}
	}))
}
