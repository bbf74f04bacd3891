package client

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// updateLog records the updates of a subscription.
type updateLog struct {
	*Subscription
	mutex   sync.Mutex
	updates []Update
}

func (l *updateLog) listKinds() (kinds []UpdateKind) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, update := range l.updates {
		kinds = append(kinds, update.Kind)
	}
	return kinds
}

func (l *updateLog) getLast() Update {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.updates[len(l.updates)-1]
}

func (m *mockCluster) subscribeWithCallbackTime(getCallbackTime func(UpdateKind) time.Duration) *updateLog {
	log := new(updateLog)
	var err error
	log.Subscription, err = m.client.Subscribe("m:q", nil, func(update Update) {
		log.mutex.Lock()
		log.updates = append(log.updates, update)
		log.mutex.Unlock()
		time.Sleep(getCallbackTime(update.Kind))
	})
	require.NoError(m.t, err)
	return log
}

// sendResult sends the current time as a label and a value, and returns the value.
func (m *mockCluster) sendResult(id uint64) string {
	label := uint64(time.Now().UnixMilli())
	m.send(protocol.Response{Type: protocol.TypeResult, ID: id, Timestamp: label, Value: strconv.AppendUint(nil, label, 10)})
	return strconv.FormatUint(label, 10)
}

func delayKind(slowKind UpdateKind, duration time.Duration) func(UpdateKind) time.Duration {
	return func(kind UpdateKind) time.Duration { return map[UpdateKind]time.Duration{slowKind: duration}[kind] }
}

func (m *mockCluster) subscribeMany(count int, getCallbackTime func(UpdateKind) time.Duration) (logs []*updateLog) {
	for range count {
		logs = append(logs, m.subscribeWithCallbackTime(getCallbackTime))
		m.sendResult(logs[len(logs)-1].id)
	}
	return logs
}

func TestSlowCallbackSkipsToTheNewestValue(t *testing.T) {
	for _, callbackTime := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second} {
		for _, valueCount := range []int{150, 500} {
			runWithLease(t, func(m *mockCluster, _ *mockServer) {
				log, newest := m.subscribeWithCallbackTime(delayKind(Changed, callbackTime)), ""
				for range valueCount {
					newest = m.sendResult(log.id)
				}
				m.advanceTime(callbackTime + 300*time.Millisecond)
				require.Equal(m.t, newest, string(log.getLast().Value))
				require.False(m.t, log.IsStale())
			})
		}
	}
}

func TestIsStaleDoesNotWaitForSlowStaleCallbacks(t *testing.T) {
	runWithLease(t, func(m *mockCluster, server *mockServer) {
		logs := m.subscribeMany(10, delayKind(Stale, time.Second))
		server.delay = time.Minute
		m.advanceTime(protocol.DefaultMaxStaleness)
		for _, log := range logs {
			require.True(m.t, log.IsStale())
		}
		m.advanceTime(10 * time.Second)
		for _, log := range logs {
			require.Equal(m.t, []UpdateKind{Changed, Stale}, log.listKinds())
		}
	})
}

func TestOnlyUpdatesBehindASlowCallbackAreStale(t *testing.T) {
	runWithLease(t, func(m *mockCluster, _ *mockServer) {
		logs := m.subscribeMany(3, delayKind(Changed, 0))
		m.subscribeMany(1, delayKind(Changed, 5*time.Second))
		m.sendResult(logs[0].id)
		m.sendResult(logs[1].id)
		m.advanceTime(protocol.DefaultMaxStaleness)
		require.Equal(m.t, []bool{true, true, false}, []bool{logs[0].IsStale(), logs[1].IsStale(), logs[2].IsStale()})
		m.advanceTime(4 * time.Second)
		require.Equal(m.t, []UpdateKind{Changed, Stale, Changed}, logs[1].listKinds())
		require.Equal(m.t, []UpdateKind{Changed}, logs[2].listKinds())
		require.False(m.t, logs[1].IsStale())
	})
}

