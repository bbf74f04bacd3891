package transport

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripOmitsTheTimeAtThePeer(t *testing.T) {
	var roundTrips []float64
	local := &roundTripMeter{observeRoundTrip: func(seconds float64) { roundTrips = append(roundTrips, seconds) }}
	remote := &roundTripMeter{observeRoundTrip: func(float64) {}}
	offsets := map[*roundTripMeter]time.Duration{remote: time.Hour}
	now := 1<<32*time.Microsecond - 10*time.Millisecond // the local clock wraps around during the first round trip
	transferFrame := func(from, to *roundTripMeter) {
		frame := make([]byte, frameHeaderBytes)
		from.recordWrite(frame, now+offsets[from])
		now += 2 * time.Millisecond
		to.recordArrival(binary.BigEndian.Uint32(frame[clockOffset:]), binary.BigEndian.Uint32(frame[echoOffset:]), now+offsets[to])
	}
	for _, timeAtPeer := range []time.Duration{30 * time.Millisecond, maxEchoDelay + time.Millisecond} {
		transferFrame(local, remote)
		now += timeAtPeer
		transferFrame(remote, local)
		transferFrame(remote, local)
	}
	require.InDeltaSlice(t, []float64{0.004}, roundTrips, 0.00001)
	require.Len(t, roundTrips, 1)
}
