package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestGuardedClock(t *testing.T) {
	const start, day = 20_000 * 24 * time.Hour, 24 * time.Hour
	for name, test := range map[string]struct {
		// Of the time of day, at the start of the term and one second into it.
		firstOffset, laterOffset time.Duration
		skipsToTimeOfDay         bool
		expectedOffset           time.Duration // after 100 s
	}{
		"steady":                  {},
		"a day forward":           {laterOffset: day},
		"a day back":              {laterOffset: -day, expectedOffset: -10 * time.Second},
		"seconds forward":         {laterOffset: 3 * time.Second, expectedOffset: 3 * time.Second},
		"minutes forward":         {laterOffset: 2 * time.Minute, expectedOffset: 10 * time.Second},
		"a restart of minutes":    {firstOffset: 2 * time.Minute, laterOffset: 2 * time.Minute, expectedOffset: 2 * time.Minute},
		"a restart a day later":   {firstOffset: day, laterOffset: day},
		"a restart a day earlier": {firstOffset: -day},
		"a confirmed step":        {firstOffset: day, laterOffset: day, skipsToTimeOfDay: true, expectedOffset: day},
	} {
		t.Run(name, func(t *testing.T) {
			convert := func(instant time.Duration) kv.Timestamp { return kv.Timestamp(instant.Microseconds()) }
			clock, settings := guardedClock{}, Settings{Ceiling: convert(start) + ceilingLead}
			last := clock.advance(convert(start+test.firstOffset), &settings, 0)
			if test.skipsToTimeOfDay {
				settings.SkippedTo = convert(start + test.laterOffset)
			}
			for now := time.Second; now <= 100*time.Second; now += time.Second {
				current := clock.advance(convert(start+now+test.laterOffset), &settings, now)
				require.Greater(t, current, last)
				last = current
			}
			require.Equal(t, convert(start+100*time.Second+test.expectedOffset), last)
		})
	}
}
