package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingClientsAreAskedToMoveOnlyIfMostServersHaveRoom(t *testing.T) {
	const clientCount, duration = 80, 5 * time.Second
	for name, test := range map[string]struct {
		peers         []Lease
		expectedCount int
	}{
		"idle peers":        {[]Lease{{}, {}, {HasWaitingClients: true}}, 70},
		"a common wait":     {[]Lease{{}, {HasWaitingClients: true}, {HasWaitingClients: true}}, 0},
		"a common overload": {[]Lease{{}, {WasOverloaded: true}, {WasLate: true}}, 0},
		"an impaired peer":  {[]Lease{{IsImpaired: true}}, 0},
		"no peer":           {nil, 0},
	} {
		b, askedCount := new(Balancer), 0
		for now := SampleInterval; now <= duration; now += SampleInterval {
			plan := b.Plan(now, Sample{HasWaitingClients: true, ConnectionCount: clientCount}, &View{Leases: test.peers, ReadTime: now})
			require.Zero(t, plan.MoveCount, name)
			askedCount += plan.WaitingMoveCount
		}
		require.Equal(t, test.expectedCount, askedCount, name)
		require.True(t, b.DescribeServer(duration).HasWaitingClients, name)
		require.False(t, b.DescribeServer(duration+leaseDuration).HasWaitingClients, name)
	}
}

func TestRefusedMovesOfWaitingClientsCostOneRaceInEachSample(t *testing.T) {
	b := new(Balancer)
	for now := SampleInterval; now <= time.Minute; now += SampleInterval {
		require.LessOrEqual(t, b.Plan(now, Sample{HasWaitingClients: true, ConnectionCount: 30_000}, &View{Leases: []Lease{{}}, ReadTime: now}).WaitingMoveCount, 1)
	}
}

// An empty server whose first runs are slow gets half of the clients of a failed one. Its pushes are timely.
func TestClientsOfAFailedServerLeaveASlowServerThatLookedHealthy(t *testing.T) {
	const clientCount = 130
	for _, utilization := range []float64{0.5, 0.9} {
		for _, maxResumeRate := range []float64{0.25, 1.2} {
			c := newModelCluster(1, 12, clientCount, utilization)
			slow, failed := c.servers[0], c.servers[11]
			c.turnDelay, c.servers, slow.clients, slow.maxResumeRate = time.Second, c.servers[:11], nil, maxResumeRate
			for index := range clientCount {
				targetIndex := index % 2 * (1 + index/2%10)
				failed.clients[0].firstIndex = targetIndex // no failback
				c.moveClient(failed, 0, c.servers[targetIndex])
			}
			c.run(12 * time.Second)
			for _, s := range c.servers {
				require.Empty(t, s.resumes, "utilization is %v, and maxResumeRate %v", utilization, maxResumeRate)
			}
			require.Less(t, c.dialCount, 5*clientCount)
		}
	}
}
