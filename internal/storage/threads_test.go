package storage_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
)

// The simulation runs one task at a time. Here the race detector sees the workers of a node run together, through commits, reads,
// splits, snapshots, sweeps, checkpoints and a stop.
func TestTransfersOnThreads(t *testing.T) {
	const nodeCount, accountCount, writerCount, timeout = 4, 20, 4, time.Minute
	tuning := storage.Tuning{
		WorkerCount: 4, CheckpointInterval: 50 * time.Millisecond, MinLogBytes: 256, SnapshotChunkBytes: 1024,
		TransactionRetention: time.Second, VersionRetention: time.Second,
	}
	var seeds []string
	var nodes []*storage.Node
	registries := prometheus.Gatherers{}
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		carrier, err := transport.NewTCP(transport.Options{Listener: listener})
		require.NoError(t, err)
		system, address, registry := host.NewSystem(), carrier.GetAddress(), prometheus.NewRegistry()
		network := mesh.New(system, carrier, mesh.Options{Address: address, CanRelay: true})
		seeds, registries = append(seeds, address), append(registries, registry)
		node, err := storage.Start(storage.Config{
			Host: system, Mesh: network, Engine: engine.NewMemory(system, nil), Address: address, JoinAddresses: seeds[:1], Logger: logger,
			Registerer: registry, Tuning: tuning, OnFailure: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		defer network.Close()
		defer node.Stop()
		nodes = append(nodes, node)
	}
	client, err := kvclient.Dial(kvclient.Options{Seeds: seeds}, transport.Options{})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Bootstrap(3, timeout))

	// transfer moves a unit between two accounts, and reports whether that committed. The accounts must sum to 0.
	transfer := func(from, to int) bool {
		stamp, err := client.GetFreshStamp(timeout)
		transaction, ranges, sum := &kv.Transaction{Snapshot: stamp}, make([]kv.ReadRange, accountCount), 0
		for index := range ranges {
			ranges[index].Span.Start = []byte(getBusyKey(index))
		}
		results, readErr := client.Read(stamp, ranges, timeout)
		if err != nil || readErr != nil {
			return false
		}
		for index, result := range results {
			balance := 0
			for _, pair := range result.Pairs {
				balance, _ = strconv.Atoi(string(pair.Value))
			}
			if sum += balance; index == from || index == to {
				transaction.Reads = append(transaction.Reads, ranges[index].Span)
				transaction.Writes = append(transaction.Writes, kv.Pair{Key: ranges[index].Span.Start, Value: fmt.Append(nil, balance+map[int]int{from: -1, to: 1}[index])})
			}
		}
		assert.Zero(t, sum)
		_, err = client.Commit(transaction, timeout)
		return err == nil
	}
	var writers sync.WaitGroup
	var commitCount atomic.Int64
	var isDone atomic.Bool
	defer writers.Wait()
	defer isDone.Store(true)
	for writerIndex := range uint64(writerCount) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(writerIndex, 0)); !isDone.Load(); {
				if accounts := random.Perm(accountCount); transfer(accounts[0], accounts[1]) {
					commitCount.Add(1)
				}
			}
		})
	}
	waitForCommits := func() {
		expectedCount := commitCount.Load() + 50
		require.Eventually(t, func() bool { return commitCount.Load() >= expectedCount }, timeout, 10*time.Millisecond)
	}
	for iteration := range nodeCount {
		waitForCommits()
		require.NoError(t, client.SplitRegions([][]byte{[]byte(getBusyKey(4 * (iteration + 1)))}, timeout))
		status, err := client.GetStatus(timeout)
		require.NoError(t, err)
		var storeIDs []uint64
		for offset := range 3 {
			storeIDs = append(storeIDs, status.Info.Stores[(iteration+offset)%len(status.Info.Stores)].Id)
		}
		require.NoError(t, client.MoveRegion(status.Regions[iteration].Region.Id, storeIDs, storeIDs[0], timeout))
		_, err = registries[iteration].Gather()
		require.NoError(t, err)
	}
	nodes[0].Drain(time.Second)
	nodes[0].Stop()
	waitForCommits()
}
