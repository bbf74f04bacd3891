package scheduler

import (
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/value"
)

func TestFunctionThatLooksAtChangedFieldsIsOnlyProbed(t *testing.T) {
	var p profile
	const refreshCount = 1000
	tryCount := 0
	for range refreshCount {
		if p.shouldTryPatch() {
			tryCount++
			p.recordObstacle(patch.Obstacle{RowKey: []byte("row")})
		}
	}
	require.InDelta(t, maxObstacleStreak+(refreshCount-maxObstacleStreak)/obstacleProbeInterval, tryCount, 5)
	p.endObstacleStreak()
	require.True(t, p.shouldTryPatch())
}

var rowKey = []byte{kv.TablePrefix, 1, 1}

// copyNumber returns the first field of the row at rowKey as a hole, and whether deadline is past.
func copyNumber(runCount *atomic.Int64, deadline kv.Timestamp) *functiontest.Function {
	return &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		runCount.Add(1)
		stored, err := call.Snapshot.Get(rowKey)
		if stored == nil || deadline != 0 && call.Snapshot.GetClock().IsPast(deadline) {
			return function.Outcome{Value: []byte("null")}, err
		}
		var number value.Value
		value.Row(stored).ReadField(value.FirstFieldOffset, &number)
		text := number.AppendJSON(nil)
		call.Recorder.AddHole(call.Recorder.AddRead(1, 0), 0, 0, len(text))
		call.Recorder.Complete()
		return function.Outcome{Value: text}, nil
	}}
}

func TestMovedExpiryNeedsNoRun(t *testing.T) {
	for name, hasDeadline := range map[string]bool{"the row expires": false, "an instant arrives": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				var runCount atomic.Int64
				var deadline kv.Timestamp
				if hasDeadline {
					deadline = kv.Timestamp(time.Now().Add(10500 * time.Millisecond).UnixMicro())
				}
				f.program["copy"], f.patchCheckInterval = copyNumber(&runCount, deadline), math.MaxUint64
				writeNumber := func(number int) {
					expiry := kv.Timestamp(time.Now().Add(3500 * time.Millisecond).UnixMicro())
					f.write(string(rowKey), string(kv.AddExpiry(value.AppendRow(nil, []value.Value{value.NewNumber(float64(number))}), expiry)))
				}
				writeNumber(0)
				subscriber := f.subscribe(newRequest("copy", ""))
				getLastEvent := func() string { return subscriber.events[len(subscriber.events)-1] }
				writeNumber(1) // the first patch is checked
				runCount.Store(0)
				for number := range 10 {
					writeNumber(number + 2)
					sleepFor(time.Second)
					require.Equal(t, strconv.Itoa(number+2), getLastEvent())
				}
				if !hasDeadline {
					require.Zero(t, runCount.Load())
					sleepFor(2 * time.Second)
				}
				sleepFor(time.Second)
				require.Equal(t, "null", getLastEvent())
			})
		})
	}
}

func TestHerdOfALargeRowThatChangesOftenIsPatched(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const writeCount = 40
		var runCount atomic.Int64
		f.program["copy"], f.patchCheckInterval = copyNumber(&runCount, 0), math.MaxUint64
		writeNumber := func(number int) {
			f.write(string(rowKey), string(value.AppendRow(nil, []value.Value{value.NewNumber(float64(number)), value.NewString(strings.Repeat("x", 3000))})))
		}
		writeNumber(0)
		var subscribers []*recorder
		for index := range 2 * batch.MinHerdSize {
			subscribers = append(subscribers, f.subscribe(newRequest("copy", strconv.Itoa(index))))
		}
		runCount.Store(0)
		for number := range writeCount {
			writeNumber(number + 1)
			sleepFor(5 * time.Millisecond)
		}
		sleepFor(time.Second)
		for _, subscriber := range subscribers {
			require.Equal(t, strconv.Itoa(writeCount), subscriber.events[len(subscriber.events)-1])
		}
		require.EqualValues(t, 1, runCount.Load(), "the check of the first patch")
	})
}
