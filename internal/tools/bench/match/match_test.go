package match

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/interval"
)

func makeOptions(shape string) Options {
	return Options{Shape: shape, IntervalCount: 100_000, CommitsPerSecond: 50_000, Duration: 40 * time.Millisecond, Seed: 1, HasReruns: true}
}

func TestEveryShapeMatchesWithoutViolation(t *testing.T) {
	for _, shape := range ShapeNames {
		t.Run(shape, func(t *testing.T) {
			report, err := Run(t.Context(), makeOptions(shape))
			require.NoError(t, err)
			require.Zero(t, report.ViolationCount)
			require.GreaterOrEqual(t, report.CheckedKeyCount, 2000)
			require.GreaterOrEqual(t, report.MatchesPerCommit, 0.9)
			require.InEpsilon(t, 100_000, report.IntervalCount, 0.03)
			if shape == "unshared" {
				require.Equal(t, report.IntervalCount, report.DistinctIntervalCount)
			}
		})
	}
}

// Nearly every prefix range has a key group of its own, and so a slot in the filter. The two sizes are on either side of a doubling of its tables.
func TestPrefixRangesStayWithinTheBytesOfAnInterval(t *testing.T) {
	for _, intervalCount := range []int{280_000, 350_000} {
		options := makeOptions("prefixes")
		options.IntervalCount = intervalCount
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.LessOrEqual(t, report.BytesPerInterval, 80.0, "intervalCount %d", intervalCount)
	}
}

func TestCheckerDetectsMissingAndExtraReaders(t *testing.T) {
	for name, corrupt := range map[string]func(*run){
		"missing": func(r *run) { r.index.Remove(0) },
		"extra": func(r *run) {
			var readSet interval.ReadSet
			r.fillReadSet(&generator{seed: r.Seed}, r.versions[0], &readSet)
			r.index.Replace(uint32(len(r.versions)), &readSet)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, err := newRun(makeOptions("mixed"))
			require.NoError(t, err)
			r.build(t.Context())
			corrupt(r)
			r.drive(t.Context(), &Report{})
			require.Positive(t, r.history.countViolations(r.shape, r.Seed))
		})
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		`shape "round"`:    func(o *Options) { o.Shape = "round" },
		"interval count 3": func(o *Options) { o.IntervalCount = 3 },
		"duration 0s":      func(o *Options) { o.Duration = 0 },
	} {
		options := makeOptions("mixed")
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}
