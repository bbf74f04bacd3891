package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/membership"
)

func TestLinkDelayIgnoresAMinorityOfSlowClients(t *testing.T) {
	const pingCount = 100
	for answeredStride, expectedDelay := range map[int]time.Duration{1: 0, 2: membership.SampleInterval, 5: (pingCount - 1) * membership.SampleInterval} {
		var pings pingLog
		for index := range pingCount {
			c, now := new(connection), time.Duration(1+index)*membership.SampleInterval
			if pings.add(sentPing{c, budget.CallerKey{Name: fmt.Sprint(index)}, now}); index%answeredStride == 0 {
				c.lastPongTime.Store(int64(now))
			}
		}
		require.InDelta(t, expectedDelay, pings.measureDelay((pingCount+1)*membership.SampleInterval, pingCount), float64(2*membership.SampleInterval), answeredStride)
	}
}
