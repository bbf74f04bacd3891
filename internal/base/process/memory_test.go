package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const gibibyte = int64(1 << 30)

func TestCacheGetsNoCollectorHeadroom(t *testing.T) {
	for _, test := range []struct{ cacheBytes, liveBytes, expectedHeadroomBytes int64 }{
		{0, 5 * gibibyte, 3 * gibibyte},
		{16 * gibibyte, gibibyte / 8, gibibyte / 4},
		{16 * gibibyte, 4 * gibibyte, minHeadroomBytes},
		{16 * gibibyte, 21 * gibibyte, 3 * gibibyte},
	} {
		settings := Memory{CacheBytes: test.cacheBytes}.computeSettings(memoryUsage{liveHeapBytes: test.liveBytes})
		require.Equal(t, test.expectedHeadroomBytes, settings.headroomBytes, "%+v", test)
		const earliestTriggerPercent = 70 // of the runtime's own headroom
		require.Greater(t, test.liveBytes*int64(settings.gcPercent)/100*earliestTriggerPercent/100, settings.headroomBytes, "%+v", test)
	}
}

func TestSmallHeapGetsTheFullHeadroomOnlyWhileItAllocatesFast(t *testing.T) {
	const liveBytes = 32 << 20
	for isAllocatingFast, expected := range map[bool]int64{false: 2 * liveBytes, true: minHeadroomBytes} {
		require.Equal(t, expected, Memory{}.computeSettings(memoryUsage{liveHeapBytes: liveBytes, isAllocatingFast: isAllocatingFast}).headroomBytes)
	}
}

func TestMemoryOutsideTheRuntimeLowersItsLimit(t *testing.T) {
	for residentBytes, expected := range map[int64]int64{0: 9 * gibibyte, 3 * gibibyte: 9 * gibibyte, 5 * gibibyte: 7 * gibibyte, 20 * gibibyte: 0} {
		usage := memoryUsage{runtimeBytes: 3 * gibibyte, residentBytes: residentBytes}
		require.Equal(t, expected, Memory{BudgetBytes: 10 * gibibyte}.computeLimitBytes(usage.getExternalBytes()))
	}
}

func TestCollectionStartsEarlyByWhatIsAllocatedDuringIt(t *testing.T) {
	settings := collectorSettings{headroomBytes: 900}
	for _, test := range []struct{ recentBytes, expectedStartBytes int64 }{{0, 900}, {10, 850}, {1000, 600}} {
		require.False(t, settings.isCollectionDue(test.expectedStartBytes-1, test.recentBytes, 4*adjustmentInterval), "%+v", test)
		require.True(t, settings.isCollectionDue(test.expectedStartBytes, test.recentBytes, 4*adjustmentInterval), "%+v", test)
	}
}

// The figures are in MiB, from a server of the fleet and the results of one herd.
func TestOnlyLastingAllocationStartsACollectionEarly(t *testing.T) {
	const steadyBytes, burstBytes, garbageBytes = 13, 63, 750
	settings, recentBytes, intervalCount := collectorSettings{headroomBytes: 900}, int64(steadyBytes), 0
	for ; intervalCount < 100 && !settings.isCollectionDue(garbageBytes, recentBytes, 4*adjustmentInterval); intervalCount++ {
		recentBytes = smoothAllocation(recentBytes, burstBytes)
	}
	require.Greater(t, intervalCount, 3, "the patches of a herd take 3 intervals")
	require.LessOrEqual(t, intervalCount, 6)
}

func TestSmallBudgetHasALargerMargin(t *testing.T) {
	for budgetBytes, expectedMarginBytes := range map[int64]int64{600 << 20: 100 << 20, gibibyte: minMarginBytes, 10 * gibibyte: gibibyte} {
		require.Equal(t, budgetBytes-expectedMarginBytes, Memory{BudgetBytes: budgetBytes}.computeLimitBytes(0))
	}
}
