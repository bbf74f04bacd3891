package job_test

import (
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
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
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
