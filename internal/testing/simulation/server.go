package simulation

import (
	"fmt"
	"math"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// server is a machine that runs one subscription server after another, without its gateway.
type server struct {
	world      *world
	index      int
	startCount int

	address   string // differs between processes, as in production
	process   *machine.Process
	store     *recordingStore
	cache     *cache.Cache
	scheduler *scheduler.Scheduler
	executor  *mutation.Executor
	flows     map[int]*batch.Flow // by client
}

func (w *world) newClient(process *machine.Process, address string, onRollback func(error)) *kvclient.Client {
	logger := w.newLogger(address)
	network := mesh.New(process, w.network.NewTransport(process, address), mesh.Options{Address: address, Logger: logger})
	return kvclient.New(process, network, kvclient.Options{
		Seeds: w.listNodeAddresses(), MaxPartItemCount: w.config.maxPartItemCount, MaxListedParticipantCount: w.config.maxPartItemCount, Logger: logger,
		OnRollback: onRollback,
	})
}

func (s *server) start() {
	if s.process != nil && !s.process.IsKilled() {
		return
	}
	w := s.world
	s.startCount++
	s.address = fmt.Sprintf("server%d.%d", s.index, s.startCount)
	s.process = w.NewProcess(s.address)
	logger := w.newLogger(s.address)
	store := &recordingStore{Store: w.newClient(s.process, s.address, s.handleRollback), world: w, name: s.address}
	s.store = store
	s.cache = cache.New(cache.Config{Host: s.process, Store: store, MaxBytes: w.config.cacheBytes, Logger: logger})
	cpu := &processors{world: w, process: s.process, count: min(choose(w, 1, 2, 4), w.config.maxWorkerCount)}
	catalog := application.Catalog{Compute: cpu.simulateComputation}
	pool := batch.NewPool(s.process, cpu.count, store.Flush)
	s.flows = map[int]*batch.Flow{}
	s.scheduler = scheduler.New(scheduler.Config{
		Host: s.process, Store: store, Cache: s.cache, Catalog: catalog, Pool: pool, Logger: logger,
		PatchCheckInterval: math.MaxUint64, // a check would correct a wrong patch before the checker sees it
	})
	transactor := mutation.NewTransactor(mutation.Config{Host: s.process, Store: store, Cache: s.cache})
	s.executor = mutation.NewExecutor(transactor, catalog, pool)
}

// handleRollback exits, as the server command does.
func (s *server) handleRollback(err error) {
	if !s.world.isRolledBack {
		s.world.fail("%s stopped without a cause: %w", s.address, err)
	}
	s.process.Kill()
}

// getFlow returns the flow that the gateway of the current process would give a client.
func (s *server) getFlow(clientID int) *batch.Flow {
	if s.flows[clientID] == nil {
		s.flows[clientID] = &batch.Flow{}
	}
	return s.flows[clientID]
}

// timeSlice is how often a computation notices that the number of others has changed.
const timeSlice = 5 * time.Millisecond

// processors are shared equally by the functions that compute in one process.
type processors struct {
	world                 *world
	process               *machine.Process
	count, computingCount int
}

func (p *processors) simulateComputation() {
	w := p.world
	duration := w.DrawDuration(0, w.config.maxComputeTime)
	if w.DrawBool(w.LongDelayProbability / 10) {
		duration = 60 * time.Millisecond // makes the scheduler treat the query as expensive
	}
	for p.computingCount++; duration > 0; duration -= timeSlice {
		host.Sleep(p.process, min(duration, timeSlice)*time.Duration(max(p.computingCount, p.count))/time.Duration(p.count))
	}
	p.computingCount--
}

func (s *server) isIdle() bool {
	summary := s.scheduler.GetSummary()
	return summary.SubscriptionCount == 0 && summary.QueryCount == 0
}

// chooseServer returns a running server, which may be paused or cut off.
func (w *world) chooseServer() *server {
	for {
		if s := choose(w, w.servers...); !s.process.IsKilled() {
			return s
		}
		w.sleep(pollInterval)
	}
}
