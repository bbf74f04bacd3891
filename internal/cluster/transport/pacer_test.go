package transport

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pacedLink is two pacers whose clocks differ, and wrap around during a test.
type pacedLink struct {
	local, remote pacer
	now           time.Duration
}

func newPacedLink() *pacedLink {
	ignore := func(float64) {}
	return &pacedLink{local: pacer{observeRoundTrip: ignore}, remote: pacer{observeRoundTrip: ignore}, now: 1<<32*time.Microsecond - time.Second}
}

func (l *pacedLink) transfer(from, to *pacer, fromOffset, toOffset, delay time.Duration) {
	frame := make([]byte, frameHeaderBytes)
	from.recordWrite(frame, l.now+fromOffset)
	l.now += delay
	to.recordArrival(binary.BigEndian.Uint32(frame[clockOffset:]), binary.BigEndian.Uint32(frame[echoOffset:]), l.now+toOffset)
}

// exchange makes count round trips that the peer answers 30 ms late, and returns the wait after one more write.
func (l *pacedLink) exchange(count int, roundTrip time.Duration) time.Duration {
	for range count {
		l.transfer(&l.local, &l.remote, 0, time.Hour, roundTrip/2)
		l.now += 30 * time.Millisecond
		l.transfer(&l.remote, &l.local, time.Hour, 0, roundTrip/2)
	}
	l.local.recordWrite(make([]byte, frameHeaderBytes), l.now)
	return l.local.getWaitTime(l.now)
}

func TestWritesAreSpacedByTheQueueDelayAlone(t *testing.T) {
	link := newPacedLink()
	require.Zero(t, link.exchange(50, 80*time.Millisecond), "a long path without a queue")
	require.Zero(t, link.exchange(1, time.Second), "one pause")
	require.InDelta(t, 4*time.Millisecond, link.exchange(50, 84*time.Millisecond), float64(time.Millisecond))
	require.InDelta(t, maxPacingInterval, link.exchange(50, 200*time.Millisecond), float64(time.Millisecond/10))
	require.Zero(t, link.exchange(50, 80*time.Millisecond), "the queue has drained")
	require.Zero(t, link.exchange(1000, 84*time.Millisecond), "a longer route")
}

func TestIntervalIsBoundedByTheBaseRoundTrip(t *testing.T) {
	for base, expected := range map[time.Duration]time.Duration{60 * time.Microsecond: 0, 2 * time.Millisecond: 8 * time.Millisecond} {
		link := newPacedLink()
		link.exchange(50, base)
		require.InDelta(t, expected, link.exchange(30, 20*time.Millisecond), float64(expected/8), "base %v", base)
	}
}

func TestLongerRouteIsSoonNotTakenForAQueue(t *testing.T) {
	link := newPacedLink()
	link.exchange(200, 600*time.Microsecond)
	require.Zero(t, link.exchange(2*minWindowSampleCount, 4*time.Millisecond))
}

func TestClockDriftDuringAnIdlePeriodPacesNoWrite(t *testing.T) {
	const roundTrip, idleTime, drift = 3 * time.Millisecond, time.Minute, 3 * time.Millisecond
	link := newPacedLink()
	link.exchange(50, roundTrip)
	link.transfer(&link.local, &link.remote, 0, time.Hour, roundTrip/2)
	link.now += idleTime
	link.transfer(&link.remote, &link.local, time.Hour+drift, 0, roundTrip/2)
	require.Zero(t, link.exchange(50, roundTrip))
}

func TestPacedFramesArriveInOrder(t *testing.T) {
	node, client := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0")}), startProcess(t, Options{})
	client.Send(node.GetAddress(), newEnvelope(0, 1))
	node.receive(t)
	paced := &client.getConnection(node.GetAddress()).pacer
	paced.mutex.Lock()
	paced.queueDelay = maxPacingInterval
	paced.mutex.Unlock()
	for sequence := range uint64(100) {
		client.Send(node.GetAddress(), newEnvelope(sequence, 1))
	}
	for sequence := range uint64(100) {
		require.Equal(t, sequence, node.receive(t).envelope.Sequence)
	}
}
