package kvclient

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
)

// testKeys has neighbors, and keys that share their keyPrefix.
var testKeys = [][]byte{
	[]byte("a"), []byte("a\x00"), []byte("b"), []byte("cccccccccccccccccccccccc"), []byte("cccccccccccccccccccccccc1"), []byte("cccccccccccccccccccccccc2"), []byte("d"), []byte("e"),
}

type cleanupT interface {
	require.TestingT
	Cleanup(func())
}

// feedHarness connects a Client to a modelCluster, and checks every update against the contract of kv.FeedUpdate. Its
// observer asks for the value of each intent, and then blocks until checkUpdate.
type feedHarness struct {
	*modelCluster
	t       cleanupT
	client  *Client
	updates chan *kv.FeedUpdate

	from       kv.Timestamp // 0 before Follow
	isReported map[writeID]bool
	isFetching map[writeID]bool
	resetCount int
	lastIntent kv.Timestamp
	frontier   kv.Frontier
	resolved   []kv.Timestamp // of testKeys in frontier
}

type writeID struct {
	key       string
	timestamp kv.Timestamp
}

func (w *modelWrite) getID() writeID { return writeID{string(w.Key), w.timestamp} }

func newFeedHarness(t cleanupT) *feedHarness {
	h := &feedHarness{modelCluster: newModelCluster(t), t: t, updates: make(chan *kv.FeedUpdate), isReported: map[writeID]bool{}, isFetching: map[writeID]bool{}}
	system := host.NewSystem()
	h.client = New(system, mesh.New(system, h.modelCluster, mesh.Options{Address: "client"}), Options{Seeds: []string{"n0", "n1"}})
	t.Cleanup(func() {
		h.client.Close()
		h.takeUpdate() // the observer may be blocked
	})
	return h
}

func (h *feedHarness) startFollowing() {
	if h.from != 0 {
		return
	}
	h.from = h.clock
	h.client.Follow(h.from, func(update *kv.FeedUpdate) {
		for _, intent := range update.Intents {
			update.FetchValue(intent)
		}
		h.updates <- update
	})
}

// startRead starts a read that times out after one resend, since the model answers none.
func (h *feedHarness) startRead(key []byte) {
	stamp := h.getStamp(h.clock)
	go func() { _, _ = h.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: key}}}, 2*minReadResendDelay) }()
}

func (h *feedHarness) takeUpdate() *kv.FeedUpdate {
	synctest.Wait()
	select {
	case update := <-h.updates:
		return update
	default:
		return nil
	}
}

// deliverNext reports whether a packet was in flight.
func (h *feedHarness) deliverNext() bool {
	synctest.Wait()
	var next packet
	h.editPackets(func(packets []packet) []packet {
		if len(packets) > 0 {
			next, packets = packets[0], packets[1:]
		}
		return packets
	})
	if next.message != nil {
		h.deliver(next)
	}
	return next.message != nil
}

// deliverPackets leaves the observer blocked.
func (h *feedHarness) deliverPackets() {
	for isInFlight := true; isInFlight; {
		isInFlight = h.deliverNext()
	}
}

// deliverAll runs a network that neither loses nor reorders, while no time passes.
func (h *feedHarness) deliverAll() {
	for count := 0; h.checkUpdate() || h.deliverNext(); count++ {
		require.Less(h.t, count, 20_000, "messages cause each other without end")
	}
}

func (h *feedHarness) settle() {
	for range 4 {
		h.wakeRequests()
		h.deliverAll()
		time.Sleep(maxFetchResendDelay)
	}
	h.deliverAll()
}

func getResolvedTimestamps(frontier kv.Frontier) (timestamps []kv.Timestamp) {
	for _, key := range testKeys {
		timestamps = append(timestamps, frontier.Get(kv.Span{Start: key}))
	}
	return timestamps
}

