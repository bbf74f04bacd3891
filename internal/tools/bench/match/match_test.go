package match

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/interval"
	"github.com/readset/readset/internal/testing/knownissue"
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

// The filter of key groups takes 16 to 32 bytes for each range that has a group of its own.
func TestKnownIssuePrefixRangesExceedTheBytesOfAnInterval(t *testing.T) {
	const maxBytesPerInterval = 80
	options := makeOptions("prefixes")
	options.IntervalCount = 300_000
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	var violation error
	if report.BytesPerInterval > maxBytesPerInterval {
		violation = fmt.Errorf("an interval takes %.1f bytes, against a bound of %d", report.BytesPerInterval, maxBytesPerInterval)
	}
	knownissue.ExpectFailure(t, violation)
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
