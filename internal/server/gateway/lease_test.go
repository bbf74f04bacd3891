package gateway

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/scheduler"
)

// heldHandle is a schedulerHandle that is complete through heldTime at most.
type heldHandle struct {
	heldTime     time.Duration
	advanceCount int
}

func (h *heldHandle) Advance() { h.advanceCount++ }
func (*heldHandle) Close()     {}
func (*heldHandle) Detach()    {}

func (h *heldHandle) GetCompleteTime(progress *scheduler.Progress) time.Duration {
	return min(h.heldTime, progress.Time)
}

func TestStalledSubscriptionDoesNotEndTheLeaseOfOthers(t *testing.T) {
	const stallTime, recoveryTime, serverLag, period = 5 * time.Second, 10 * time.Second, 200 * time.Millisecond, 10 * time.Millisecond
	for _, delay := range []time.Duration{0, 400 * time.Millisecond, time.Second} {
		l := lease{maxStaleness: protocol.DefaultMaxStaleness, delay: delay, completeTime: time.Second}
		stalled, subscriptions := &heldHandle{heldTime: stallTime}, map[uint64]*subscription{}
		for id, handle := range map[uint64]*heldHandle{1: stalled, 2: {heldTime: time.Hour}} {
			subscriptions[id] = &subscription{id: id, leaseState: leaseState{isLeased: true}, binding: &binding{handle: handle, hasResult: true}}
		}
		var staleIDs []uint64
		for now := time.Second; now < 15*time.Second; now += period {
			require.Less(t, now+delay, l.completeTime+l.maxStaleness, "a renewal that is sent now would be late")
			if now == recoveryTime {
				require.Zero(t, stalled.advanceCount)
				stalled.heldTime = time.Hour
			}
			if now >= l.getHeartbeatTime(l.renewalTime, defaultTimeouts.Heartbeat) {
				l.renew(now, &scheduler.Progress{Time: now - serverLag}, subscriptions, func(line protocol.Response) {
					if line.Type == protocol.TypeStale {
						staleIDs = append(staleIDs, line.ID)
					}
				})
			}
			require.True(t, staleIDs != nil || l.completeTime <= stallTime)
		}
		require.Equal(t, []uint64{1}, staleIDs)
		require.Equal(t, 1, stalled.advanceCount, "only a label ends the stale state")
	}
}

func TestHeartbeatsComeSoonerOnlyWhileThatCanHoldTheLease(t *testing.T) {
	const now = time.Minute
	for delay, expectedInterval := range map[time.Duration]time.Duration{
		0: defaultTimeouts.Heartbeat, 1200 * time.Millisecond: 700 * time.Millisecond, 1600 * time.Millisecond: defaultTimeouts.Heartbeat,
	} {
		l := lease{maxStaleness: protocol.DefaultMaxStaleness, delay: delay, renewalTime: now, completeTime: now}
		require.Equal(t, now+expectedInterval, l.getHeartbeatTime(now, defaultTimeouts.Heartbeat), "delay is %v", delay)
	}
}

func TestLeaseDoesNotPassAnUnsentChange(t *testing.T) {
	s := &subscription{
		slot:       slot{latest: &encodedValue{}, latestLabel: 2, sent: &encodedValue{}, sentLabel: 1},
		leaseState: leaseState{isLeased: true, completeTime: time.Second}, binding: &binding{handle: &heldHandle{heldTime: time.Hour}, hasResult: true},
	}
	l := lease{maxStaleness: protocol.DefaultMaxStaleness}
	l.renew(2*time.Second, &scheduler.Progress{Time: 2 * time.Second}, map[uint64]*subscription{1: s}, func(protocol.Response) {})
	require.Equal(t, time.Second, l.completeTime)
}

func TestRenewalCountsEarlierExtensions(t *testing.T) {
	s := &subscription{leaseState: leaseState{isLeased: true}, binding: &binding{handle: &heldHandle{heldTime: time.Hour}, hasResult: true}}
	l, subscriptions := lease{maxStaleness: protocol.DefaultMaxStaleness}, map[uint64]*subscription{1: s}
	refuseNotice := func(line protocol.Response) { require.Equal(t, protocol.TypeHeartbeat, line.Type) }
	l.renew(time.Second, &scheduler.Progress{Time: time.Second}, subscriptions, refuseNotice)
	require.True(t, l.isUniform)
	l.extend(time.Minute, time.Minute)
	s.binding.hasResult = false // as after a change of identity
	l.renew(time.Minute+time.Second, &scheduler.Progress{Time: time.Minute + time.Second}, subscriptions, refuseNotice)
	require.Equal(t, time.Minute, l.completeTime)
	require.False(t, l.isUniform)
}

func TestClientRecoversFromAStalledSpanAndAPausedFeed(t *testing.T) {
	t.Parallel()
	s := startServer(t, newStore())
	connection := newClient(t, client.Options{URLs: []string{s.url}, MaxStaleness: protocol.MinMaxStaleness})
	stalled, other := subscribe(t, connection, "keys:get", "a"), subscribe(t, connection, "keys:get", "c")
	areBothCurrent := func() bool { return !stalled.IsStale() && !other.IsStale() }
	waitUntil(t, areBothCurrent)
	resume := s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})
	time.Sleep(protocol.MinMaxStaleness)
	require.True(t, stalled.IsStale())
	waitUntil(t, func() bool { return !other.IsStale() })
	resume()
	waitUntil(t, areBothCurrent)
	s.store.PauseFeed()
	s.write("c", "1")
	time.Sleep(protocol.MinMaxStaleness)
	require.True(t, other.IsStale())
	s.store.ResumeFeed()
	waitUntil(t, areBothCurrent)
}

func TestHeartbeatsHaveTimesOnlyOnRequest(t *testing.T) {
	s := startServer(t, newStore())
	for query, expected := range map[string]string{"": `"id":7}`, "?maxStalenessMs=60000": `"id":7,"timeMs":`} {
		socket := s.dialPath(protocol.SyncPath + query)
		socket.send(`{"type":"ping","id":7}`)
		var message []byte
		for !strings.Contains(string(message), `"id":7`) {
			var err error
			message, err = wsutil.ReadServerText(socket.reader)
			require.NoError(t, err)
		}
		require.Contains(t, string(message), expected)
	}
}

func TestEventStreamRenewsALease(t *testing.T) {
	s := startServer(t, newStore())
	response, err := http.DefaultClient.Do(s.newRequest(http.MethodGet, eventsPath+"?function=keys:get&maxStalenessMs=1000", ""))
	require.NoError(t, err)
	defer response.Body.Close()
	scanner := bufio.NewScanner(response.Body)
	for renewalCount := 0; renewalCount < 2; {
		require.True(t, scanner.Scan())
		if scanner.Text() == "event: heartbeat" && scanner.Scan() {
			require.Regexp(t, `^data: {"timeMs":\d+,"lagMs":\d+}$`, scanner.Text())
			renewalCount++
		}
	}
	for _, text := range []string{"", "999", "2e3", "3600001"} {
		reply := s.sendHTTP(http.MethodGet, eventsPath+"?function=keys:get&maxStalenessMs="+text, "")
		require.Contains(t, reply.Error.Message, "maxStalenessMs must be an integer from 1000 to 3600000")
	}
}