// checkUpdate reports whether there was one.
func (h *feedHarness) checkUpdate() bool {
	update := h.takeUpdate()
	if update == nil {
		return false
	}
	h.checkEvents(update)
	h.resetCount += len(update.Resets)
	for _, write := range h.writes {
		if slices.ContainsFunc(update.Resets, func(span kv.Span) bool { return span.Contains(write.Key) }) {
			h.isReported[write.getID()] = true
		}
		if (write.isLocked || write.hasCommitted) && write.timestamp > h.from && write.timestamp <= update.Frontier.Get(kv.Span{Start: write.Key}) {
			require.True(h.t, h.isReported[write.getID()], "the frontier has passed %v", write.getID())
		}
	}
	resolved := getResolvedTimestamps(update.Frontier)
	if h.frontier != nil {
		require.Equal(h.t, h.resolved, getResolvedTimestamps(h.frontier), "a published frontier changed")
		for index := range resolved {
			require.GreaterOrEqual(h.t, resolved[index], h.resolved[index], "frontier of %q fell", testKeys[index])
		}
	}
	h.checkRanges(update.Frontier)
	h.frontier, h.resolved = update.Frontier, resolved
	return true
}

func (h *feedHarness) checkEvents(update *kv.FeedUpdate) {
	findWrite := func(key []byte, stamp kv.Stamp) (writeID, *modelWrite) {
		require.Equal(h.t, h.getStamp(stamp.Timestamp), stamp)
		id := writeID{string(key), stamp.Timestamp}
		if index := slices.IndexFunc(h.writes, func(write *modelWrite) bool { return write.getID() == id }); index >= 0 {
			return id, h.writes[index]
		}
		return id, &modelWrite{} // it has had a later grant
	}
	reportWrite := func(id writeID) {
		if !h.isReported[id] {
			require.Greater(h.t, id.timestamp, h.frontier.Get(kv.Span{Start: []byte(id.key)}), "%v is below the frontier", id)
		}
		h.isReported[id] = true
	}
	for _, fetched := range update.Values {
		id, write := findWrite(fetched.Key, fetched.Stamp)
		require.True(h.t, h.isFetching[id], "%v was answered twice", id)
		switch delete(h.isFetching, id); fetched.Outcome {
		case kv.IntentCommitted:
			require.True(h.t, write.hasCommitted)
			require.Equal(h.t, write.Value, fetched.Value)
		case kv.IntentAborted:
			require.False(h.t, write.hasCommitted || write.isLocked, "%v has not aborted", id)
		case kv.IntentUnknown:
			require.LessOrEqual(h.t, id.timestamp, h.findRegion(fetched.Key).historyFloor)
		}
	}
	for _, intent := range update.Intents {
		id, _ := findWrite(intent.Key, intent.Stamp)
		require.False(h.t, h.isFetching[id] || id.timestamp < h.lastIntent, "%v is repeated or out of order", id)
		reportWrite(id)
		h.isFetching[id], h.lastIntent = true, id.timestamp
	}
	for _, commit := range update.Commits {
		id, write := findWrite(commit.Writes[0].Key, commit.Stamp)
		require.True(h.t, write.hasCommitted)
		require.Equal(h.t, []kv.Pair{write.Pair}, commit.Writes)
		reportWrite(id)
	}
}

// checkRanges compares ranges with their keys. Values change only at test keys and their successors.
func (h *feedHarness) checkRanges(frontier kv.Frontier) {
	keys := [][]byte{kv.KeySpace.Start}
	for _, key := range testKeys {
		keys = append(keys, key, kv.GetSuccessor(key))
	}
	keys = append(slices.CompactFunc(keys, slices.Equal), kv.KeySpace.End)
	for first := range len(keys) - 1 {
		point := kv.Span{Start: keys[first]}
		if resolved := frontier.Get(point); !frontier.IsResolved(point, resolved) || frontier.IsResolved(point, resolved+1) {
			require.Failf(h.t, "IsResolved disagrees with Get", "key %v is resolved at %d", point, resolved)
		}
		expected := kv.Timestamp(math.MaxUint64)
		for end := first + 1; end < len(keys); end++ {
			expected = min(expected, frontier.Get(kv.Span{Start: keys[end-1]}))
			if span := (kv.Span{Start: keys[first], End: keys[end]}); frontier.Get(span) != expected {
				require.Equal(h.t, expected, frontier.Get(span), "span %v", span)
			}
		}
	}
	require.Equal(h.t, frontier.Get(kv.KeySpace), frontier.GetMinimum())
}

