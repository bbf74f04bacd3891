package kvclient

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// testKeys has neighbors, and keys that share their keyPrefix.
var testKeys = [][]byte{
	[]byte("a"), []byte("a\x00"), []byte("b"), []byte("cccccccccccccccccccccccc"), []byte("cccccccccccccccccccccccc1"), []byte("cccccccccccccccccccccccc2"), []byte("d"), []byte("e"),
}

// feedHarness connects a follower to a modelCluster through an unordered network, and checks every
// update against the contract of kv.FeedUpdate.
type feedHarness struct {
	t        require.TestingT
	cluster  *modelCluster
	follower *follower
	now      time.Duration
	inFlight []packet

	from      kv.Timestamp
	accounted map[kv.Timestamp]bool // commits that were delivered, or covered by a reset
	previous  kv.Frontier
	resolved  []kv.Timestamp // of testKeys in previous
}

type packet struct {
	address string
	message *wire.Message
}

func newFeedHarness(t require.TestingT) *feedHarness {
	addresses := []string{"n0", "n1", "n2"}
	h := &feedHarness{t: t, cluster: newModelCluster(addresses...), accounted: map[kv.Timestamp]bool{}}
	h.follower = newFollower(h.send, h.cluster.newID, newMetrics(nil))
	h.follower.setAddresses(addresses, 0)
	return h
}

func (h *feedHarness) send(address string, message *wire.Message) {
	h.inFlight = append(h.inFlight, packet{address, message})
}

func (h *feedHarness) sendFrame(node *modelNode, frame *wire.FeedFrame) {
	h.send(node.address, &wire.Message{Body: &wire.Message_FeedFrame{FeedFrame: frame}})
}

func (h *feedHarness) startFollowing() {
	if !h.follower.isFollowing {
		h.from = h.cluster.clock
		h.follower.startFollowing(h.from, h.now)
	}
}

func (h *feedHarness) deliver(delivered packet, isReset bool) {
	node := h.cluster.nodes[slices.IndexFunc(h.cluster.nodes, func(n *modelNode) bool { return n.address == delivered.address })]
	switch body := delivered.message.Body.(type) {
	case *wire.Message_FeedFrame:
		h.follower.receiveFrame(node.address, body.FeedFrame, h.now)
	case *wire.Message_CatchUpReply:
		h.follower.receiveCatchUp(delivered.message.RequestId, body.CatchUpReply, h.now)
	case *wire.Message_FollowFeed:
		if request := body.FollowFeed; request.BootId == node.bootID {
			for _, missing := range node.frames[request.AppliedSequence:][:request.ResendCount] {
				h.sendFrame(node, missing)
			}
		}
		frame := h.cluster.emitFrame(node)
		h.sendFrame(node, frame)
		if body.FollowFeed.Restart {
			h.sendFrame(node, h.cluster.restateFrame(node, frame))
		}
	case *wire.Message_CatchUp:
		if reply := h.cluster.answerCatchUp(body.CatchUp, isReset); reply != nil {
			h.send(node.address, &wire.Message{RequestId: delivered.message.RequestId, Body: &wire.Message_CatchUpReply{CatchUpReply: reply}})
		}
	}
}

// settle lets time pass on a network that neither loses nor reorders.
func (h *feedHarness) settle() {
	for range 3 {
		h.now += time.Second
		h.follower.runTimers(h.now)
		for len(h.inFlight) > 0 {
			next := h.inFlight[0]
			h.inFlight = h.inFlight[1:]
			h.deliver(next, false)
		}
		h.checkUpdate()
	}
}

func getResolvedTimestamps(frontier kv.Frontier) (timestamps []kv.Timestamp) {
	for _, key := range testKeys {
		timestamps = append(timestamps, frontier.Get(kv.Span{Start: key}))
	}
	return timestamps
}

