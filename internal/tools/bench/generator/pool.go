package generator

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/target"
)

const clockSampleCount = 50

// Serve runs a Worker for the Pool at the other end of connection, until that or ctx ends.
func Serve(ctx context.Context, connection io.ReadWriteCloser, open target.Opener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := rpc.NewServer()
	if err := server.Register(NewWorker(ctx, open)); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	server.ServeConn(&cancelingConnection{ReadWriteCloser: connection, cancel: cancel})
	return nil
}

// cancelingConnection interrupts the running methods when the Pool is gone; ServeConn waits for them.
type cancelingConnection struct {
	io.ReadWriteCloser
	cancel func()
}

func (c *cancelingConnection) Read(buffer []byte) (int, error) {
	count, err := c.ReadWriteCloser.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return count, err
}

// Pool steps a set of workers through a run, and holds the run's clock.
type Pool struct {
	workers   []*rpc.Client
	startTime time.Time
	config    Config
	// ClockError bounds the difference between the clocks of two workers, as of the last comparison.
	ClockError      time.Duration
	acknowledgments history.Acknowledgments
}

// NewPool takes over connections, each of which leads to Serve.
func NewPool(connections []io.ReadWriteCloser) *Pool {
	pool := &Pool{startTime: time.Now()}
	for _, connection := range connections {
		pool.workers = append(pool.workers, rpc.NewClient(connection))
	}
	return pool
}

// Close ends the workers.
func (p *Pool) Close() {
	for _, worker := range p.workers {
		_ = worker.Close()
	}
}

// GetTime reads the run's clock.
func (p *Pool) GetTime() history.Time { return time.Since(p.startTime) }

// GetWallTime converts a time of the run's clock.
func (p *Pool) GetWallTime(at history.Time) time.Time { return p.startTime.Add(at) }

