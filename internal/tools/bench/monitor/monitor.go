// Package monitor follows the resource use of a cluster through its nodes' Prometheus endpoints.
package monitor

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	sampleInterval = 2 * time.Second
	scrapeTimeout  = 2 * time.Second

	cpuMetric          = "process_cpu_seconds_total"
	memoryMetric       = "process_resident_memory_bytes"
	runMetric          = "readset_query_runs_total"
	firstRunMetric     = "readset_query_first_runs_total"
	patchMetric        = "readset_query_patches_total"
	mismatchMetric     = "readset_query_patch_mismatches_total"
	retryMetric        = "readset_mutation_retries_total"
	readMetric         = "readset_storage_reads_total"
	singleRegionMetric = "readset_kv_single_region_commits_total"
	multiRegionMetric  = "readset_kv_multi_region_commits_total"
	subscriptionMetric = "readset_subscriptions"
	diskMetric         = "readset_storage_disk_bytes"
	tableMetric        = "readset_storage_table_bytes"
	intervalMetric     = "readset_distinct_intervals"
)

// Endpoint is the HTTP address of one node.
type Endpoint struct {
	IsStorage bool
	URL       string
}

// Tier is the sum over the nodes of one role.
type Tier struct {
	CPUSeconds                       float64 // since the nodes started, across restarts
	ResidentBytes, PeakResidentBytes float64
	BudgetBytes                      float64
}

// Usage describes the cluster at one time. A node that does not answer counts with its last values.
type Usage struct {
	Storage, Servers                        Tier
	Reruns, StorageReads                    float64 // since the servers started, across restarts
	Patches, PatchMismatches                float64 // likewise
	SingleRegionCommits, MultiRegionCommits float64 // likewise
	MutationRetries                         float64 // likewise
	DistinctIntervals                       float64
	// DiskBytes is the size of all stores, and the others are those of the request records and rows in them.
	DiskBytes, RequestBytes, RowBytes float64
	NodeCPUSeconds                    map[Endpoint]float64
}

// Monitor samples a cluster.
type Monitor struct {
	listEndpoints func() []Endpoint
	adminToken    string

	mutex sync.Mutex
	nodes map[Endpoint]*node
	usage Usage
}

type node struct {
	values map[string]float64 // of the last scrape
	totals map[string]float64 // the counters, summed over restarts
}

// Start returns a Monitor that samples until ctx ends, to find the peaks of memory.
func Start(ctx context.Context, listEndpoints func() []Endpoint, adminToken string) *Monitor {
	m := &Monitor{listEndpoints: listEndpoints, adminToken: adminToken, nodes: map[Endpoint]*node{}}
	go func() {
		for ticks := time.Tick(sampleInterval); ; m.ReadUsage(ctx) {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return m
}

// ReadUsage scrapes every node now.
func (m *Monitor) ReadUsage(ctx context.Context) Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var scrapes sync.WaitGroup
	for _, endpoint := range m.listEndpoints() {
		if m.nodes[endpoint] == nil {
			m.nodes[endpoint] = &node{totals: map[string]float64{}}
		}
		state := m.nodes[endpoint]
		scrapes.Go(func() {
			if values, err := m.Scrape(ctx, endpoint); err == nil {
				state.update(values)
			}
		})
	}
	scrapes.Wait()

	usage := Usage{
		Storage: Tier{PeakResidentBytes: m.usage.Storage.PeakResidentBytes},
		Servers: Tier{PeakResidentBytes: m.usage.Servers.PeakResidentBytes},

		NodeCPUSeconds: map[Endpoint]float64{},
	}
	for endpoint, state := range m.nodes {
		tier := &usage.Servers
		if endpoint.IsStorage {
			tier = &usage.Storage
		}
		tier.CPUSeconds += state.totals[cpuMetric]
		usage.NodeCPUSeconds[endpoint] = state.totals[cpuMetric]
		tier.ResidentBytes += state.values[memoryMetric]
		tier.BudgetBytes += state.values["readset_memory_budget_bytes"]
		tier.PeakResidentBytes = max(tier.PeakResidentBytes, tier.ResidentBytes)
		usage.Reruns += state.totals[runMetric] - state.totals[firstRunMetric]
		usage.Patches += state.totals[patchMetric]
		usage.PatchMismatches += state.totals[mismatchMetric]
		usage.MutationRetries += state.totals[retryMetric]
		usage.StorageReads += state.totals[readMetric]
		usage.SingleRegionCommits += state.totals[singleRegionMetric]
		usage.MultiRegionCommits += state.totals[multiRegionMetric]
		usage.DiskBytes += state.values[diskMetric]
		usage.RequestBytes += state.values[tableMetric+"/requests"]
		usage.RowBytes += state.values[tableMetric+"/rows"]
		usage.DistinctIntervals += state.values[intervalMetric]
	}
	m.usage = usage
	return usage
}

// FindBusiestServer returns the URL of the server that had the most subscriptions at the last scrape.
func (m *Monitor) FindBusiestServer() (url string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	greatest := -1.0
	for endpoint, state := range m.nodes {
		if count := state.values[subscriptionMetric]; !endpoint.IsStorage && count > greatest {
			url, greatest = endpoint.URL, count
		}
	}
	return url
}

func (n *node) update(values map[string]float64) {
	hasRestarted := values[cpuMetric] < n.values[cpuMetric]
	for _, counter := range []string{cpuMetric, runMetric, firstRunMetric, patchMetric, mismatchMetric, retryMetric, readMetric, singleRegionMetric, multiRegionMetric} {
		n.totals[counter] += values[counter]
		if !hasRestarted {
			n.totals[counter] -= n.values[counter]
		}
	}
	n.values = values
}

// Scrape returns each counter and gauge of a node, summed over its labels. Table sizes are also
// returned by kind, as "name/kind".
func (m *Monitor) Scrape(ctx context.Context, endpoint Endpoint) (map[string]float64, error) {
	families, err := FetchFamilies(ctx, endpoint.URL, m.adminToken)
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			if name == tableMetric {
				values[name+"/"+metric.GetLabel()[0].GetValue()] = metric.GetGauge().GetValue()
			}
		}
	}
	return values, nil
}

// Verify returns an error unless every node answers with the metrics that Usage is made of.
func (m *Monitor) Verify(ctx context.Context) error {
	for _, endpoint := range m.listEndpoints() {
		values, err := m.Scrape(ctx, endpoint)
		if err != nil {
			return err
		}
		names := []string{cpuMetric, memoryMetric}
		if !endpoint.IsStorage {
			names = append(names, runMetric, firstRunMetric, readMetric, intervalMetric, subscriptionMetric)
		}
		for _, name := range names {
			if _, exists := values[name]; !exists {
				return fmt.Errorf("%s/metrics has no %s", endpoint.URL, name)
			}
		}
	}
	return nil
}

// FetchFamilies returns the metrics of the node at baseURL.
func FetchFamilies(ctx context.Context, baseURL, adminToken string) (map[string]*dto.MetricFamily, error) {
	body, err := fetch(ctx, baseURL+"/metrics", adminToken)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(string(body)))
	if err != nil {
		return nil, fmt.Errorf("parse the metrics of %s: %w", baseURL, err)
	}
	return families, nil
}

func fetch(ctx context.Context, source, adminToken string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+adminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, &url.Error{Op: "Get", URL: source, Err: fmt.Errorf("status %s", response.Status)}
	}
	return io.ReadAll(response.Body)
}
