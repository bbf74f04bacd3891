//go:build longoutage

package integration

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	outageDuration = 2 * time.Minute
	pushBound      = 2 * time.Second
	mutationBound  = 3 * time.Second
	lockerCount    = 16
)

// cellWatch is a subscription to the count of one cell.
type cellWatch struct {
	*client.Subscription
	count   atomic.Int64
	isStale atomic.Bool
}

func watchCell(t *testing.T, connection *client.Client, functionName string, arguments object) *cellWatch {
	watch := &cellWatch{}
	var err error
	watch.Subscription, err = connection.Subscribe(functionName, arguments, func(update client.Update) {
		count, _ := strconv.ParseInt(string(update.Value), 10, 64)
		watch.count.Store(count)
		watch.isStale.Store(update.Kind == client.Stale)
	})
	require.NoError(t, err)
	return watch
}

func (c *testCluster) connectUser(subject string) *client.Client {
	connection, err := client.New(client.Options{URLs: c.GetURLs(), GetToken: func(context.Context) (string, error) {
		return jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": subject, "exp": time.Now().Add(time.Hour).Unix()}).SignedString([]byte(c.JWTSecret))
	}})
	require.NoError(c.t, err)
	c.t.Cleanup(connection.Close)
	return connection
}

// getHeapGoalBytes returns a multiple of the node's live heap.
func getHeapGoalBytes(t *testing.T, node *localcluster.Node) float64 {
	response, err := http.Get(node.AdminURL + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	return families["go_memstats_next_gc_bytes"].Metric[0].Gauge.GetValue()
}

// The cells from "z" on lose their majority. Each locker is then in doubt, with a write lock on a cell "w" and a read lock on
// a cell "r", which share a region with the healthy cells.
func TestLongOutageDelaysOnlyItsOwnKeys(t *testing.T) {
	c := startCluster(t, localcluster.Options{StorageNodeCount: 5, ServerCount: 1})
	deployApp(t, c.Cluster, "testdata/cells")
	c.requireAdminCommand("region", "split", "--table", "cells", "--at", `"z"`)
	lastIndex := len(c.listRegions()) - 1
	for index := range lastIndex {
		c.moveRegion(index, 0, 1, 2)
	}
	c.moveRegion(lastIndex, 2, 3, 4)
	healthy, affected := c.connectUser("healthy"), c.connectUser("z0")
	own, jobs := watchCell(t, healthy, "cells:getOwn", nil), watchCell(t, healthy, "cells:get", object{"key": "jobs"})
	lost, lostJobs := watchCell(t, affected, "cells:getOwn", nil), watchCell(t, affected, "cells:get", object{"key": "z-jobs"})

	var lockers sync.WaitGroup
	var isStopped atomic.Bool
	var readKeys []string
	locked, commitCounts := make([]*cellWatch, lockerCount), make([]int64, lockerCount)
	for index := range lockerCount {
		readKey, writeKey := fmt.Sprint("r", index), fmt.Sprint("w", index)
		readKeys, locked[index] = append(readKeys, readKey), watchCell(t, affected, "cells:get", object{"key": writeKey})
		lockers.Go(func() {
			for ; !isStopped.Load() && t.Context().Err() == nil; commitCounts[index]++ {
				_, err := affected.Mutate(t.Context(), "cells:increment", object{"keys": []string{writeKey, fmt.Sprint("z", index)}, "readKeys": []string{readKey}})
				assert.True(t, err == nil || t.Context().Err() != nil, "%v", err)
			}
		})
	}
	waitUntil(t, "the lockers commit", func() bool { return lost.count.Load() > 20 })
	c.StorageNodes[3].Pause()
	c.StorageNodes[4].Pause()

	maxDelays := map[string]time.Duration{}
	measureDelay := func(name string, bound time.Duration, operation func() error) {
		startTime := time.Now()
		require.NoError(t, operation(), name)
		maxDelays[name] = max(maxDelays[name], time.Since(startTime))
		require.LessOrEqual(t, maxDelays[name], bound, name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), outageDuration+testTimeout)
	defer cancel()
	liveNodes, earlyBytes := slices.Concat(c.StorageNodes[:3], c.Servers), map[string]float64{}
	var waiting []*cellWatch
	roundCount := int64(0)
	for startTime := time.Now(); time.Since(startTime) < outageDuration; time.Sleep(50 * time.Millisecond) {
		roundCount++
		// The affected user keeps 100 subscriptions waiting, each for at least 5 s.
		key := fmt.Sprint("z", roundCount%lockerCount)
		if waiting = append(waiting, watchCell(t, affected, "cells:get", object{"key": key, "variant": roundCount})); len(waiting) > 100 {
			require.True(t, waiting[0].isStale.Load() && lost.isStale.Load(), "a subscription to the lost region is not stale")
			require.True(t, slices.ContainsFunc(locked, func(watch *cellWatch) bool { return watch.isStale.Load() }), "no lock is in doubt")
			waiting[0].Close()
			waiting = waiting[1:]
		}
		var commit client.Result
		for _, jobKey := range []string{"z-jobs", "jobs"} {
			measureDelay("mutation", mutationBound, func() (err error) {
				commit, err = healthy.Mutate(ctx, "cells:increment", object{"keys": []string{"healthy"}, "readKeys": readKeys, "jobKey": jobKey})
				return err
			})
		}
		measureDelay("push", pushBound, func() error {
			waitUntil(t, "the commit is pushed", func() bool { return own.count.Load() == 2*roundCount })
			return nil
		})
		measureDelay("new subscription", pushBound, func() error {
			watch := watchCell(t, healthy, "cells:get", object{"key": fmt.Sprint("r", roundCount)})
			defer watch.Close()
			return watch.WaitForTimestamp(ctx, commit.Timestamp)
		})
		measureDelay("job", mutationBound, func() error {
			waitUntil(t, "the job has run", func() bool { return jobs.count.Load() == roundCount })
			return nil
		})
		if len(earlyBytes) == 0 && time.Since(startTime) > outageDuration/3 {
			for _, node := range liveNodes {
				earlyBytes[node.Name] = getHeapGoalBytes(t, node)
			}
		}
	}
	t.Logf("%d rounds, with the longest delays %v", roundCount, maxDelays)
	for _, node := range liveNodes { // growth with the outage would triple the heap
		byteCount := getHeapGoalBytes(t, node)
		t.Logf("heap goal of %s: from %.0f to %.0f MiB", node.Name, earlyBytes[node.Name]/(1<<20), byteCount/(1<<20))
		assert.Less(t, byteCount, 1.5*earlyBytes[node.Name], node.Name)
	}

	isStopped.Store(true)
	c.StorageNodes[3].Resume()
	c.StorageNodes[4].Resume()
	lockers.Wait()
	expectedCounts := map[*cellWatch]int64{lost: commitCounts[0], lostJobs: roundCount}
	for index, watch := range locked {
		expectedCounts[watch] = commitCounts[index]
	}
	for watch, expected := range expectedCounts {
		waitUntil(t, "a subscription has recovered", func() bool { return !watch.isStale.Load() && watch.count.Load() == expected })
	}
}