func (p *Pool) callWorker(ctx context.Context, index int, method string, argument, reply any) error {
	select {
	case call := <-p.workers[index].Go("Worker."+method, argument, reply, nil).Done:
		if call.Error != nil {
			return fmt.Errorf("worker %d: %s: %w", index, method, call.Error)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// callAll calls a method of every worker in parallel.
func callAll[Reply any](ctx context.Context, p *Pool, method string, argument any) ([]Reply, error) {
	replies := make([]Reply, len(p.workers))
	group, ctx := errgroup.WithContext(ctx)
	for index := range p.workers {
		group.Go(func() error { return p.callWorker(ctx, index, method, argument, &replies[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

func (p *Pool) broadcast(ctx context.Context, method string, argument any) error {
	_, err := callAll[None](ctx, p, method, argument)
	return err
}

// compareClock returns the run's time minus the worker's, to within uncertainty.
func (p *Pool) compareClock(ctx context.Context, index int) (offset, uncertainty time.Duration, err error) {
	uncertainty = history.Never
	for range clockSampleCount {
		var workerTime history.Time
		before := p.GetTime()
		if err := p.callWorker(ctx, index, "ReadClock", None{}, &workerTime); err != nil {
			return 0, 0, err
		}
		if halfRoundTrip := (p.GetTime() - before) / 2; halfRoundTrip < uncertainty {
			offset, uncertainty = before+halfRoundTrip-workerTime, halfRoundTrip
		}
	}
	return offset, uncertainty, nil
}

// recordClockError accounts for a worker's distance from the run's clock. One worker compares only with itself.
func (p *Pool) recordClockError(distance time.Duration) {
	if len(p.workers) > 1 {
		p.ClockError = max(p.ClockError, 2*distance)
	}
}

// Configure synchronizes the workers' clocks and divides the fleet among them.
func (p *Pool) Configure(ctx context.Context, config Config) error {
	p.config = config
	for index := range p.workers {
		offset, uncertainty, err := p.compareClock(ctx, index)
		if err != nil {
			return err
		}
		p.recordClockError(uncertainty)
		config.WorkerIndex, config.WorkerCount, config.ClockOffset = index, len(p.workers), offset
		if err := p.callWorker(ctx, index, "Configure", config, &None{}); err != nil {
			return err
		}
	}
	return nil
}

// Seed inserts the initial rows.
func (p *Pool) Seed(ctx context.Context) error { return p.broadcast(ctx, "Seed", None{}) }

// Connect returns once every user's subscriptions have a result.
func (p *Pool) Connect(ctx context.Context) error { return p.broadcast(ctx, "Connect", None{}) }

// StartTraffic starts mutations and subscription churn.
func (p *Pool) StartTraffic(ctx context.Context) error {
	return p.broadcast(ctx, "StartTraffic", None{})
}

// SetLoad changes the traffic.
func (p *Pool) SetLoad(ctx context.Context, load Load) error {
	return p.broadcast(ctx, "SetLoad", load)
}

// ResetSockets makes all clients reconnect at once.
func (p *Pool) ResetSockets(ctx context.Context) error {
	return p.broadcast(ctx, "ResetSockets", None{})
}

// OpenHerd returns once every subscription of the herd has a result.
func (p *Pool) OpenHerd(ctx context.Context, herd Herd) error {
	return p.broadcast(ctx, "OpenHerd", herd)
}

// CloseHerd disconnects the herd.
func (p *Pool) CloseHerd(ctx context.Context) error { return p.broadcast(ctx, "CloseHerd", None{}) }

// WriteHub schedules a change of the hub's board.
func (p *Pool) WriteHub(ctx context.Context, write HubWrite) error {
	return p.broadcast(ctx, "WriteHub", write)
}

// WaitForHub returns once every write to the hub so far has been delivered and no subscription is stale, or
// Config.SettleTimeout has passed.
func (p *Pool) WaitForHub(ctx context.Context) error {
	var timestamp uint64
	if err := p.callWorker(ctx, 0, "ReadLastHubCommit", None{}, &timestamp); err != nil {
		return err
	}
	return p.broadcast(ctx, "WaitForHub", timestamp)
}

// ReadTotals returns the sum over all workers.
func (p *Pool) ReadTotals(ctx context.Context) (sum Totals, err error) {
	replies, err := callAll[Totals](ctx, p, "ReadTotals", None{})
	for _, totals := range replies {
		sum.ReceivedBytes += totals.ReceivedBytes
		sum.ChangedResults += totals.ChangedResults
		sum.Retries += totals.Retries
		sum.Dials += totals.Dials
		sum.SocketLosses += totals.SocketLosses
		sum.Departures += totals.Departures
		sum.CommittedMutations += totals.CommittedMutations
		sum.PendingMutations += totals.PendingMutations
		sum.CPUTime += totals.CPUTime
	}
	return sum, err
}

// StopTraffic waits up to answerTimeout for the outstanding mutations, and then abandons or resolves them. It
// returns once all subscriptions are up to date, or Config.SettleTimeout has passed.
func (p *Pool) StopTraffic(ctx context.Context, answerTimeout time.Duration) error {
	histories, err := callAll[SharedHistory](ctx, p, "StopTraffic", answerTimeout)
	if err != nil {
		return err
	}
	var acknowledgments []history.Acknowledgment
	for _, shared := range histories {
		acknowledgments = append(acknowledgments, shared.Acknowledgments...)
	}
	p.acknowledgments = history.NewAcknowledgments(acknowledgments)
	return p.broadcast(ctx, "Drain", histories[0].HubMutations)
}

// Audit adds a read of all data to the history.
func (p *Pool) Audit(ctx context.Context, audit Audit) error { return p.broadcast(ctx, "Audit", audit) }

// Check ends the run and returns the findings of all workers.
func (p *Pool) Check(ctx context.Context, windows []checker.Window) (*checker.Findings, error) {
	for index := range p.workers {
		drift, uncertainty, err := p.compareClock(ctx, index)
		if err != nil {
			return nil, err
		}
		p.recordClockError(drift.Abs() + uncertainty)
	}
	options := checker.Options{Fleet: p.config.Fleet, Acknowledgments: p.acknowledgments, ClockError: p.ClockError, Windows: windows}
	replies, err := callAll[checker.Findings](ctx, p, "Check", options)
	merged := &checker.Findings{}
	for index := range replies {
		merged.Merge(&replies[index])
	}
	return merged, err
}
