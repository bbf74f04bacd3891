package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const interval = 20 * time.Millisecond

func TestProcessesWithDifferentClocksAgreeOnTheBatchTime(t *testing.T) {
	const oracleMicros = 1_800_000_000_007_000
	for _, now := range []time.Duration{0, 3 * time.Millisecond, time.Hour + 11*time.Millisecond} {
		node, client := Schedule{Interval: interval}, Schedule{Interval: interval, Lead: 2 * time.Millisecond}
		node.ObserveClock(oracleMicros, now)
		client.ObserveClock(node.ReadClock(now), now+time.Minute)
		assert.Equal(t, now+13*time.Millisecond, node.GetTimeAfter(now))
		assert.Equal(t, now+time.Minute+11*time.Millisecond, client.GetTimeAfter(now+time.Minute))
	}
}

func TestADelayedReadingBarelyMovesTheClockButAStepDoes(t *testing.T) {
	schedule := Schedule{Interval: interval}
	schedule.ObserveClock(100_000_000, 0)
	schedule.ObserveClock(100_000_000, 6400*time.Microsecond)
	assert.EqualValues(t, 100_000_000-100, schedule.ReadClock(0))
	schedule.ObserveClock(50_000_000, 0)
	assert.EqualValues(t, 50_000_000, schedule.ReadClock(0))
}

func TestABatchOfTheUsualSizeStartsEarlyOnlyInTheFirstHalf(t *testing.T) {
	schedule := Schedule{Interval: interval}
	for range 100 {
		schedule.Start(8, interval-time.Microsecond)
	}
	assert.Equal(t, 2*interval, schedule.GetNextTime())
	assert.Equal(t, 8, schedule.GetEarlySize(interval+interval/4))
	assert.Equal(t, fullSize, schedule.GetEarlySize(interval+interval/2))
}
