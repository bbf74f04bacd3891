package fifo

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueEqualsASliceAndRetainsNoRemovedElement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var queue Queue[int]
	var expected []int
	for element, pushPercent := 1, 0; element < 50_000; element++ {
		if element%500 == 1 {
			pushPercent = 20 + random.IntN(55)
		}
		if len(expected) == 0 || random.IntN(100) < pushPercent {
			queue.Push(element)
			expected = append(expected, element)
		} else {
			require.Equal(t, expected[0], queue.GetFirst())
			require.Equal(t, expected[0], queue.Pop())
			expected = expected[1:]
		}
		require.Equal(t, len(expected), queue.GetLength())
		require.True(t, slices.Equal(expected, queue.GetElements()))
		retained := slices.DeleteFunc(slices.Clone(queue.elements[:cap(queue.elements)]), func(other int) bool { return other == 0 })
		require.Len(t, retained, len(expected))
		require.True(t, len(expected) > 0 || cap(queue.elements) <= maxRetainedCount, "an empty queue has capacity %d", cap(queue.elements))
	}
}

func TestQueueOfConstantLengthDoesNotAllocate(t *testing.T) {
	for _, length := range []int{0, 1, 1000} {
		var queue Queue[int]
		for element := range length {
			queue.Push(element)
		}
		require.Zero(t, testing.AllocsPerRun(1, func() { // which first calls the function once more
			for element := range 10_000 {
				queue.Push(element)
				queue.Pop()
			}
		}), "length %d", length)
	}
}
