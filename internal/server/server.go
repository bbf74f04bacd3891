// Package server assembles a subscription server from a connection to storage: the range cache,
// the catalog, the scheduler, the mutation executor and the gateway. It holds no durable state.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/action"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/server/fold"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/membership"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/ratelimit"
	"github.com/readset/readset/internal/server/redact"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/sweep"
	"github.com/readset/readset/internal/server/typescript"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/variable"
)

const (
	// storageTimeout bounds the storage round trip of a readiness check or a function look-up.
	storageTimeout = 2 * time.Second
	// maxIsolation is how long a server that reaches no storage node keeps its clients.
	maxIsolation  = 500 * time.Millisecond
	checkInterval = 100 * time.Millisecond
	// linkDelayFactor is how many round trips of a congested link a frontier may lag because of that link: its messages also wait
	// in the sender's queue, which pings bypass. See journal/slow-servers.md.
	linkDelayFactor = 4
)

// fullAllowances selects the records of rate limits that have no effect.
var fullAllowances = sweep.Rule{GetSpan: func(kv.Stamp) kv.Span { return ratelimit.Span }, IsExpired: ratelimit.IsExpired}

// Config describes a subscription server.
type Config struct {
	Store kv.Store
	GoApp *catalog.GoApp // the compiled-in functions, or nil
	// PrepareApp, if set, runs at the start, and may deploy. The server refuses callers until it returns.
	PrepareApp    func(context.Context)
	ListenAddress string
	// AdvertisedURL is the base URL that clients may learn of this server, or empty.
	AdvertisedURL     string
	TLSConfig         *tls.Config // nil serves plain HTTP
	Auth              auth.Config
	AllowedOrigins    []string
	TrustedProxies    []string // addresses or networks
	PublicFiles       fs.FS    // served at the paths that are no endpoint, or nil
	CacheBytes        int      // 0 selects the cache's default
	ClientMemoryBytes int      // 0 selects budget.DefaultLimitBytes
	RunMemoryBytes    int      // see cache.Config; it includes scheduler.Config.SubqueryTableBytes
	// HeartbeatInterval is as in gateway.Config.
	HeartbeatInterval time.Duration
	ActionMemoryBytes int // 0 selects action.DefaultMemoryBytes
	// JobLeaseDuration is job.Config.LeaseDuration.
	JobLeaseDuration time.Duration
	// PatchCheckInterval and InitialPatchCheckCount are as in scheduler.Config.
	PatchCheckInterval, InitialPatchCheckCount uint64
	// Host, if set, replaces the system's clock. RunsJobsOnDemand leaves jobs to RunNextJobs. Both are for the tests of apps.
	Host             host.Host
	RunsJobsOnDemand bool
	// AdminEndpoints are served beside the server's own.
	AdminEndpoints   []admin.Endpoint
	SlowRunThreshold time.Duration // 0 selects runlog.DefaultSlowThreshold
	// DrainDelay is how long /readyz fails at shutdown before anything else changes.
	DrainDelay time.Duration
	// DrainDuration is the longest time over which clients are moved away at shutdown, and for which actions may continue before that.
	DrainDuration time.Duration
	Registry      *prometheus.Registry
	Logger        *slog.Logger
}

// Server is a subscription server.
type Server struct {
	config    Config
	listener  net.Listener
	pool      *batch.Pool
	cache     *cache.Cache
	catalog   *catalog.Catalog
	jobs      *job.Runner
	folder    *fold.Folder
	actions   *action.Runner
	variables *variable.Service
	sweeper   *sweep.Sweeper
	scheduler *scheduler.Scheduler
	gateway   *gateway.Gateway
	dashboard *dashboard.Dashboard
	member    *membership.Member

	isStopping atomic.Bool
}

