package quickjs

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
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

// No other run can free memory meanwhile. See journal/bugs/oversized-heap-retries-forever.md.
func TestKnownIssueOversizedHeapKeepsAFullProcessWaiting(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		limits := testLimits
		limits.Budget = &MemoryBudget{LimitBytes: 1 << 30}
		vm, function := loadFunction(t, limits, `export default () => new ArrayBuffer(30 << 20)`)
		defer vm.Close()
		startTime := time.Now()
		require.Equal(t, ErrOversizedHeap, vm.Run(func() error {
			_, err := vm.Call(function, Undefined)
			require.NoError(t, err)
			vm.awaitProcessMemory(func() bool { return false })
			return nil
		}))
		if heldTime := time.Since(startTime); heldTime > 250*time.Millisecond {
			violation = fmt.Errorf("the only large heap stayed for %v in a process without free memory", heldTime)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
