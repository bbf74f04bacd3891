package curve

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/scenario"
)

func makeRun(claimMilliseconds, deliveryMilliseconds int) Run {
	makeLatency := func(milliseconds int) scenario.Latency {
		latency := scenario.Milliseconds(time.Duration(milliseconds) * time.Millisecond)
		return scenario.Latency{Count: 1, P50: latency, P99: latency}
	}
	return Run{ClaimToBoard: makeLatency(claimMilliseconds), Delivery: makeLatency(deliveryMilliseconds)}
}

// simulateTrial has a fixed system that carries 25 districts. The tuned one carries one district for each
// millisecond of its interval, up to 10. Beyond that its claims stay fast, while other mutations fall behind.
func simulateTrial(_ context.Context, trial Trial) (Run, error) {
	if trial.System == "fixed" {
		if trial.DistrictCount > 26 {
			return MakeFailedRun("setup timed out"), nil
		}
		return makeRun(4*trial.DistrictCount, 50), nil
	}
	interval, err := strconv.Atoi(strings.TrimPrefix(trial.Settings[0], "--interval="))
	if trial.DistrictCount > min(interval, 10) {
		return makeRun(1, 2000*trial.DistrictCount/interval), err
	}
	return makeRun(2*interval, 2*interval), err
}

func TestMeasureTunesEachLoadAndFindsCapacities(t *testing.T) {
	report, err := Measure(t.Context(), Options{
		Systems:        []System{{Name: "fixed"}, {Name: "tuned", Parameters: []Parameter{{"--interval", []string{"1", "2", "5", "10"}, 2}}}},
		DistrictCounts: []int{1, 5}, RunCount: 3, FindsCapacity: true, Execute: simulateTrial,
	})
	require.NoError(t, err)
	require.NoError(t, report.GetFailure())
	fixed, tuned := report.Systems[0], report.Systems[1]
	assert.Equal(t, []string{"--interval=1"}, tuned.Points[0].Settings)
	assert.Equal(t, []string{"--interval=5"}, tuned.Points[1].Settings)
	assert.Equal(t, 2.0, fixed.Points[1].ClaimP99Ratio)
	assert.Equal(t, []float64{0.25, 0.1, 2.5}, []float64{fixed.CapacityScale, tuned.CapacityScale, fixed.CapacityRatio})
}

func TestPointIsItsMedianRun(t *testing.T) {
	point := Point{Runs: []Run{makeRun(150, 150), makeRun(20, 20), makeRun(90, 90)}}
	point.summarizeRuns()
	assert.True(t, point.IsCarried)
	assert.Equal(t, 90.0, point.ClaimP99.ToFloat())

	point.Runs[1].Failure, point.Runs[1].ViolationCount = "1 violations", 1
	point.summarizeRuns()
	assert.False(t, point.IsCarried)
	assert.Error(t, (&Report{Systems: []*Line{{Points: []Point{point}}}}).GetFailure())
}
