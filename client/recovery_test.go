package client

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/testing/knownissue"
)

const workloadTick = 10 * time.Millisecond

// callbackWorkload serves subscriptions whose labels and values are the times at which they were sent, in microseconds.
// mockCluster.mutex guards it.
type callbackWorkload struct {
	*mockCluster
	ids                        []uint64
	sentValues, receivedValues map[uint64]string
	staleIDs                   map[uint64]bool
	unavailableIDs             []uint64 // get no label
	pushCount, staleCount      int
	// maxCurrentAge is the age of the oldest update that no Stale has followed at once.
	maxCurrentAge time.Duration
	// These describe the last callback. The next one decides whether lastAge counts toward maxCurrentAge.
	lastID      uint64
	lastAge     time.Duration
	lastEndTime time.Time
}

func newCallbackWorkload(m *mockCluster) *callbackWorkload {
	m.connectWithDefaultInterval()
	return &callbackWorkload{
		mockCluster: m, staleIDs: map[uint64]bool{},
		sentValues: map[uint64]string{}, receivedValues: map[uint64]string{},
	}
}

func (w *callbackWorkload) addSubscription(getCallbackTime func(kind UpdateKind) time.Duration) {
	var id uint64
	subscription, err := w.client.Subscribe("m:slow", nil, func(update Update) {
		w.mutex.Lock()
		callbackTime := getCallbackTime(update.Kind)
		if update.Kind != Stale || id != w.lastID || time.Now().After(w.lastEndTime) {
			w.maxCurrentAge = max(w.maxCurrentAge, w.lastAge)
		}
		w.lastID, w.lastAge, w.lastEndTime = id, 0, time.Now().Add(callbackTime)
		if update.Kind == Stale {
			w.staleIDs[id] = true
			w.staleCount++
		} else {
			delete(w.staleIDs, id)
			w.lastAge = time.Since(time.UnixMicro(int64(update.Timestamp)))
		}
		if update.Kind == Changed {
			w.receivedValues[id] = string(update.Value)
		}
		w.mutex.Unlock()
		time.Sleep(callbackTime)
	})
	require.NoError(w.t, err)
	id = subscription.id
	w.ids = append(w.ids, id)
	w.serveRequests(workloadTick, nil, 0)
}

func (w *callbackWorkload) sendLabel(id uint64, responseType string) {
	response := protocol.Response{Type: responseType, ID: id, Timestamp: uint64(time.Now().UnixMicro())}
	if responseType == protocol.TypeResult {
		w.sentValues[id] = strconv.FormatUint(response.Timestamp, 10)
		response.Value = json.RawMessage(w.sentValues[id])
	}
	for socket := range w.servers[testURLs[0]].sockets {
		go writeLine(socket, response)
	}
	w.advanceTime(time.Microsecond) // keeps the lines in order
}

// serveRequests also pushes pushesPerTick results in each workloadTick, to changingIDs in turn.
func (w *callbackWorkload) serveRequests(duration time.Duration, changingIDs []uint64, pushesPerTick int) {
	server := w.servers[testURLs[0]]
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); w.advanceTime(workloadTick) {
		requests := server.requests
		server.requests = nil
		for _, request := range requests {
			if slices.Contains(w.unavailableIDs, request.ID) {
				continue
			}
			if request.Type == protocol.TypeAdvance {
				w.sendLabel(request.ID, protocol.TypeUnchanged)
			} else if request.ID >= w.ids[0] {
				w.sendLabel(request.ID, protocol.TypeResult)
			}
		}
		for range pushesPerTick {
			w.sendLabel(changingIDs[w.pushCount%len(changingIDs)], protocol.TypeResult)
			w.pushCount++
		}
	}
}

func (w *callbackWorkload) requireRecovered() {
	require.Zero(w.t, len(w.staleIDs), "stale subscriptions")
	w.serveRequests(time.Second, nil, 0)
	require.Empty(w.t, w.disconnects)
	require.Equal(w.t, w.sentValues, w.receivedValues)
	require.Less(w.t, max(w.maxCurrentAge, w.lastAge), 2*time.Second)
}