// New returns a Server that is listening. The caller must call Run.
func New(ctx context.Context, config Config) (*Server, error) {
	logHistory := runlog.NewHistory()
	config.Logger = slog.New(redact.NewLogHandler(logHistory.NewHandler(config.Logger.Handler()), function.NameKey))
	monitor := runlog.NewMonitor(config.Logger, config.SlowRunThreshold)
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", config.ListenAddress, err)
	}
	if !address.IP.IsLoopback() && (config.Auth.AdminToken == "" || !config.Auth.HasIdentityProvider()) {
		return nil, fmt.Errorf("refusing to listen on %s, beyond loopback, without authentication: "+
			"set --admin-token-file, and --jwt-secret-file or --jwt-issuer", config.ListenAddress)
	}
	if config.AdvertisedURL, err = membership.ParseAdvertisedURL(config.AdvertisedURL); err != nil {
		return nil, err
	}
	authenticator, err := auth.New(ctx, config.Auth, config.Logger)
	if err != nil {
		return nil, err
	}
	originPolicy, err := auth.NewOriginPolicy(config.AllowedOrigins, address.IP.IsLoopback())
	if err != nil {
		return nil, err
	}
	proxies, err := auth.ParseTrustedProxies(config.TrustedProxies)
	if err != nil {
		return nil, err
	}
	// The gateway's own heartbeats make TCP keep-alives redundant.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	s, system := &Server{config: config, listener: listener}, cmp.Or(config.Host, host.NewSystem())
	// The dashboard samples the server's own metrics, without the costlier ones of the process.
	metrics := prometheus.NewRegistry()
	s.pool = batch.NewPool(system, runtime.GOMAXPROCS(0), config.Store.Flush)
	s.pool.OwnProcessors()
	registerAdmissionGauges(metrics, s.pool)
	runMemoryBytes := cmp.Or(config.RunMemoryBytes, cache.DefaultRunMemoryBytes)
	subqueryTableBytes := min(runMemoryBytes/8, scheduler.MaxSubqueryTableBytes)
	s.cache = cache.New(cache.Config{Host: system, Store: config.Store, MaxBytes: config.CacheBytes, RunMemoryBytes: runMemoryBytes - subqueryTableBytes, Registerer: metrics, Logger: config.Logger})
	transactor := mutation.NewTransactor(mutation.Config{Host: system, Store: config.Store, Cache: s.cache, Registerer: metrics})
	s.folder = fold.New(fold.Config{
		Store: config.Store, Cache: s.cache, Transactor: transactor, Registerer: config.Registry, Logger: config.Logger,
		GetSchema: func(at kv.Stamp) (*schema.Schema, error) { return s.catalog.GetSchema(at) },
	})
	s.catalog = catalog.New(catalog.Config{
		Store: config.Store, Transactor: transactor, Logger: config.Logger, GoApp: config.GoApp, FoldBacklog: s.folder.FoldBacklog,
		EngineErr:           quickjs.CheckBinary(),
		CheckServing:        func() error { return cmp.Or(s.checkNotStopping(), authenticator.CheckReady()) },
		BindSystemFunctions: dashboard.BindFunctions,
		MayReadIndex:        typescript.MayReadIndex,
		LoadBundle:          func(bundle []byte) (catalog.Code, error) { return typescript.Load(bundle, config.Logger) },
		CompleteBundle: func(partial catalog.Code, bundle []byte) (catalog.Code, error) {
			return partial.(*typescript.Code).LoadMissingModules(bundle)
		},
	})
	s.cache.SetCatalog(s.catalog)
	clientMemory := budget.New(cmp.Or(config.ClientMemoryBytes, budget.DefaultLimitBytes))
	s.scheduler = scheduler.New(scheduler.Config{
		Host: system, Store: config.Store, Cache: s.cache, Catalog: s.catalog, Pool: s.pool,
		Registerer: metrics, Logger: config.Logger, PatchCheckInterval: config.PatchCheckInterval, InitialPatchCheckCount: config.InitialPatchCheckCount,
		Monitor: monitor, SubqueryTableBytes: subqueryTableBytes, GetFreeBytes: clientMemory.GetFreeBytes,
	})
	executor := mutation.NewExecutor(transactor, s.catalog, s.pool)
	executor.Monitor = monitor
	s.sweeper = &sweep.Sweeper{Store: config.Store, Transactor: transactor, Logger: config.Logger}
	s.variables = &variable.Service{Store: config.Store, Cache: s.cache, Transactor: transactor}
	s.actions = action.NewRunner(action.Config{
		Store: config.Store, Cache: s.cache, Catalog: s.catalog, Scheduler: s.scheduler, Executor: executor, Transactor: transactor,
		GetTime: system.WallClock, MemoryBytes: config.ActionMemoryBytes, Monitor: monitor, Registerer: config.Registry, Logger: config.Logger,
	})
	var getJobTime func() time.Time
	if config.RunsJobsOnDemand {
		getJobTime = system.WallClock
	}
	s.jobs = job.NewRunner(job.Config{
		Store: config.Store, Transactor: transactor, Catalog: s.catalog, Actions: s.actions, LeaseDuration: config.JobLeaseDuration,
		Pool: s.pool, GetTime: getJobTime, Monitor: monitor, Registerer: config.Registry, Logger: config.Logger,
	})
	hostname, _ := os.Hostname() // without it, only servers with different addresses are told apart
	name, storage := hostname+" "+listener.Addr().String(), membership.Storage{Store: config.Store, Cache: s.cache, Transactor: transactor}
	s.member = membership.New(system, storage, name)
	s.gateway = gateway.New(gateway.Config{
		Host:              system,
		Pool:              s.pool,
		Scheduler:         s.scheduler,
		Executor:          executor,
		Authenticator:     authenticator,
		OriginPolicy:      originPolicy,
		Proxies:           proxies,
		Memory:            clientMemory,
		CheckReadiness:    s.checkReadiness,
		MeasureDelays:     s.measureDelays,
		GetView:           s.member.GetView,
		AdvertisedURL:     config.AdvertisedURL,
		HeartbeatInterval: config.HeartbeatInterval,
		TLSConfig:         config.TLSConfig,
		Registerer:        metrics,
		Logger:            config.Logger,
	})
	s.dashboard = dashboard.New(dashboard.Config{
		Name: name, Storage: storage, Catalog: s.catalog, Scheduler: s.scheduler, Monitor: monitor, Metrics: metrics,
	}, s.gateway)
	config.Registry.MustRegister(metrics, monitor)
	// Until they are deployed, the Go functions would look missing.
	s.gateway.SetAccepting(config.GoApp == nil && config.PrepareApp == nil)
	s.addRoutes()
	s.addAdminEndpoints(config.AdminEndpoints)
	s.addAdminEndpoints(logHistory.ListEndpoints())
	s.addAdminEndpoints((&bulk.Service{Store: config.Store, Transactor: transactor, Catalog: s.catalog, Folder: s.folder}).ListEndpoints())
	return s, nil
}

