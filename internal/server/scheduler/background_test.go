package scheduler

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstRunsAreThrottledWhileRerunsAreSlow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const existingCount, coldCount = 20, 4 * maxBackgroundBlockedCount
		for index := range existingCount {
			f.subscribe(newRequest("get", "existing"+strconv.Itoa(index)))
		}
		f.store.frontierDelay.Store(int64(2 * slowRerunDelay))
		for index := range existingCount {
			f.write("existing"+strconv.Itoa(index), "1")
			sleepFor(monitorPeriod / 2)
		}
		f.store.frontierDelay.Store(0)
		f.write("other", "1")
		f.store.readDelay.Store(int64(100 * time.Millisecond))
		var cold []*recorder
		for index := range coldCount {
			cold = append(cold, f.subscribe(newRequest("get", strconv.Itoa(index))))
		}
		countResults := func() (count int) {
			for _, r := range cold {
				if r.getLabel() != 0 {
					count++
				}
			}
			return count
		}
		sleepFor(110 * time.Millisecond)
		require.InDelta(t, minBackgroundBlockedCount, countResults(), backgroundLimitIncrement)

		sleepFor(time.Second)
		require.Equal(t, coldCount, countResults())
		require.Equal(t, maxBackgroundBlockedCount, f.background.getLimit())
	})
}
