package monitor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// downloadTimeout is how long an overloaded node may take to answer, beyond the duration of a profile.
const downloadTimeout = 15 * time.Second

// SaveMetrics writes the metrics of each node to NODE.label.metrics in directory.
func (m *Monitor) SaveMetrics(ctx context.Context, directory, label string) error {
	return m.downloadFromAll(ctx, downloadTimeout, "/metrics", directory, label+".metrics")
}

// SaveProfiles writes a CPU and a mutex profile of the next duration for each node, and a heap profile before and after that.
func (m *Monitor) SaveProfiles(ctx context.Context, directory string, duration time.Duration) error {
	downloadPeriod := func(name, extension string) error {
		return m.downloadFromAll(ctx, duration+downloadTimeout, fmt.Sprintf("/debug/pprof/%s?seconds=%d", name, int(duration.Seconds())), directory, extension)
	}
	mutexErrors := make(chan error, 1)
	go func() { mutexErrors <- downloadPeriod("mutex", "mutex.pprof") }()
	return errors.Join(
		m.downloadFromAll(ctx, downloadTimeout, "/debug/pprof/heap", directory, "start.heap.pprof"),
		downloadPeriod("profile", "cpu.pprof"), <-mutexErrors,
		m.downloadFromAll(ctx, downloadTimeout, "/debug/pprof/heap", directory, "heap.pprof"))
}

// downloadFromAll names the nodes as their logs are named: storage-1, server-1 and so on.
func (m *Monitor) downloadFromAll(ctx context.Context, timeout time.Duration, urlPath, directory, extension string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	endpoints, nodeCounts := m.listEndpoints(), map[string]int{}
	failures := make([]error, len(endpoints))
	var downloads sync.WaitGroup
	for index, endpoint := range endpoints {
		role := "server"
		if endpoint.IsStorage {
			role = "storage"
		}
		nodeCounts[role]++
		path := filepath.Join(directory, fmt.Sprintf("%s-%d.%s", role, nodeCounts[role], extension))
		downloads.Go(func() {
			body, err := fetch(ctx, endpoint.URL+urlPath, m.adminToken)
			if err == nil {
				err = os.WriteFile(path, body, 0o600)
			}
			failures[index] = err
		})
	}
	downloads.Wait()
	return errors.Join(failures...)
}