func TestRecoveryBesideBusyCallbacksStartsNoOtherStaleState(t *testing.T) {
	const subscriptionCount = 500
	for _, changingCount := range []int{10, subscriptionCount} {
		for _, callbackTime := range []time.Duration{workloadTick * 6 / 10, workloadTick * 8 / 10} {
			t.Run(fmt.Sprintf("%d change, callbacks of %v", changingCount, callbackTime), func(t *testing.T) {
				runWithMocks(t, testURLs, func(m *mockCluster) {
					m.roundTrip = 30 * time.Millisecond
					w := newCallbackWorkload(m)
					var stallTime time.Duration
					for range subscriptionCount {
						w.addSubscription(func(UpdateKind) time.Duration {
							defer func() { stallTime = 0 }()
							return callbackTime + stallTime
						})
					}
					stallTime = 2500 * time.Millisecond
					w.serveRequests(15*time.Second, w.ids[:changingCount], 1)
					require.GreaterOrEqual(m.t, w.staleCount, subscriptionCount)
					w.staleCount = 0
					w.serveRequests(40*time.Second, w.ids[:changingCount], 1)
					require.Zero(m.t, w.staleCount)
					w.requireRecovered()
				})
			})
		}
	}
}

// delayKind returns the times of a callback that takes duration for updates of slowKind, and no time for others.
func delayKind(slowKind UpdateKind, duration time.Duration) func(UpdateKind) time.Duration {
	return func(kind UpdateKind) time.Duration {
		if kind == slowKind {
			return duration
		}
		return 0
	}
}

// pauseServers keeps all servers silent until just after the results have become stale.
func (w *callbackWorkload) pauseServers() {
	w.serveRequests(100*time.Millisecond, w.ids[:1], 1)
	for _, server := range w.servers {
		server.delay = 300 * time.Millisecond
	}
	w.advanceTime(1100 * time.Millisecond)
	require.Positive(w.t, w.staleCount)
	for _, server := range w.servers {
		server.delay = 0
	}
}

func TestUpdatesBehindASlowStaleOrUnchangedCallbackAreStale(t *testing.T) {
	for name, slowKind := range map[string]UpdateKind{"Stale": Stale, "Unchanged": Unchanged} {
		t.Run(name, func(t *testing.T) {
			runWithMocks(t, testURLs, func(m *mockCluster) {
				w := newCallbackWorkload(m)
				w.addSubscription(delayKind(slowKind, 0))
				for range 3 {
					w.addSubscription(delayKind(slowKind, 3*time.Second))
				}
				w.pauseServers()
				w.serveRequests(40*time.Second, w.ids[:1], 1)
				w.staleCount = 0
				w.serveRequests(10*time.Second, w.ids[:1], 1)
				require.Zero(m.t, w.staleCount)
				w.requireRecovered()
			})
		})
	}
}

func TestSlowStaleCallbacksDoNotPostponeTheRecovery(t *testing.T) {
	const subscriptionCount, callbackTime = 3, 10 * time.Second
	runWithMocks(t, testURLs, func(m *mockCluster) {
		w := newCallbackWorkload(m)
		for range subscriptionCount {
			w.addSubscription(delayKind(Stale, callbackTime))
		}
		w.pauseServers()
		w.serveRequests(subscriptionCount*(callbackTime+time.Second), nil, 0)
		w.requireRecovered()
	})
}

func TestPeriodicHeartbeatDoesNotMakeUpdatesBehindASlowCallbackCurrent(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		m.send(protocol.Response{Type: protocol.TypeHeartbeat}) // no ping becomes due
		w := &callbackWorkload{mockCluster: m, staleIDs: map[uint64]bool{}, sentValues: map[uint64]string{}, receivedValues: map[uint64]string{}}
		w.addSubscription(delayKind(Unchanged, 5*time.Second))
		w.addSubscription(delayKind(Unchanged, 0))
		m.send(protocol.Response{Type: protocol.TypeStale, ID: w.ids[0]})
		w.sendLabel(w.ids[0], protocol.TypeUnchanged)
		m.advanceTime(1200 * time.Millisecond)
		m.send(protocol.Response{Type: protocol.TypeHeartbeat})
		w.sendLabel(w.ids[1], protocol.TypeResult)
		w.serveRequests(5*time.Second, nil, 0)
		require.Equal(m.t, w.sentValues, w.receivedValues)
		require.Less(m.t, max(w.maxCurrentAge, w.lastAge), 2*time.Second)
	})
}