func (h *feedHarness) checkUpdate() {
	update := h.follower.takeUpdate()
	if update == nil {
		return
	}
	for _, commit := range update.Commits {
		h.accounted[commit.Stamp.Timestamp] = true
		if h.previous != nil {
			require.Greater(h.t, commit.Stamp.Timestamp, h.previous.Get(kv.Span{Start: commit.Writes[0].Key}), "commit below the frontier")
		}
	}
	for _, commit := range h.cluster.history {
		key, timestamp := commit.Writes[0].Key, commit.Stamp.Timestamp
		if slices.ContainsFunc(update.Resets, func(span kv.Span) bool { return span.Contains(key) }) {
			h.accounted[timestamp] = true
		}
		if timestamp > h.from && timestamp <= update.Frontier.Get(kv.Span{Start: key}) {
			require.True(h.t, h.accounted[timestamp], "commit %d on %q was skipped", timestamp, key)
		}
	}
	for _, lock := range h.cluster.locks {
		require.Less(h.t, update.Frontier.Get(kv.Span{Start: lock.key}), max(lock.timestamp, h.from+1), "frontier passed the lock on %q", lock.key)
	}
	resolved := getResolvedTimestamps(update.Frontier)
	if h.previous != nil {
		require.Equal(h.t, h.resolved, getResolvedTimestamps(h.previous), "a published frontier changed")
		for index := range resolved {
			require.GreaterOrEqual(h.t, resolved[index], h.resolved[index], "frontier of %q fell", testKeys[index])
		}
	}
	h.checkRanges(update.Frontier)
	h.previous, h.resolved = update.Frontier, resolved
}

// checkRanges compares ranges with their keys. Values change only at test keys and their successors.
func (h *feedHarness) checkRanges(frontier kv.Frontier) {
	keys := [][]byte{KeySpace.Start}
	for _, key := range testKeys {
		keys = append(keys, key, kv.GetSuccessor(key))
	}
	keys = append(slices.CompactFunc(keys, slices.Equal), KeySpace.End)
	for first := range len(keys) - 1 {
		point := kv.Span{Start: keys[first]}
		if resolved := frontier.Get(point); !frontier.IsResolved(point, resolved) || frontier.IsResolved(point, resolved+1) {
			require.Failf(h.t, "IsResolved disagrees with Get", "key %v is resolved at %d", point, resolved)
		}
		expected := maxTimestamp
		for end := first + 1; end < len(keys); end++ {
			expected = min(expected, frontier.Get(kv.Span{Start: keys[end-1]}))
			if span := (kv.Span{Start: keys[first], End: keys[end]}); frontier.Get(span) != expected {
				require.Equal(h.t, expected, frontier.Get(span), "span %v", span)
			}
		}
	}
	require.Equal(h.t, frontier.Get(KeySpace), frontier.GetMinimum())
}

func (h *feedHarness) runRandomStep(t *rapid.T) {
	cluster := h.cluster
	node, key := rapid.SampledFrom(cluster.nodes).Draw(t, "node"), rapid.SampledFrom(testKeys).Draw(t, "key")
	switch action := rapid.SampledFrom([]string{
		"deliver", "deliver", "deliver", "write", "write", "frame", "frame", "probe", "check", "disorder", "timers", "move", "split", "follow", "settle", "restart",
	}).Draw(t, "action"); {
	case action == "deliver":
		for count := min(len(h.inFlight), 4); count > 0; count-- {
			next := h.inFlight[0]
			h.inFlight = h.inFlight[1:]
			h.deliver(next, rapid.IntRange(0, 7).Draw(t, "reset") == 7)
		}
	case action == "disorder" && len(h.inFlight) > 0:
		index := rapid.IntRange(0, len(h.inFlight)-1).Draw(t, "index")
		chosen := h.inFlight[index]
		h.inFlight = slices.Delete(h.inFlight, index, index+1)
		for range rapid.IntRange(0, 2).Draw(t, "copyCount") {
			h.inFlight = slices.Insert(h.inFlight, rapid.IntRange(0, len(h.inFlight)).Draw(t, "position"), chosen)
		}
	case action == "write" && cluster.findLock(key) != nil:
		cluster.commitLock(cluster.findLock(key))
	case action == "write":
		span := rapid.SampledFrom([]kv.Span{{Start: key}, {Start: key}, {Start: key, End: KeySpace.End}, KeySpace}).Draw(t, "held")
		cluster.lockKey(key, span, rapid.Uint64Range(0, 5).Draw(t, "boundAge"))
	case action == "frame":
		h.sendFrame(node, cluster.emitFrame(node))
	case action == "probe":
		h.sendFrame(node, &wire.FeedFrame{BootId: node.bootID, Sequence: node.sequence, IsProbe: true})
	case action == "timers":
		h.now += 150 * time.Millisecond
		h.follower.runTimers(h.now)
	case action == "move":
		cluster.moveLeader(cluster.findRegion(key), node)
	case action == "split":
		cluster.splitRegion(key, node)
	case action == "restart":
		cluster.restartNode(node)
	case action == "follow":
		h.startFollowing()
	case action == "settle":
		h.settle()
	default:
		h.checkUpdate()
	}
}

