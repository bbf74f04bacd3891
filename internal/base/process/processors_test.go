package process

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCollectionLeavesBusyCoresToOtherProcesses(t *testing.T) {
	for _, test := range []struct {
		usedCores, idleCores float64
		expectedCount        int
	}{
		{0, 0, minCollectionProcessorCount},
		{1.7, 0.8, minCollectionProcessorCount},
		{3, 18, 21},
		{2.7, 4, 7}, // a server alone on 8 cores
		{12, 0, 16}, // the collector takes a quarter
	} {
		require.Equal(t, test.expectedCount, chooseCollectionProcessorCount(test.usedCores, test.idleCores), "%+v", test)
	}
}

func TestCollectionRestoresTheProcessorCountOfTheApp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	t.Setenv("GOMAXPROCS", "")
	expectedCount := runtime.NumCPU() + minCollectionProcessorCount // which is not the default
	runtime.GOMAXPROCS(expectedCount)
	busyMeter := idleMeter{time: time.Now().Add(-time.Second), idleTime: 1 << 62}
	collectGarbage(0, &busyMeter)
	require.Equal(t, expectedCount, runtime.GOMAXPROCS(0))
	require.Equal(t, 1000, LimitProcessorCount(1000))
	require.False(t, IsCollecting())
}