func (h *feedHarness) runRandomStep(t *rapid.T) {
	node, key := rapid.SampledFrom(h.nodes).Draw(t, "node"), rapid.SampledFrom(testKeys).Draw(t, "key")
	region, lock := h.findRegion(key), h.findLock(key)
	switch action := rapid.SampledFrom([]string{
		"deliver", "write", "check", "deliver", "write", "disorder", "deliverAll", "timers", "grant", "moveOracle", "move", "split",
		"follow", "deploy", "beginSplit", "trimIntents", "depose", "restart", "trimHistory", "write", "check", "read",
	}).Draw(t, "action"); {
	case action == "deliver":
		for range 8 {
			h.deliverNext()
		}
	case action == "disorder":
		h.editPackets(func(packets []packet) []packet { return disorderPackets(t, packets) })
	case action == "write" && lock != nil:
		h.resolve(lock, rapid.IntRange(0, 3).Draw(t, "aborts") < 3)
	case action == "write":
		writes := []*modelWrite{h.lockKey(key, rapid.Uint64Range(0, 20).Draw(t, "boundAge"))}
		if other := rapid.SampledFrom(testKeys).Draw(t, "otherKey"); h.findLock(other) == nil {
			writes = append(writes, h.lockKey(other, 0))
		}
		if kind := rapid.SampledFrom([]string{"small", "large", "without a grant"}).Draw(t, "kind"); kind != "without a grant" {
			h.grant(kind == "large", writes...)
		}
	case action == "grant" && lock != nil:
		h.grant(false, lock)
	case action == "timers":
		time.Sleep(150 * time.Millisecond)
		h.wakeRequests()
	case action == "move" && !node.isDown:
		h.moveLeader(region, node)
	case action == "depose":
		h.moveLeader(region, nil)
	case action == "beginSplit":
		region.isSplitting = true
	case action == "split" && !node.isDown:
		h.splitRegion(key, node)
	case action == "moveOracle":
		h.moveOracle(node)
	case action == "trimIntents":
		h.intentFloor = h.clock - 1
	case action == "trimHistory":
		region.historyFloor = max(region.historyFloor, h.clock-rapid.Uint64Range(0, 20).Draw(t, "age"))
	case action == "deploy":
		h.deploys, h.clock = append(h.deploys, h.clock), h.clock+1
	case action == "restart":
		h.setDown(node, rapid.Bool().Draw(t, "isDown"))
	case action == "read":
		h.startRead(key)
	case action == "follow":
		h.startFollowing()
	case action == "deliverAll":
		h.deliverAll()
	default:
		h.checkUpdate()
	}
	synctest.Wait()
}

// disorderPackets loses, moves or duplicates one.
func disorderPackets(t *rapid.T, packets []packet) []packet {
	random := rapid.Uint32().Draw(t, "choice") // the number of draws must not depend on the order of the client's tasks
	if len(packets) == 0 {
		return nil
	}
	index := int(random/3) % len(packets)
	chosen := packets[index]
	packets = slices.Delete(packets, index, index+1)
	for copyIndex := range random % 3 {
		packets = slices.Insert(packets, int(random>>(8+8*copyIndex))%(len(packets)+1), chosen)
	}
	return packets
}

func TestFollowerKeepsItsContractOnAnUnreliableNetwork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			h := newFeedHarness(t)
			for range 200 {
				h.runRandomStep(t)
			}
			h.startFollowing()
			for _, node := range h.nodes {
				if node.isDown {
					h.setDown(node, false)
				}
			}
			for _, region := range h.regions {
				region.isSplitting = false
			}
			h.settle()
			h.clock++
			h.settle()
			for _, key := range testKeys {
				if resolved := h.frontier.Get(kv.Span{Start: key}); h.findRegion(key).leader == nil {
					require.Less(t, resolved, h.clock, "key %q has no leader, but advances", key)
				} else if h.findLock(key) == nil {
					require.Equal(t, h.clock, resolved, "key %q has a leader and no lock, but does not advance", key)
				}
			}
			h.requireNothingRemains()
		})
	})
}

