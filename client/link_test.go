package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

const (
	linkSubscriptionCount = 6
	linkSampleInterval    = 100 * time.Millisecond
	// busyPushInterval is that of a client of the dispatch workload.
	busyPushInterval = time.Second / 3
)

// linkScenario is a fault of a sharedLink, or of some of the 12 servers behind it.
type linkScenario struct {
	clientCount  int
	hasSingleURL bool
	pushInterval time.Duration
	utilization  float64       // of the link, by pushes and their ACKs
	queueTime    time.Duration // in which the link sends a full queue
	// injectFault returns the duration of a fault of the link, or 0 for one of servers.
	injectFault func(link *sharedLink, urls []string) time.Duration
}

// linkOutcome has averages for each client, from the start of the fault. Failbacks count as dials, but not as reconnects.
type linkOutcome struct {
	recoveryTime                        time.Duration // from the end of the fault until at most 1% of the results are stale
	lastReconnectTime                   time.Duration // from the start of the fault
	dialCount, synCount, reconnectCount float64
}

func (s linkScenario) run(t *testing.T, observationTime time.Duration) (outcome linkOutcome) {
	synctest.Test(t, func(t *testing.T) {
		urls, link := listZoneURLs(t), &sharedLink{pushInterval: s.pushInterval, linearSYNCount: 4}
		link.packetTime = time.Duration(float64(s.pushInterval) * s.utilization / float64(2*s.clientCount))
		link.maxQueued = int(s.queueTime / link.packetTime)
		var reconnectCount int
		var faultStartTime time.Time
		options, backendURLs := Options{URLs: urls}, []string(nil)
		if s.hasSingleURL {
			options.URLs, backendURLs = []string{"http://proxy:1"}, urls
		}
		options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			return link.dial(ctx, "http://"+address, backendURLs)
		}
		options.OnConnectionChange = func(_ string, err error) {
			if err != nil && !errors.Is(err, ErrFailback) {
				link.mutex.Lock()
				defer link.mutex.Unlock()
				reconnectCount, outcome.lastReconnectTime = reconnectCount+1, time.Since(faultStartTime)
			}
		}
		var subscriptions []*Subscription
		defer time.Sleep(time.Hour) // for the sockets to end
		for index := range s.clientCount {
			options.AffinityKey = strconv.Itoa(index)
			client, err := New(options)
			require.NoError(t, err)
			defer client.Close()
			for range linkSubscriptionCount {
				subscription, err := client.Subscribe("m:q", nil, func(Update) {})
				require.NoError(t, err)
				subscriptions = append(subscriptions, subscription)
			}
			time.Sleep(20 * defaultHeartbeatInterval / time.Duration(s.clientCount))
		}
		time.Sleep(time.Second)
		require.Zero(t, countStale(subscriptions))

		link.mutex.Lock()
		link.dialCount, link.synCount, reconnectCount, faultStartTime = 0, 0, 0, time.Now()
		faultTime := s.injectFault(link, urls)
		link.mutex.Unlock()
		time.Sleep(faultTime)
		for elapsed := linkSampleInterval; elapsed <= observationTime; elapsed += linkSampleInterval {
			if time.Sleep(linkSampleInterval); countStale(subscriptions) > len(subscriptions)/100 {
				outcome.recoveryTime = elapsed + linkSampleInterval
			}
		}
		link.mutex.Lock()
		defer link.mutex.Unlock()
		clientCount := float64(s.clientCount)
		outcome.dialCount, outcome.synCount = float64(link.dialCount)/clientCount, float64(link.synCount)/clientCount
		outcome.reconnectCount = float64(reconnectCount) / clientCount
	})
	t.Logf("recoveryTime %v, lastReconnectTime %v, dialCount %.2f, synCount %.2f, reconnectCount %.2f",
		outcome.recoveryTime, outcome.lastReconnectTime.Round(time.Millisecond), outcome.dialCount, outcome.synCount, outcome.reconnectCount)
	return outcome
}

func countStale(subscriptions []*Subscription) (count int) {
	for _, subscription := range subscriptions {
		if subscription.IsStale() {
			count++
		}
	}
	return count
}

func stallLink(duration time.Duration) func(*sharedLink, []string) time.Duration {
	return func(link *sharedLink, _ []string) time.Duration {
		link.idleTime = time.Now().Add(duration)
		return duration
	}
}

// The link has room for twice its steady load. Idle clients leave the least room for each dial.
func TestStallOfASharedLinkCausesNoStorm(t *testing.T) {
	for _, test := range []struct {
		clientCount                                         int
		hasSingleURL                                        bool
		pushInterval, queueTime, stallTime, maxRecoveryTime time.Duration
	}{
		{2000, false, defaultHeartbeatInterval, time.Second, 2 * time.Second, 20 * time.Second},
		{200, true, defaultHeartbeatInterval, time.Second, time.Second, 20 * time.Second},
		{200, false, defaultHeartbeatInterval, 200 * time.Millisecond, 2 * time.Second, 20 * time.Second},
		{200, false, defaultHeartbeatInterval, 4 * time.Second, 2 * time.Second, 45 * time.Second},
		{200, false, busyPushInterval, time.Second, 2 * time.Second, 10 * time.Second},
		{200, true, busyPushInterval, time.Second, 5 * time.Second, 10 * time.Second},
		{200, false, busyPushInterval, 4 * time.Second, 5 * time.Second, 10 * time.Second},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			scenario := linkScenario{test.clientCount, test.hasSingleURL, test.pushInterval, 0.5, test.queueTime, stallLink(test.stallTime)}
			outcome := scenario.run(t, test.maxRecoveryTime+dialTimeout)
			require.LessOrEqual(t, outcome.recoveryTime, test.maxRecoveryTime)
			require.LessOrEqual(t, outcome.dialCount, 10.0)
		})
	}
}

