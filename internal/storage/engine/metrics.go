package engine

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/cluster/kv"
)

var (
	diskBytes  = prometheus.NewDesc("readset_storage_disk_bytes", "Size of the store's files.", nil, nil)
	tableBytes = prometheus.NewDesc("readset_storage_table_bytes",
		"Size of the table files by kind of data, including deleted data that awaits compaction.", []string{"kind"}, nil)
	availableBytes = prometheus.NewDesc("readset_storage_filesystem_available_bytes", "Free space in the store's file system.", nil, nil)
	capacityBytes  = prometheus.NewDesc("readset_storage_filesystem_size_bytes", "Size of the store's file system.", nil, nil)
	debtBytes      = prometheus.NewDesc("readset_storage_compaction_debt_bytes", "Estimate of the bytes that compactions have yet to rewrite.", nil, nil)
	sublevelCount  = prometheus.NewDesc("readset_storage_level0_sublevels", "Overlapping tables in level 0. Writes stall at 200.", nil, nil)
)

// pebbleCollector reads the sizes of a database at each scrape.
type pebbleCollector struct {
	directory  string
	fileSystem vfs.FS
	spans      map[string]kv.Span

	mutex sync.Mutex
	db    *pebble.DB // nil once it is closed
}

// detach returns when no scrape uses the database.
func (c *pebbleCollector) detach() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.db = nil
}

// Describe implements prometheus.Collector.
func (c *pebbleCollector) Describe(output chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, output)
}

// Collect implements prometheus.Collector. It omits a figure that it cannot read.
func (c *pebbleCollector) Collect(output chan<- prometheus.Metric) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.db == nil {
		return
	}
	sendGauge := func(description *prometheus.Desc, value uint64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	metrics := c.db.Metrics()
	sendGauge(diskBytes, metrics.DiskSpaceUsage())
	sendGauge(debtBytes, metrics.Compact.EstimatedDebt)
	sendGauge(sublevelCount, uint64(metrics.Levels[0].Sublevels))
	for kind, span := range c.spans {
		if byteCount, err := c.db.EstimateDiskUsage(span.Start, span.End); err == nil {
			sendGauge(tableBytes, byteCount, kind)
		}
	}
	if usage, err := c.fileSystem.GetDiskUsage(c.directory); err == nil {
		sendGauge(availableBytes, usage.AvailBytes)
		sendGauge(capacityBytes, usage.TotalBytes)
	}
}
