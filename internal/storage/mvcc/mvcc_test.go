package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/knownissue"
)

const maxTestTimestamp = 24

var allKeys = kv.Span{End: []byte{0xff, 0xff, 0xff, 0xff}}

// reference maps user keys to their versions.
type reference map[string]map[kv.Timestamp][]byte

func (r reference) listKeys(span kv.Span) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(key string) bool { return !span.Contains([]byte(key)) })
}

func (r reference) read(readRange kv.ReadRange, timestamp kv.Timestamp) (pairs []kv.Pair) {
	for _, key := range r.listKeys(readRange.Span) {
		var value []byte
		for _, version := range slices.Sorted(maps.Keys(r[key])) {
			if version <= timestamp {
				value = r[key][version]
			}
		}
		if len(value) > 0 {
			pairs = append(pairs, kv.Pair{Key: []byte(key), Value: value})
		}
	}
	if readRange.Reverse {
		slices.Reverse(pairs)
	}
	return pairs
}

func (r reference) measure(span kv.Span) (byteCount int64) {
	for _, key := range r.listKeys(span) {
		for _, value := range r[key] {
			byteCount += int64(len(key) + len(value))
		}
	}
	return byteCount
}

// The alphabet holds the bytes that the key encoding treats specially.
var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 1, 3)

var timestampGenerator = rapid.Uint64Range(0, maxTestTimestamp)

var spanGenerator = rapid.Custom(func(t *rapid.T) kv.Span {
	switch rapid.IntRange(0, 3).Draw(t, "kind") {
	case 0:
		return allKeys
	case 1:
		return kv.Span{Start: keyGenerator.Draw(t, "key")}
	default:
		return kv.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	}
})

var rangeGenerator = rapid.Custom(func(t *rapid.T) kv.ReadRange {
	return kv.ReadRange{
		Span:    spanGenerator.Draw(t, "span"),
		Reverse: rapid.Bool().Draw(t, "reverse"),
		Limit:   rapid.IntRange(0, 4).Draw(t, "limit"),
	}
})

// checkProperty runs property on each engine, filled with random versions.
func checkProperty(t *testing.T, property func(*rapid.T, engine.Engine, reference)) {
	t.Helper()
	pebbleEngine, err := engine.OpenPebble("db", engine.PebbleOptions{FileSystem: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, pebbleEngine.Close()) }()
	for name, e := range map[string]engine.Engine{"pebble": pebbleEngine, "memory": engine.NewMemory(host.NewSystem(), nil)} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			expected, batch := reference{}, e.NewBatch()
			batch.DeleteRange([]byte("d"), []byte("e"))
			batch.Set([]byte("c"), []byte("not a version"))
			batch.Set([]byte("e"), []byte("not a version"))
			for _, key := range rapid.SliceOfNDistinct(keyGenerator, 0, 20, func(key []byte) string { return string(key) }).Draw(t, "keys") {
				versions := rapid.MapOfN(timestampGenerator, rapid.SliceOfN(rapid.Byte(), 0, 2), 1, 16).Draw(t, "versions")
				expected[string(key)] = versions
				for timestamp, value := range versions {
					Put(batch, kv.Pair{Key: key, Value: value}, timestamp)
				}
			}
			require.NoError(t, batch.Commit())
			property(t, e, expected)
		}))
	}
}

// checkResult requires that result is exact for the part of readRange that it claims to cover.
func checkResult(t *rapid.T, expected reference, timestamp kv.Timestamp, readRange kv.ReadRange, result kv.ReadResult) {
	if result.ResumeKey != nil {
		require.Positive(t, bytes.Compare(result.ResumeKey, readRange.Span.Start))
		require.Negative(t, bytes.Compare(result.ResumeKey, readRange.Span.End))
		if readRange.Reverse {
			readRange.Span.Start = result.ResumeKey
		} else {
			readRange.Span.End = result.ResumeKey
		}
	}
	require.Equal(t, expected.read(readRange, timestamp), result.Pairs)
	require.LessOrEqual(t, len(result.Pairs), cmp.Or(readRange.Limit, math.MaxInt))
}

func TestReadMatchesReference(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, expected reference) {
		for range 10 {
			timestamp, readRange := timestampGenerator.Draw(t, "timestamp"), rangeGenerator.Draw(t, "range")
			result, err := readOneRange(e, timestamp, readRange)
			require.NoError(t, err)
			checkResult(t, expected, timestamp, readRange, result)
			if result.ResumeKey != nil {
				require.Len(t, result.Pairs, readRange.Limit)
			}
		}
	})
}

