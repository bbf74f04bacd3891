package membership

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

// The model's unit of work is the steady load of one client for one second.
const (
	// resumeWork is the ratio of the dispatch workload: 130 µs for a first run, against 20 µs a second for a subscription.
	resumeWork = 6.5
	// maxBacklogSeconds bounds the backlog of a client, whose updates coalesce.
	maxBacklogSeconds = 4
)

type modelClient struct {
	firstIndex   int
	failbackTime time.Duration
}

type modelResume struct {
	startTime time.Duration
	work      float64
}

// modelServer divides its capacity evenly between updates and resumes, like a Pool.
type modelServer struct {
	Balancer
	capacity   float64
	clients    []modelClient
	backlog    float64
	resumes    []modelResume
	stallUntil time.Duration
	delay      time.Duration
	// maxResumeRate, unless it is 0, is how many clients its admission lets resume in a second.
	maxResumeRate float64
	// sampleInterval is that of a server which lacks CPU, or 0.
	sampleInterval time.Duration
	plan           Plan
	lease          Lease
	view           *View
}

// modelCluster runs real Balancers on a fluid model of servers.
type modelCluster struct {
	random       *rand.Rand
	servers      []*modelServer
	now          time.Duration
	ignoresMoves bool
	// samplesInStall means that a stall holds back the pushes of a server, but not its Balancer.
	samplesInStall bool
	// queuesMutations means that a backlog holds back new work instead of pushes.
	queuesMutations bool
	// turnDelay, unless it is 0, bounds the delay that resumes show, since callers take turns. Their clients then count as waiting.
	turnDelay time.Duration
	// stallInterval is the mean time between two stalls of a server, of 0.3 to 1 s each, or 0.
	stallInterval        time.Duration
	moveCount, dialCount int
	lateClientSeconds    float64
}

func newModelCluster(seed uint64, serverCount, clientCount int, utilization float64) *modelCluster {
	c := &modelCluster{random: rand.New(rand.NewPCG(seed, 0))}
	for index := range serverCount {
		s := &modelServer{capacity: float64(clientCount) / utilization, view: &View{}}
		for range clientCount {
			s.clients = append(s.clients, modelClient{firstIndex: index})
		}
		c.servers = append(c.servers, s)
	}
	c.run(2 * leaseDuration)
	return c
}

func (c *modelCluster) run(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; {
		c.now += SampleInterval
		for index, s := range c.servers {
			c.doWork(s)
			if (c.now >= s.stallUntil || c.samplesInStall) && c.now%max(s.sampleInterval, SampleInterval) == 0 {
				c.takeSample(index, s)
			}
		}
		for _, s := range c.servers {
			c.moveClients(s)
		}
	}
}

func (c *modelCluster) doWork(s *modelServer) {
	clientCount, available := float64(len(s.clients)), s.capacity*SampleInterval.Seconds()
	if c.stallInterval > 0 && c.random.Int64N(int64(c.stallInterval/SampleInterval)) == 0 {
		s.stallUntil = c.now + 300*time.Millisecond + time.Duration(c.random.Int64N(int64(700*time.Millisecond)))
	}
	if c.now < s.stallUntil {
		available = 0
	}
	s.backlog = min(s.backlog+clientCount*SampleInterval.Seconds(), clientCount*maxBacklogSeconds)
	maxShare := cmp.Or(s.maxResumeRate, math.Inf(1)) * resumeWork * SampleInterval.Seconds()
	for share := min(maxShare, max(available/2, available-s.backlog)); share > 0 && len(s.resumes) > 0; {
		work := min(share, s.resumes[0].work)
		share, available, s.resumes[0].work = share-work, available-work, s.resumes[0].work-work
		if s.resumes[0].work == 0 {
			s.resumes = s.resumes[1:]
		}
	}
	s.backlog = max(0, s.backlog-available)
	s.delay = time.Duration(s.backlog / max(1, clientCount) * float64(time.Second))
	if s.delay >= 2*time.Second {
		c.lateClientSeconds += clientCount * SampleInterval.Seconds()
		return
	}
	for _, resume := range s.resumes {
		if c.now-resume.startTime >= 2*time.Second {
			c.lateClientSeconds += SampleInterval.Seconds()
		}
	}
}

