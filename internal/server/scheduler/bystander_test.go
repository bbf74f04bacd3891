package scheduler

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/testing/knownissue"
)

// fleetResultBytes is the size of each result of the fleet's hot write.
const fleetResultBytes = 4500

// addPatchedQuery adds the query "patched", whose result is the number at rowKey and then paddingBytes of other text.
func (f *fixture) addPatchedQuery(paddingBytes int) (writeNumber func(int)) {
	number := copyNumber(new(atomic.Int64), 0)
	f.patchCheckInterval = math.MaxUint64
	f.program["patched"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
		outcome, err := number.Body(call)
		outcome.Value = append(outcome.Value, strings.Repeat(" ", paddingBytes)...)
		return outcome, err
	}}
	return func(number int) {
		f.write(string(rowKey), string(value.AppendRow(nil, []value.Value{value.NewNumber(float64(number))})))
	}
}

// The herd is that of one server of the fleet, on the processors that its host leaves it. Each patch takes as long as during a collection.
func TestBystandersWaitForOneJobOfAHerdThatIsBehindItsSchedule(t *testing.T) {
	t.Parallel()
	runFixtureOn(t, 4, func(t *testing.T, f *fixture) {
		const queryCount = 16_667
		writeNumber := f.addPatchedQuery(0)
		writeNumber(0)
		var isCostly atomic.Bool
		var activeCount atomic.Int32
		sinks := make([]costlySink, queryCount)
		for index := range sinks {
			sinks[index] = costlySink{recorder{t: t}, &isCostly, &activeCount}
			_, err := f.Subscribe(newRequest("patched", strconv.Itoa(index)), &sinks[index])
			require.NoError(t, err)
		}
		bystander := f.subscribe(newRequest("get", "a"))
		sleepFor(time.Second)
		isCostly.Store(true)
		firstLabel := sinks[queryCount-1].getLabel()
		writeNumber(1)
		var maxDelay time.Duration
		var maxActiveCount int32
		for sinks[queryCount-1].getLabel() == firstLabel {
			startTime, label := f.host.Now(), bystander.getLabel()
			f.pool.AddTo(batch.Route{Class: batch.Mutation}, batch.JobFunc(func(*batch.Worker) { f.commit("a", startTime.String()) }))
			for bystander.getLabel() == label {
				sleepFor(500 * time.Microsecond)
			}
			maxDelay, maxActiveCount = max(maxDelay, f.host.Now()-startTime), max(maxActiveCount, activeCount.Load())
		}
		t.Logf("the longest delay from a bystander's mutation to its result is %v", maxDelay)
		require.GreaterOrEqual(t, maxActiveCount, int32(3))
		require.LessOrEqual(t, maxDelay, 4*batch.LongJobTime)
	})
}

// The fleet's herd thus allocates 75 MB on each server. The resulting collections are suspected of delaying its bystanders.
func TestKnownIssuePatchesOfAHerdCopyWholeResults(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		writeNumber := f.addPatchedQuery(fleetResultBytes)
		writeNumber(0)
		var herd []*recorder
		for index := range batch.MinHerdSize {
			herd = append(herd, f.subscribe(newRequest("patched", strconv.Itoa(index))))
		}
		writeNumber(1)
		sleepFor(time.Second)
		copiedBytes := 0
		for _, r := range herd {
			require.Len(t, r.results, 2)
			if before, after := r.results[0].Value, r.results[1].Value; len(after) > 0 && &before[len(before)-1] != &after[len(after)-1] {
				copiedBytes += len(after)
			}
		}
		var violation error
		if copiedBytes > len(herd)*fleetResultBytes/2 {
			violation = fmt.Errorf("a change of one byte in each of %d results has allocated %d bytes", len(herd), copiedBytes)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
