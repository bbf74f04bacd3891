// Package neighbor generates the loads that run beside the dispatch traffic: contended rows, bulk work and
// abusive callers. They call the functions of itemapp, and check the replies themselves.
package neighbor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	batchRowCount    = 5000
	batchConcurrency = 4
	groupCount       = 36 * 36 * 36
)

// Successive callers take successive groups. The first is random, since a cluster may hold the rows of earlier runs.
var (
	firstGroup  = rand.Int64N(groupCount)
	callerCount atomic.Int64
)

// Cluster is where a neighbor sends its calls.
type Cluster struct {
	URLs        []string
	Credentials target.Credentials
	Language    string
}

// Caller is one identity with a socket to each server.
type Caller struct {
	cluster Cluster
	clients []*client.Client
	// group is short, so that 100,000 rows fit in one mutation.
	group string
}

// Connect returns a Caller whose sockets close when ctx ends.
func (c Cluster) Connect(ctx context.Context) (*Caller, error) {
	caller := &Caller{cluster: c, group: strconv.FormatInt((firstGroup+callerCount.Add(1))%groupCount, 36)}
	identity := workload.Identity{Subject: "neighbor-" + caller.group}
	for _, url := range c.URLs {
		socket, err := client.New(client.Options{
			URLs: []string{url}, GetToken: func(context.Context) (string, error) { return c.Credentials.SignToken(identity) },
		})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, socket.Close)
		caller.clients = append(caller.clients, socket)
	}
	return caller, nil
}

func (c *Caller) getClient(index int) *client.Client { return c.clients[index%len(c.clients)] }

func (c *Caller) getFunction(name string) string { return c.cluster.Language + ":" + name }

func (c *Caller) makeRange(start, count int) itemapp.Range {
	return itemapp.Range{Group: c.group, Start: start, Count: count}
}

// ErrWrongResult is in the error for a reply that no serial execution explains.
var ErrWrongResult = errors.New("wrong result")

func decodeNumber(result client.Result, err error) (number int, _ error) {
	if err == nil && json.Unmarshal(result.Value, &number) != nil {
		err = fmt.Errorf("%w: %.100s is not an integer", ErrWrongResult, result.Value)
	}
	return number, err
}

// mutate calls a mutation through the server with an index, and checks its reply.
func (c *Caller) mutate(ctx context.Context, serverIndex int, name string, arguments any, expected int) error {
	actual, err := decodeNumber(c.getClient(serverIndex).Mutate(ctx, c.getFunction(name), arguments))
	if err == nil && actual != expected {
		err = fmt.Errorf("%w: %s returned %d; expected %d", ErrWrongResult, name, actual, expected)
	}
	return err
}

// mutateInBatches calls insert or remove for the first rowCount rows, through the first server.
func (c *Caller) mutateInBatches(ctx context.Context, name string, rowCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchConcurrency)
	for start := 0; start < rowCount; start += batchRowCount {
		batch := c.makeRange(start, min(batchRowCount, rowCount-start))
		group.Go(func() error { return c.mutate(ctx, 0, name, batch, batch.Count) })
	}
	return group.Wait()
}

// call is one mutation of an open loop.
type call struct {
	scheduledAt, sentAt, answeredAt time.Time
	reply                           int
	timestamp                       uint64 // 0 without a reply
}

// openLoop sends mutations on a schedule that never waits for an answer.
type openLoop struct {
	ctx     context.Context
	abandon func()
	pending sync.WaitGroup

	mutex   sync.Mutex
	calls   []*call // only the sending goroutine appends
	failure error
}

func newOpenLoop(ctx context.Context) *openLoop {
	loop := &openLoop{}
	loop.ctx, loop.abandon = context.WithCancel(ctx)
	return loop
}

// runPoissonProcess calls arrive for duration, or until ctx ends.
func runPoissonProcess(ctx context.Context, rate float64, duration time.Duration, arrive func(index int, scheduledAt time.Time)) {
	at := time.Now()
	for index, end := 0, at.Add(duration); ctx.Err() == nil; index++ {
		if at = at.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))); at.After(end) {
			time.Sleep(time.Until(end))
			return
		}
		time.Sleep(time.Until(at))
		arrive(index, at)
	}
}

// send calls a mutation through a random server.
func (l *openLoop) send(caller *Caller, name string, arguments any, scheduledAt time.Time) {
	record := &call{scheduledAt: scheduledAt, sentAt: time.Now()}
	l.calls = append(l.calls, record)
	l.pending.Add(1)
	caller.getClient(rand.Int()).MutateAsync(l.ctx, caller.getFunction(name), arguments, func(result client.Result, err error) {
		defer l.pending.Done()
		if record.reply, err = decodeNumber(result, err); err == nil {
			record.answeredAt, record.timestamp = time.Now(), result.Timestamp
		} else if l.ctx.Err() == nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.failure = err
		}
	})
}

// Result describes the mutations of an open loop.
type Result struct {
	// Answer runs from each mutation's scheduled time, and is infinite for one that was abandoned.
	Answer checker.Distribution
	// CommitCount is the mutations that wrote and were answered before the schedule ended.
	CommitCount int64
}

// finish abandons the mutations that have no answer within timeout. A reply of 0 means that a mutation wrote nothing.
func (l *openLoop) finish(end time.Time, timeout time.Duration) (result Result, _ error) {
	defer l.abandon()
	defer time.AfterFunc(timeout, l.abandon).Stop()
	l.pending.Wait()
	for _, call := range l.calls {
		if call.timestamp == 0 {
			result.Answer.Record(checker.Infinite)
			continue
		}
		if result.Answer.Record(call.answeredAt.Sub(call.scheduledAt)); call.reply != 0 && call.answeredAt.Before(end) {
			result.CommitCount++
		}
	}
	return result, l.failure
}