func TestFollowerKeepsItsContractOnAnUnreliableNetwork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newFeedHarness(t)
		for range 150 {
			h.runRandomStep(t)
		}
		h.startFollowing()
		target := h.cluster.clock
		h.settle()
		for _, key := range testKeys {
			isHeld := slices.ContainsFunc(h.cluster.locks, func(lock *modelLock) bool { return lock.hold.Spans[0].ToKV().Contains(key) })
			if !isHeld {
				require.Greater(t, h.previous.Get(kv.Span{Start: key}), target, "key %q has no hold, but does not advance", key)
			}
			require.Equal(t, h.cluster.findRegion(key).leader.address, h.follower.table.findRoute(key).stream.address)
		}
	})
}

func newSettledHarness(t *testing.T) *feedHarness {
	h := newFeedHarness(t)
	h.cluster.splitRegion([]byte("d"), h.cluster.nodes[1])
	h.startFollowing()
	h.settle()
	return h
}

func TestFrontierNamesItsHolder(t *testing.T) {
	h := newSettledHarness(t)
	locked, left := kv.Span{Start: []byte("b")}, h.cluster.regions[0]
	regionID := left.announcement.Region.Id
	h.cluster.lockKey(locked.Start, locked, 0)
	h.cluster.locks[0].hold.TransactionId = &wire.TransactionID{SnapshotTimestamp: 7, Nonce: 0xab}
	h.settle()
	require.Equal(t, fmt.Sprintf("transaction 7-00000000000000ab in region %d", regionID), h.previous.DescribeHolder(KeySpace))
	require.Equal(t, fmt.Sprintf("region %d, last led by n0", regionID), h.previous.DescribeHolder(kv.Span{Start: []byte("a")}))

	h.cluster.withdraw(left)
	h.settle()
	require.Contains(t, h.previous.DescribeHolder(locked), "has no leader")
	require.Greater(t, h.previous.Get(kv.Span{Start: []byte("a")}), h.previous.Get(locked), "the lock held back its neighbor")
	require.Greater(t, h.previous.Get(kv.Span{Start: []byte("e")}), h.previous.Get(kv.Span{Start: []byte("a")}))
}

func TestDelayedAnnouncementDoesNotDisplaceANewerOne(t *testing.T) {
	h := newSettledHarness(t)
	region, deposed := h.cluster.regions[0], h.cluster.nodes[2]
	h.cluster.moveLeader(region, deposed)
	delayed := h.cluster.emitFrame(deposed)
	h.cluster.moveLeader(region, h.cluster.nodes[1])
	h.follower.receiveFrame("n1", h.cluster.emitFrame(h.cluster.nodes[1]), h.now)
	h.follower.receiveFrame("n2", delayed, h.now)
	require.Equal(t, "n1", getIfUsable(h.follower.table.findRoute([]byte("a"))).stream.address)
}

func TestCatchUpReplyFromBeforeAGapIsIgnored(t *testing.T) {
	h := newSettledHarness(t)
	node, key := h.cluster.nodes[2], []byte("a")
	h.cluster.moveLeader(h.cluster.regions[0], node)
	h.follower.receiveFrame(node.address, h.cluster.emitFrame(node), h.now)
	request := h.inFlight[0].message
	reply := h.cluster.answerCatchUp(request.GetCatchUp(), false)

	// The frame with this commit is lost, and the restart repeats the announcement's id.
	h.cluster.lockKey(key, kv.Span{Start: key}, 0)
	h.cluster.commitLock(h.cluster.locks[0])
	h.follower.receiveFrame(node.address, h.cluster.restateFrame(node, h.cluster.emitFrame(node)), h.now)
	h.follower.receiveCatchUp(request.RequestId, reply, h.now)
	h.checkUpdate()
	h.settle()
	require.True(t, h.accounted[h.cluster.history[0].Stamp.Timestamp])
}

func TestSegmentsMergeAfterFailovers(t *testing.T) {
	h := newSettledHarness(t)
	for round := range 50 {
		key := testKeys[round%6]
		h.cluster.lockKey(key, kv.Span{Start: key}, 0)
		h.settle()
		h.cluster.moveLeader(h.cluster.regions[0], h.cluster.nodes[round%3])
		h.cluster.commitLock(h.cluster.locks[0])
		h.settle()
	}
	require.LessOrEqual(t, len(h.follower.table.segments), 4)
}

