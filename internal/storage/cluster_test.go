package storage_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kvclient"
	"github.com/readset/readset/internal/mesh"
	"github.com/readset/readset/internal/simulation/machine"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/wire"
)

const timeout = 10 * time.Second

var logger = slog.New(slog.DiscardHandler)

type testCluster struct {
	t       *testing.T
	driver  *machine.Driver
	network *network.Network
	tuning  storage.Tuning
	nodes   []*machine.Process
	engines []engine.Engine
	host    host.Host
	client  *kvclient.Client
}

func (c *testCluster) addNode() {
	c.nodes, c.engines = append(c.nodes, nil), append(c.engines, nil)
	c.startEmptyNode(len(c.nodes) - 1)
}

func (c *testCluster) startEmptyNode(nodeIndex int) {
	address := fmt.Sprintf("node%d", nodeIndex)
	process := c.driver.NewProcess(address)
	store := engine.NewMemory(process, nil)
	c.nodes[nodeIndex], c.engines[nodeIndex] = process, store
	process.Go(func() {
		_, err := storage.Start(storage.Config{
			Host: process, Engine: store, Address: address, JoinAddresses: []string{"node0", "node1"},
			Mesh:   mesh.New(process, c.network.NewTransport(process, address), mesh.Options{Address: address, CanRelay: true, Logger: logger}),
			Logger: logger, Tuning: c.tuning, OnFailure: c.driver.Stop,
		})
		require.NoError(c.t, err)
	})
}

func runCluster(t *testing.T, nodeCount int, tuning storage.Tuning, test func(*testCluster)) {
	driver := machine.NewDriver(1)
	c := &testCluster{t: t, driver: driver, network: network.New(driver), tuning: tuning}
	for range nodeCount {
		c.addNode()
	}
	process := driver.NewProcess("client")
	c.host = process
	process.Go(func() {
		c.client = kvclient.New(process, mesh.New(process, c.network.NewTransport(process, "client"), mesh.Options{Address: "client", Logger: logger}),
			kvclient.Options{Seeds: []string{"node0", "node1", "node2"}, Logger: logger})
		require.NoError(t, c.client.Bootstrap(3, timeout))
		c.client.Follow(c.getStamp().Timestamp, func(*kv.FeedUpdate) {})
		test(c)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func (c *testCluster) getStamp() kv.Stamp {
	stamp, err := c.client.GetFreshStamp(timeout)
	require.NoError(c.t, err)
	return stamp
}

func (c *testCluster) newTransaction(value string, keys ...string) *kv.Transaction {
	transaction := &kv.Transaction{Snapshot: c.getStamp(), Request: kv.Request{TimeMillis: uint64(c.host.WallClock().UnixMilli())}}
	binary.BigEndian.PutUint64(transaction.Request.Hash[:], c.host.Uint64())
	for _, key := range keys {
		transaction.Writes = append(transaction.Writes, kv.Pair{Key: []byte(key), Value: []byte(value)})
	}
	return transaction
}

func (c *testCluster) write(value string, keys ...string) { c.writeWithHome(0, value, keys...) }

// writeWithHome records the request in the region home, and returns the home for the next one.
func (c *testCluster) writeWithHome(home uint64, value string, keys ...string) uint64 {
	transaction := c.newTransaction(value, keys...)
	transaction.Request.Home = home
	result, err := c.client.Commit(transaction, timeout)
	if errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrOutcomeUnknown) { // leadership moved
		host.Sleep(c.host, 50*time.Millisecond) // until the client knows the new leader
		result, err = c.client.Commit(transaction, timeout)
	}
	require.NoError(c.t, err)
	return result.SuggestedHome
}

func (c *testCluster) read(key string) string {
	results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(key)}}}, timeout)
	require.NoError(c.t, err)
	return string(results[0].Pairs[0].Value)
}

func (c *testCluster) getStatus() *wire.Status {
	status, err := c.client.GetStatus(timeout)
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) split(count int) {
	var keys [][]byte
	for index := range count {
		keys = append(keys, fmt.Appendf(nil, "k%04d", index))
	}
	require.NoError(c.t, c.client.SplitRegions(keys, timeout))
}

func (c *testCluster) countKeys(nodeIndex int, kind byte) int {
	count := 0
	disk.ScanReader(c.engines[nodeIndex], kv.Span{Start: []byte{kind}, End: []byte{kind + 1}}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}
