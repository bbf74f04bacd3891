package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

func TestNoticesOfAllParticipantsDeliverTheCommitAndEndItsHolds(t *testing.T) {
	f := newFollower(func(string, *wire.Message) {}, func() uint64 { return 1 }, newMetrics(nil))
	f.setAddresses([]string{"n0", "n1"}, 0)
	f.startFollowing(0, 0)
	region := &wire.Region{Id: 2, Start: KeySpace.Start, End: KeySpace.End}
	f.receiveFrame("n0", &wire.FeedFrame{IsInitial: true, Announcements: []*wire.Announcement{{Id: 1, Region: region}}}, 0)
	f.receiveCatchUp(1, &wire.CatchUpReply{}, 0)
	f.receiveFrame("n1", &wire.FeedFrame{IsInitial: true}, 0)

	id, key := &wire.TransactionID{Nonce: 7}, kv.Span{Start: []byte("a")}
	hold := &wire.Hold{Id: 2, Reason: wire.Hold_LOCK, Bound: 9, RegionId: 2, TransactionId: id, Spans: []*wire.Span{wire.NewSpan(key)}}
	writer := &wire.PrepareNotice{Id: id, RegionId: 2, ParticipantCount: 2, Stamp: &wire.Stamp{Timestamp: 10}, Writes: []*wire.Pair{{Key: key.Start, Value: []byte("v")}}}
	f.receiveFrame("n0", &wire.FeedFrame{Sequence: 1, Stamp: &wire.Stamp{Timestamp: 20}, Holds: []*wire.Hold{hold}, PrepareNotices: []*wire.PrepareNotice{writer, writer}}, 0)
	update := f.takeUpdate()
	require.Empty(t, update.Commits, "one region's repeated notice must not count for another")
	require.EqualValues(t, 9, update.Frontier.Get(key))

	reader := &wire.PrepareNotice{Id: id, RegionId: 3, ParticipantCount: 2, Stamp: &wire.Stamp{Timestamp: 12}}
	f.receiveFrame("n1", &wire.FeedFrame{Sequence: 1, PrepareNotices: []*wire.PrepareNotice{reader}}, 0)
	update = f.takeUpdate()
	require.Equal(t, []kv.Commit{{Stamp: kv.Stamp{Timestamp: 12}, Writes: []kv.Pair{{Key: key.Start, Value: []byte("v")}}}}, update.Commits)
	require.EqualValues(t, 20, update.Frontier.Get(key))

	resolved := &wire.Commit{Stamp: reader.Stamp, Writes: writer.Writes}
	f.receiveFrame("n0", &wire.FeedFrame{Sequence: 2, Stamp: &wire.Stamp{Timestamp: 30}, Commits: []*wire.Commit{resolved}, ReleasedHoldIds: []uint64{2}}, 0)
	update = f.takeUpdate()
	require.Empty(t, update.Commits)
	require.EqualValues(t, 30, update.Frontier.Get(key))
}