func TestReadAllStopsAtMaxBytes(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, expected reference) {
		timestamp, maxBytes := timestampGenerator.Draw(t, "timestamp"), rapid.IntRange(1, 80).Draw(t, "maxBytes")
		ranges := rapid.SliceOfN(rangeGenerator, 1, 8).Draw(t, "ranges")
		results, err := ReadAll(e, timestamp, ranges, maxBytes)
		require.NoError(t, err)
		byteCount := 0
		for index, result := range results {
			checkResult(t, expected, timestamp, ranges[index], result)
			for _, pair := range result.Pairs {
				require.Less(t, byteCount, maxBytes)
				byteCount += len(pair.Key) + len(pair.Value)
			}
		}
		require.True(t, len(results) == len(ranges) || byteCount >= maxBytes)
	})
}

func TestHasVersionAfterMatchesReference(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, expected reference) {
		timestamp, spans := timestampGenerator.Draw(t, "timestamp"), rapid.SliceOfN(spanGenerator, 0, 3).Draw(t, "spans")
		isExpected := false
		for _, span := range spans {
			for _, key := range expected.listKeys(span) {
				isExpected = isExpected || slices.Max(slices.Collect(maps.Keys(expected[key]))) > timestamp
			}
		}
		isFound, err := HasVersionAfter(e, spans, timestamp)
		require.NoError(t, err)
		require.Equal(t, isExpected, isFound)
	})
}

func TestGarbageCollectionPreservesReadsAfterEveryDelete(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, expected reference) {
		bound, maxCount := timestampGenerator.Draw(t, "bound"), rapid.IntRange(1, 9).Draw(t, "maxCount")
		readRange, remainingBytes := kv.ReadRange{Span: allKeys}, expected.measure(allKeys)
		for start := []byte{}; start != nil; {
			garbage, err := FindGarbage(e, kv.Span{Start: start, End: allKeys.End}, bound, maxCount, nil)
			require.NoError(t, err)
			require.LessOrEqual(t, len(garbage.EngineKeys), maxCount)
			for _, engineKey := range garbage.EngineKeys {
				batch := e.NewBatch()
				batch.Delete(engineKey)
				require.NoError(t, batch.Commit())
				result, err := readOneRange(e, bound, readRange)
				require.NoError(t, err)
				require.Equal(t, expected.read(readRange, bound), result.Pairs)
			}
			start, remainingBytes = garbage.ResumeKey, remainingBytes-garbage.ByteCount
		}
		// Exactly the live values at bound and the versions above it remain.
		var expectedBytes int64
		for _, pair := range expected.read(readRange, bound) {
			expectedBytes += int64(len(pair.Key) + len(pair.Value))
		}
		for _, versions := range expected {
			maps.DeleteFunc(versions, func(timestamp kv.Timestamp, _ []byte) bool { return timestamp <= bound })
		}
		expectedBytes += expected.measure(allKeys)
		size, err := Measure(e, allKeys)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, size.ByteCount)
		require.Equal(t, expectedBytes, remainingBytes)
	})
}

func TestRangeDeletionsRemoveOnlyTheGarbage(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, _ reference) {
		listEngineKeys := func() (engineKeys []string) {
			iterator, err := e.NewIterator([]byte{dataPrefix}, []byte{dataPrefix + 1})
			require.NoError(t, err)
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				engineKeys = append(engineKeys, string(iterator.Key()))
			}
			require.NoError(t, iterator.Close())
			return engineKeys
		}
		retainedKeys := map[string]bool{string(spanGenerator.Draw(t, "retained").Start): true}
		garbage, err := FindGarbage(e, allKeys, timestampGenerator.Draw(t, "bound"), rapid.IntRange(1, 30).Draw(t, "maxCount"), retainedKeys)
		require.NoError(t, err)
		later, batch := kv.Pair{Key: spanGenerator.Draw(t, "later").Start, Value: []byte("later")}, e.NewBatch()
		Put(batch, later, math.MaxInt64)
		require.NoError(t, batch.Commit())
		remaining := slices.DeleteFunc(listEngineKeys(), func(key string) bool {
			return slices.ContainsFunc(garbage.EngineKeys, func(deleted []byte) bool { return string(deleted) == key })
		})
		garbage.Delete(batch, 2, [][]byte{GetEngineKey(later.Key, math.MaxInt64)})
		require.NoError(t, batch.Commit())
		require.True(t, slices.Equal(remaining, listEngineKeys()), "expected %q", remaining)
	})
}

