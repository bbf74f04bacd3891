package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	testBootID    = 7
	testAddress   = "server"
	frameInterval = windowDuration / 4
)

// testStream is a Publisher with one follower, which got an initial frame with sequence 1.
type testStream struct {
	*Publisher
	now  time.Duration
	sent []*wire.FeedFrame
}

func newTestStream() *testStream {
	s := &testStream{}
	s.Publisher = NewPublisher(testBootID, func(address string, frame *wire.FeedFrame) {
		if address == testAddress {
			s.sent = append(s.sent, frame)
		}
	})
	s.sendFollow(0, 0)
	s.publishFrames(1, nil)
	s.sent = nil
	return s
}

// publishFrames adds a commit of value to each frame, unless value is nil.
func (s *testStream) publishFrames(count int, value []byte) {
	for range count {
		if value != nil {
			s.AddCommit(&wire.Commit{Writes: []*wire.Pair{{Value: value}}})
		}
		s.now += frameInterval
		s.Publish(kv.Stamp{}, nil, s.now)
	}
}

func (s *testStream) sendFollow(appliedSequence uint64, resendCount uint32) bool {
	return s.Follow(testAddress, &wire.FollowFeed{BootId: testBootID, AppliedSequence: appliedSequence, ResendCount: resendCount}, s.now)
}

// takeSequences returns the sequences of the frames sent since the last call, but for probes.
func (s *testStream) takeSequences() (sequences []uint64) {
	for _, frame := range s.sent {
		if !frame.IsProbe {
			sequences = append(sequences, frame.Sequence)
		}
	}
	s.sent = nil
	return sequences
}

func TestWindowLimitsUnacknowledgedWrites(t *testing.T) {
	s := newTestStream()
	s.publishFrames(7, nil)
	require.Len(t, s.takeSequences(), 7)
	s.publishFrames(10, []byte("v"))
	require.Equal(t, []uint64{9, 10, 11, 12, 13}, s.takeSequences())
	s.sendFollow(10, 0)
	require.Equal(t, []uint64{14, 15}, s.takeSequences())
	s.Follow(testAddress, &wire.FollowFeed{BootId: testBootID + 1, AppliedSequence: 15}, s.now)
	require.Empty(t, s.takeSequences())
	s.sendFollow(15, 0)
	require.Equal(t, []uint64{16, 17, 18}, s.takeSequences())

	s.sendFollow(18, 0)
	s.publishFrames(1, nil)
	require.Len(t, s.backlog.frames, 1)
}

func TestWindowLimitsFramesWithoutWrites(t *testing.T) {
	s := newTestStream()
	for range wire.MaxUnacknowledgedFrameCount + 10 {
		s.Publish(kv.Stamp{}, nil, s.now)
	}
	require.Len(t, s.takeSequences(), wire.MaxUnacknowledgedFrameCount)

	const lastSequence = 1 + wire.MaxUnacknowledgedFrameCount
	s.sendFollow(1, 0)
	require.Equal(t, []*wire.FeedFrame{{BootId: testBootID, Sequence: lastSequence, IsProbe: true}}, s.sent)
	s.sendFollow(3, 0)
	require.Equal(t, []uint64{lastSequence + 1, lastSequence + 2}, s.takeSequences())
}

func TestSlowFollowerDelaysNoOther(t *testing.T) {
	s := newTestStream()
	s.Follow("slow", nil, s.now)
	for sequence := uint64(2); sequence < 15; sequence++ {
		s.publishFrames(1, []byte("v"))
		require.Equal(t, []uint64{sequence}, s.takeSequences())
		s.sendFollow(sequence, 0)
	}
}

func TestLostWindowIsRevealedAndResent(t *testing.T) {
	s := newTestStream()
	s.publishFrames(8, []byte("v"))
	s.sent = nil
	s.sendFollow(1, 0)
	require.Equal(t, []*wire.FeedFrame{{BootId: testBootID, Sequence: 6, IsProbe: true}}, s.sent)
	require.False(t, s.sendFollow(1, 100))
	require.Equal(t, []uint64{2, 3, 4, 5, 6}, s.takeSequences())
}

func TestLostInitialFrameIsReplaced(t *testing.T) {
	s := newTestStream()
	s.Follow(testAddress, &wire.FollowFeed{Restart: true}, s.now)
	s.publishFrames(2, nil)
	require.False(t, s.sendFollow(1, 0), "the initial frame may be in flight")
	require.True(t, s.sendFollow(1, 1))
}

func TestFollowerBeyondTheBacklogGetsAnInitialFrame(t *testing.T) {
	for name, value := range map[string][]byte{"age": []byte("v"), "bytes": make([]byte, maxBacklogBytes/8)} {
		t.Run(name, func(t *testing.T) {
			for _, isWindowLost := range []bool{false, true} {
				s := newTestStream()
				for range maxBacklogAge/frameInterval + 10 {
					s.publishFrames(1, value)
					require.False(t, s.sendFollow(1, 0))
					require.LessOrEqual(t, s.backlog.byteCount, maxBacklogBytes)
				}
				require.Len(t, s.takeSequences(), 5)
				if isWindowLost {
					require.True(t, s.sendFollow(1, 5))
				} else {
					require.True(t, s.sendFollow(6, 0))
				}
				s.publishFrames(2, value)
				require.True(t, s.sent[0].IsInitial)
				require.Equal(t, []uint64{s.sequence - 1, s.sequence}, s.takeSequences())
			}
		})
	}
}

func TestCatchUpIsRepeatedOnlyAfterALaterFrameIsAcknowledged(t *testing.T) {
	s := newTestStream()
	s.publishFrames(1, nil)
	require.True(t, s.AdmitCatchUp(testAddress, 1))
	require.True(t, s.AdmitCatchUp(testAddress, 2))
	s.publishFrames(1, nil)
	s.sendFollow(2, 0)
	require.False(t, s.AdmitCatchUp(testAddress, 1))
	s.sendFollow(3, 0)
	require.True(t, s.AdmitCatchUp(testAddress, 1))
}