// GetURL returns the base URL of the listener.
func (s *Server) GetURL() string {
	if s.config.TLSConfig != nil {
		return "https://" + s.listener.Addr().String()
	}
	return "http://" + s.listener.Addr().String()
}

// Run serves until DrainDelay after lifetime ends, and then drains its clients.
func (s *Server) Run(lifetime context.Context) error {
	defer s.cache.Close()
	defer s.catalog.Close()
	defer s.scheduler.Close()
	ctx, stopTasks := context.WithCancel(context.WithoutCancel(lifetime))
	tasks, ctx := errgroup.WithContext(ctx)
	// A stopping server must not make its Go version current, since the previous servers would stop answering.
	registration, cancelRegistration := context.WithCancel(lifetime)
	defer cancelRegistration()
	context.AfterFunc(ctx, cancelRegistration)
	context.AfterFunc(registration, func() {
		s.isStopping.Store(true)
		s.catalog.Close()
	})
	tasks.Go(func() error { return s.gateway.Serve(s.listener) })
	tasks.Go(func() error { return s.maintainGoApp(ctx, registration) })
	if !s.config.RunsJobsOnDemand {
		tasks.Go(func() error { s.jobs.Run(ctx); return nil })
	}
	tasks.Go(func() error { s.folder.Run(ctx); return nil })
	tasks.Go(func() error {
		s.sweeper.Run(ctx, action.ExpiredResults, action.AbandonedCalls, action.AbandonedReplies, action.AbandonedLeases, fullAllowances)
		return nil
	})
	go s.variables.MaintainRedaction(ctx) // a read during an outage must not delay the exit
	if s.config.GoApp != nil {
		go s.actions.ServeForwardedCalls(ctx) // likewise
	}
	tasks.Go(func() error { s.monitorIsolation(ctx); return nil })
	tasks.Go(func() error { return s.dashboard.Run(ctx) })
	tasks.Go(func() error { s.member.Run(ctx, s.gateway.DescribeServer); return nil })
	select {
	case <-lifetime.Done():
		if s.config.DrainDelay > 0 {
			s.config.Logger.Info("failing /readyz before the drain; a second signal exits at once", "delay", s.config.DrainDelay)
		}
		s.gateway.AnnounceShutdown(s.config.DrainDelay)
	case <-ctx.Done():
	}
	stopTasks()
	s.actions.Shutdown(s.config.DrainDuration)
	s.gateway.Shutdown(context.WithoutCancel(ctx), s.config.DrainDuration)
	return tasks.Wait()
}

