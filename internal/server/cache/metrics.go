package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/base/stage"
)

type metrics struct {
	storageReads, storageRequests, evictions, resets prometheus.Counter
	fetchSeconds, loadSeconds, installSeconds        prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer, c *Cache) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_cache_bytes", Help: "Memory of cached keys and ranges."}, func() float64 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return float64(c.getMemoryBytes())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_runs_waiting_for_memory", Help: "Large runs that wait for other runs to end."}, func() float64 {
		return float64(c.runMemory.countWaiters())
	})
	return metrics{
		fetchSeconds:    stage.NewObserver(registerer, "fetch"),
		loadSeconds:     stage.NewObserver(registerer, "load"),
		installSeconds:  stage.NewObserver(registerer, "install"),
		storageReads:    newCounter("readset_storage_reads_total", "Keys and ranges read from storage."),
		storageRequests: newCounter("readset_storage_read_batches_total", "Batches of reads sent to storage."),
		evictions:       newCounter("readset_cache_evictions_total", "Keys and ranges evicted at the memory limit."),
		resets:          newCounter("readset_cache_resets_total", "Feed resets, which uncache spans whose commits were missed."),
	}
}