// requireNothingRemains ends all locks and elects the missing leaders.
func (h *feedHarness) requireNothingRemains() {
	for _, write := range h.writes {
		if write.isLocked {
			h.resolve(write, true)
		}
	}
	for _, region := range h.regions {
		if region.leader == nil {
			h.moveLeader(region, h.nodes[0])
		}
	}
	h.settle()
	require.Equal(h.t, h.clock, h.frontier.GetMinimum())
	if h.clock > h.from {
		require.Equal(h.t, h.getStamp(h.clock), h.client.GetNewestStamp())
	}
	require.Empty(h.t, h.isFetching)
	h.client.mutex.Lock()
	defer h.client.mutex.Unlock()
	require.Empty(h.t, slices.Concat(h.client.fetches.points, h.client.fetches.spans))
	require.Empty(h.t, h.client.fetches.byRequestID)
	require.Len(h.t, h.client.table.segments, len(h.regions))
	for _, key := range testKeys {
		require.Equal(h.t, h.findRegion(key).leader.address, h.client.table.findLeader(key).node.address)
	}
}

// runSettled has two regions, which meet at key "d" and are led by n0 and n1.
func runSettled(t *testing.T, test func(t *testing.T, h *feedHarness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newFeedHarness(t)
		h.splitRegion([]byte("d"), h.nodes[1])
		h.startFollowing()
		h.settle()
		test(t, h)
		h.requireNothingRemains()
		require.Zero(t, h.resetCount)
	})
}

// takeRequests removes the packets in flight, and returns the requests that isSelected accepts.
func (h *feedHarness) takeRequests(isSelected func(*wire.Message) bool) (selected []packet) {
	synctest.Wait()
	h.editPackets(func(packets []packet) []packet {
		selected = slices.DeleteFunc(packets, func(p packet) bool { return !isSelected(p.message) })
		return nil
	})
	return selected
}

func isChanges(message *wire.Message) bool { return message.GetChanges() != nil }

func TestFrontierNamesItsHolder(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		locked, neighbor, other, left := kv.Span{Start: []byte("b")}, kv.Span{Start: []byte("a")}, kv.Span{Start: []byte("e")}, h.regions[0]
		h.grant(true, h.lockKey(locked.Start, 0))
		for !h.checkUpdate() {
			require.True(t, h.deliverNext())
		}
		require.Equal(t, fmt.Sprintf("region %d, which is being asked for its changes", left.Region.Id), h.frontier.DescribeHolder(locked))
		h.settle()
		require.Equal(t, fmt.Sprintf("a transaction in region %d", left.Region.Id), h.frontier.DescribeHolder(kv.KeySpace))
		require.Equal(t, "the oracle's feed of intents", h.frontier.DescribeHolder(neighbor))

		h.moveLeader(left, nil)
		h.settle()
		h.clock++
		h.settle()
		require.Contains(t, h.frontier.DescribeHolder(locked), "has no leader")
		require.Contains(t, h.frontier.DescribeHolder(neighbor), "has no leader")
		require.Greater(t, h.frontier.Get(neighbor), h.frontier.Get(locked), "the lock held back its neighbor")
		require.Greater(t, h.frontier.Get(other), h.frontier.Get(neighbor))
	})
}

func TestSlowReadHoldsTheLockedKeysOfItsRegion(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		h.lockKey([]byte("a"), 0)
		h.lockKey([]byte("b"), 0)
		for range 2 {
			h.clock++
			h.startRead([]byte("a"))
			h.settle()
		}
		h.clock++
		h.settle()
		for key, isLocked := range map[string]bool{"a": true, "a\x00": false, "b": true} {
			require.Equal(t, isLocked, h.frontier.Get(kv.Span{Start: []byte(key)}) < h.clock, "key %q", key)
		}
		require.Len(t, h.client.fetches.spans, 1)
	})
}

func TestLockOlderThanTheHistoryHoldsItsKeyAndIsResetOnce(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		write := h.lockKey([]byte("b"), 0)
		h.grant(true, write)
		h.settle()
		h.regions[0].historyFloor = h.clock
		h.settle()
		require.Less(t, h.frontier.Get(kv.Span{Start: write.Key}), write.timestamp)
		require.Zero(t, h.resetCount)
		h.resolve(write, true)
		h.settle()
		require.Equal(t, 1, h.resetCount)
		h.resetCount = 0
	})
}

