package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

func connectWithFragments(t *testing.T) (a, b *store) {
	a, b = connect(t)
	a.SetClusterInfo(&wire.ClusterInfo{ActiveVersion: uint32(clusterversion.Fragments)})
	return a, b
}

// queueAppends sends an append of each size in one region, with the indexes from 1.
func queueAppends(from, to *store, regionID uint64, byteCounts ...int) {
	for index, byteCount := range byteCounts {
		entries := []*wire.LogEntry{{Data: make([]byte, byteCount)}}
		from.QueueRaftMessage(from.getPeerOf(to), &wire.RaftMessage{RegionId: regionID, Type: int32(raftpb.MsgApp), Index: uint64(index + 1), Entries: entries})
	}
}

func (s *store) listAcceptedSizes() (byteCounts []int) {
	for _, message := range s.accepted {
		byteCounts = append(byteCounts, len(message.Entries[0].Data))
	}
	return byteCounts
}

func TestAppendsOfOneRegionKeepTheirOrderAndOtherRegionsPassThem(t *testing.T) {
	a, b := connectWithFragments(t)
	queueAppends(a, b, 2, 1, DefaultFragmentBytes, 2, 10*DefaultFragmentBytes, 3)
	queueAppends(a, b, 3, 4)
	exchange(a, b, 4)
	require.Equal(t, []int{1, DefaultFragmentBytes, 2, 4, 10 * DefaultFragmentBytes, 3}, b.listAcceptedSizes())
}

func TestLostFragmentLosesOnlyItsAppend(t *testing.T) {
	a, b := connectWithFragments(t)
	queueAppends(a, b, 2, 5*DefaultFragmentBytes, 3*DefaultFragmentBytes)
	sent := a.takeSent()
	b.receive(sent)
	b.receive(sent) // a copy
	a.receive(b.takeSent())
	sent = a.takeSent()
	sent[0].Fragments = sent[0].Fragments[1:]
	b.receive(sent)
	exchange(a, b, 4)
	require.Equal(t, []int{3 * DefaultFragmentBytes}, b.listAcceptedSizes())
}

func TestRepeatedProbeIsSentOnce(t *testing.T) {
	a, b := connectWithFragments(t)
	for range 3 {
		queueAppends(a, b, 2, 5*DefaultFragmentBytes)
	}
	exchange(a, b, 4)
	require.Len(t, b.accepted, 1)
}

func TestOlderClusterGetsWholeAppends(t *testing.T) {
	a, b := connect(t)
	queueAppends(a, b, 2, 5*DefaultFragmentBytes)
	require.Len(t, a.takeSent()[0].RaftMessages, 1)
}

func TestWindowHoldsWhatALinkCarriesInItsRoundTripAndTheQueueDelay(t *testing.T) {
	const baseRoundTrip, timePerByte, byteCount = 60 * time.Millisecond, 100 * time.Nanosecond, 1_000_000
	var s outgoingStream
	acknowledge := func(sendTime, roundTrip time.Duration) float64 {
		s.inFlight.Push(sentFragment{1, DefaultFragmentBytes, byteCount, sendTime, false, false})
		s.receiveFragmentAck(1, sendTime+roundTrip, baseRoundTrip)
		return s.getWindow(sendTime + roundTrip)
	}
	require.InEpsilon(t, byteCount, acknowledge(0, byteCount*timePerByte), 0.01)
	require.Greater(t, acknowledge(100*time.Millisecond, 300*time.Millisecond), 0.8*byteCount, "one late acknowledgement")
	require.InEpsilon(t, byteCount/10, acknowledge(5*time.Second, 10*byteCount*timePerByte), 0.01, "a link that has become slow")
}
