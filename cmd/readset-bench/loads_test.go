package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/actionload"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/neighbor"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

func TestNeighborsGetRightReplies(t *testing.T) {
	for _, language := range []string{"go", "typescript"} {
		t.Run(language, func(t *testing.T) {
			c := startTestCluster(t, language == "typescript")
			cluster := neighbor.Cluster{URLs: c.ListServerURLs(), Credentials: c.Credentials, Language: language}
			for _, load := range []neighbor.Load{neighbor.IncrementRow, neighbor.RaceForRows, neighbor.InsertRows} {
				finish, err := load(c.ctx, cluster, 100, 300*time.Millisecond)
				require.NoError(t, err)
				result, err := finish()
				require.NoError(t, err)
				assert.Greater(t, result.Answer.Count, result.Answer.InfiniteCount)
			}
			// The other neighbors run until their timeout.
			callCounts := map[string]int{"large-commit": 3, "queue-head": 10, "slow-mutations": 2}
			for _, n := range neighbor.All {
				if n.Size = 2; callCounts[n.Name] > 0 {
					session, err := n.Prepare(c.ctx, cluster)
					require.NoError(t, err, n.Name)
					outcome, err := session.Disturb(c.ctx, time.Minute)
					require.NoError(t, err, n.Name)
					assert.Equal(t, callCounts[n.Name], outcome.CompletedCount, n.Name)
				}
			}
		})
	}
}

type ignoringListener struct{}

func (ignoringListener) HandleSocketLoss(bool)         {}
func (ignoringListener) HandleProtocolViolation(error) {}
func (ignoringListener) ShouldGiveUp() bool            { return false }

func TestUnknownOutcomesAreResolvedByRequestID(t *testing.T) {
	c := startTestCluster(t, false)
	system, err := c.Credentials.Open(c.ListServerURLs()[:1], &target.Counters{})
	require.NoError(t, err)
	defer system.Close()
	identity := workload.Identity{Subject: "driver"}
	socket, err := system.Connect(identity, "", ignoringListener{})
	require.NoError(t, err)
	defer socket.Close()
	httpMutator, err := system.NewHTTPMutator(identity, ignoringListener{})
	require.NoError(t, err)

	for index, mutator := range []target.Mutator{socket, httpMutator} {
		row, answers := itemapp.Range{Group: fmt.Sprint(index), Count: 1}, make(chan target.Answer, 1)
		mutate := func(ctx context.Context, function string) target.Answer {
			mutator.Mutate(ctx, function, row, func(answer target.Answer) { answers <- answer })
			return <-answers
		}
		require.Equal(t, history.Returned, mutate(c.ctx, "go:insert").Outcome)

		// The paused server finds the request in its socket when it resumes.
		server := c.ListServers()[0]
		server.Pause()
		ctx, cancel := context.WithCancel(c.ctx)
		time.AfterFunc(500*time.Millisecond, cancel)
		abandoned := mutate(ctx, "go:increment")
		server.Resume()
		require.Equal(t, history.Unknown, abandoned.Outcome)
		assert.Equal(t, history.Abandoned, mutate(ctx, "go:increment").Outcome, "a mutation that was never sent")

		resolved := mutator.Resolve(c.ctx, "go:increment", row, abandoned.RequestID)
		assert.Equal(t, "2", resolved.Reply)
		assert.Equal(t, resolved, mutator.Resolve(c.ctx, "go:increment", row, abandoned.RequestID))
		assert.Equal(t, "3", mutate(c.ctx, "go:increment").Reply)
	}
}

func TestScheduledActionsSurviveKillsAndPauses(t *testing.T) {
	t.Parallel()
	for _, language := range []string{"go", "typescript"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, language == "typescript")
			cluster := neighbor.Cluster{URLs: c.ListServerURLs(), Credentials: c.Credentials, Language: language}
			delivery, err := actionload.RunThroughFaults(c.ctx, cluster, c.ListServers(), 100, time.Second)
			require.NoError(t, err)
			require.Empty(t, delivery.Violations)
			require.Positive(t, delivery.RepeatedCount)
		})
	}
}
