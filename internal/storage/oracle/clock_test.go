package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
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

func TestNoTimestampIsFromTheStartOfAnOutage(t *testing.T) {
	const start, outage = kv.Timestamp(1 << 50), 30 * time.Second
	for name, update := range map[string]func(*testServer){
		"a paused leader":   func(*testServer) {},
		"silent followers":  func(s *testServer) { s.settings.Clock = 0; s.Update(s.settings) },
		"a pending ceiling": func(s *testServer) { s.settings.Clock += kv.Timestamp(outage.Microseconds()); s.Update(s.settings) },
	} {
		s := newTestServer(0)
		requestTimestamp := func() kv.Timestamp {
			s.ReceiveRequest(wire.Requester{Address: "server"}, &wire.TimestampsRequest{Count: 1})
			return s.takeMessages("server")[0].GetTimestamps().FirstTimestamp
		}
		setClock := func(clock kv.Timestamp) {
			s.settings.Clock, s.settings.Ceiling = clock, clock+ceilingLead
			s.Update(s.settings)
		}
		s.settings.FollowsClockSteps = true
		setClock(start)
		require.InDelta(t, start, requestTimestamp(), 10, name)
		s.now += time.Duration(ceilingLead)*time.Microsecond + maxCeilingLag/2
		require.NotZero(t, requestTimestamp(), "%s: a slow write of the ceiling delays no request", name)
		s.now = outage
		update(s)
		require.Zero(t, requestTimestamp(), name)
		setClock(start + kv.Timestamp(outage.Microseconds()))
		require.InDelta(t, s.settings.Clock, requestTimestamp(), 10, name)
	}
}
