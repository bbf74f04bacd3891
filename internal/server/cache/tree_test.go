package cache

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

// The keys share prefixes longer than a node's, end in zeros and are prefixes of one another.
func TestTreeMatchesSortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		key := bytes.Repeat([]byte{'a'}, []int{0, 3, 12, 2 * maxPrefixBytes}[random.IntN(4)])
		for range 1 + random.IntN(12) {
			key = append(key, []byte{0, 'a', 0xff}[random.IntN(3)])
		}
		return key
	}
	var root *node
	var sorted []*segment
	search := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(sorted, key, func(s *segment, key []byte) int { return bytes.Compare(s.span.Start, key) })
	}
	for _, targetCount := range []int{5000, 40, 2000, 0, 100} {
		for len(sorted) != targetCount {
			key := drawKey()
			if index, exists := search(key); (random.IntN(4) == 0) == (len(sorted) < targetCount) && len(sorted) > 0 {
				index = min(index, len(sorted)-1)
				root, sorted = updateRoot(root, sorted[index].span.Start, nil), slices.Delete(sorted, index, index+1)
			} else if !exists {
				added := &segment{span: kv.Span{Start: key}}
				root, sorted = updateRoot(root, key, added), slices.Insert(sorted, index, added)
			}
			for _, isInclusive := range []bool{false, true} {
				key := drawKey()
				count, exists := search(key)
				if exists && isInclusive {
					count++
				}
				var expected *segment
				if count > 0 {
					expected = sorted[count-1]
				}
				require.True(t, expected == root.findLast(key, isInclusive), "key %q, isInclusive %v", key, isInclusive)
			}
		}
		require.Equal(t, targetCount == 0, root == nil)
	}
}
