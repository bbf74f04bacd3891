package storage_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/testing/simulation/machine"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const timeout = 10 * time.Second

var (
	logger    = slog.New(slog.DiscardHandler)
	seedCount = flag.Int("seeds", 8, "the number of runs of each randomized test")
	// parallelTests are those that have run a cluster. Each has its own virtual time.
	parallelTests sync.Map
)

type testCluster struct {
	t       *testing.T
	driver  *machine.Driver
	network *network.Network
	tuning  storage.Tuning
	nodes   []*testNode
	host    host.Host
	client  *kvclient.Client
	// joinAddresses and zone are those of the nodes that start next.
	joinAddresses []string
	zone          string
	// logger, if not nil, is that of the nodes and clients that start next.
	logger *slog.Logger
	// maxClusterVersion is storage.Config.MaxClusterVersion for the nodes that start next.
	maxClusterVersion clusterversion.Version
	// measuredTime is storage.Config.MeasuredTime for the nodes that start next.
	measuredTime peer.Measurement
}

// testNode is one run of a storage node.
type testNode struct {
	*machine.Process
	*mesh.Mesh
	engine   *testEngine
	node     *storage.Node
	registry *prometheus.Registry
	// receive is the node's handler of messages.
	receive func(from string, messages []*wire.Message)
	// onFailure fails the test, unless the test replaces it.
	onFailure func(error)
	// addressError is the result of storage.Config.CheckAddress.
	addressError error
	// The state of storage.Connections:
	requiredVersion clusterversion.Version
	olderProcess    *clusterversion.Process
}

func (n *testNode) RequireVersion(version clusterversion.Version) { n.requiredVersion = version }

func (n *testNode) FindOlderProcess() *clusterversion.Process { return n.olderProcess }

// Listen implements storage.Network.
func (n *testNode) Listen(handler func(from string, messages []*wire.Message)) {
	n.receive = handler
	n.Mesh.Listen(handler)
}

func getAddress(nodeIndex int) string { return fmt.Sprint("node", nodeIndex) }

func (c *testCluster) addNode() {
	c.nodes = append(c.nodes, nil)
	c.startNode(len(c.nodes)-1, nil)
}

// startNode starts a node on image, or on an empty disk if that is nil.
func (c *testCluster) startNode(nodeIndex int, image *engine.Image) {
	address, joinAddresses, zone, maxClusterVersion := getAddress(nodeIndex), c.joinAddresses, c.zone, c.maxClusterVersion
	process := c.driver.NewProcess(address)
	n := &testNode{Process: process, engine: newTestEngine(process, image), registry: prometheus.NewRegistry(), onFailure: c.driver.Stop}
	n.Mesh = mesh.New(process, c.network.NewTransport(process, address), mesh.Options{Address: address, CanRelay: true, Logger: logger})
	c.nodes[nodeIndex] = n
	process.Go(func() {
		var err error
		n.node, err = storage.Start(storage.Config{
			Host: process, Mesh: n, Registerer: n.registry, Engine: n.engine, Address: address, JoinAddresses: joinAddresses, Zone: zone,
			CheckAddress: func(uint64) error { return n.addressError }, Connections: n, MaxClusterVersion: maxClusterVersion, MeasuredTime: c.measuredTime,
			Logger: cmp.Or(c.logger, logger), Tuning: c.tuning, OnFailure: func(err error) { n.onFailure(fmt.Errorf("%s: %w", address, err)) },
		})
		require.True(c.t, err == nil || process.IsKilled(), "start %s: %v", address, err)
	})
}

func (c *testCluster) newClient(address string) (*kvclient.Client, *machine.Process) {
	return c.newClientWithSeeds(address, []string{"node0", "node1", "node2"})
}

func (c *testCluster) newClientWithSeeds(address string, seeds []string) (*kvclient.Client, *machine.Process) {
	process := c.driver.NewProcess(address)
	carrier := mesh.New(process, c.network.NewTransport(process, address), mesh.Options{Address: address, Logger: logger})
	return kvclient.New(process, carrier, kvclient.Options{Seeds: seeds, Logger: cmp.Or(c.logger, logger)}), process
}

