// Package generator drives the dispatch workload and records the clients' history. The load comes
// from Worker processes, each owning some districts, which a Pool steps through the phases of a run.
package generator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	insertConcurrency  = 8
	insertTimeout      = 2 * time.Minute
	connectConcurrency = 64
	firstResultTimeout = time.Minute
	// sharedSocketCount is the number of sockets that carry all mutations of a worker under SharedSockets.
	sharedSocketCount = 8
)

// The values of Config.MutationTransport.
const (
	OwnSocket     = "own-socket"
	SharedSockets = "shared-sockets"
	HTTP          = "http"
)

// Config is a worker's share of a run. It holds no secret.
type Config struct {
	Fleet   workload.Fleet
	Traffic workload.TrafficOptions
	URLs    []string
	// SocketsPerDistrict is at most workload.UserCount.
	SocketsPerDistrict int
	MutationTransport  string // empty means OwnSocket
	HasNoSubscriptions bool
	HasAffinity        bool // each driver gives its depot as its affinity key
	// SampleFraction is the share of subscriptions whose every result is checked. The last result of
	// each subscription is always checked.
	SampleFraction float64
	// PollsFreshness records when the clients show the results of those subscriptions as fresh.
	PollsFreshness bool
	// HasInexactLabels exempts the last result of a subscription that churn closes, for another system
	// whose results may include commits above their labels while traffic flows.
	HasInexactLabels bool
	// LacksRequestRecords is for another system, which would run a repeated request twice.
	LacksRequestRecords bool
	// SettleTimeout bounds the waits for outstanding answers and updates after traffic stops.
	SettleTimeout time.Duration

	// The Pool sets the remaining fields. Worker i owns the districts that equal i modulo WorkerCount,
	// and worker 0 also owns the hub.
	WorkerIndex, WorkerCount int
	ClockOffset              time.Duration // from the worker's own clock to the run's
}

// Load scales the traffic.
type Load struct {
	// RateFactor multiplies the rates of mutations and of subscription churn.
	RateFactor float64
	// HasNominalChurn exempts the churn from RateFactor.
	HasNominalChurn bool
	// GivesUpWhenRefused makes users abandon a mutation that is refused for overload.
	GivesUpWhenRefused bool
}

// Totals are a worker's counts since its start.
type Totals struct {
	ReceivedBytes, ChangedResults, Retries int64
	Dials, SocketLosses                    int64
	Departures                             int64 // the SocketLosses that were no failback
	CommittedMutations                     int64 // answered with a timestamp
	PendingMutations                       int64 // at present
	CPUTime                                time.Duration
}

// Herd describes the subscribers of a hot write.
type Herd struct {
	Kind        workload.QueryKind
	IsComposed  bool // see workload.Query
	SocketCount int  // over all workers
}

// None is the argument or reply of a method that has none.
type None struct{}

// Worker generates load. Its exported methods are the phases of a run, in order, with the signatures
// that net/rpc requires.
type Worker struct {
	ctx       context.Context
	open      target.Opener
	startTime time.Time
	counters  target.Counters
	// mutationCtx bounds the retries of all mutations.
	mutationCtx      context.Context
	abandonMutations func()

	config          Config
	system          target.System
	districts       map[int]*districtLog // the owned ones and the hub; fixed by Configure
	load            atomic.Pointer[Load]
	pendingCount    atomic.Int64
	socketLossCount atomic.Int64
	departureCount  atomic.Int64
	commitCount     atomic.Int64
	sharedSenders   []*user
	stopTraffic     func() // returns once no more is scheduled
	herdUsers       []*user
	herd            []*subscription

	mutex           sync.Mutex
	users           []*user
	unknownOutcomes []unknownOutcome
	findings        checker.Findings // the violations that need no model
}

// districtLog is a district's history while it is being recorded.
type districtLog struct {
	workload.District
	isOwned bool
	users   []*user
	initial []*subscription

	mutex         sync.Mutex
	Mutations     []*history.Mutation
	Subscriptions []*history.Subscription
	isFrozen      bool // Mutations no longer change
}

