package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
)

func makeStamp(timestamp kv.Timestamp) kv.Stamp { return kv.Stamp{Timestamp: timestamp} }

var herdClass = batch.ChooseUpdateClass(batch.MinHerdSize)

// startAttempt returns a schedule that runs for a commit at timestamp 10.
func startAttempt(t *testing.T) (*schedule, attempt) {
	m := &schedule{}
	require.True(t, m.raiseTarget(makeStamp(10), batch.Update, time.Second))
	return m, m.begin()
}

func TestScheduleCoalescesChangesUnlessTheyAreMoreUrgent(t *testing.T) {
	var m schedule
	require.True(t, m.raiseTarget(makeStamp(10), herdClass, time.Second))
	require.False(t, m.raiseTarget(makeStamp(30), herdClass, 2*time.Second))
	require.True(t, m.raiseTarget(makeStamp(20), batch.Update, 3*time.Second))
	require.False(t, m.raiseTarget(makeStamp(20), herdClass, 4*time.Second))
	require.Equal(t, schedule{state: queued, class: batch.Update, target: makeStamp(30), pinned: makeStamp(10), pendingSince: time.Second}, m)
}

func TestScheduleRunsAgainForAChangeDuringARun(t *testing.T) {
	m, _ := startAttempt(t)
	require.False(t, m.raiseTarget(makeStamp(20), herdClass, 2*time.Second))
	m.finish(10, false)
	require.Equal(t, queued, m.state)
	require.Equal(t, attempt{stamp: makeStamp(20), class: herdClass}, m.begin())
	m.finish(20, false)
	require.Equal(t, idle, m.state)
}

func TestScheduleNeverPinsAStampBelowTheLabel(t *testing.T) {
	m, _ := startAttempt(t)
	m.recordLabel(makeStamp(50), time.Second)
	m.finish(50, true)
	require.Equal(t, makeStamp(50), m.begin().stamp)
	m.finish(50, false)
	m.raiseTarget(makeStamp(40), batch.Update, time.Second)
	require.Equal(t, makeStamp(50), m.begin().stamp)
}

func TestParkedScheduleKeepsItsStampThroughWritesAndProbes(t *testing.T) {
	m, aborted := startAttempt(t)
	aborted.stamp, aborted.wasAborted = makeStamp(15), true
	m.park(aborted)
	require.False(t, m.raiseTarget(makeStamp(20), herdClass, 2*time.Second))

	m.requeue(true)
	probe := m.begin()
	require.True(t, probe.isProbe)
	probe.stamp = makeStamp(25)
	m.park(probe)

	m.requeue(false)
	require.Equal(t, aborted, m.begin())
}

func TestScheduleBacksOffExponentiallyUntilALabel(t *testing.T) {
	m, _ := startAttempt(t)
	require.Equal(t, minFailureDelay, m.countFailure())
	require.Equal(t, 2*minFailureDelay, m.countFailure())
	for range 100 {
		m.countFailure()
	}
	require.Equal(t, maxFailureDelay, m.countFailure())
	m.recordLabel(makeStamp(10), time.Second)
	require.Equal(t, minFailureDelay, m.countFailure())
}

func TestScheduleRetriesAtOnceForAMemberThatTheFailureDoesNotAnswer(t *testing.T) {
	m, _ := startAttempt(t)
	m.raiseTarget(makeStamp(20), batch.Update, time.Second)
	m.minBackoffTimestamp = 20
	m.fail(10)
	require.Equal(t, queued, m.state)
	m.fail(m.begin().stamp.Timestamp)
	require.Equal(t, backingOff, m.state)
}