func TestUpdateThatWaitsBeyondTheLeaseFollowsAStaleUpdate(t *testing.T) {
	runWithLease(t, func(m *mockCluster, _ *mockServer) {
		log := m.subscribeMany(1, delayKind(Changed, 0))[0]
		m.subscribeMany(1, delayKind(Changed, 5*time.Second))
		first := log.GetLastUpdate()
		require.Equal(m.t, Changed, first.Kind)
		m.sendResult(log.id)
		m.advanceTime(protocol.DefaultMaxStaleness)
		require.Equal(m.t, Update{Kind: Stale, Timestamp: first.Timestamp, Value: first.Value}, log.GetLastUpdate())
		m.advanceTime(4 * time.Second)
		require.Equal(m.t, []UpdateKind{Changed, Stale, Changed}, log.listKinds())
		require.Equal(m.t, log.getLast(), log.GetLastUpdate())
	})
}

func TestRecoveryWithSlowCallbacksEnds(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 550 * time.Millisecond, time.Second} {
		for subscriptionCount, callbackTime := range map[int]time.Duration{2: 3 * time.Second, 10: time.Second, 100: 30 * time.Millisecond} {
			for _, slowKind := range []UpdateKind{Stale, Unchanged} {
				runWithLease(t, func(m *mockCluster, server *mockServer) {
					logs := m.subscribeMany(subscriptionCount, delayKind(slowKind, callbackTime))
					serveWithWrites := func(duration time.Duration) {
						for endTime := time.Now().Add(duration); time.Now().Before(endTime); m.advanceTime(200 * time.Millisecond) {
							requests := server.requests
							server.requests = nil
							for _, request := range requests {
								m.send(protocol.Response{Type: protocol.TypeUnchanged, ID: request.ID, Timestamp: uint64(time.Now().UnixMilli())})
							}
							m.sendResult(logs[0].id)
						}
					}
					m.roundTrip, server.lag, server.requests = roundTrip, time.Minute, nil
					serveWithWrites(3 * time.Second)
					server.lag = 0
					serveWithWrites(30 * time.Second)
					kindCount := len(logs[0].listKinds())
					serveWithWrites(10 * time.Second)
					require.NotContains(m.t, logs[0].listKinds()[kindCount:], Stale)
					for _, log := range logs {
						require.False(m.t, log.IsStale())
						require.NotEqual(m.t, Stale, log.getLast().Kind)
					}
					require.Contains(m.t, logs[0].listKinds(), Stale)
					require.Empty(m.t, m.disconnects)
				})
			}
		}
	}
}

func TestRecoveryBesideBusyCallbacksStartsNoOtherStaleState(t *testing.T) {
	t.Parallel()
	const subscriptionCount, tick = 500, 10 * time.Millisecond
	for _, changingCount := range []int{10, subscriptionCount} {
		for _, callbackTime := range []time.Duration{tick * 6 / 10, tick * 8 / 10} {
			runWithLease(t, func(m *mockCluster, server *mockServer) {
				var stallTime, staleCount atomic.Int64
				var logs []*updateLog
				for range subscriptionCount {
					logs = append(logs, m.subscribeMany(1, func(kind UpdateKind) time.Duration {
						if kind == Stale {
							staleCount.Add(1)
						}
						return callbackTime + time.Duration(stallTime.Swap(0))
					})...)
					m.advanceTime(tick)
				}
				// One result changes in each tick, so the callbacks are busy for 60 or 80% of the time.
				countStaleUpdates := func(duration time.Duration) int64 {
					for index := range int(duration / tick) {
						changed, requests := logs[index%changingCount].id, server.requests
						server.requests = nil
						for _, request := range requests {
							if request.Type == protocol.TypeAdvance && request.ID != changed {
								m.send(protocol.Response{Type: protocol.TypeUnchanged, ID: request.ID, Timestamp: uint64(time.Now().UnixMilli())})
							}
						}
						m.sendResult(changed)
						m.advanceTime(tick - time.Millisecond) // send has taken the rest
					}
					return staleCount.Swap(0)
				}
				stallTime.Store(int64(2500 * time.Millisecond))
				require.Positive(m.t, countStaleUpdates(15*time.Second))
				require.Zero(m.t, countStaleUpdates(40*time.Second), "%d change, with callbacks of %v", changingCount, callbackTime)
				for _, log := range logs {
					require.False(m.t, log.IsStale())
					require.NotEqual(m.t, Stale, log.getLast().Kind)
				}
				require.Empty(m.t, m.disconnects)
			})
		}
	}
}
