package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/membership"
)

func TestLinkDelayIgnoresAMinorityOfSlowClients(t *testing.T) {
	const pingCount = 100
	s := startServer(t, newStore())
	s.dial()
	c := s.registry.listConnections()[0]
	for answeredStride, expectedDelay := range map[int]time.Duration{1: 0, 2: membership.SampleInterval, 5: (pingCount - 1) * membership.SampleInterval} {
		var pings pingLog
		for index := range pingCount {
			ping := sentPing{c, budget.CallerKey{Name: fmt.Sprint(index)}, time.Duration(1+index) * membership.SampleInterval, math.MaxInt64}
			if index%answeredStride == 0 {
				ping.endOffset = 0
			}
			pings.add(ping)
		}
		require.InDelta(t, expectedDelay, pings.measureDelay((pingCount+1)*membership.SampleInterval, pingCount), float64(2*membership.SampleInterval), answeredStride)
	}
}
