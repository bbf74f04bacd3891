package quickjs

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheDominantHeapIsOversized(t *testing.T) {
	for name, test := range map[string]struct {
		heapBytes, otherBytes int
		isOtherPreferred      bool
		expected              error
	}{
		"the only large heap":         {heapBytes: 30 << 20, expected: ErrOversizedHeap},
		"beside a smaller heap":       {heapBytes: 30 << 20, otherBytes: 10 << 20, expected: ErrOversizedHeap},
		"beside a larger heap":        {heapBytes: 30 << 20, otherBytes: 40 << 20, expected: ErrBudgetExhausted},
		"while another run waits":     {heapBytes: 30 << 20, isOtherPreferred: true, expected: ErrBudgetExhausted},
		"below an eighth of the heap": {heapBytes: 5 << 20, expected: ErrBudgetExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limits := testLimits
				limits.Budget = &MemoryBudget{LimitBytes: 1 << 30}
				vm, function := loadFunction(t, limits, fmt.Sprintf(`export default () => new ArrayBuffer(%d)`, test.heapBytes))
				defer vm.Close()
				limits.Budget.usedBytes.Add(int64(test.otherBytes))
				if test.isOtherPreferred {
					limits.Budget.preferred.Store(&resources{})
				}
				err := vm.Run(func() error {
					_, err := vm.Call(function, Undefined)
					require.NoError(t, err)
					vm.awaitProcessMemory(func() bool { return false })
					return nil
				})
				require.Equal(t, test.expected, err)
				require.ErrorIs(t, err, ErrBudgetExhausted)
				require.EqualValues(t, test.otherBytes, limits.Budget.usedBytes.Load())
			})
		})
	}
}

func TestOversizedHeapWaitsOnlyWhileAnotherLargeHeapExists(t *testing.T) {
	const otherRunTime = 300 * time.Millisecond
	for name, test := range map[string]struct {
		heapBytes, ownBudgetBytes, otherBudgetBytes int64
		expectedWaitTime                            time.Duration
	}{
		"the only large heap":         {heapBytes: 30 << 20},
		"beside a heap of its budget": {heapBytes: 30 << 20, ownBudgetBytes: 10 << 20, expectedWaitTime: otherRunTime},
		"beside an action":            {heapBytes: 30 << 20, otherBudgetBytes: 10 << 20, expectedWaitTime: otherRunTime},
		"below an eighth of the heap": {heapBytes: 5 << 20, expectedWaitTime: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limits, other := testLimits, &MemoryBudget{}
				limits.Budget = &MemoryBudget{LimitBytes: 1 << 30, Others: []*MemoryBudget{other}}
				vm, function := loadFunction(t, limits, fmt.Sprintf(`export default () => new ArrayBuffer(%d)`, test.heapBytes))
				defer vm.Close()
				limits.Budget.usedBytes.Add(test.ownBudgetBytes)
				other.usedBytes.Add(test.otherBudgetBytes)
				defer time.AfterFunc(otherRunTime, func() {
					limits.Budget.usedBytes.Add(-test.ownBudgetBytes)
					other.usedBytes.Add(-test.otherBudgetBytes)
				}).Stop()
				startTime := time.Now()
				err := vm.Run(func() error {
					_, err := vm.Call(function, Undefined)
					require.NoError(t, err)
					vm.awaitProcessMemory(func() bool { return false })
					return nil
				})
				require.ErrorIs(t, err, ErrBudgetExhausted)
				require.Equal(t, test.heapBytes == 30<<20, errors.Is(err, ErrOversizedHeap))
				require.InDelta(t, test.expectedWaitTime, time.Since(startTime), float64(10*time.Millisecond))
			})
		})
	}
}