func TestProgressRequestsAreCoalesced(t *testing.T) {
	h := newSettledHarness(t)
	for range 100 {
		h.cluster.clock++
		h.follower.requestProgress(kv.Span{Start: []byte("e")}, kv.Stamp{Timestamp: h.cluster.clock}, h.now)
	}
	require.Len(t, h.inFlight, 1)
	require.Equal(t, "n1", h.inFlight[0].address)

	// A frame that satisfies only the first request causes one more.
	frame := h.cluster.emitFrame(h.cluster.nodes[1])
	frame.Stamp, h.inFlight = h.inFlight[0].message.GetFollowFeed().Progress, nil
	h.follower.receiveFrame("n1", frame, h.now)
	require.Len(t, h.inFlight, 1)
	require.Equal(t, h.cluster.clock-1, h.inFlight[0].message.GetFollowFeed().Progress.Timestamp)
}

func TestProgressIsNotRequestedWhileFramesArePeriodic(t *testing.T) {
	h := newSettledHarness(t)
	periodic, last := h.cluster.emitFrame(h.cluster.nodes[1]), h.cluster.emitFrame(h.cluster.nodes[1])
	periodic.BatchIntervalMicros = 10_000
	h.follower.receiveFrame("n1", periodic, h.now)
	h.follower.requestProgress(kv.Span{Start: []byte("e")}, kv.Stamp{Timestamp: h.cluster.clock + 1}, h.now)
	require.Empty(t, h.inFlight)

	h.follower.receiveFrame("n1", last, h.now)
	require.Len(t, h.inFlight, 1)
	require.Equal(t, h.cluster.clock+1, h.inFlight[0].message.GetFollowFeed().Progress.Timestamp)
}

// countRestarts returns the restarts that the follower requests during duration, if nothing arrives.
func (h *feedHarness) countRestarts(duration time.Duration) (count int) {
	for endTime := h.now + duration; h.now < endTime; h.now += tickInterval {
		h.follower.runTimers(h.now)
	}
	for _, sent := range h.inFlight {
		if sent.message.GetFollowFeed().GetRestart() {
			count++
		}
	}
	return count
}

func TestDelayedFramesCauseFewRestarts(t *testing.T) {
	h := newSettledHarness(t)
	require.Zero(t, h.countRestarts(3*time.Second), "after silence")

	h.cluster.restartNode(h.cluster.nodes[1])
	h.follower.receiveFrame("n1", h.cluster.emitFrame(h.cluster.nodes[1]), h.now)
	require.Equal(t, 6, h.countRestarts(3*time.Second), "after a new boot")
}

func TestGapIsFilledWithoutARestart(t *testing.T) {
	h := newSettledHarness(t)
	node := h.cluster.nodes[1]
	applied := node.sequence
	for range maxResendCount + 3 {
		h.cluster.emitFrame(node)
	}
	h.follower.receiveFrame("n1", h.cluster.emitFrame(node), h.now)
	for _, expectedCount := range []uint32{maxResendCount, 3} {
		require.Len(t, h.inFlight, 1)
		require.Equal(t, &wire.FollowFeed{BootId: node.bootID, AppliedSequence: applied, ResendCount: expectedCount}, h.inFlight[0].message.GetFollowFeed())
		h.inFlight = nil
		for _, missing := range node.frames[applied:][:expectedCount] {
			h.follower.receiveFrame("n1", missing, h.now)
		}
		applied += uint64(expectedCount)
	}
	require.Empty(t, h.inFlight)
	require.Equal(t, h.cluster.clock, h.follower.takeUpdate().Frontier.Get(kv.Span{Start: []byte("e")}))
}

func TestOnlyFramesWithWritesAreAcknowledgedEarly(t *testing.T) {
	h := newSettledHarness(t)
	node, key := h.cluster.nodes[1], []byte("e")
	receiveTwoFrames := func() {
		h.follower.receiveFrame("n1", h.cluster.emitFrame(node), h.now)
		h.cluster.clock += acknowledgmentMicroseconds
		h.follower.receiveFrame("n1", h.cluster.emitFrame(node), h.now)
	}
	receiveTwoFrames()
	require.Empty(t, h.inFlight)

	h.cluster.lockKey(key, kv.Span{Start: key}, 0)
	h.cluster.commitLock(h.cluster.locks[0])
	receiveTwoFrames()
	require.Len(t, h.inFlight, 1)
	require.Equal(t, node.sequence, h.inFlight[0].message.GetFollowFeed().AppliedSequence)
}

