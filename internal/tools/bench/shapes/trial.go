package shapes

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/monitor"
)

const (
	loadBatchSize  = 5000
	maxConcurrency = 1000
)

// trial is one shape at one size, through one language and transport. It has rows of its own.
type trial struct {
	ctx      context.Context
	language string
	// servers has one transport for each server.
	servers []transport
	// rows has as many rows as the trial's size.
	rows itemapp.Range

	monitor      *monitor.Monitor
	byteCount    atomic.Int64
	measurements []Measurement
}

// measure records the cost of each of the operationCount operations that run makes.
func (t *trial) measure(step string, operationCount int, run func() error) error {
	getCPUSeconds := func() float64 {
		usage := t.monitor.ReadUsage(t.ctx)
		return usage.Servers.CPUSeconds + usage.Storage.CPUSeconds
	}
	cpuSeconds, byteCount, startTime := getCPUSeconds(), t.byteCount.Load(), time.Now()
	if err := run(); err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	count, elapsed := float64(operationCount), time.Since(startTime)
	t.measurements = append(t.measurements, Measurement{
		Step: step, Size: t.rows.Count, Ms: 1000 * elapsed.Seconds() / count,
		ReceivedBytes: float64(t.byteCount.Load()-byteCount) / count, CPUMs: 1000 * (getCPUSeconds() - cpuSeconds) / count,
	})
	return nil
}

// repeat measures operationCount calls of operation, concurrency at a time.
func (t *trial) repeat(step string, operationCount, concurrency int, operation func(index int) error) error {
	return t.measure(step, operationCount, func() error {
		group, ctx := errgroup.WithContext(t.ctx)
		group.SetLimit(concurrency)
		for index := 0; index < operationCount && ctx.Err() == nil; index++ {
			group.Go(func() error { return operation(index) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return t.ctx.Err()
	})
}

// startLoop calls operation with rising indexes on each of workerCount goroutines, until stop.
func startLoop(workerCount int, operation func(worker, index int) error) (stop func() error) {
	var group errgroup.Group
	var isStopped atomic.Bool
	for worker := range workerCount {
		group.Go(func() error {
			for index := 0; !isStopped.Load(); index++ {
				if err := operation(worker, index); err != nil {
					return fmt.Errorf("background load: %w", err)
				}
			}
			return nil
		})
	}
	return func() error {
		isStopped.Store(true)
		return group.Wait()
	}
}

// checkSum requires that value is expectedSum, or rows whose amounts have that sum.
func checkSum(value json.RawMessage, expectedSum int) error {
	var sum int
	err := json.Unmarshal(value, &sum)
	if err != nil {
		var rows []itemapp.Item
		err = json.Unmarshal(value, &rows)
		sum, _ = itemapp.SumAmounts(rows, nil)
	}
	if err == nil && sum != expectedSum {
		err = fmt.Errorf("wrong result: the sum is %d, expected %d", sum, expectedSum)
	}
	return err
}

// mutate calls a mutation through the first server, and returns its commit timestamp.
func (t *trial) mutate(name string, args itemapp.Range, expectedSum int) (uint64, error) {
	result, err := t.servers[0].Mutate(t.ctx, t.language+":"+name, args)
	if err != nil {
		return 0, err
	}
	return result.Timestamp, checkSum(result.Value, expectedSum)
}

// query calls a query through the last server, whose cache the mutations have not filled.
func (t *trial) query(name string, args itemapp.Range, expectedSum int) error {
	result, err := t.servers[len(t.servers)-1].Query(t.ctx, t.language+":"+name, args)
	if err != nil {
		return err
	}
	return checkSum(result.Value, expectedSum)
}

// subscribe returns a subscription through the last server, once it has its first value.
func (t *trial) subscribe(name string, args itemapp.Range) (subscription, json.RawMessage, error) {
	s, err := t.servers[len(t.servers)-1].subscribe(t.ctx, t.language+":"+name, args)
	if err != nil {
		return nil, nil, err
	}
	value, err := s.waitForResult(t.ctx, 1)
	if err != nil {
		s.Close()
	}
	return s, value, err
}

// pushChange calls a mutation, and returns the first value of s that reflects it.
func (t *trial) pushChange(s subscription, name string, args itemapp.Range, expectedSum int) (json.RawMessage, error) {
	timestamp, err := t.mutate(name, args, expectedSum)
	if err != nil {
		return nil, err
	}
	return s.waitForResult(t.ctx, timestamp)
}

func (t *trial) load(rows itemapp.Range) error {
	for start := rows.Start; start < rows.Start+rows.Count; start += loadBatchSize {
		batch := rows.Slice(start, min(loadBatchSize, rows.Start+rows.Count-start))
		if _, err := t.mutate("insert", batch, batch.Count); err != nil {
			return fmt.Errorf("load rows: %w", err)
		}
	}
	return nil
}
