package storage

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commitCount, readCount, frameCount, electionCount  prometheus.Counter
	recoveryCount, quorumHoldCount                     prometheus.Counter
	snapshotBytes, sweptVersionCount                   prometheus.Counter
	refusalCount                                       *prometheus.CounterVec
	syncSeconds                                        prometheus.Histogram
	replicaCount, leaderCount, leaderlessCount         prometheus.Gauge
	underReplicatedCount, lockCount, isSheddingLeaders prometheus.Gauge
	holdSeconds                                        *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	const prefix = "readset_storage_"
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		commitCount:       newCounter("commits_total", "Commits that changed rows, counted per region by its leader."),
		readCount:         newCounter("reads_total", "Read requests served."),
		frameCount:        newCounter("feed_frames_total", "Feed frames published."),
		electionCount:     newCounter("leaderships_total", "Terms of leadership started."),
		recoveryCount:     newCounter("recoveries_total", "Prepares that the leader had to recover without their coordinator."),
		quorumHoldCount:   newCounter("quorum_holds_total", "Times that a region was held back in the feed for lack of confirmation."),
		snapshotBytes:     newCounter("snapshot_sent_bytes_total", "Snapshot bytes sent."),
		sweptVersionCount: newCounter("swept_versions_total", "Old versions deleted."),
		refusalCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "refusals_total", Help: "Transactions refused, by failure code.",
		}, []string{"code"}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sync_seconds", Help: "Duration of log syncs.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
		replicaCount:         newGauge("replicas", "Replicas on this store."),
		leaderCount:          newGauge("leaders", "Regions that this store leads."),
		leaderlessCount:      newGauge("leaderless_replicas", "Replicas that know no leader with a quorum."),
		underReplicatedCount: newGauge("under_replicated_regions", "Regions led here with fewer live voters than the replication factor."),
		lockCount:            newGauge("transactions", "Transactions that hold or await locks."),
		isSheddingLeaders:    newGauge("shedding_leaders", "1 while the disk is slow or the node is shutting down."),
		holdSeconds: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: prefix + "frontier_hold_seconds", Help: "How far the oldest holds keep a frontier behind.",
		}, []string{"region", "reason", "transaction"}),
	}
}

func (m *metrics) update(n *Node) {
	var leaderlessCount, underReplicatedCount, lockCount, isShedding float64
	for _, r := range n.replicas.all {
		if r.leaderPeer == nil && (r.leader == nil || !r.hasLiveQuorum()) {
			leaderlessCount++
		}
	}
	for _, l := range n.replicas.leaders {
		lockCount += float64(len(l.transactions))
		if l.countLiveVoters() < int(n.info.ReplicationFactor) {
			underReplicatedCount++
		}
	}
	if n.isSheddingLeaders() {
		isShedding = 1
	}
	m.replicaCount.Set(float64(len(n.replicas.all)))
	m.leaderCount.Set(float64(len(n.replicas.leaders)))
	m.leaderlessCount.Set(leaderlessCount)
	m.underReplicatedCount.Set(underReplicatedCount)
	m.lockCount.Set(lockCount)
	m.isSheddingLeaders.Set(isShedding)
	m.holdSeconds.Reset()
	holds := n.publisher.GetHolds()
	for _, hold := range holds[:min(len(holds), reportedHoldCount)] {
		// Short holds are normal, and each would be a time series of its own.
		if lag := float64(n.newest.Timestamp-hold.Bound) / 1e6; lag >= recoveryDelay.Seconds() {
			transaction := strconv.FormatUint(hold.TransactionId.GetNonce(), 16)
			m.holdSeconds.WithLabelValues(strconv.FormatUint(hold.RegionId, 10), hold.Reason.String(), transaction).Set(lag)
		}
	}
}
