package oracleclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestRunFromBeforeTheEndOfALagStillSeesTheTimeThatWasSkipped(t *testing.T) {
	for name, test := range map[string]struct{ nextTimestamp, expectedTime uint64 }{
		"confirmed": {nextTimestamp: 510, expectedTime: 500},
		"corrected": {nextTimestamp: 101, expectedTime: 101},
	} {
		var clock Clock
		clock.ObserveAnswer(&wire.FencedStamp{Timestamp: 100, UnconfirmedTime: 500})
		clock.ObserveAnswer(nil)
		clock.ObserveAnswer(&wire.FencedStamp{Timestamp: test.nextTimestamp})
		clock.ObserveAnswer(&wire.FencedStamp{Timestamp: 600})
		require.Equal(t, test.expectedTime, clock.GetUnconfirmedTime(), name)
	}
}
