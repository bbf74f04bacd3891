package cpuclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEstimateShare(t *testing.T) {
	const ms = time.Millisecond
	for name, scenario := range map[string]struct {
		round
		expected time.Duration
	}{
		"one loop":                  {round{10 * ms, 10 * ms, 1, 4}, 10 * ms},
		"one loop per processor":    {round{30 * ms, 120 * ms, 4, 4}, 30 * ms},
		"128 loops":                 {round{640 * ms, 2560 * ms, 128, 4}, 20 * ms},
		"loops and short tasks":     {round{20 * ms, 80 * ms, 200, 4}, 10 * ms},
		"other processes take 75%":  {round{10 * ms, 10 * ms, 4, 4}, 10 * ms / 4},
		"a function that sleeps":    {round{11 * ms, 0, 0, 4}, 10 * ms},
		"a pause of a busy process": {round{time.Minute, 10 * ms, 1, 4}, 10 * ms},
		"a pause of an idle one":    {round{time.Minute, 0, 0, 4}, 10 * ms},
	} {
		assert.Equal(t, scenario.expected, estimateShare(scenario.round), name)
	}
}

func TestClockAdvancesOnlyWhileItIsRead(t *testing.T) {
	var c clock
	require.Eventually(t, func() bool { return c.read() > 5*timeSlice }, time.Minute, timeSlice)
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !c.isAdvancing
	}, time.Minute, timeSlice)
}
