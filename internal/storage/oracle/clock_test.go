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
		// measuredOffset is that of Settings.MeasuredTime at the start of the term, unless all voters have restarted.
		measuredOffset                *time.Duration
		skipsToTimeOfDay, isUnguarded bool
		expectedOffset                time.Duration // after 100 s
	}{
		"steady":                  {},
		"a day forward":           {laterOffset: day},
		"a day back":              {laterOffset: -day, expectedOffset: -10 * time.Second},
		"seconds forward":         {laterOffset: 3 * time.Second, expectedOffset: 3 * time.Second},
		"minutes forward":         {laterOffset: 2 * time.Minute},
		"a restart of minutes":    {firstOffset: 2 * time.Minute, laterOffset: 2 * time.Minute, expectedOffset: 2 * time.Minute},
		"a restart a day later":   {firstOffset: day, laterOffset: day},
		"a restart a day earlier": {firstOffset: -day},
		"a confirmed step":        {firstOffset: day, laterOffset: day, skipsToTimeOfDay: true, expectedOffset: day},
		"a measured outage":       {firstOffset: day, laterOffset: day, measuredOffset: new(day), expectedOffset: day},
		"a step during an outage": {firstOffset: day, laterOffset: day, measuredOffset: new(time.Hour), expectedOffset: time.Hour},
		"a step at a failover":    {firstOffset: time.Minute, laterOffset: time.Minute, measuredOffset: new(time.Duration)},
		"a wrong measurement":     {measuredOffset: new(day)},
		"an unguarded hour":       {isUnguarded: true, laterOffset: time.Hour, expectedOffset: time.Hour},
		"an unguarded month":      {isUnguarded: true, laterOffset: 30 * day},
		"an unguarded restart":    {isUnguarded: true, firstOffset: 30 * day, laterOffset: 30 * day, expectedOffset: 30 * day},
	} {
		t.Run(name, func(t *testing.T) {
			convert := func(instant time.Duration) kv.Timestamp { return kv.Timestamp(instant.Microseconds()) }
			clock, settings := guardedClock{}, Settings{Ceiling: convert(start) + ceilingLead, Clock: convert(start + test.firstOffset), IsClockGuarded: !test.isUnguarded}
			if test.measuredOffset != nil {
				settings.MeasuredTime = convert(start + *test.measuredOffset)
			}
			last := clock.advance(&settings, 0)
			if test.skipsToTimeOfDay {
				settings.SkippedTo = convert(start + test.laterOffset)
			}
			for now := time.Second; now <= 100*time.Second; now += time.Second {
				settings.Clock = convert(start + now + test.laterOffset)
				current := clock.advance(&settings, now)
				require.Greater(t, current, last)
				last = current
			}
			require.Equal(t, convert(start+100*time.Second+test.expectedOffset), last)
		})
	}
}
