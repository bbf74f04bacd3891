// Package service is a hand-built WebSocket service for the dispatch app, over any Store. It speaks the
// subset of docs/protocol.md that the load generator uses.
//
// Work proceeds in rounds. A commit round commits the queued mutations in one transaction. A query round
// takes the changes that have become visible, and re-runs each invalidated query once for all its subscribers.
package service

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
)

// Store is the database behind a service. A position is a point in its order of commits.
type Store interface {
	// FollowChanges receives the change stream until it fails or ctx ends.
	FollowChanges(ctx context.Context) error
	// TakeChanges returns a position up to which all commits are visible to Evaluate, and the topics
	// that were invalidated between the position of the last call and this one.
	TakeChanges(ctx context.Context) (position uint64, topics []app.Topic, err error)
	// ReadMinimumPosition returns a position from which Evaluate sees every commit acknowledged so far.
	ReadMinimumPosition(ctx context.Context) (uint64, error)
	// Evaluate adds the rows of results, which are all of one Kind, as of position or later.
	Evaluate(ctx context.Context, position uint64, results []app.Result) error
	// CanBatch reports whether calls of a mutation function may share a transaction.
	CanBatch(function string) bool
	// Commit runs one mutation, or several that CanBatch allows, in one durable transaction.
	Commit(ctx context.Context, mutations []*app.Mutation) error
}

// Config holds the dependencies and the tuning of a service.
type Config struct {
	Store         Store
	Authenticator *auth.Authenticator
	Logger        *slog.Logger
	// RoundInterval and CommitInterval trade latency for larger batches of re-runs and of mutations.
	RoundInterval, CommitInterval time.Duration
	// BatchSize limits the queries of one Evaluate, and the mutations of one Commit.
	BatchSize int
	// Concurrency limits the concurrent calls of Evaluate, and separately those of batched Commit.
	Concurrency int
}

type service struct {
	Config
	ctx         context.Context
	queries     queryTable
	calls       chan *call                // waiting for the next round
	connections sync.Map                  // the keys are *connection
	roundTime   atomic.Pointer[time.Time] // the start of the last query round

	runCount, firstRunCount, readCount prometheus.Counter
	subscriptionCount                  prometheus.Gauge
}

// Serve accepts clients from listener until ctx ends or the store fails.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	group, ctx := errgroup.WithContext(ctx)
	s := &service{Config: config, ctx: ctx, queries: newQueryTable(), calls: make(chan *call, maxQueuedCallCount)}
	s.roundTime.Store(new(time.Now()))
	routes := http.NewServeMux()
	routes.HandleFunc(protocol.SyncPath, s.acceptConnection)
	routes.Handle("/metrics", promhttp.HandlerFor(s.registerMetrics(), promhttp.HandlerOpts{}))
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()

	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return fmt.Errorf("follow changes: %w", s.Store.FollowChanges(ctx)) })
	group.Go(func() error { return runPeriodically(ctx, s.CommitInterval, s.newCommitRound()) })
	group.Go(func() error { return runPeriodically(ctx, s.RoundInterval, s.newQueryRound()) })
	group.Go(func() error { return runPeriodically(ctx, heartbeatCheckInterval, s.sendHeartbeats) })
	return group.Wait()
}

// registerMetrics uses the names that the benchmark's monitor reads.
func (s *service) registerMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	s.runCount = factory.NewCounter(prometheus.CounterOpts{Name: "readset_query_runs_total"})
	s.firstRunCount = factory.NewCounter(prometheus.CounterOpts{Name: "readset_query_first_runs_total"})
	s.readCount = factory.NewCounter(prometheus.CounterOpts{Name: "readset_storage_reads_total", Help: "Batches of queries."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_distinct_intervals", Help: "Topics with a subscriber."}, s.queries.countTopics)
	s.subscriptionCount = factory.NewGauge(prometheus.GaugeOpts{Name: "readset_subscriptions"})
	return registry
}

func runPeriodically(ctx context.Context, interval time.Duration, perform func() error) error {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := perform(); err != nil {
			return err
		}
	}
}
