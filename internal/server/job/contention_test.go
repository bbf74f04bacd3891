package job_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/knownissue"
)

type counter struct {
	ID       int `json:"id"`
	JobCount int `json:"jobCount"`
}

// newCounterApp has one row. "counter:add" writes it, takes 50 ms for each job that it adds, and returns the total.
func newCounterApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	counters := readset.NewTable[counter](app, "counters", "id")
	readset.Mutation(app, "counter:add", func(ctx *readset.MutationContext, row counter) (int, error) {
		stored, err := counters.Get(ctx, row.ID)
		if err != nil {
			return 0, err
		}
		time.Sleep(time.Duration(row.JobCount) * 50 * time.Millisecond)
		if stored != nil {
			row.JobCount += stored.JobCount
		}
		return row.JobCount, counters.Put(ctx, &row)
	})
	readset.Mutation(app, "counter:schedule", func(ctx *readset.MutationContext, burst counter) (bool, error) {
		for range burst.JobCount {
			if _, err := ctx.RunAfter(0, "counter:add", counter{JobCount: 1}); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return app
}

// memoryTransport is one end of a connection within the process.
type memoryTransport struct {
	address string
	peer    *memoryTransport
	inbox   chan *wire.Envelope
	closed  chan struct{}
}

func newMemoryTransport(address string) *memoryTransport {
	return &memoryTransport{address: address, inbox: make(chan *wire.Envelope, 1024), closed: make(chan struct{})}
}

func (m *memoryTransport) Send(_ string, envelope *wire.Envelope) {
	select {
	case m.peer.inbox <- proto.CloneOf(envelope):
	default:
	}
}

func (m *memoryTransport) Listen(handler func(from string, envelope *wire.Envelope)) {
	go func() {
		for {
			select {
			case envelope := <-m.inbox:
				time.Sleep(100 * time.Microsecond)
				handler(m.peer.address, envelope)
			case <-m.closed:
				return
			}
		}
	}()
}

func (*memoryTransport) IsReceiving(string) bool { return false }

func (*memoryTransport) Reset(string) {}

func (m *memoryTransport) Close() error {
	close(m.closed)
	return nil
}

// startStorageNode returns the client of a storage node that has neither sockets nor files, and so can run on virtual time.
func startStorageNode(t *testing.T) *kvclient.Client {
	h, logger := host.NewSystem(), slog.New(slog.DiscardHandler)
	nodeEnd, clientEnd := newMemoryTransport("node"), newMemoryTransport("client")
	nodeEnd.peer, clientEnd.peer = clientEnd, nodeEnd
	network, seeds := mesh.New(h, nodeEnd, mesh.Options{Address: nodeEnd.address}), []string{nodeEnd.address}
	node, err := storage.Start(storage.Config{
		Host: h, Mesh: network, Engine: engine.NewMemory(h, nil), Address: nodeEnd.address, JoinAddresses: seeds, Logger: logger,
		OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	client := kvclient.New(h, mesh.New(h, clientEnd, mesh.Options{Address: clientEnd.address}), kvclient.Options{Seeds: seeds, Logger: logger})
	t.Cleanup(func() {
		client.Close()
		node.Stop()
		network.Close()
		time.Sleep(time.Minute) // lets every task end
	})
	require.NoError(t, client.Bootstrap(1, catalogtest.Timeout))
	return client
}

// In real time, the jobs would continue while the writer is descheduled.
func TestWriteDoesNotWaitForAllSlowJobsOfItsRow(t *testing.T) {
	synctest.Test(t, checkWritesBesideSlowJobs)
}

func checkWritesBesideSlowJobs(t *testing.T) {
	const jobCount, maxPrecedingCount = 30, 5
	store := startStorageNode(t)
	node := catalogtest.StartApp(t, store, newCounterApp())
	node.MustCall(t, "counter:schedule", fmt.Sprintf(`{"id":0,"jobCount":%d}`, jobCount))

	runner := job.NewRunner(job.Config{Pool: newPool(t, store), Store: store, Transactor: node.Transactor, Catalog: node, Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { runner.Run(ctx) })

	for startCount := 0; startCount < jobCount; {
		endCount, err := strconv.Atoi(node.MustCall(t, "counter:add", `{"id":0,"jobCount":0}`))
		require.NoError(t, err)
		require.LessOrEqual(t, endCount-startCount, maxPrecedingCount, "jobs that one write waited for")
		startCount = endCount
	}
}

// slowCommitStore delays each commit.
type slowCommitStore struct {
	kv.Store
	delay time.Duration
}

func (s slowCommitStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	time.AfterFunc(s.delay, func() {
		s.Store.StartCommit(transaction, timeout, done)
		s.Flush()
	})
}

// newBurstApp has "burst:schedule", whose jobs each add 1 to row 0, except for a later one of another function, which adds 1 to row 1.
func newBurstApp(runTime time.Duration) *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	counters := readset.NewTable[counter](app, "counters", "id")
	add := func(ctx *readset.MutationContext, row counter) (int, error) {
		stored, err := counters.Get(ctx, row.ID)
		if err != nil {
			return 0, err
		}
		time.Sleep(runTime)
		if stored != nil {
			row.JobCount += stored.JobCount
		}
		return row.JobCount, counters.Put(ctx, &row)
	}
	readset.Mutation(app, "burst:add", add)
	readset.Mutation(app, "burst:addOther", add)
	readset.Mutation(app, "burst:scheduleOne", func(ctx *readset.MutationContext, row counter) (bool, error) {
		_, err := ctx.RunAfter(2*time.Second, "burst:add", row)
		return true, err
	})
	readset.Query(app, "burst:get", func(ctx *readset.QueryContext, row counter) (int, error) {
		stored, err := counters.Get(ctx, row.ID)
		return cmp.Or(stored, &row).JobCount, err
	})
	readset.Mutation(app, "burst:schedule", func(ctx *readset.MutationContext, burst counter) (bool, error) {
		for range burst.JobCount {
			if _, err := ctx.RunAfter(time.Second, "burst:add", counter{JobCount: 1}); err != nil {
				return false, err
			}
		}
		_, err := ctx.RunAfter(2*time.Second, "burst:addOther", counter{ID: 1, JobCount: 1})
		return true, err
	})
	return app
}

// startBurstApp returns once each row has had one job, since the first runs of a function start one at a time.
func startBurstApp(t *testing.T, commitDelay, runTime time.Duration) (_ *catalogtest.Node, stop func()) {
	store := slowCommitStore{startStorageNode(t), commitDelay}
	node := catalogtest.StartApp(t, store, newBurstApp(runTime))
	runner := job.NewRunner(job.Config{Pool: newPool(t, store), Store: store, Transactor: node.Transactor, Catalog: node, Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	node.MustCall(t, "burst:schedule", `{"id":0,"jobCount":1}`)
	time.Sleep(5 * time.Second)
	return node, func() {
		cancel()
		running.Wait()
	}
}

func TestBurstOfJobsOnOneRowKeepsItsRateAndDelaysNoOtherFunction(t *testing.T) {
	for _, test := range []struct {
		jobCount             int
		commitDelay, runTime time.Duration
	}{{jobCount: 900, commitDelay: 40 * time.Millisecond}, {jobCount: 300, runTime: 150 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			node, stop := startBurstApp(t, test.commitDelay, test.runTime)
			defer stop()
			node.MustCall(t, "burst:schedule", fmt.Sprintf(`{"id":0,"jobCount":%d}`, test.jobCount))
			time.Sleep(3500 * time.Millisecond)
			require.Equal(t, "2", node.MustCall(t, "burst:get", `{"id":1,"jobCount":0}`))
			time.Sleep(time.Duration(test.jobCount) * (test.commitDelay + test.runTime) * 3 / 2)
			require.Equal(t, fmt.Sprint(1+test.jobCount), node.MustCall(t, "burst:get", `{"id":0,"jobCount":0}`))
		})
	}
}

// The backlog of a function is in order, and the row of a job is unknown until it has run.
func TestKnownIssueBurstOnOneRowDelaysItsFunctionOnOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, stop := startBurstApp(t, 40*time.Millisecond, 0)
		defer stop()
		node.MustCall(t, "burst:schedule", `{"id":0,"jobCount":900}`)
		node.MustCall(t, "burst:scheduleOne", `{"id":2,"jobCount":1}`)
		time.Sleep(4 * time.Second)
		var violation error
		if count := node.MustCall(t, "burst:get", `{"id":2,"jobCount":0}`); count != "1" {
			violation = fmt.Errorf("2 s after its job was due, row 2 has the count %s, expected 1", count)
		}
		time.Sleep(time.Minute)
		require.Equal(t, "1", node.MustCall(t, "burst:get", `{"id":2,"jobCount":0}`))
		knownissue.ExpectFailure(t, violation)
	})
}
