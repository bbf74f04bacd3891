package closedts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestReadsThatArriveDuringARequestShareTheNext(t *testing.T) {
	var requested, resumed []kv.Timestamp
	tracker := NewTracker(func(timestamp kv.Timestamp) { requested = append(requested, timestamp) })
	for _, timestamp := range []kv.Timestamp{5, 9, 3, 7} {
		require.False(t, tracker.IsConfirmed(timestamp))
		tracker.Await(timestamp, func() { resumed = append(resumed, timestamp) })
	}
	require.Equal(t, []kv.Timestamp{5}, requested)
	tracker.Confirm(5)
	require.Equal(t, []kv.Timestamp{5, 3}, resumed)
	tracker.Confirm(9)
	require.Equal(t, []kv.Timestamp{5, 3, 9, 7}, resumed)
	require.True(t, tracker.IsConfirmed(9))
	require.Equal(t, []kv.Timestamp{5, 9}, requested)
}

// Answers come in any order, entries confirm the leader in between, and a resumed read may start another.
func TestEachReadIsResumedOnceAsSoonAsItIsConfirmed(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var newest, confirmed, lastRequested kv.Timestamp
		var inFlight []kv.Timestamp
		waiting := map[*kv.Timestamp]bool{}
		tracker := NewTracker(func(timestamp kv.Timestamp) {
			require.GreaterOrEqual(t, confirmed, lastRequested, "the last request would still help")
			require.True(t, confirmed < timestamp && timestamp <= newest, "timestamp %d is outside (%d, %d]", timestamp, confirmed, newest)
			inFlight, lastRequested = append(inFlight, timestamp), timestamp
		})
		var startRead func()
		startRead = func() {
			newest++
			timestamp := newest - random.Uint64N(min(newest, 5))
			require.Equal(t, timestamp <= confirmed, tracker.IsConfirmed(timestamp))
			if timestamp <= confirmed {
				return
			}
			waiting[&timestamp] = true
			tracker.Await(timestamp, func() {
				require.True(t, waiting[&timestamp] && timestamp <= confirmed)
				if delete(waiting, &timestamp); random.IntN(4) == 0 {
					startRead()
				}
			})
		}
		confirm := func(timestamp kv.Timestamp) {
			confirmed = max(confirmed, timestamp)
			tracker.Confirm(timestamp)
			require.Equal(t, confirmed, tracker.GetConfirmed())
			for timestamp := range waiting {
				require.Greater(t, *timestamp, confirmed)
			}
		}
		for step := 0; step < 100 || len(inFlight) > 0; step++ {
			switch action := random.IntN(4); {
			case action == 0 && len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				timestamp := inFlight[index]
				inFlight = slices.Delete(inFlight, index, index+1)
				confirm(timestamp)
			case step >= 100:
			case action == 1:
				confirm(random.Uint64N(newest + 1))
			default:
				startRead()
			}
		}
		require.Empty(t, waiting, "seed %d", seed)
	}
}