// NewWorker returns a worker whose work ends with ctx.
func NewWorker(ctx context.Context, open target.Opener) *Worker {
	w := &Worker{ctx: ctx, open: open, startTime: time.Now()}
	w.mutationCtx, w.abandonMutations = context.WithCancel(ctx)
	w.load.Store(&Load{RateFactor: 1})
	return w
}

// getTime reads a monotonic clock, so a step of the wall clock does not disturb a run.
func (w *Worker) getTime() history.Time { return time.Since(w.startTime) + w.config.ClockOffset }

func (w *Worker) reportViolation(rule checker.Rule, format string, arguments ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.findings.Report(rule, format, arguments...)
}

func (w *Worker) recordSubscription(record *history.Subscription) {
	log := w.districts[record.Query.District]
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.Subscriptions = append(log.Subscriptions, record)
}

// ReadClock returns the worker's time. Before Configure, that is its own clock.
func (w *Worker) ReadClock(_ None, now *history.Time) error {
	*now = w.getTime()
	return nil
}

// Configure assigns the worker its share.
func (w *Worker) Configure(config Config, _ *None) (err error) {
	w.config, w.districts = config, map[int]*districtLog{}
	for index := config.WorkerIndex; index < config.Fleet.DistrictCount; index += config.WorkerCount {
		w.districts[index] = &districtLog{District: config.Fleet.GetDistrict(index), isOwned: true}
	}
	w.districts[workload.HubDistrict] = &districtLog{
		District: config.Fleet.GetDistrict(workload.HubDistrict), isOwned: config.WorkerIndex == 0,
	}
	w.system, err = w.open(config.URLs, &w.counters)
	return err
}

// Seed inserts the initial rows.
func (w *Worker) Seed(_ None, _ *None) error {
	defer w.system.Close()
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(insertConcurrency)
	for _, log := range w.districts {
		for batch := range log.GenerateBatches() {
			if !log.isOwned || ctx.Err() != nil {
				break
			}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, insertTimeout)
				defer cancel()
				return w.system.Insert(ctx, batch)
			})
		}
	}
	return group.Wait()
}

// Connect opens every user's socket and subscriptions, and waits for their first results.
func (w *Worker) Connect(_ None, _ *None) (err error) {
	if w.config.MutationTransport == SharedSockets {
		plans := make([]workload.User, sharedSocketCount)
		for index := range plans {
			plans[index].Identity = workload.Identity{Subject: fmt.Sprintf("provider-%d-%d", w.config.WorkerIndex, index), Role: workload.DispatcherRole}
		}
		if w.sharedSenders, _, err = w.connectUsers(plans); err != nil {
			return err
		}
	}
	for _, log := range w.districts {
		if log.IsHub() {
			continue
		}
		plans := log.ListUsers(w.config.SocketsPerDistrict)
		for index := 0; w.config.HasNoSubscriptions && index < len(plans); index++ {
			plans[index].Queries = nil
		}
		if log.users, log.initial, err = w.connectUsers(plans); err != nil {
			return err
		}
	}
	if hub := w.districts[workload.HubDistrict]; hub.isOwned {
		hub.users = w.districts[0].users
	}
	return nil
}