func (c *modelCluster) takeSample(index int, s *modelServer) {
	sample := Sample{Delay: s.delay, ConnectionCount: len(s.clients)}
	if len(s.resumes) > 0 {
		sample.LoadDelay = c.now - s.resumes[0].startTime
	}
	if c.queuesMutations {
		sample.Delay, sample.AdmissionDelay = 0, max(s.delay, sample.LoadDelay)
		sample.LoadDelay = sample.AdmissionDelay
	}
	if c.turnDelay > 0 {
		sample.HasWaitingClients = sample.LoadDelay > 2*time.Second
		sample.LoadDelay = min(sample.LoadDelay, c.turnDelay)
		sample.AdmissionDelay = sample.LoadDelay
	}
	s.plan = s.Plan(c.now, sample, s.view)
	if (c.now+time.Duration(index)*SampleInterval)%renewalInterval != 0 {
		return
	}
	s.lease = s.DescribeServer(c.now)
	s.lease.ConnectionCount = len(s.clients)
	s.lease.Timestamp, s.lease.IsImpaired = kv.Timestamp(c.now.Microseconds()), s.IsImpaired(c.now)
	s.view = &View{Timestamp: s.lease.Timestamp, ReadTime: c.now}
	for _, other := range c.servers {
		if other != s {
			s.view.Leases = append(s.view.Leases, other.lease)
		}
	}
}

func (c *modelCluster) moveClients(s *modelServer) {
	askClient := func(maxDelay time.Duration, isWaiting bool) {
		for _, index := range c.random.Perm(len(c.servers)) {
			if target := c.servers[index]; target != s && c.dial(target, maxDelay) && (maxDelay > 0 || !target.plan.IsAvoided) {
				clientIndex := c.random.IntN(len(s.clients))
				if isWaiting || c.turnDelay > 0 && clientIndex < len(s.resumes) { // its resume ends with it
					s.resumes = s.resumes[:len(s.resumes)-1]
				}
				c.moveClient(s, clientIndex, target)
				s.RecordDeparture(c.now)
				return
			}
		}
	}
	for count := s.plan.WaitingMoveCount; count > 0 && min(len(s.resumes), len(s.clients)) > 0; count-- {
		askClient(0, true)
	}
	for count := s.plan.MoveCount; count > 0 && len(s.clients) > 0 && !c.ignoresMoves; count-- {
		askClient(s.plan.MaxTargetDelay, false)
	}
	s.plan.MoveCount, s.plan.WaitingMoveCount = 0, 0
	for index := len(s.clients) - 1; index >= 0 && c.now%time.Second == 0; index-- {
		if first := c.servers[s.clients[index].firstIndex]; first != s && c.now >= s.clients[index].failbackTime {
			if s.clients[index].failbackTime = c.drawFailbackTime(); c.dial(first, 0) && !first.plan.IsAvoided {
				c.moveClient(s, index, first)
			}
		}
	}
}

func (c *modelCluster) dial(target *modelServer, maxDelay time.Duration) bool {
	c.dialCount++
	return c.now >= target.stallUntil && target.plan.GetReportedDelay() <= maxDelay
}

func (c *modelCluster) drawFailbackTime() time.Duration {
	return c.now + 10*time.Second + time.Duration(c.random.Int64N(int64(time.Minute)))
}

func (c *modelCluster) moveClient(source *modelServer, index int, target *modelServer) {
	last := len(source.clients) - 1
	target.clients = append(target.clients, modelClient{source.clients[index].firstIndex, c.drawFailbackTime()})
	target.resumes = append(target.resumes, modelResume{c.now, resumeWork})
	source.backlog -= source.backlog / float64(len(source.clients))
	source.clients[index] = source.clients[last]
	source.clients = source.clients[:last]
	c.moveCount++
}

// measureStalls runs 12 servers for two minutes, in which each stalls about six times.
func measureStalls(seed uint64, clientCount int, utilization float64, samplesInStall, ignoresMoves bool) (movesPerClient, lateSecondsPerClient float64) {
	const serverCount = 12
	c := newModelCluster(seed, serverCount, clientCount, 0.5)
	for _, s := range c.servers {
		s.capacity = float64(clientCount) / utilization
	}
	c.stallInterval, c.samplesInStall, c.ignoresMoves = 20*time.Second, samplesInStall, ignoresMoves
	c.run(2 * time.Minute)
	return float64(c.moveCount) / float64(serverCount*clientCount), c.lateClientSeconds / float64(serverCount*clientCount)
}