func TestFramesWithoutWritesAreAcknowledgedBeforeTheWindowFills(t *testing.T) {
	h := newSettledHarness(t)
	node := h.cluster.nodes[1]
	for range wire.MaxUnacknowledgedFrameCount {
		h.follower.receiveFrame("n1", h.cluster.emitFrame(node), h.now)
	}
	require.Len(t, h.inFlight, 4)
	require.Greater(t, h.inFlight[3].message.GetFollowFeed().AppliedSequence, node.sequence-wire.MaxUnacknowledgedFrameCount/4)
}

func TestFullWindowBehindAGapSurvivesDuplicates(t *testing.T) {
	h := newSettledHarness(t)
	node := h.cluster.nodes[1]
	missing := h.cluster.emitFrame(node)
	for range wire.MaxUnacknowledgedFrameCount - 1 {
		frame := h.cluster.emitFrame(node)
		h.follower.receiveFrame("n1", frame, h.now)
		h.follower.receiveFrame("n1", frame, h.now)
	}
	h.follower.receiveFrame("n1", missing, h.now)
	require.Equal(t, h.cluster.clock, h.follower.takeUpdate().Frontier.Get(kv.Span{Start: []byte("e")}))
}

func TestSlowObserverGetsAResetInsteadOfUnboundedCommits(t *testing.T) {
	h := newSettledHarness(t)
	write := &wire.Pair{Key: []byte("a"), Value: make([]byte, kv.MaxValueBytes)}
	for range maxPendingBytes / kv.MaxValueBytes {
		h.cluster.clock++
		h.follower.queueCommits([]*wire.Commit{{Stamp: &wire.Stamp{Timestamp: h.cluster.clock}, Writes: []*wire.Pair{write}}})
	}
	require.Empty(t, h.follower.pending.Commits)
	require.Equal(t, []kv.Span{KeySpace}, h.follower.pending.Resets)
}

// newFleetFollower follows 60 nodes that lead 8,000 regions, and returns a key of each region.
func newFleetFollower() (*follower, [][]byte) {
	var requestIDs []uint64
	f := newFollower(func(string, *wire.Message) {}, func() uint64 {
		requestIDs = append(requestIDs, uint64(len(requestIDs)+1))
		return uint64(len(requestIDs))
	}, newMetrics(nil))
	f.startFollowing(1, 0)
	addresses, frames := make([]string, 60), make([]*wire.FeedFrame, 60)
	for index := range frames {
		addresses[index], frames[index] = fmt.Sprint("n", index), &wire.FeedFrame{IsInitial: true, Stamp: &wire.Stamp{Timestamp: 2}}
	}
	keys := [][]byte{KeySpace.Start}
	for index := 1; index < 8000; index++ {
		keys = append(keys, fmt.Appendf(nil, "\x03%c\x06district-%04d\x00", 1+index/1000, index))
	}
	for index, start := range keys {
		region := &wire.Region{Id: uint64(index + 2), Start: start, End: append(keys, KeySpace.End)[index+1]}
		frames[index%60].Announcements = append(frames[index%60].Announcements, &wire.Announcement{Region: region})
	}
	f.setAddresses(addresses, 0)
	for index, frame := range frames {
		f.receiveFrame(addresses[index], frame, 0)
	}
	for _, id := range requestIDs {
		f.receiveCatchUp(id, &wire.CatchUpReply{}, 0)
	}
	return f, keys
}

func BenchmarkFrontierGet(b *testing.B) {
	f, keys := newFleetFollower()
	frontier := f.takeUpdate().Frontier
	for index := 0; b.Loop(); index += 7919 {
		frontier.Get(kv.Span{Start: keys[index%len(keys)]})
	}
}

func BenchmarkFrameToUpdate(b *testing.B) {
	f, _ := newFleetFollower()
	for sequence := uint64(1); b.Loop(); sequence++ {
		f.receiveFrame("n0", &wire.FeedFrame{Sequence: sequence, Stamp: &wire.Stamp{Timestamp: 2 + sequence}}, 0)
		f.takeUpdate()
	}
}