func TestDelayedRouteDoesNotDisplaceANewerOne(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		h.moveLeader(h.regions[0], h.nodes[2])
		delayed := &wire.Message{Body: &wire.Message_Routes{Routes: h.listRoutes(h.nodes[2])}}
		h.moveLeader(h.regions[0], h.nodes[1])
		h.deliver(packet{node: h.nodes[1], message: &wire.Message{Body: &wire.Message_Routes{Routes: h.listRoutes(h.nodes[1])}}, isAnswer: true})
		h.deliver(packet{node: h.nodes[2], message: delayed, isAnswer: true})
		synctest.Wait()
		require.Equal(t, "n1", h.client.table.findLeader([]byte("a")).node.address)
	})
}

func TestFailoversNeedNoTimer(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		small, large := h.lockKey([]byte("a"), 0), h.lockKey([]byte("e"), 0)
		h.grant(false, small)
		h.grant(true, large)
		h.deliverAll()
		h.moveOracle(h.nodes[1])
		h.moveLeader(h.regions[0], h.nodes[2])
		h.splitRegion([]byte("e"), h.nodes[0])
		h.resolve(small, true)
		h.resolve(large, true)
		h.deliverAll()
		require.Equal(t, h.clock, h.frontier.GetMinimum())
		require.Empty(t, h.isFetching)
	})
}

func TestUnansweredFetchBacksOff(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		h.grant(false, h.lockKey([]byte("a"), 0))
		h.deliverAll()
		time.Sleep(3 * time.Second)
		require.Len(t, h.takeRequests(isChanges), 4, "after 0.25, 0.75, 1.75 and 2.75 s")
	})
}

func TestRefusedFetchBacksOff(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		refuseRequests := func(duration time.Duration) (requestCount int) {
			for range duration / tickInterval {
				time.Sleep(tickInterval)
				for _, request := range h.takeRequests(isChanges) {
					refusal := wire.NewFailure(wire.Failure_OVERLOADED, "the test refuses requests for changes").ToMessage()
					refusal.RequestId = request.message.RequestId
					h.deliver(packet{node: request.node, message: refusal, isAnswer: true})
					requestCount++
				}
			}
			return requestCount
		}
		h.grant(false, h.lockKey([]byte("a"), 0))
		h.deliverAll()
		require.GreaterOrEqual(t, refuseRequests(minFetchResendDelay+5*tickInterval), 4, "the first retries are prompt")
		refuseRequests(time.Second)
		require.InDelta(t, 4, refuseRequests(time.Second), 1)
	})
}

func TestFetchIsNotRepeatedWhileOnlyEarlierAnswersArrive(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		countRepeatsBehindQueue := func() int {
			for range 20 {
				h.deliver(packet{node: h.nodes[0], message: &wire.Message{Body: &wire.Message_ChangesReply{ChangesReply: &wire.ChangesReply{}}}, isAnswer: true})
				time.Sleep(100 * time.Millisecond)
			}
			return len(h.takeRequests(isChanges))
		}
		h.grant(false, h.lockKey([]byte("a"), 0))
		h.deliverAll()
		h.parked = slices.DeleteFunc(h.parked, func(lost packet) bool { return isChanges(lost.message) })
		require.Zero(t, countRepeatsBehindQueue())

		later := h.lockKey([]byte("b"), 0)
		h.grant(false, later)
		h.resolve(later, true)
		h.deliverAll()
		require.Equal(t, 1, countRepeatsBehindQueue(), "a later request has been answered")
	})
}

func TestSlowObserverGetsLargerUpdatesAndNoBacklog(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		for range 50 {
			write := h.lockKey([]byte("a"), 0)
			h.grant(false, write)
			h.resolve(write, true)
			h.deliverPackets()
		}
		require.LessOrEqual(t, len(h.client.pending.Intents), 1)
		for range 3 {
			h.checkUpdate()
			h.deliverPackets()
		}
		require.Equal(t, h.clock, h.frontier.GetMinimum(), "the third frame has the other 48")
	})
}