func (w *Worker) connectUsers(plans []workload.User) ([]*user, []*subscription, error) {
	users, subscriptions := make([]*user, len(plans)), make([][]*subscription, len(plans))
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(connectConcurrency)
	for index := 0; index < len(plans) && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			affinityKey := ""
			if w.config.HasAffinity {
				affinityKey = plans[index].DepotID
			}
			if users[index], err = w.connectUser(w.system, plans[index].Identity, affinityKey); err == nil {
				subscriptions[index], err = users[index].subscribeAndWait(ctx, plans[index].Queries)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return users, slices.Concat(subscriptions...), w.ctx.Err()
}

// StartTraffic starts mutations and subscription churn.
func (w *Worker) StartTraffic(_ None, _ *None) error {
	deferCollections()
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	w.stopTraffic = func() {
		cancel()
		running.Wait()
	}
	if w.config.PollsFreshness {
		running.Go(func() { w.pollFreshness(ctx) })
	}
	for index, log := range w.districts {
		if log.isOwned && (!log.IsHub() || !w.config.Traffic.IsHubIdle) {
			running.Go(func() { w.runTraffic(ctx, log.District, log.users) })
		}
		if len(log.initial) > 0 {
			running.Go(func() { w.runChurn(ctx, index, log.initial) })
		}
	}
	return nil
}

// SetLoad changes the traffic from its next arrival on.
func (w *Worker) SetLoad(load Load, _ *None) error {
	if load.RateFactor <= 0 {
		return fmt.Errorf("RateFactor is %g; it must be positive", load.RateFactor)
	}
	w.load.Store(&load)
	return nil
}

// ResetSockets resets every socket of the worker's clients.
func (w *Worker) ResetSockets(_ None, _ *None) error {
	w.counters.ResetSockets()
	return nil
}

// OpenHerd connects the worker's share of the herd, and waits for its first results.
func (w *Worker) OpenHerd(herd Herd, _ *None) (err error) {
	var plans []workload.User
	for index := w.config.WorkerIndex; index < herd.SocketCount; index += w.config.WorkerCount {
		plan := w.config.Fleet.MakeHerdUser(herd.Kind, index, herd.SocketCount)
		for queryIndex := range plan.Queries {
			plan.Queries[queryIndex].IsComposed = herd.IsComposed
		}
		plans = append(plans, plan)
	}
	w.herdUsers, w.herd, err = w.connectUsers(plans)
	return err
}

// CloseHerd closes the herd's subscriptions and sockets.
func (w *Worker) CloseHerd(_ None, _ *None) error {
	for _, subscription := range w.herd {
		subscription.close(true)
	}
	closeUsers(w.herdUsers)
	w.herdUsers, w.herd = nil, nil
	return nil
}

// HubWrite is a mutation in the hub district, and when to send it.
type HubWrite struct {
	Mutation    workload.Mutation
	ScheduledAt history.Time
}

// WriteHub schedules write, if the worker owns the hub.
func (w *Worker) WriteHub(write HubWrite, _ *None) error {
	if hub := w.districts[workload.HubDistrict]; hub.isOwned {
		sender := hub.users[int(write.Mutation.Sequence)%len(hub.users)]
		w.pendingCount.Add(1)
		time.AfterFunc(write.ScheduledAt-w.getTime(), func() { w.sendMutation(sender, write.Mutation, write.ScheduledAt) })
	}
	return nil
}

// ReadLastHubCommit waits until all of the hub's mutations so far are answered, and returns their
// greatest timestamp. Only the hub's owner has any.
func (w *Worker) ReadLastHubCommit(_ None, timestamp *uint64) error {
	hub := w.districts[workload.HubDistrict]
	w.waitUntil(time.Now().Add(w.config.SettleTimeout), func() bool {
		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		for _, mutation := range hub.Mutations {
			*timestamp = max(*timestamp, mutation.Timestamp)
		}
		return !slices.ContainsFunc(hub.Mutations, func(mutation *history.Mutation) bool { return mutation.AnsweredAt == history.Never })
	})
	return w.ctx.Err()
}

// WaitForHub waits until each subscription to the hub holds label or a later one, and no other is stale.
func (w *Worker) WaitForHub(label uint64, _ *None) error {
	labels := map[int]uint64{workload.HubDistrict: label}
	w.waitForLabels(func(query workload.Query) uint64 { return labels[query.District] })
	return w.ctx.Err()
}

// ReadTotals returns the worker's counts.
func (w *Worker) ReadTotals(_ None, totals *Totals) error {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return fmt.Errorf("getrusage: %w", err)
	}
	*totals = Totals{
		ReceivedBytes: w.counters.ReceivedBytes.Load(), ChangedResults: w.counters.ChangedResults.Load(),
		Retries: w.counters.Retries.Load(), Dials: w.counters.Dials.Load(), SocketLosses: w.socketLossCount.Load(), PendingMutations: w.pendingCount.Load(),
		Departures: w.departureCount.Load(), CommittedMutations: w.commitCount.Load(),
		CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
	}
	return nil
}