func runCluster(t *testing.T, nodeCount int, tuning storage.Tuning, test func(*testCluster)) {
	runSeededCluster(t, 1, nodeCount, tuning, test)
}

func runSeededCluster(t *testing.T, seed uint64, nodeCount int, tuning storage.Tuning, test func(*testCluster)) {
	runReplicatedCluster(t, seed, nodeCount, 3, tuning, test)
}

func runReplicatedCluster(t *testing.T, seed uint64, nodeCount int, replicationFactor uint32, tuning storage.Tuning, test func(*testCluster)) {
	runClusterAtVersion(t, clusterversion.Latest, seed, nodeCount, replicationFactor, tuning, test)
}

func runClusterAtVersion(t *testing.T, version clusterversion.Version, seed uint64, nodeCount int, replicationFactor uint32, tuning storage.Tuning, test func(*testCluster)) {
	if _, isParallel := parallelTests.LoadOrStore(t, true); !isParallel {
		t.Parallel()
	}
	tuning.WorkerCount = 4 // the default depends on the machine
	driver := machine.NewDriver(seed)
	c := &testCluster{t: t, driver: driver, network: network.New(driver), tuning: tuning, joinAddresses: []string{"node0", "node1"}, maxClusterVersion: version}
	c.client, c.host = c.newClient("client")
	c.host.Go(func() {
		for range nodeCount {
			c.addNode()
			c.sleep(driver.DrawDuration(0, 10*time.Millisecond)) // so that their ticks have different phases
		}
		require.NoError(t, c.client.Bootstrap(replicationFactor, timeout))
		c.client.Follow(c.getStamp().Timestamp, func(*kv.FeedUpdate) {})
		test(c)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func (c *testCluster) sleep(duration time.Duration) { host.Sleep(c.host, duration) }

func (c *testCluster) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	c.t.Helper()
	for deadline := c.host.Now() + timeout; !isDone(); c.sleep(min(timeout/100, 100*time.Millisecond)) {
		require.Less(c.t, c.host.Now(), deadline, "timed out after %v waiting until %s", timeout, description)
	}
}

// observeMessages calls observe with each message as it is sent.
func (c *testCluster) observeMessages(observe func(network.Packet, *wire.Message)) {
	c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
		observe(packet, message)
		return false
	})
}

// dropMessages drops each envelope that has a selected message.
func (c *testCluster) dropMessages(isSelected func(network.Packet, *wire.Message) bool) (stop func()) {
	return c.network.AddRule(func(packet network.Packet) network.Verdict {
		return network.Verdict{IsDropped: slices.ContainsFunc(packet.Envelope.Messages, func(message *wire.Message) bool { return isSelected(packet, message) })}
	})
}

// countPreVotes counts the messages with which replicas start elections from now on.
func (c *testCluster) countPreVotes() *int {
	count := new(int)
	c.observeMessages(func(_ network.Packet, message *wire.Message) {
		if hasPreVote(message) {
			*count++
		}
	})
	return count
}

func hasPreVote(message *wire.Message) bool {
	return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
		return raftpb.MessageType(message.Type) == raftpb.MsgPreVote
	})
}

func (c *testCluster) getStamp() kv.Stamp {
	stamp, err := c.client.GetFreshStamp(timeout)
	require.NoError(c.t, err)
	return stamp
}

// newTransaction returns a request that writes value to keys, which ascend.
func (c *testCluster) newTransaction(value string, keys ...string) *kv.Transaction {
	request := kv.Request{TimeMillis: uint64(c.host.WallClock().UnixMilli())}
	binary.BigEndian.PutUint64(request.Hash[:], c.host.Uint64())
	transaction := &kv.Transaction{Snapshot: c.getStamp(), Requests: []kv.Request{request}}
	for _, key := range keys {
		transaction.Writes = append(transaction.Writes, kv.Pair{Key: []byte(key), Value: []byte(value)})
	}
	return transaction
}

func (c *testCluster) write(value string, keys ...string) { c.commit(c.newTransaction(value, keys...)) }