// RunNextJobs is job.Runner.RunNextJobs. It requires Config.RunsJobsOnDemand.
func (s *Server) RunNextJobs(ctx context.Context, limit time.Time, advanceClock func(time.Time)) (hasRun bool, err error) {
	return s.jobs.RunNextJobs(ctx, limit, advanceClock)
}

func (s *Server) checkNotStopping() error {
	if s.isStopping.Load() {
		return errors.New("the server is stopping")
	}
	return nil
}

// maintainGoApp deploys the compiled-in functions to an empty cluster, unless registration ends first. Whenever the cluster
// runs other functions, it sends the clients to other servers.
func (s *Server) maintainGoApp(ctx, registration context.Context) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for err := s.catalog.InitializeCluster(registration); err != nil; err = s.catalog.InitializeCluster(registration) {
		if !waitForTick(registration, ticker) || registration.Err() != nil {
			return nil
		}
		if !catalog.IsOutage(err) {
			return fmt.Errorf("deploy the Go functions to the empty cluster: %w", err)
		}
		s.config.Logger.Warn("waiting for storage to learn the cluster's Go version", "error", err)
	}
	if s.config.PrepareApp != nil {
		s.config.PrepareApp(ctx)
	}
	for ctx.Err() == nil { // CheckReady may wait for storage, which would delay the exit
		s.gateway.SetAccepting(s.catalog.CheckReady() == nil)
		waitForTick(ctx, ticker)
	}
	return nil
}

// monitorIsolation sends the clients to other servers while this one is cut off from all storage
// nodes. A lesser failure may be the same on every server, so the gateway first compares its delay with theirs.
func (s *Server) monitorIsolation(ctx context.Context) {
	store, isRemote := s.config.Store.(interface{ IsIsolated() bool })
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for lastContactTime, wasIsolated := time.Now(), false; isRemote && waitForTick(ctx, ticker); {
		if !store.IsIsolated() {
			lastContactTime = time.Now()
		}
		if isIsolated := time.Since(lastContactTime) > maxIsolation; isIsolated != wasIsolated {
			wasIsolated = isIsolated
			s.gateway.SetIsolated(isIsolated)
			s.config.Logger.Warn("contact with storage changed", "isolated", isIsolated)
		}
	}
}

func (s *Server) measureDelays() gateway.Delays {
	if !s.cache.IsReady() {
		return gateway.Delays{Feed: membership.MaxDelay}
	}
	delays := s.scheduler.GetDelays()
	store, isRemote := s.config.Store.(interface {
		IsInMinority() bool
		GetLinkDelay() time.Duration
		TakeQueueingDelay() time.Duration
	})
	var queueingDelay time.Duration
	if isRemote { // so much of a late frontier is due to this server's link, and would not follow its clients
		delays.Feed = max(delays.Feed, min(delays.Frontier, linkDelayFactor*store.GetLinkDelay()))
		queueingDelay = store.TakeQueueingDelay()
	}
	admissionDelay := s.pool.GetAdmission().Delay
	return gateway.Delays{
		Feed: delays.Feed, Pool: s.pool.GetDelay(), Load: max(delays.Frontier, admissionDelay, delays.Resume), Admission: admissionDelay,
		Queueing: queueingDelay, IsInMinority: isRemote && store.IsInMinority(),
	}
}

// WaitUntilReady returns when the running server answers calls, or ctx ends.
func (s *Server) WaitUntilReady(ctx context.Context) error {
	for ctx.Err() == nil && s.gateway.CheckReadiness() != nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}

func (s *Server) checkReadiness() error {
	if !s.cache.IsReady() {
		return errors.New("the change feed has not started")
	}
	if _, err := s.config.Store.GetFreshStamp(storageTimeout); err != nil {
		return err
	}
	return s.catalog.CheckReady()
}

// waitForTick returns false if ctx ends first.
func waitForTick(ctx context.Context, ticker *time.Ticker) bool {
	select {
	case <-ticker.C:
		return true
	case <-ctx.Done():
		return false
	}
}

func registerAdmissionGauges(registerer prometheus.Registerer, pool *batch.Pool) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "readset_admission_window", Help: "Mutations that may be in progress. It falls while they queue in storage for over 100 ms.",
	}, func() float64 { return float64(pool.GetAdmission().WindowSize) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "readset_admission_delay_seconds", Help: "How long the first mutation or new subscription that is due has waited to start.",
	}, func() float64 { return pool.GetAdmission().Delay.Seconds() })
}
