package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"

	"github.com/readset/readset/bench/alternatives/etcd"
	"github.com/readset/readset/bench/alternatives/postgresql"
	"github.com/readset/readset/bench/alternatives/process"
	"github.com/readset/readset/bench/alternatives/service"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// socketsPerService gives as many services as readset-bench starts subscription servers.
const socketsPerService = 12_000

// system is a database that the service can use.
type system struct {
	startCluster func(context.Context, *process.Group) (address string, err error)
	openStore    func(context.Context, serviceConfig) (service.Store, error)
	// hasInexactLabels means that a result may include commits above its label. By default, only the
	// results that remain after the traffic has stopped are then checked.
	hasInexactLabels bool
}

var systems = map[string]system{
	"postgresql": {
		startCluster: postgresql.StartCluster,
		openStore: func(ctx context.Context, config serviceConfig) (service.Store, error) {
			return postgresql.Open(ctx, config.DatabaseAddress, config.Concurrency)
		},
		hasInexactLabels: true,
	},
	"etcd": {
		startCluster: etcd.StartCluster,
		openStore: func(ctx context.Context, config serviceConfig) (service.Store, error) {
			return etcd.Open(ctx, config.DatabaseAddress, config.Index, config.CachesRows)
		},
	},
}

// getDefaultSampleFraction returns the share of subscriptions whose every result is checked.
func (s system) getDefaultSampleFraction() float64 {
	if s.hasInexactLabels {
		return 0
	}
	return 0.125
}

// report is that of readset-bench dispatch. Its storage tier is the database.
type report struct {
	*scenario.DispatchReport
	System string `json:"system"`
	// StaleFirstLabelCount is the subscriptions whose first result lacked an acknowledged commit. The
	// service does not promise otherwise, so they are not violations.
	StaleFirstLabelCount int64 `json:"staleFirstLabelCount"`
}

// WriteText implements scenario.Report.
func (r *report) WriteText(output io.Writer) {
	_, _ = fmt.Fprintln(output, "hand-built service on", r.System)
	r.DispatchReport.WriteText(output)
	_, _ = fmt.Fprintf(output, "not promised: %s: %d\n", checker.StaleFirstLabel, r.StaleFirstLabelCount)
}

func runBenchmark(ctx context.Context, config serviceConfig, options scenario.DispatchOptions) (_ *report, err error) {
	if config.RoundInterval <= 0 || config.CommitInterval < 0 || min(config.BatchSize, config.Concurrency, config.ProcessorCount) < 1 {
		return nil, errors.New("--round-interval, --commit-interval, --batch-size, --concurrency and --service-processors must be positive")
	}
	if err := options.Pinning.PinGenerator(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "readset-alternatives-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	database := &process.Group{Directory: directory, CPUs: options.Pinning.Servers, OnExit: cancel}
	services := new(*database)
	defer func() {
		// The exit of a child explains the failure that it caused.
		if cause := context.Cause(ctx); err != nil && cause != nil {
			err = cause
		}
		services.Stop()
		database.Stop()
	}()

	if config.DatabaseAddress, err = systems[config.System].startCluster(ctx, database); err != nil {
		return nil, fmt.Errorf("start %s: %w", config.System, err)
	}
	config.Credentials = target.Credentials{AdminToken: rand.Text(), JWTSecret: rand.Text() + rand.Text()}
	socketCount := cmp.Or(float64(options.SocketCount), options.Scale*100*workload.UserCount)
	for config.Index = range max(2, int(math.Ceil(socketCount/socketsPerService))) {
		url, err := startService(ctx, services, config)
		if err != nil {
			return nil, err
		}
		options.URLs = append(options.URLs, url)
	}
	metrics := serveUsage(database)
	defer metrics.Close()
	options.StorageURLs, options.Credentials = []string{metrics.URL}, config.Credentials
	options.HasInexactLabels, options.LacksRequestRecords = systems[config.System].hasInexactLabels, true

	measured, err := scenario.RunDispatch(ctx, options)
	if err != nil {
		return nil, err
	}
	result := &report{DispatchReport: measured, System: config.System}
	if violations := measured.Violations[checker.StaleFirstLabel]; violations != nil {
		result.StaleFirstLabelCount = violations.Count
		measured.ViolationCount -= violations.Count
		delete(measured.Violations, checker.StaleFirstLabel)
	}
	return result, nil
}

// serveUsage presents all processes of the database to the benchmark's monitor as one storage node.
func serveUsage(database *process.Group) *httptest.Server {
	routes := http.NewServeMux()
	routes.HandleFunc("/metrics", func(writer http.ResponseWriter, _ *http.Request) {
		usage, err := database.MeasureUsage()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = fmt.Fprintf(writer, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %f\n"+
			"# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes %f\n", usage.CPUSeconds, usage.ResidentBytes)
	})
	return httptest.NewServer(routes)
}
