package interval

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
)

// checkedIndex applies every operation to an Index and to a linear-scan reference.
type checkedIndex struct {
	t        require.TestingT
	index    *Index
	readSet  ReadSet
	expected [][]kv.Span
}

func newCheckedIndex(t require.TestingT, queryCount int) *checkedIndex {
	return &checkedIndex{t: t, index: New(), expected: make([][]kv.Span, queryCount)}
}

func (c *checkedIndex) replace(queryID int, spans []kv.Span) {
	c.readSet.Reset()
	var distinct []kv.Span
	isSeen := map[string]bool{}
	for _, span := range spans {
		c.readSet.Add(span)
		if !isSeen[span.String()] && span.Contains(span.Start) {
			isSeen[span.String()] = true
			distinct = append(distinct, span)
		}
	}
	c.expected[queryID] = distinct
	if len(spans) == 0 {
		c.index.Remove(uint32(queryID))
	} else {
		c.index.Replace(uint32(queryID), &c.readSet)
	}
}

func (c *checkedIndex) checkKeys(keys ...[]byte) {
	actual, previousIndex := make([][]uint32, len(keys)), -1
	for keyIndex, queryIDs := range c.index.MatchKeys(keys) {
		require.Greater(c.t, keyIndex, previousIndex)
		require.NotEmpty(c.t, queryIDs)
		actual[keyIndex], previousIndex = slices.Sorted(slices.Values(queryIDs)), keyIndex
	}
	for keyIndex, key := range keys {
		var expected []uint32
		for queryID, spans := range c.expected {
			for _, span := range spans {
				if span.Contains(key) {
					expected = append(expected, uint32(queryID))
				}
			}
		}
		require.Equal(c.t, expected, actual[keyIndex], "readers of %q", key)
		for _, queryID := range expected[:min(len(expected), 3)] {
			span, isFound := c.index.FindSpan(queryID, key)
			require.True(c.t, isFound && span.Contains(key))
		}
	}
}

func (c *checkedIndex) checkContents() {
	var expected Statistics
	distinct := map[string]bool{}
	for queryID, spans := range c.expected {
		var expectedSpans, actualSpans []string
		for _, span := range spans {
			expectedSpans = append(expectedSpans, span.String())
			distinct[span.String()] = true
		}
		for span := range c.index.Spans(uint32(queryID)) {
			actualSpans = append(actualSpans, span.String())
		}
		require.Equal(c.t, expectedSpans, actualSpans)
		expected.QueryCount += min(len(spans), 1)
		expected.IntervalCount += len(spans)
	}
	actual := c.index.GetStatistics()
	expected.DistinctIntervalCount, expected.MemoryBytes = len(distinct), actual.MemoryBytes
	require.Equal(c.t, expected, actual)
	for index := range c.index.ranges {
		if tree := &c.index.ranges[index]; tree.root != 0 {
			c.checkLeaves(tree, subtree{root: tree.root}, tree.height)
		}
	}
}

// checkLeaves checks what a removal relies on when it does not descend: the links and the leafBounds.
func (c *checkedIndex) checkLeaves(tree *rangeTree, node subtree, height int) {
	if height > 0 {
		for _, child := range appendSubtrees(nil, tree.nodes.getInner(node.root)) {
			c.checkLeaves(tree, child, height-1)
		}
		return
	}
	leaf, usedCount := tree.nodes.getLeaf(node.root), 0
	require.Equal(c.t, node.subtreeBounds, leaf.leafBounds)
	for position, entry := range leaf.usedEntries {
		require.Equal(c.t, node.root+uint32(position), *tree.records.getLink(entry.record))
		usedCount++
	}
	require.Equal(c.t, usedCount, int(leaf.length))
	require.Equal(c.t, nodeCapacity-usedCount, bytes.Count(leaf.tags[:], []byte{freeTag}))
}

// checkNoLeak removes every query, after which no block may stay allocated.
func (c *checkedIndex) checkNoLeak() {
	for queryID := range c.expected {
		c.replace(queryID, nil)
	}
	c.checkContents()
	var liveCount uint32
	for _, a := range []*arena{c.index.records.arena, c.index.readers.arena, c.index.blocks} {
		for page, words := range a.pages {
			require.LessOrEqual(c.t, len(words), pageWords)
			liveCount += uint32(a.states[page].liveCount)
		}
	}
	require.Zero(c.t, liveCount)
}

