package keygroup

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/value"
)

// drawKey draws from few bytes, among them the tags and the terminator of components, so that keys share prefixes.
func drawKey(t *rapid.T, prefix []byte) []byte {
	suffix := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 3, 5, 6, 0x80, 0xfe, 0xff}), 0, 12).Draw(t, "suffix")
	return slices.Concat(prefix[:rapid.IntRange(0, len(prefix)).Draw(t, "sharedLength")], suffix)
}

func drawRange(t *rapid.T, prefix []byte) kv.Span {
	start := append(drawKey(t, prefix), 3)
	end := drawKey(t, start)
	if bytes.Compare(start, end) >= 0 {
		end = kv.GetPrefixEnd(start[:rapid.IntRange(1, len(start)).Draw(t, "prefixLength")])
	}
	if bytes.Compare(start, end) >= 0 {
		end = kv.GetSuccessor(start)
	}
	return kv.Span{Start: start, End: end}
}

func TestFilterAndGroupsHaveEveryKeyOfTheirRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix := rapid.SampledFrom([]string{"\x03\x07\x06a\x00", "\x03\x81\x01\x05\x01\x01\x01\x01\x01\xff\xff\xff", "\x03\x07\xff"}).Draw(t, "prefix")
		filter, ranges := &Filter{}, []kv.Span{}
		for range 30 {
			if len(ranges) < 2 || rapid.Bool().Draw(t, "isAdded") {
				ranges = append(ranges, drawRange(t, []byte(prefix)))
				filter.AddRange(ranges[len(ranges)-1])
			} else {
				filter.RemoveRange(ranges[0])
				ranges = ranges[1:]
			}
			for _, span := range ranges {
				level, hash, isGrouped := FindGroup(span)
				for _, key := range [][]byte{span.Start, drawKey(t, span.Start), drawKey(t, span.End)} {
					if span.Contains(key) {
						require.True(t, filter.MayContainInRange(HashKey(key)), "key %q, range %s", key, span)
						require.True(t, !isGrouped || HashKey(key)[level] == hash, "key %q, range %s", key, span)
					}
				}
			}
		}
	})
}

func newTruckPrefix(index int) []byte {
	return value.NewString(fmt.Sprintf("T%06d", index)).AppendKey([]byte{kv.TablePrefix, 7})
}

func newPrefixRange(prefix []byte) kv.Span {
	return kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
}

func TestFilterExcludesOtherGroupsAndRemovedRanges(t *testing.T) {
	const groupCount = 20_000
	filter := &Filter{}
	countPositives := func() (count int) {
		for index := range 2 * groupCount {
			if filter.MayContainInRange(HashKey(value.NewNumber(1).AppendKey(newTruckPrefix(index)))) {
				count++
			}
		}
		return count
	}
	for index := range groupCount {
		filter.AddRange(newPrefixRange(newTruckPrefix(2 * index)))
	}
	require.InDelta(t, groupCount+1, countPositives(), 1)
	for _, wide := range []kv.Span{newPrefixRange([]byte{kv.TablePrefix, 7}), kv.KeySpace} {
		filter.AddRange(wide)
		require.Equal(t, 2*groupCount, countPositives())
		filter.RemoveRange(wide)
	}
	for index := range groupCount {
		filter.RemoveRange(newPrefixRange(newTruckPrefix(2 * index)))
	}
	require.Zero(t, countPositives())
}

func TestHashMultisetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		multiset, expected := &hashMultiset{}, map[uint32]int{}
		for range 200 {
			// The hashes have few initial slots, some of them the last, so that probe sequences are long and wrap around.
			hash := rapid.Uint32Range(0, 7).Draw(t, "high")<<16 + rapid.Uint32Range(0, 3).Draw(t, "low") - 2
			if expected[hash] > 0 && rapid.IntRange(0, 3).Draw(t, "operation") > 0 {
				multiset.remove(hash)
				expected[hash]--
			} else {
				multiset.add(hash)
				expected[hash]++
			}
			for other, count := range expected {
				require.Equal(t, count > 0, multiset.contains(other), "hash %x", other)
			}
		}
	})
}

func TestHashMultisetCountsBeyondTheLimitOfASlot(t *testing.T) {
	const hash, addedCount = 7, 3 * maxCountInSlot
	multiset := &hashMultiset{}
	for index := range uint32(addedCount) {
		multiset.add(hash)
		multiset.add(hash + 1 + index) // grows the table
	}
	for range addedCount {
		require.True(t, multiset.contains(hash))
		multiset.remove(hash)
	}
	require.False(t, multiset.contains(hash))
	require.Empty(t, multiset.excessCounts)
}

func TestFindGroupReturnsTheNarrowestLevel(t *testing.T) {
	negative := value.NewNumber(-1).AppendKey([]byte{kv.TablePrefix, 7}) // ends with 0xff
	for _, prefix := range [][]byte{newTruckPrefix(1), negative} {
		level, _, _ := FindGroup(kv.Span{Start: value.NewNumber(5).AppendKey(slices.Clone(prefix)), End: kv.GetPrefixEnd(prefix)})
		require.Equal(t, ComponentLevel, level, "prefix %q", prefix)
	}
	level, _, isFound := FindGroup(kv.Span{Start: newTruckPrefix(1), End: newTruckPrefix(2)})
	require.True(t, isFound)
	require.Equal(t, IndexLevel, level)
}
