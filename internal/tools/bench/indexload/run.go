// Package indexload measures live queries on each kind of index under skewed writes: paged boards for a set of depots, one
// total, the nearest rows, and searches.
package indexload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	// These are at scale 1.
	rowCount               = 1_000_000
	subscriptionsPerSecond = 500
	probesPerSecond        = 100
	costWritesPerSecond    = 2000

	connectionCount = 16
	loadBatchSize   = 500
	settleTimeout   = time.Minute
)

// Options configures a run.
type Options struct {
	Workloads []string
	// Scale multiplies the rows, the subscriptions and the rates.
	Scale    float64
	Duration time.Duration
	Logger   *slog.Logger
}

// Run runs each workload on a cluster of its own. It fails after a wrong result.
func Run(ctx context.Context, options Options) (*Report, error) {
	if !(options.Scale >= 0.005 && options.Scale <= 100) || options.Duration <= 0 {
		return nil, fmt.Errorf("scale %v must be in [0.005, 100], and duration %v positive", options.Scale, options.Duration)
	}
	report := &Report{}
	for _, name := range options.Workloads {
		workloadIndex := slices.Index(ListWorkloadNames(), name)
		if workloadIndex < 0 {
			return nil, fmt.Errorf("workload %q is not one of %v", name, ListWorkloadNames())
		}
		current := &trial{Options: options, workload: &workloads[workloadIndex], history: history{rowCount: int(rowCount * options.Scale)}}
		if err := current.runOnNewCluster(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		report.Measurements = append(report.Measurements, current.measurement)
	}
	return report, nil
}

// trial is the run of one workload.
type trial struct {
	Options
	*workload
	history
	clients            []*client.Client
	monitor            *monitor.Monitor
	mutex              sync.Mutex // guards the deliveries of the subscribers, and firstResultLatency
	firstResultLatency checker.Distribution
	measurement        Measurement
}

func (t *trial) runOnNewCluster(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "readset-indexes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Start(ctx, localcluster.Options{DataDirectory: directory, Command: []string{executable, NodeCommand}, StorageNodeCount: 3, ServerCount: 2})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var endpoints []monitor.Endpoint
	for _, node := range slices.Concat(cluster.StorageNodes, cluster.Servers) {
		defer node.Kill() // a graceful stop would only take longer
		endpoints = append(endpoints, monitor.Endpoint{IsStorage: node.Role == localcluster.RoleStorage, URL: node.AdminURL})
	}
	t.monitor = monitor.Start(ctx, func() []monitor.Endpoint { return endpoints }, cluster.AdminToken)
	for connectionIndex := range connectionCount {
		connection, err := client.New(client.Options{URLs: []string{cluster.Servers[connectionIndex%len(cluster.Servers)].URL}})
		if err != nil {
			return err
		}
		defer connection.Close()
		t.clients = append(t.clients, connection)
	}
	for _, step := range []func(context.Context) error{t.measureWriteCosts, t.loadRows, t.waitForCompactions, t.measureSubscriptions} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return t.measureRestart(ctx, cluster.Servers[0])
}

// measureRestart times the start of a server, up to its first answer to a query of the workload.
func (t *trial) measureRestart(ctx context.Context, server *localcluster.Node) error {
	server.Kill()
	startTime := time.Now()
	if err := server.Start(); err != nil {
		return err
	}
	if err := server.WaitUntilReady(ctx); err != nil {
		return err
	}
	connection, err := client.New(client.Options{URLs: []string{server.URL}})
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = connection.Query(ctx, "loads:"+t.name, t.subscribers[0].query)
	t.measurement.RestartMs = 1000 * time.Since(startTime).Seconds()
	return err
}

// sendWrites makes the writes of newWrite at a constant rate, whatever their latency, until isDone. It returns them by timestamp.
func (t *trial) sendWrites(ctx context.Context, writesPerSecond float64, newWrite func(number int) write, isDone func() bool) (commits []commit, failure error) {
	var (
		pending sync.WaitGroup
		mutex   sync.Mutex
	)
	for number, startTime := 1, time.Now(); !isDone() && ctx.Err() == nil; number++ {
		sent := commit{write: newWrite(number), sendTime: waitUntilDue(startTime, number, writesPerSecond*t.Scale)}
		pending.Add(1)
		t.clients[number%connectionCount].MutateAsync(ctx, "loads:put", sent.write, func(reply client.Result, err error) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			sent.timestamp = reply.Timestamp
			commits, failure = append(commits, sent), cmp.Or(failure, err)
		})
	}
	pending.Wait()
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return commits, cmp.Or(failure, ctx.Err())
}

