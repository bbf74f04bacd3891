package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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

func TestDetachingARangeEqualsRemovingItsSegments(t *testing.T) {
	const keyCount = 40_000
	random := rand.New(rand.NewPCG(1, 2))
	drawSpan := func(maxLength int) kv.Span {
		start := random.IntN(keyCount)
		return kv.Span{Start: fmt.Appendf(nil, "%06d", start), End: fmt.Appendf(nil, "%06d", start+1+random.IntN(maxLength))}
	}
	listSpans := func(tree *segmentTree) (spans []string) {
		for s := tree.root.Load().findLast(kv.MaxKey, false); s != nil; s = tree.root.Load().findLast(s.span.Start, false) {
			spans = append(spans, string(s.span.Start)+string(s.span.End))
		}
		return spans
	}
	var actual, expected segmentTree
	for round := range 40 {
		for range []int{3000, 0, 100, 0}[round%4] {
			span := drawSpan(8)
			actual.replaceRange(span, &draft{}, usedByQuery)
			expected.replaceRange(span, &draft{}, usedByQuery)
		}
		span := drawSpan(1 << random.IntN(18))
		if round%10 == 9 {
			span.Start = []byte("0")
		}
		actual.detachRange(span)
		expected.replaceRange(span, nil, 0)
		require.True(t, slices.Equal(listSpans(&expected), listSpans(&actual)), "round %d", round)
		for len(actual.detached) > 0 {
			actual.releaseStep()
		}
		require.Equal(t, []int{expected.count, expected.byteCount}, []int{actual.count, actual.byteCount})
	}
}

func TestTreeIsSearchedDuringUpdates(t *testing.T) {
	newSpan := func(index int) kv.Span {
		return kv.Span{Start: fmt.Appendf(nil, "%05d", index), End: fmt.Appendf(nil, "%05d!", index)}
	}
	const segmentCount, stableStride = 4000, 50
	var tree segmentTree
	for index := 0; index < segmentCount; index += stableStride {
		tree.replaceRange(newSpan(index), &draft{}, usedByQuery)
	}
	var isDone atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		defer isDone.Store(true)
		for _, content := range []*draft{{}, nil} {
			for _, index := range rand.Perm(segmentCount) {
				if index%stableStride != 0 {
					tree.replaceRange(newSpan(index), content, usedByQuery)
				}
			}
		}
	})
	for index := 0; !isDone.Load(); index = (index + stableStride) % segmentCount {
		require.NotNil(t, tree.findSegment(newSpan(index).Start, false), "segment %d", index)
	}
}
