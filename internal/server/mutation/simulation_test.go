package mutation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/simulation/machine"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// countingStore counts the attempts of all servers, and those that commit.
type countingStore struct {
	*kvclient.Client
	cluster *simulatedCluster
}

func (s countingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	s.cluster.attemptCount++
	s.Client.StartCommit(transaction, timeout, func(result kv.CommitResult, err error) {
		if result.Timestamp != 0 {
			s.cluster.commitCount++
		}
		done(result, err)
	})
}

// simulatedCluster is three servers on three storage nodes. The seed determines its schedule, and it runs one task at a time.
type simulatedCluster struct {
	t                         *testing.T
	driver                    *machine.Driver
	network                   *network.Network
	host                      host.Host
	admin                     *kvclient.Client
	servers                   []*Executor
	attemptCount, commitCount int
}

var (
	storageAddresses = []string{"node0", "node1", "node2"}
	discardingLogger = slog.New(slog.DiscardHandler)
)

func runSimulatedCluster(t *testing.T, seed uint64, test func(*simulatedCluster)) {
	driver := machine.NewDriver(seed)
	c := &simulatedCluster{t: t, driver: driver, network: network.New(driver)}
	c.admin, c.host = c.newClient("admin")
	c.host.Go(func() {
		for _, address := range storageAddresses {
			c.startStorageNode(address)
		}
		require.NoError(t, c.admin.Bootstrap(3, clusterTimeout))
		catalog := &functiontest.Catalog{}
		catalog.SetProgram(0, newProgram())
		for index := range 3 {
			client, h := c.newClient(fmt.Sprint("server", index))
			transactor := NewTransactor(Config{Host: h, Store: countingStore{client, c}, Cache: cache.New(cache.Config{Host: h, Store: client})})
			c.servers = append(c.servers, NewExecutor(transactor, catalog, batch.NewPool(h, 2, client.Flush)))
		}
		test(c)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func (c *simulatedCluster) startProcess(address string, canRelay bool) (*machine.Process, *mesh.Mesh) {
	process := c.driver.NewProcess(address)
	return process, mesh.New(process, c.network.NewTransport(process, address), mesh.Options{Address: address, CanRelay: canRelay, Logger: discardingLogger})
}

func (c *simulatedCluster) newClient(address string) (*kvclient.Client, host.Host) {
	process, carrier := c.startProcess(address, false)
	return kvclient.New(process, carrier, kvclient.Options{Seeds: storageAddresses, Logger: discardingLogger}), process
}

func (c *simulatedCluster) startStorageNode(address string) {
	process, carrier := c.startProcess(address, true)
	disk := engine.NewMemory(process, nil)
	disk.SetSyncDelay(time.Millisecond)
	_, err := storage.Start(storage.Config{
		Host: process, Mesh: carrier, Engine: disk, Address: address, JoinAddresses: storageAddresses,
		Logger: discardingLogger, Tuning: storage.Tuning{WorkerCount: 4}, OnFailure: c.driver.Stop,
	})
	require.NoError(c.t, err)
}

// newSimulatedRequest takes the id from the clock and the random numbers of h.
func newSimulatedRequest(h host.Host, name, key string) Request {
	request := newRequest(name, key)
	binary.BigEndian.PutUint64(request.ID[:], uint64(h.WallClock().UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(request.ID[8:], h.Uint64())
	return request
}

// incrementCounter returns the new value.
func (c *simulatedCluster) incrementCounter(serverIndex int) int {
	reply, err := c.servers[serverIndex].Execute(newSimulatedRequest(c.host, "increment", "counter"), clusterTimeout)
	require.NoError(c.t, err)
	value, err := strconv.Atoi(string(reply.Value))
	require.NoError(c.t, err)
	return value
}

// A call is overtaken by the increments between its start and its own. On real threads, a descheduled caller would be overtaken
// without bound.
func TestHotRowCommitsInGroupsWithoutStarvation(t *testing.T) {
	const callerCount, totalCount = 3*32 + 1, 10_000
	for seed, firstServerDelay := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond} {
		runSimulatedCluster(t, uint64(seed), func(c *simulatedCluster) {
			require.NoError(t, c.admin.SplitRegions([][]byte{{kv.RequestPrefix, 0x80}, {kv.CatalogPrefix}}, clusterTimeout))
			c.network.AddRule(func(packet network.Packet) network.Verdict { // so that the first server loses every race without a reservation
				if packet.From == "server0" {
					return network.Verdict{Delay: firstServerDelay}
				}
				return network.Verdict{}
			})
			var values []int
			maxValue, maxOvertakenCount := 0, 0
			callers := host.NewGroup(c.host)
			for index := range callerCount {
				callers.Go(func() {
					for startValue := maxValue; startValue < totalCount; startValue = maxValue {
						value := c.incrementCounter(min(index, 1+index%2)) // the first server has a single caller
						require.Greater(t, value, startValue)
						values, maxValue, maxOvertakenCount = append(values, value), max(maxValue, value), max(maxOvertakenCount, value-startValue)
					}
				})
			}
			callers.Close()
			slices.Sort(values)
			require.Len(t, values, maxValue)
			require.Len(t, slices.Compact(values), maxValue)
			t.Logf("seed %d: %d increments took %d commits and %d attempts; at most %d overtook one", seed, maxValue, c.commitCount, c.attemptCount, maxOvertakenCount)
			require.Less(t, c.commitCount, maxValue/8)
			require.Less(t, c.attemptCount, maxValue/4)
			require.Less(t, maxOvertakenCount, 10*callerCount)
		})
	}
}
