package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// applySamples returns the count after repetitionCount equal samples.
func applySamples(policy *processorPolicy, repetitionCount int, sample processorSample) (count int) {
	for range repetitionCount {
		count = policy.chooseCount(sample)
	}
	return count
}

func TestProcessorCountFollowsUsageAndIdleCores(t *testing.T) {
	for name, test := range map[string]struct {
		sample        processorSample
		expectedCount int
	}{
		"idle cores":                    {processorSample{usedCores: 0.8, idleCores: 7}, 7},
		"busy cores":                    {processorSample{usedCores: 0.8, idleCores: 0.5}, 1},
		"busy cores and a large share":  {processorSample{usedCores: 3.5, idleCores: 0.5}, 4},
		"busy cores and little work":    {processorSample{usedCores: 0.1}, 8},
		"busy cores and two long tasks": {processorSample{usedCores: 0.8, longTaskCount: 2}, 3},
		"all cores":                     {processorSample{usedCores: 8}, 8},
	} {
		require.Equal(t, test.expectedCount, applySamples(&processorPolicy{maxCount: 8, count: 8}, 50, test.sample), name)
	}
}

func TestSaturatedProcessDoublesItsProcessors(t *testing.T) {
	policy := &processorPolicy{maxCount: 8, count: 1}
	for _, expectedCount := range []int{2, 4, 8, 8} {
		require.Equal(t, expectedCount, policy.chooseCount(processorSample{usedCores: float64(policy.count)}))
	}
}

func TestOnePreemptedTaskAddsNoProcessor(t *testing.T) {
	policy := &processorPolicy{maxCount: 8, count: 1}
	require.Equal(t, 1, policy.chooseCount(processorSample{usedCores: 0.5, longTaskCount: 1}))
}

func TestStarvedProcessTakesMoreProcessorsForAWhile(t *testing.T) {
	policy := &processorPolicy{maxCount: 8, count: 1}
	require.Equal(t, 1, applySamples(policy, 10, processorSample{usedCores: 0.85, hasBacklog: true}), "it has about a core")
	require.Equal(t, 4, applySamples(policy, 3, processorSample{usedCores: 0.4, hasBacklog: true}))
	require.Equal(t, 4, applySamples(policy, starvedSampleCount-1, processorSample{usedCores: 0.8}))
	require.Equal(t, 1, applySamples(policy, 2*starvedSampleCount, processorSample{usedCores: 0.8}))
}

func TestBurstOfGoroutinesGetsAllProcessors(t *testing.T) {
	policy := &processorPolicy{maxCount: 8, count: 1}
	require.Equal(t, 8, applySamples(policy, 2, processorSample{usedCores: 0.8, runnableCount: 1000}))
	require.Equal(t, 8, applySamples(policy, starvedSampleCount-1, processorSample{usedCores: 0.8}))
}