func TestIndexMatchesLinearScan(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 4)
	spans := rapid.Custom(func(t *rapid.T) kv.Span {
		return kv.Span{Start: keys.Draw(t, "start"), End: rapid.OneOf(rapid.Just([]byte(nil)), keys).Draw(t, "end")}
	})
	rapid.Check(t, func(t *rapid.T) {
		checked := newCheckedIndex(t, 8)
		t.Repeat(map[string]func(*rapid.T){
			"replace": func(t *rapid.T) {
				checked.replace(rapid.IntRange(0, 7).Draw(t, "queryID"), rapid.SliceOf(spans).Draw(t, "spans"))
			},
			"match": func(t *rapid.T) { checked.checkKeys(rapid.SliceOfN(keys, 0, 2*keyBatchLength).Draw(t, "keys")...) },
			"":      func(*rapid.T) { checked.checkContents() },
		})
		checked.checkNoLeak()
	})
}

// TestLargeIndexMatchesLinearScan grows and shrinks an index far enough to split and merge hash
// buckets, reader lists and three levels of tree nodes.
func TestLargeIndexMatchesLinearScan(t *testing.T) {
	for name, test := range map[string]struct{ queryCount, spanCount, keyCount, maxWidth, prefixLength, gapLength int }{
		"unshared":        {400, 50, 1 << 20, 300, 0, 0},
		"overlapping":     {400, 50, 1 << 16, 1 << 16, 3, 0},
		"shared":          {4000, 4, 4, 2, 0, 0},
		"shared ranges":   {400, 50, 1 << 12, 3, 3, 0},
		"equal heads":     {400, 50, 1 << 14, 600, 3, 12},
		"long keys":       {10, 50, 3000, 20, kv.MaxKeyBytes - 4, 0},
		"varied prefixes": {100, 50, 1 << 14, 600, 3, minLongKeyBytes - 30},
		"large read sets": {2, 20000, 1 << 20, 100, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			makeKey := func(number int) []byte {
				// A gap of a length that depends on the bytes before it precedes the last byte.
				key := binary.BigEndian.AppendUint32(bytes.Repeat([]byte{7}, test.prefixLength), uint32(number))
				return slices.Insert(key, len(key)-1, make([]byte, test.gapLength*(number>>8%4))...)
			}
			makeSpan := func() kv.Span {
				start := random.IntN(test.keyCount)
				if random.IntN(2) == 0 {
					return kv.Span{Start: makeKey(start)}
				}
				return kv.Span{Start: makeKey(start), End: makeKey(start + 1 + random.IntN(test.maxWidth))}
			}
			checked := newCheckedIndex(t, test.queryCount)
			for _, removedPercent := range []int{0, 10, 95, 0, 60} {
				for _, queryID := range random.Perm(test.queryCount) {
					spans := slices.DeleteFunc(checked.expected[queryID], func(kv.Span) bool { return random.IntN(3) == 0 })
					for len(spans) < test.spanCount {
						spans = append(spans, makeSpan())
						other := random.IntN(len(spans))
						spans[other], spans[len(spans)-1] = spans[len(spans)-1], spans[other]
					}
					if random.IntN(100) < removedPercent {
						spans = nil
					}
					checked.replace(queryID, spans)
					for _, span := range spans[:min(len(spans), 40/test.queryCount+queryID%50/49)] {
						checked.checkKeys(span.Start, span.End)
					}
				}
				keys := make([][]byte, 50)
				for index := range keys {
					keys[index] = makeKey(random.IntN(test.keyCount))
				}
				checked.checkKeys(keys...)
				checked.checkContents()
			}
			checked.checkNoLeak()
		})
	}
}

