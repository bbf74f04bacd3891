package kvclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	singleRegionCommits prometheus.Counter
	multiRegionCommits  prometheus.Counter
	unknownOutcomes     prometheus.Counter
	readRanges          prometheus.Counter
	valueFetches        prometheus.Counter
	ownValues           prometheus.Counter
	skippedSpans        prometheus.Counter
	feedGaps            prometheus.Counter
	feedResets          prometheus.Counter
	unreachableNodes    prometheus.Gauge
}

// newMetrics accepts a nil registerer.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "readset_kv_" + name, Help: help})
	}
	return &metrics{
		singleRegionCommits: newCounter("single_region_commits_total", "Transactions committed with one participant."),
		multiRegionCommits:  newCounter("multi_region_commits_total", "Transactions committed with several participants."),
		unknownOutcomes:     newCounter("unknown_outcomes_total", "Commit attempts whose outcome was not learned."),
		readRanges:          newCounter("read_ranges_total", "Ranges read from storage nodes."),
		valueFetches:        newCounter("value_fetches_total", "Values fetched for the intents on cached keys."),
		ownValues:           newCounter("own_values_total", "Those of the fetched values that came from a commit of this process, without a request."),
		skippedSpans:        newCounter("skipped_spans_total", "Spans of large transactions whose commits were not fetched, since nothing here has read them."),
		feedGaps:            newCounter("feed_gaps_total", "Times that the oracle lacked intents, and every leader was asked for its changes."),
		feedResets:          newCounter("feed_resets_total", "Spans on which commits may have been missed."),
		unreachableNodes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "readset_kv_unreachable_nodes", Help: "Storage nodes that are reachable neither directly nor through a relay.",
		}),
	}
}