// writeWithoutRecord is write without a request, so that only the regions of keys take part.
func (c *testCluster) writeWithoutRecord(value string, keys ...string) {
	transaction := c.newTransaction(value, keys...)
	transaction.Requests = nil
	c.commit(transaction)
}

func (c *testCluster) commit(transaction *kv.Transaction) {
	_, err := c.client.Commit(transaction, timeout)
	if errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrOutcomeUnknown) { // leadership moved
		c.sleep(50 * time.Millisecond) // until the client knows the new leader
		_, err = c.client.Commit(transaction, timeout)
	}
	require.NoError(c.t, err)
}

// read returns the value of key, or "" if it has none.
func (c *testCluster) read(key string) string {
	results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(key)}}}, timeout)
	require.NoError(c.t, err)
	if len(results[0].Pairs) == 0 {
		return ""
	}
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

func (c *testCluster) splitAt(keys ...string) {
	var converted [][]byte
	for _, key := range keys {
		converted = append(converted, []byte(key))
	}
	require.NoError(c.t, c.client.SplitRegions(converted, timeout))
}

func (c *testCluster) countKeys(nodeIndex int, kind byte) int {
	count := 0
	disk.ScanReader(c.nodes[nodeIndex].engine.Memory, kv.Span{Start: []byte{kind}, End: []byte{kind + 1}}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func (c *testCluster) findRegion(key string) *wire.RegionReport {
	regions := c.getStatus().Regions[1:]
	return regions[slices.IndexFunc(regions, func(report *wire.RegionReport) bool { return report.Region.GetSpan().Contains([]byte(key)) })]
}

// getStoreID returns the store that the node last joined the cluster with.
func (c *testCluster) getStoreID(nodeIndex int) uint64 {
	stores := c.getStatus().Info.Stores
	return stores[slices.IndexFunc(stores, func(store *wire.StoreRecord) bool {
		return store.Address == getAddress(nodeIndex) && store.State != wire.StoreRecord_REPLACED
	})].Id
}

func (c *testCluster) getStoreIDs(nodeIndexes ...int) (storeIDs []uint64) {
	for _, nodeIndex := range nodeIndexes {
		storeIDs = append(storeIDs, c.getStoreID(nodeIndex))
	}
	return storeIDs
}

// moveRegion gives a region voters on the nodes, the first of which leads it.
func (c *testCluster) moveRegion(regionID uint64, nodeIndexes ...int) {
	storeIDs := c.getStoreIDs(nodeIndexes...)
	require.NoError(c.t, c.client.MoveRegion(regionID, storeIDs, storeIDs[0], 3*timeout))
}

// deliver hands a node a message, as if it came from an address.
func (c *testCluster) deliver(nodeIndex int, from string, message *wire.Message) {
	node := c.nodes[nodeIndex]
	node.Schedule(0, func() { node.receive(from, []*wire.Message{message}) })
}

// call sends a node a request for its cluster, and returns the first answer, or nil if none comes within two seconds.
func (c *testCluster) call(nodeIndex int, request *wire.Message) (answer *wire.Message) {
	request.RequestId, request.ClusterId = c.host.Uint64()|1, cmp.Or(request.ClusterId, c.nodes[nodeIndex].node.GetClusterInfo().ClusterId)
	answered := c.host.NewSignal()
	defer c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
		if packet.To == "caller" && message.RequestId == request.RequestId && answer == nil {
			answer = message
			answered.Notify()
		}
		return false
	})()
	c.deliver(nodeIndex, "caller", request)
	answered.Wait(2 * time.Second)
	return answer
}

// newMessage puts body in the field of a message that has its type.
func newMessage(body proto.Message) *wire.Message {
	message := &wire.Message{}
	for fields, index := message.ProtoReflect().Descriptor().Fields(), 0; message.Body == nil; index++ {
		if field := fields.Get(index); field.Message() == body.ProtoReflect().Descriptor() {
			message.ProtoReflect().Set(field, protoreflect.ValueOfMessage(body.ProtoReflect()))
		}
	}
	return message
}