// stallNearlyFullLink raises the utilization to 0.85 with the stall. The handshakes before it need more room.
func stallNearlyFullLink(t *testing.T, stallTime, observationTime time.Duration) linkOutcome {
	return linkScenario{300, false, busyPushInterval, 0.4, time.Second, func(link *sharedLink, urls []string) time.Duration {
		link.packetTime = link.packetTime * 85 / 40
		return stallLink(stallTime)(link, urls)
	}}.run(t, observationTime)
}

// The queue takes 4 s to drain, and pings that report its delay would keep it full.
func TestShortStallOfANearlyFullLinkCostsNoDial(t *testing.T) {
	outcome := stallNearlyFullLink(t, 600*time.Millisecond, dialTimeout)
	require.Zero(t, outcome.dialCount)
	require.Zero(t, outcome.recoveryTime)
}

// Without dials, pings and advance lines, the queue would drain in 7 s.
func TestKnownIssueNearlyFullLinkStaysCongestedAfterALongStall(t *testing.T) {
	const maxRecoveryTime = 15 * time.Second
	var violation error
	if outcome := stallNearlyFullLink(t, 2*time.Second, 2*maxRecoveryTime); outcome.recoveryTime > maxRecoveryTime {
		violation = fmt.Errorf("results are stale for %v after the stall", outcome.recoveryTime)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestClientsOfASharedLinkLeaveSilentServersInTime(t *testing.T) {
	for name, test := range map[string]struct {
		hasSingleURL           bool
		pausedCount, lostCount int
		deadline               time.Duration
		maxDialCount           float64 // for each client that leaves
	}{
		"paused server":                {false, 1, 0, 1250 * time.Millisecond, 1},
		"paused server behind one URL": {true, 1, 0, 1500 * time.Millisecond, 1.5},
		"lost server":                  {false, 0, 1, 1250 * time.Millisecond, 1},
		"lost zone":                    {false, 0, zoneSize, 1750 * time.Millisecond, 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			outcome := linkScenario{600, test.hasSingleURL, defaultHeartbeatInterval, 0.05, time.Second, func(link *sharedLink, urls []string) time.Duration {
				link.pausedURLs, link.lostURLs = urls[:test.pausedCount], urls[:test.lostCount]
				return 0
			}}.run(t, 5*time.Second)
			require.Less(t, outcome.recoveryTime, 2*time.Second)
			require.LessOrEqual(t, outcome.lastReconnectTime, test.deadline)
			require.LessOrEqual(t, outcome.dialCount, test.maxDialCount*outcome.reconnectCount)
		})
	}
}

func TestClientsAreCurrentSoonAfterALongLossOfAllPackets(t *testing.T) {
	for _, linearSYNCount := range []int{0, 4} {
		for outageTime := 85 * time.Second; outageTime < 95*time.Second; outageTime += 1100 * time.Millisecond {
			outcome := linkScenario{10, false, defaultHeartbeatInterval, 0.005, time.Second, func(link *sharedLink, _ []string) time.Duration {
				link.dropEndTime, link.linearSYNCount = time.Now().Add(outageTime), linearSYNCount
				return outageTime
			}}.run(t, dialTimeout)
			require.LessOrEqual(t, outcome.recoveryTime, 2200*time.Millisecond, "outageTime is %v, and linearSYNCount %d", outageTime, linearSYNCount)
		}
	}
}

// measureWaitAfterOutage returns how long after an outage a subscription from its start gets the first result.
func measureWaitAfterOutage(t *testing.T, outageTime time.Duration) (wait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		link := &sharedLink{packetTime: time.Millisecond, maxQueued: 100, pushInterval: defaultHeartbeatInterval, linearSYNCount: 4}
		client, err := New(Options{URLs: testURLs, AffinityKey: testKey, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return link.dial(ctx, "http://"+address, nil)
		}})
		require.NoError(t, err)
		defer time.Sleep(time.Hour) // for the sockets to end
		defer client.Close()
		time.Sleep(5*time.Second + outageTime*7%defaultHeartbeatInterval)
		link.mutex.Lock()
		link.dropEndTime = time.Now().Add(outageTime)
		link.mutex.Unlock()
		subscription, err := client.Subscribe("m:q", nil, func(Update) {})
		require.NoError(t, err)
		require.NoError(t, subscription.WaitForTimestamp(t.Context(), 1))
		wait = time.Since(link.dropEndTime)
	})
	return wait
}

func TestCallsDoNotWaitForTheTCPBackoffAfterAnOutage(t *testing.T) {
	for outageTime := time.Second; outageTime < 16*time.Second; outageTime += 50 * time.Millisecond {
		require.LessOrEqual(t, measureWaitAfterOutage(t, outageTime), 1500*time.Millisecond, "outageTime is %v", outageTime)
	}
}
