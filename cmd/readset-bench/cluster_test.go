package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/indexload"
	"github.com/readset/readset/internal/tools/bench/shapes"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/bench/workload"
)

func TestMain(m *testing.M) {
	runNodeIfAsked()
	os.Exit(m.Run())
}

// testCluster is three storage processes and two servers that hold the hub's rows.
type testCluster struct {
	*testbed.Cluster
	t       *testing.T
	ctx     context.Context
	clients []*client.Client // one for each server
}

func startTestCluster(t *testing.T, usesTypeScript bool) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	cluster, err := testbed.Start(ctx, testbed.Options{
		DataDirectory: t.TempDir(), StorageNodeCount: 3, ServerCount: 2, UsesTypeScript: usesTypeScript,
		OnCrash: func(err error) {
			t.Error(err)
			cancel()
		},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx}
	for _, url := range cluster.ListServerURLs() {
		admin, err := client.New(client.Options{
			URLs: []string{url}, GetToken: func(context.Context) (string, error) { return cluster.Credentials.AdminToken, nil },
		})
		require.NoError(t, err)
		t.Cleanup(admin.Close)
		c.clients = append(c.clients, admin)
	}
	for batch := range (workload.Fleet{}).GetDistrict(workload.HubDistrict).GenerateBatches() {
		_, err := c.clients[0].Mutate(ctx, workload.SeedFunction, batch.GetArguments())
		require.NoError(t, err)
	}
	return c
}

// mutateConcurrently spreads count calls over the servers, and counts their replies.
func (c *testCluster) mutateConcurrently(function string, count int, getArguments func(index int) any) map[string]int {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	replyCounts := map[string]int{}
	for index := range count {
		calls.Go(func() {
			result, err := c.clients[index%len(c.clients)].Mutate(c.ctx, function, getArguments(index))
			assert.NoError(c.t, err)
			mutex.Lock()
			defer mutex.Unlock()
			replyCounts[string(result.Value)]++
		})
	}
	calls.Wait()
	return replyCounts
}

func makePosting(index int) any {
	return workload.Posting{ID: fmt.Sprint("load-", index), Depot: "hub-D00", Shipper: "hub-S000", PickupAt: 10, DeliverBy: 20}
}

func TestDispatchAppOnRealProcesses(t *testing.T) {
	for name, usesTypeScript := range map[string]bool{"go": false, "typescript": true} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, usesTypeScript)
			const loadCount, truckCount = 200, 10
			require.Equal(t, map[string]int{`{"releasedTruck":null}`: loadCount}, c.mutateConcurrently("loads:postLoad", loadCount, makePosting))

			replies := c.mutateConcurrently("loads:claimLoad", 500, func(index int) any {
				return workload.ClaimArguments{Load: "hub-D00-L000", Truck: fmt.Sprint("contender-", index)}
			})
			assert.Equal(t, map[string]int{`"claimed"`: 1, `"unavailable"`: 499}, replies, "claims of one load")

			replies = c.mutateConcurrently("loads:claimLoad", loadCount, func(index int) any {
				return workload.ClaimArguments{Load: fmt.Sprint("load-", index), Truck: fmt.Sprint("truck-", index/(loadCount/truckCount))}
			})
			assert.Equal(t, map[string]int{`"claimed"`: truckCount, `"truck_booked"`: loadCount - truckCount}, replies, "claims by the same trucks")

			require.NoError(t, c.CrashAndRestart(c.ctx, c.ListNodes()...))
			replies = c.mutateConcurrently("loads:postLoad", loadCount, makePosting)
			assert.Equal(t, loadCount-truckCount, replies[`{"releasedTruck":null}`])
			assert.Len(t, replies, 1+truckCount, "each acknowledged claim survives SIGKILL of all processes")
		})
	}
}

func TestShapesGiveRightResults(t *testing.T) {
	report, err := shapes.Run(t.Context(), shapes.Options{
		Shapes: []string{"large-result", "large-transaction", "queue"}, Languages: shapes.LanguageNames, Transports: shapes.TransportNames,
		SizeFactor: 0.01, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, report.GetFailure())
	require.Len(t, report.Rows, (2+4+2)*len(shapes.LanguageNames)*len(shapes.TransportNames))
}

// Each workload needs its own cluster, so only one runs for each of the two checkers.
func TestIndexWorkloadsGiveRightResults(t *testing.T) {
	t.Parallel()
	report, err := indexload.Run(t.Context(), indexload.Options{
		Workloads: []string{"total", "nearest"}, Scale: 0.005, Duration: 500 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.Len(t, report.Measurements, 2)
}