func waitUntilDue(startTime time.Time, number int, ratePerSecond float64) time.Time {
	dueTime := startTime.Add(time.Duration(float64(number) / ratePerSecond * float64(time.Second)))
	time.Sleep(time.Until(dueTime))
	return dueTime
}

func getCPUSeconds(usage monitor.Usage) float64 {
	return usage.Storage.CPUSeconds + usage.Servers.CPUSeconds
}

func (t *trial) loadRows(ctx context.Context) error {
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for id := 0; id < t.rowCount; id += loadBatchSize {
		group.Go(func() error {
			_, err := t.clients[id/loadBatchSize%connectionCount].Mutate(ctx, "loads:put", write{Table: t.name, ID: id, Count: min(loadBatchSize, t.rowCount-id)})
			return err
		})
	}
	err := group.Wait()
	t.Logger.Info("loaded", "workload", t.name, "rows", t.rowCount, "duration", time.Since(startTime))
	return err
}

// waitForCompactions returns once storage is nearly idle, or after three times Duration.
func (t *trial) waitForCompactions(ctx context.Context) error {
	const interval, idleCores = 500 * time.Millisecond, 0.3
	for deadline := time.Now().Add(3 * t.Duration); time.Now().Before(deadline) && ctx.Err() == nil; {
		before := t.monitor.ReadUsage(ctx)
		time.Sleep(interval)
		if t.monitor.ReadUsage(ctx).Storage.CPUSeconds-before.Storage.CPUSeconds < idleCores*interval.Seconds() {
			break
		}
	}
	return ctx.Err()
}

// measureSubscriptions starts the subscriptions while the writes go on.
func (t *trial) measureSubscriptions(ctx context.Context) error {
	var (
		writer errgroup.Group
		isDone atomic.Bool
	)
	random, atStart := newRandom(0, -4), t.monitor.ReadUsage(ctx)
	writer.Go(func() (err error) {
		t.commits, err = t.sendWrites(ctx, t.writesPerSecond, func(number int) write {
			id := t.rowCount + number
			if !t.insertsRows {
				id = drawSkewed(random, t.rowCount)
			}
			return write{Table: t.name, ID: id, Count: 1, Version: number, IsUpdate: !t.insertsRows}
		}, isDone.Load)
		return err
	})
	time.Sleep(t.Duration / 8)
	subscribeErr := t.subscribeAll()
	before := t.monitor.ReadUsage(ctx)
	t.measurementTime = time.Now()
	subscribeErr = errors.Join(subscribeErr, t.probeFirstResults(ctx))
	after, seconds := t.monitor.ReadUsage(ctx), time.Since(t.measurementTime).Seconds()
	isDone.Store(true)
	if err := errors.Join(subscribeErr, writer.Wait()); err != nil {
		return err
	}
	m := &t.measurement
	m.Workload, m.RowCount, m.SubscriptionCount = t.name, t.rowCount, len(t.subscribers)
	m.RerunsPerSecond, m.RetryCount = (after.Reruns-before.Reruns)/seconds, after.MutationRetries-atStart.MutationRetries
	m.CPUCores = (getCPUSeconds(after) - getCPUSeconds(before)) / seconds
	for _, written := range t.commits {
		if written.sendTime.After(t.measurementTime) {
			m.CommitsPerSecond += 1 / seconds
		}
	}
	return t.checkResults(ctx)
}

