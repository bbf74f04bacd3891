package mutation

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	largeRowCount  = 10_000
	clusterTimeout = time.Minute
)

func formatRowKey(index int) string { return fmt.Sprintf("row%05d", index) }

// incrementAll reads a range and writes largeRowCount rows in it.
func incrementAll(call *function.Call) (function.Outcome, error) {
	numbers := map[string]int{}
	err := call.Snapshot.Scan(kv.Span{Start: []byte("row"), End: []byte("rox")}, false, largeRowCount, func(key, value []byte) bool {
		numbers[string(key)], _ = strconv.Atoi(string(value))
		return true
	})
	outcome := function.Outcome{Value: []byte("null")}
	for index := range largeRowCount {
		key := formatRowKey(index)
		outcome.Writes = append(outcome.Writes, kv.Pair{Key: []byte(key), Value: []byte(strconv.Itoa(numbers[key] + 1))})
	}
	return outcome, err
}

// executors are several servers on three real storage nodes.
type executors []*Executor

func (e executors) getStore(serverIndex int) *kvclient.Client {
	return e[serverIndex].transactor.store.(*kvclient.Client)
}

func startExecutors(t *testing.T) executors {
	cluster, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir(), StorageNodeCount: 3})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	catalog, program := &functiontest.Catalog{}, newProgram()
	program["incrementAll"] = &functiontest.Function{IsMutation: true, Body: incrementAll}
	catalog.SetProgram(0, program)
	started := make(executors, 3)
	for index := range started {
		client, err := cluster.NewClient(nil)
		require.NoError(t, err)
		h := host.NewSystem()
		c := cache.New(cache.Config{Host: h, Store: client})
		t.Cleanup(func() { c.Close(); client.Close() })
		started[index] = NewExecutor(NewTransactor(Config{Host: h, Store: client, Cache: c}), catalog, batch.NewPool(h, 2, client.Flush))
	}
	return started
}

// execute retries a refusal, as a client does.
func (e executors) execute(t *testing.T, serverIndex int, name, key string) string {
	request := newRequest(name, key)
	for {
		reply, err := e[serverIndex%len(e)].Execute(request, clusterTimeout)
		if err == nil || toFailure(err).Code != errorcode.Overloaded {
			assert.NoError(t, err)
			return string(reply.Value)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (e executors) executeConcurrently(t *testing.T, name, key string) map[string]int {
	const count = 500
	values := make([]string, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { values[index] = e.execute(t, index, name, key) })
	}
	group.Wait()
	countsByValue := map[string]int{}
	for _, value := range values {
		countsByValue[value]++
	}
	return countsByValue
}

func TestContentionOnRealStorage(t *testing.T) {
	servers := startExecutors(t)
	t.Run("500 claims of one row", func(t *testing.T) {
		require.Equal(t, map[string]int{"true": 1, "": 499}, servers.executeConcurrently(t, "claim", "load"))
	})
	t.Run("retry of a function that no longer exists", func(t *testing.T) {
		request := newRequest("increment", "retried")
		first, err := servers[0].Execute(request, clusterTimeout)
		require.NoError(t, err)
		withoutFunctions := NewExecutor(servers[1].transactor, &functiontest.Catalog{}, servers[1].pool)
		retried, err := withoutFunctions.Execute(request, clusterTimeout)
		require.NoError(t, err)
		require.Equal(t, Reply{Value: first.Value, Timestamp: first.Timestamp}, retried)

		request = newRequest("increment", "retried")
		_, err = withoutFunctions.Execute(request, clusterTimeout)
		require.ErrorContains(t, err, string(errorcode.NotFound))
		_, err = servers[0].Execute(request, clusterTimeout)
		require.ErrorContains(t, err, string(errorcode.NotFound), "the refusal is recorded")
		require.Equal(t, "2", servers.execute(t, 0, "increment", "retried"))
	})
	t.Run("hot counter", func(t *testing.T) {
		require.Len(t, servers.executeConcurrently(t, "increment", "counter"), 500)
	})
	t.Run("large transaction among small ones", func(t *testing.T) {
		const writerCount, largeCount = 12, 3
		var isDone atomic.Bool
		var group sync.WaitGroup
		for index := range writerCount {
			group.Go(func() {
				key, count := formatRowKey(index*largeRowCount/writerCount), 0
				for ; !isDone.Load(); count++ {
					servers.execute(t, index, "increment", key)
				}
				assert.Equal(t, strconv.Itoa(count+largeCount+1), servers.execute(t, index, "increment", key))
			})
		}
		for index := range largeCount {
			servers.execute(t, index, "incrementAll", "")
		}
		isDone.Store(true)
		group.Wait()
	})
}

func TestGroupsWithRetriesAndExpiredIDsOnRealStorage(t *testing.T) {
	const requestCount = 120
	servers := startExecutors(t)
	for iteration, key := range []string{"in one region", "in three regions"} {
		requests, replies := make([]Request, requestCount), make([][3]Reply, requestCount)
		for index := range requests {
			if requests[index] = newRequest("increment", key); index%10 == 0 {
				copy(requests[index].ID[:], []byte{1, 0}) // in 2004
			}
		}
		require.NoError(t, servers.getStore(0).ExpireRequests(kvclient.RequestFloors{ExpiredMillis: uint64(time.Now().Add(-time.Hour).UnixMilli())}, clusterTimeout))
		if iteration > 0 {
			require.NoError(t, servers.getStore(0).SplitRegions([][]byte{{kv.RequestPrefix, 0x80}, {kv.CatalogPrefix}}, clusterTimeout))
		}
		var group sync.WaitGroup
		for index, request := range requests {
			for copyIndex := range 3 { // two on one server
				group.Go(func() {
					var err error
					if replies[index][copyIndex], err = servers[(index+copyIndex/2)%3].Execute(request, clusterTimeout); index%10 == 0 {
						assert.ErrorContains(t, err, string(errorcode.RequestExpired))
					} else {
						assert.NoError(t, err)
					}
				})
			}
		}
		group.Wait()
		replies = slices.DeleteFunc(replies, func(copies [3]Reply) bool { return copies[0].Timestamp == 0 })
		slices.SortFunc(replies, func(a, b [3]Reply) int { return cmp.Compare(a[0].Timestamp, b[0].Timestamp) })
		for index, copies := range replies {
			expected := Reply{Value: []byte(strconv.Itoa(index + 1)), Timestamp: copies[0].Timestamp}
			require.Equal(t, [3]Reply{expected, expected, expected}, copies)
		}
		require.Equal(t, strconv.Itoa(requestCount*9/10+1), servers.execute(t, 0, "increment", key))
	}
}