func TestBacklogOfLargeTransactionsIsBounded(t *testing.T) {
	runSettled(t, func(t *testing.T, h *feedHarness) {
		write := h.lockKey([]byte("b"), 0)
		for range maxSpanBacklog + 10 {
			h.grant(true, write)
		}
		for range 3 {
			h.deliverPackets()
			h.checkUpdate()
		}
		require.LessOrEqual(t, len(h.client.fetches.spans), maxSpanBacklog)
		require.Equal(t, 10, h.resetCount)
		h.resetCount = 0
		h.resolve(write, true)
		h.deliverPackets()
	})
}

func TestFrameThatNobodyAskedForIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newFeedHarness(t)
		h.grant(false, h.lockKey([]byte("a"), 0))
		h.deliver(packet{node: h.oracle, message: &wire.Message{Body: &wire.Message_IntentFrame{IntentFrame: h.newFrame(0)}}, isAnswer: true})
		require.Empty(t, h.client.pending.Intents)
	})
}

// newFleetFeed knows 60 nodes that lead 8,000 regions, and returns a key of each region.
func newFleetFeed() (*feed, [][]byte) {
	c, keys := &router{table: newRouteTable()}, [][]byte{kv.KeySpace.Start}
	for index := 1; index < 8000; index++ {
		keys = append(keys, fmt.Appendf(nil, "\x03%c\x06district-%04d\x00", 1+index/1000, index))
	}
	for index, start := range keys {
		region := &wire.Region{Id: uint64(index + 2), Start: start, End: append(keys, kv.KeySpace.End)[index+1]}
		c.table.addRoute(&route{Route: &wire.Route{Region: region}, node: &node{isReachable: index%60 != 0}})
	}
	c.table.updateHolds(1)
	return &feed{router: c}, keys
}

// One of the nodes is down.
func BenchmarkFrontierGet(b *testing.B) {
	c, keys := newFleetFeed()
	held := &frontier{2, newHoldIndex(c.listHolds())}
	for index := 0; b.Loop(); index += 7919 {
		held.Get(kv.Span{Start: keys[index%len(keys)]})
	}
}

// A new oracle makes the client ask every region, and each answer may cause an update.
func BenchmarkUpdateDuringAGap(b *testing.B) {
	c, _ := newFleetFeed()
	for index := range c.router.table.segments {
		c.fetches.add(&fetch{span: c.router.table.getSegmentSpan(index * 7919 % 8000), from: 1, to: 2})
	}
	for b.Loop() {
		newHoldIndex(c.listHolds())
	}
}

func TestObserversShareTheFeedAndGetOnlyTheirOwnValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newFeedHarness(t)
		addObserver := func(from kv.Timestamp, fetchedKey string) *kv.FeedUpdate {
			total := &kv.FeedUpdate{}
			h.client.Follow(from, func(update *kv.FeedUpdate) {
				total.Resets, total.Values = append(total.Resets, update.Resets...), append(total.Values, update.Values...)
				total.Intents = append(total.Intents, update.Intents...)
				for _, intent := range update.Intents {
					if string(intent.Key) == fetchedKey {
						update.FetchValue(intent)
					}
				}
			})
			return total
		}
		commitKey := func(key string) {
			write := h.lockKey([]byte(key), 0)
			h.grant(false, write)
			h.resolve(write, true)
		}
		early := addObserver(0, "a")
		h.settle()
		require.Empty(t, early.Resets, "a from of 0 must not start the feed")
		h.startFollowing()
		h.settle()
		commitKey("e")
		h.settle()
		late, current := addObserver(h.from, "b"), addObserver(h.clock, "")
		commitKey("a")
		commitKey("b")
		h.settle()
		for key, total := range map[string]*kv.FeedUpdate{"a": early, "b": late} {
			require.Equal(t, []kv.Span{kv.KeySpace}, total.Resets)
			require.Equal(t, current.Intents, total.Intents[len(total.Intents)-2:])
			require.Len(t, total.Values, 1)
			require.Equal(t, key, string(total.Values[0].Key))
		}
		require.Empty(t, current.Resets)
		require.Empty(t, current.Values)
		require.Zero(t, h.resetCount)
	})
}