// TestCompositeKeysRarelyReadRecords has ranges that differ only after a terminator and a type tag,
// and keys with other type tags too.
func TestCompositeKeysRarelyReadRecords(t *testing.T) {
	const rangesPerID, keyCount = 16, 300
	random := rand.New(rand.NewPCG(1, 2))
	makeKey := func(id int, typeTag byte, number uint32) []byte {
		return binary.BigEndian.AppendUint32([]byte{byte(id), 0, 0, typeTag}, number)
	}
	for _, idCount := range []int{6, 250} {
		checked := newCheckedIndex(t, idCount*rangesPerID)
		for queryID := range idCount * rangesPerID {
			start := random.Uint32() / 2
			checked.replace(queryID, []kv.Span{{Start: makeKey(queryID%idCount, 5, start), End: makeKey(queryID%idCount, 5, start+1<<30)}})
		}
		candidateCount := 0
		for range keyCount {
			checked.checkKeys(makeKey(random.IntN(idCount), byte(4+random.IntN(3)), random.Uint32()))
			candidateCount += len(checked.index.match.candidates)
		}
		require.Less(t, candidateCount, keyCount/2, "%d ids", idCount)
		checked.checkContents()
		checked.checkNoLeak()
	}
}

func TestRerunDoesNotAllocate(t *testing.T) {
	index, key := New(), make([]byte, 20)
	var readSet ReadSet
	var runCount, matchCount int
	rerun := func() {
		readSet.Reset()
		for row := range 50 {
			key[19] = byte(runCount + row)
			readSet.Add(kv.Span{Start: key})
		}
		readSet.Add(kv.Span{Start: key, End: kv.MaxKey})
		index.Replace(3, &readSet)
		for _, queryIDs := range index.MatchKeys([][]byte{key}) {
			matchCount += len(queryIDs)
		}
		runCount++
	}
	require.Zero(t, testing.AllocsPerRun(100, rerun))
	require.Equal(t, 2*runCount, matchCount)
}

func TestLongKeysShareTheirPrefix(t *testing.T) {
	const keyCount = 2000
	index, key := New(), make([]byte, kv.MaxKeyBytes)
	var readSet ReadSet
	for number := range uint32(keyCount) {
		binary.BigEndian.PutUint32(key[len(key)-4:], number)
		readSet.Add(kv.Span{Start: key})
	}
	index.Replace(0, &readSet)
	require.Less(t, index.GetStatistics().MemoryBytes, keyCount*len(key)/10)
}

// FuzzSpanEncoding checks the round trip through a record, and that its bounds compare like plain keys.
func FuzzSpanEncoding(f *testing.F) {
	long := bytes.Repeat([]byte{1}, 200)
	f.Add([]byte("ab"), []byte("ac"), []byte("abc"))
	f.Add(long, []byte{}, []byte{2})
	f.Add(long, append(long[:100:100], 2), long[:99])
	f.Add(long, append(long[:190:190], 2), long[:195])
	f.Fuzz(func(t *testing.T, start, end, key []byte) {
		span := kv.Span{Start: start, End: end}
		encoded := encodedSpan(appendSpan(nil, span))
		require.Equal(t, encoded, append(slices.Clone(encoded), key...).trim())
		require.Equal(t, span.String(), encoded.decode(new([]byte)).String())
		records := newRecordStore(newArena(32), newArena(32))
		record := records.addRecord(encoded, 0)
		require.Equal(t, encoded, records.getSpan(record).trim())
		require.Equal(t, bytes.Compare(start, key), records.compareStart(record, key))
		if len(end) > 0 {
			require.Equal(t, bytes.Compare(end, key), records.compareEnd(record, key))
		}
		if bytes.Compare(start, end) < 0 {
			require.Equal(t, span.Contains(key), records.containsKey(record, key))
		}
	})
}

func BenchmarkRerun(b *testing.B) {
	for name, shift := range map[string]int{"unchanged": 0, "one row changed": 1} {
		b.Run(name, func(b *testing.B) {
			index, key := New(), make([]byte, 24)
			var readSet ReadSet
			for first := 0; b.Loop(); first += shift {
				readSet.Reset()
				for row := range 50 {
					binary.BigEndian.PutUint64(key[16:], uint64(first+row))
					readSet.Add(kv.Span{Start: key})
				}
				index.Replace(0, &readSet)
			}
		})
	}
}