func TestMovesDoNotAmplifyALoadThatAllServersShare(t *testing.T) {
	for _, test := range []struct {
		utilization, maxMovesPerClient, maxExtraLateSeconds float64
		samplesInStall                                      bool
	}{
		{0.6, 0.05, 0, false}, {0.9, 0.5, 5, false}, {1.1, 0.05, 1, false},
		// Such a stall cannot be told from a failure until it ends.
		{0.6, 1, 0, true}, {0.8, 1, 10, true}, {1.1, 0.05, 1, true},
	} {
		for seed, clientCount := range []int{100, 100, 500} {
			name := fmt.Sprintf("%+v with %d clients, seed %d", test, clientCount, seed)
			movesPerClient, lateSeconds := measureStalls(uint64(seed), clientCount, test.utilization, test.samplesInStall, false)
			_, controlLateSeconds := measureStalls(uint64(seed), clientCount, test.utilization, test.samplesInStall, true)
			require.LessOrEqual(t, movesPerClient, test.maxMovesPerClient, name)
			require.LessOrEqual(t, lateSeconds, controlLateSeconds+test.maxExtraLateSeconds, name)
		}
	}
}

// throttleServer leaves the first server a quarter of the capacity that it uses, and returns the highest delays of the next 30 s.
func (c *modelCluster) throttleServer() (slowDelay, otherDelay time.Duration) {
	c.servers[0].capacity = float64(len(c.servers[0].clients)) / 4
	for range 30 * time.Second / SampleInterval {
		c.run(SampleInterval)
		slowDelay = max(slowDelay, c.servers[0].delay)
		for _, s := range c.servers[1:] {
			otherDelay = max(otherDelay, s.delay)
		}
	}
	return slowDelay, otherDelay
}

func TestClientsLeaveASlowServerOnceIfTheOthersHaveCapacity(t *testing.T) {
	const clientCount = 2000
	for serverCount, utilization := range map[int]float64{2: 0.2, 4: 0.5, 12: 0.9} {
		c := newModelCluster(1, serverCount, clientCount, utilization)
		slowDelay, otherDelay := c.throttleServer()
		require.Less(t, max(slowDelay, otherDelay), 1500*time.Millisecond, "%d servers", serverCount)
		require.Less(t, c.moveCount, clientCount, "%d servers", serverCount)
	}
}

func TestSlowServerDoesNotOverloadServersWithoutCapacity(t *testing.T) {
	_, otherDelay := newModelCluster(1, 4, 2000, 0.9).throttleServer()
	require.Less(t, otherDelay, time.Second)
}

func TestServerWhoseMutationsWaitShedsOnlyItsExcess(t *testing.T) {
	const serverCount, clientCount = 12, 100
	for _, test := range []struct {
		utilization                       float64
		slowCount                         int
		maxMovesPerClient, maxLateSeconds float64
	}{{0.6, 0, 0.05, 0}, {0.6, 1, 0.2, 0}, {0.6, 4, 0.7, 1}, {0.9, 1, 0.7, 1}, {1.1, 1, 0.01, 110}} {
		c := newModelCluster(1, serverCount, clientCount, 0.5)
		for index, s := range c.servers {
			s.capacity = clientCount / test.utilization
			if index < test.slowCount { // without moves, its clients are late for 114 s
				s.capacity = 0.7 * clientCount
			}
		}
		c.queuesMutations, c.stallInterval = true, 20*time.Second
		c.run(2 * time.Minute)
		require.LessOrEqual(t, float64(c.moveCount)/(serverCount*clientCount), test.maxMovesPerClient, "%+v", test)
		require.LessOrEqual(t, c.lateClientSeconds/(serverCount*clientCount), test.maxLateSeconds, "%+v", test)
	}
}

func TestStarvedServerIsLateForLessThanTwoSecondsIfTheOthersHaveCapacity(t *testing.T) {
	for _, sampleInterval := range []time.Duration{2 * SampleInterval, 5 * SampleInterval, 10 * SampleInterval} {
		c := newModelCluster(1, 4, 2000, 0.5)
		c.servers[0].sampleInterval = sampleInterval
		slowDelay, otherDelay := c.throttleServer()
		require.Less(t, slowDelay, 2*time.Second, "sampleInterval is %v", sampleInterval)
		require.Less(t, otherDelay, time.Second, "sampleInterval is %v", sampleInterval)
	}
}

func TestOverloadedServersFillAZoneThatHasReturnedBeforeAnyFailback(t *testing.T) {
	const serverCount, zoneSize, clientCount = 12, 4, 100
	c := newModelCluster(1, serverCount, clientCount, 0.65)
	c.queuesMutations = true
	for index, s := range c.servers[:zoneSize] {
		for movedCount := range clientCount {
			c.moveClient(s, 0, c.servers[zoneSize+(index*clientCount+movedCount)%(serverCount-zoneSize)])
		}
	}
	c.run(9 * time.Second)
	for _, s := range c.servers[zoneSize:] {
		require.Less(t, float64(len(s.clients)), 0.9*s.capacity, "each had 0.975 of its capacity")
	}
}