func TestPeriodicHeartbeatDoesNotAnswerTheFirstPing(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		m.connect(Options{URLs: testURLs})
		m.send(protocol.Response{Type: protocol.TypeHeartbeat}) // no ping becomes due
		w := &callbackWorkload{mockCluster: m, staleIDs: map[uint64]bool{}, sentValues: map[uint64]string{}, receivedValues: map[uint64]string{}}
		firstCallbackTime := 5 * time.Second
		w.addSubscription(func(UpdateKind) time.Duration {
			defer func() { firstCallbackTime = 0 }()
			return firstCallbackTime
		})
		w.serveRequests(workloadTick, nil, 0)
		require.Zero(m.t, firstCallbackTime, "the first callback has started")
		m.advanceTime(1200 * time.Millisecond)
		m.send(protocol.Response{Type: protocol.TypeHeartbeat})
		w.sendLabel(w.ids[0], protocol.TypeResult)
		require.Zero(m.t, m.servers[testURLs[0]].pingCount)
		w.serveRequests(4*time.Second, nil, 0)
		w.requireRecovered()
	})
}

// checkRecoveryBesideWrites returns an error if Stale updates continue after a stall, while one result changes each second.
func checkRecoveryBesideWrites(t *testing.T, getCallbackTime func(UpdateKind) time.Duration) (violation error) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		w := newCallbackWorkload(m)
		var stallTime time.Duration
		for range 6 {
			w.addSubscription(func(kind UpdateKind) time.Duration {
				defer func() { stallTime = 0 }()
				return getCallbackTime(kind) + stallTime
			})
			w.serveRequests(time.Second, nil, 0)
		}
		stallTime = 2500 * time.Millisecond
		for range 2 {
			w.staleCount = 0
			for range 60 {
				w.sendLabel(w.ids[0], protocol.TypeResult)
				w.serveRequests(time.Second, nil, 0)
			}
		}
		if w.staleCount != 0 {
			violation = fmt.Errorf("%d Stale updates in the second minute after a stall", w.staleCount)
		}
		w.serveRequests(time.Minute, nil, 0)
		w.requireRecovered()
	})
	return violation
}

func TestRecoveryBesideWritesEnds(t *testing.T) {
	require.NoError(t, checkRecoveryBesideWrites(t, func(UpdateKind) time.Duration { return 500 * time.Millisecond }))
}

func TestKnownIssueSlowRecoveryBesideWritesDoesNotEnd(t *testing.T) {
	knownissue.ExpectFailure(t, checkRecoveryBesideWrites(t, delayKind(Unchanged, 3*time.Second)))
}

func TestStaleMarksDoNotWaitForWithheldUpdates(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		w := newCallbackWorkload(m)
		for range 40 {
			w.addSubscription(delayKind(Unchanged, time.Millisecond))
		}
		w.serveRequests(workloadTick, nil, 0)
		go func() {
			for _, id := range w.ids[20:] {
				late := protocol.Response{Type: protocol.TypeUnchanged, ID: id, Timestamp: uint64(time.Now().UnixMicro())}
				_, err := m.client.subscriptions[id].withholdResponse(&late)
				assert.NoError(m.t, err)
			}
			m.client.markDelayed()
		}()
		m.advanceTime(time.Millisecond / 2)
		unmarkedIDs := slices.DeleteFunc(slices.Clone(w.ids[:20]), func(id uint64) bool { return w.staleIDs[id] })
		m.advanceTime(100 * time.Millisecond)
		require.Empty(m.t, unmarkedIDs)
	})
}

func TestRecoveryDoesNotWaitForResultsThatAreStaleOnTheServer(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		w := newCallbackWorkload(m)
		for range 40 {
			w.addSubscription(delayKind(Stale, maxRecoveryBatchTime))
		}
		w.pauseServers()
		w.unavailableIDs = w.ids[10:]
		for socket := range w.servers[testURLs[0]].sockets {
			for _, id := range w.unavailableIDs {
				go writeLine(socket, protocol.Response{Type: protocol.TypeStale, ID: id})
			}
		}
		w.serveRequests(10*time.Second, nil, 0)
		require.Empty(m.t, m.disconnects)
		require.Equal(m.t, len(w.ids), w.staleCount)
		require.Len(m.t, w.staleIDs, len(w.unavailableIDs))
	})
}

func TestKnownIssueSlowStaleCallbacksDelayOtherMarks(t *testing.T) {
	runWithMocks(t, testURLs, func(m *mockCluster) {
		w := newCallbackWorkload(m)
		for range 40 {
			w.addSubscription(delayKind(Stale, 100*time.Millisecond))
		}
		w.pauseServers()
		m.advanceTime(time.Second)
		var violation error
		if w.staleCount < len(w.ids) {
			violation = fmt.Errorf("%d of %d results are marked 2.1 s after the last line", w.staleCount, len(w.ids))
		}
		w.serveRequests(20*time.Second, nil, 0)
		knownissue.ExpectFailure(m.t, violation)
	})
}
