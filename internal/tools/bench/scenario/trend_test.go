package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/checker"
)

// judgeSoak returns the report of a flat soak whose intervals were passed to change.
func judgeSoak(minuteCount int64, change func(minute int64, interval *SoakInterval)) *SoakReport {
	report := &SoakReport{}
	for minute := int64(1); minute <= minuteCount; minute++ {
		requests := 3 * min(minute, 65)
		interval := SoakInterval{
			EndSecond: 60 * minute, DeliveryP99: Milliseconds(40 * time.Millisecond),
			StorageMemory: 900, ServerMemory: 500 + 20*min(minute, 15), Disk: 1000 + requests, RequestRecords: requests,
		}
		change(minute, &interval)
		report.Intervals = append(report.Intervals, interval)
	}
	report.checkTrends()
	return report
}

func TestSoakAllowsWarmupAndPeriodicPeaks(t *testing.T) {
	report := judgeSoak(135, func(minute int64, interval *SoakInterval) {
		if minute%5 == 0 {
			interval.StorageMemory *= 2
		}
	})
	require.NoError(t, report.GetFailure())
	for _, trend := range report.Trends {
		require.True(t, trend.IsJudged, trend.Name)
	}
}

func TestSoakFailsWhenASeriesRises(t *testing.T) {
	for expected, change := range map[string]func(int64, *SoakInterval){
		"server memory":           func(minute int64, i *SoakInterval) { i.ServerMemory += minute },
		"storage memory":          func(minute int64, i *SoakInterval) { i.StorageMemory += minute },
		"without request records": func(minute int64, i *SoakInterval) { i.Disk += minute },
		"disk MiB after minute 75": func(minute int64, i *SoakInterval) {
			i.Disk, i.RequestRecords = 1000+3*minute, 3*minute
		},
		"delivery p99": func(minute int64, i *SoakInterval) {
			if minute > 110 {
				i.DeliveryP99 = Milliseconds(checker.Infinite)
			}
		},
	} {
		report := judgeSoak(135, change)
		require.Len(t, report.MissedBounds, 1, expected)
		require.Contains(t, report.MissedBounds[0], expected)
		require.Error(t, report.GetFailure())
	}
}

func TestSoakNamesTheSeriesThatItCannotJudge(t *testing.T) {
	report := judgeSoak(60, func(_ int64, i *SoakInterval) { i.StorageMemory = 0 })
	var skipped []string
	for _, trend := range report.Trends {
		if !trend.IsJudged {
			skipped = append(skipped, trend.Name)
		}
	}
	require.Equal(t, []string{"storage memory MiB", "disk MiB"}, skipped)
}