// subscribeAll draws distinct selectors.
func (t *trial) subscribeAll() error {
	random, isUsed, startTime := newRandom(0, -5), map[string]bool{}, time.Now()
	for len(t.subscribers) < int(float64(t.subscriptionCount)*t.Scale) {
		current := &subscriber{}
		if t.drawSelector != nil {
			current.query = t.drawSelector(random, t.rowCount)
			if isUsed[fmt.Sprint(current.query)] {
				continue
			}
			isUsed[fmt.Sprint(current.query)] = true
		}
		waitUntilDue(startTime, len(t.subscribers), subscriptionsPerSecond*max(1, t.Scale))
		current.startTime, t.subscribers = time.Now(), append(t.subscribers, current)
		_, err := t.clients[len(t.subscribers)%connectionCount].Subscribe("loads:"+t.name, current.query, func(update client.Update) {
			if update.Kind == client.Changed {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				current.deliveries = append(current.deliveries, delivery{update.Value, update.Timestamp, time.Now()})
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// probeFirstResults opens further subscriptions for Duration, and closes each after its first result. The lasting subscriptions of a
// workload can be too few, and start in too short a time, for a percentile.
func (t *trial) probeFirstResults(ctx context.Context) error {
	var probes errgroup.Group
	random, startTime := newRandom(0, -6), time.Now()
	for number := 1; time.Since(startTime) < t.Duration && ctx.Err() == nil; number++ {
		var query selector
		if t.drawSelector != nil {
			query = t.drawSelector(random, t.rowCount)
		}
		waitUntilDue(startTime, number, probesPerSecond)
		probes.Go(func() error {
			updates, sendTime := make(chan struct{}), time.Now()
			notify := sync.OnceFunc(func() { close(updates) })
			subscription, err := t.clients[number%connectionCount].Subscribe("loads:"+t.name, query, func(update client.Update) {
				if update.Kind == client.Changed {
					notify()
				}
			})
			if err != nil {
				return err
			}
			defer subscription.Close()
			select {
			case <-updates:
			case <-time.After(settleTimeout):
				return fmt.Errorf("the subscription to %+v has no result after %v", query, settleTimeout)
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.firstResultLatency.Record(time.Since(sendTime))
			return nil
		})
	}
	return probes.Wait()
}

// waitForLastResults returns once each subscription has the value of a fresh query.
func (t *trial) waitForLastResults(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for _, current := range t.subscribers {
		fresh, err := t.clients[0].Query(ctx, "loads:"+t.name, current.query)
		for ; err == nil && !t.hasLastValue(current, fresh.Value); err = ctx.Err() {
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil {
			return fmt.Errorf("wait for the last result of %+v: %w", current.query, err)
		}
	}
	return nil
}

func (t *trial) hasLastValue(current *subscriber, expected []byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(current.deliveries) > 0 && string(current.deliveries[len(current.deliveries)-1].value) == string(expected)
}

func (t *trial) checkResults(ctx context.Context) error {
	err := t.waitForLastResults(ctx)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rankRow == nil {
		err = t.checkTotals()
	} else {
		err = t.checkRows(t.workload)
	}
	for _, current := range t.subscribers {
		t.firstResultLatency.Record(current.deliveries[0].arrivalTime.Sub(current.startTime))
	}
	getMs := func(latency *checker.Distribution, percent float64) float64 {
		return latency.GetPercentile(percent).Seconds() * 1000
	}
	m := &t.measurement
	m.DeliveryP50Ms, m.DeliveryP99Ms = getMs(&t.deliveryLatency, 50), getMs(&t.deliveryLatency, 99)
	m.FirstResultP50Ms, m.FirstResultP99Ms = getMs(&t.firstResultLatency, 50), getMs(&t.firstResultLatency, 99)
	return err
}