func TestMeasureMatchesReference(t *testing.T) {
	checkProperty(t, func(t *rapid.T, e engine.Engine, expected reference) {
		span := spanGenerator.Draw(t, "span")
		size, err := Measure(e, span)
		require.NoError(t, err)
		require.Equal(t, expected.measure(span), size.ByteCount)
		if keys := expected.listKeys(span); len(keys) < 2 {
			require.Nil(t, size.MiddleKey)
		} else {
			require.Contains(t, keys[1:], string(size.MiddleKey))
		}
	})
}

func fillEngine(t *testing.T, keyCount int, value []byte) engine.Engine {
	t.Helper()
	e := engine.NewMemory(host.NewSystem(), nil)
	batch := e.NewBatch()
	for index := range keyCount {
		Put(batch, kv.Pair{Key: fmt.Appendf(nil, "%06d", index), Value: value}, 1)
	}
	require.NoError(t, batch.Commit())
	return e
}

func TestMeasureFindsTheMiddle(t *testing.T) {
	size, err := Measure(fillEngine(t, 10_000, []byte("value")), allKeys)
	require.NoError(t, err)
	require.True(t, kv.Span{Start: []byte("004800"), End: []byte("005200")}.Contains(size.MiddleKey), "%q", size.MiddleKey)
}

func TestScansOverTombstonesAreBounded(t *testing.T) {
	e := fillEngine(t, maxSkippedKeyCount+2, nil)
	for isReverse, expectedKey := range map[bool]string{false: "009999\x00", true: "000002"} {
		result, err := readOneRange(e, 1, kv.ReadRange{Span: allKeys, Reverse: isReverse})
		require.NoError(t, err)
		require.Equal(t, kv.ReadResult{ResumeKey: []byte(expectedKey)}, result)
	}
	garbage, err := FindGarbage(e, allKeys, 0, math.MaxInt, nil)
	require.NoError(t, err)
	require.Empty(t, garbage.EngineKeys)
	require.Equal(t, "010000", string(garbage.ResumeKey))
}

// A server without the range in its cache needs one round trip for every maxSkippedKeyCount rows that have expired or were deleted.
func TestKnownIssueFirstScanVisitsEveryRemovedRow(t *testing.T) {
	e := openPebble(t)
	ingestion, err := e.NewIngestion([]kv.Span{GetEngineSpan(kv.KeySpace)})
	require.NoError(t, err)
	for index := range 3 * maxSkippedKeyCount {
		key := fmt.Appendf([]byte{kv.TablePrefix}, "%06d", index)
		require.NoError(t, ingestion.Set(appendSuffix(AppendBound(nil, key), 1), kv.AddExpiry([]byte("expired"), 2)))
	}
	require.NoError(t, ingestion.Commit())
	result, err := readOneRange(e, 3, kv.ReadRange{Span: allKeys, Limit: 10})
	require.NoError(t, err)
	require.Empty(t, result.Pairs)
	var violation error
	if result.ResumeKey != nil {
		violation = fmt.Errorf("a read of only expired rows has to resume at %q", result.ResumeKey)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestCorruptKeyIsAnError(t *testing.T) {
	e := fillEngine(t, 3, []byte("value"))
	batch := e.NewBatch()
	batch.Set([]byte("d000001x"), []byte("value"))
	require.NoError(t, batch.Commit())
	_, err := readOneRange(e, 1, kv.ReadRange{Span: allKeys})
	require.ErrorContains(t, err, "corrupt engine key")
}

// FuzzDecodeKey checks that the decoder accepts exactly the encoder's outputs.
func FuzzDecodeKey(f *testing.F) {
	f.Add([]byte("d\x00\x00\x01timestmp"))
	f.Add(appendSuffix(AppendBound(nil, []byte("a\x00b")), 7))
	f.Fuzz(func(t *testing.T, input []byte) {
		bound, timestamp, err := splitEngineKey(appendSuffix(AppendBound(nil, input), 7))
		require.NoError(t, err)
		key, err := appendUserKey(nil, bound)
		require.NoError(t, err)
		require.Equal(t, string(input), string(key))
		require.Equal(t, len(input), getUserKeyLength(bound))
		require.EqualValues(t, 7, timestamp)

		if bound, timestamp, err = splitEngineKey(input); err != nil {
			return
		}
		if key, err = appendUserKey(nil, bound); err == nil {
			require.Equal(t, input, appendSuffix(AppendBound(nil, key), timestamp))
		}
	})
}

func readOneRange(reader engine.Reader, timestamp kv.Timestamp, readRange kv.ReadRange) (kv.ReadResult, error) {
	results, err := ReadAll(reader, timestamp, []kv.ReadRange{readRange}, math.MaxInt)
	if err != nil {
		return kv.ReadResult{}, err
	}
	return results[0], nil
}
