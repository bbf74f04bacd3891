package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

func openPebble(t *testing.T) engine.Engine {
	e, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

type timedPair struct {
	key, value string
	timestamp  kv.Timestamp
}

// readChanges follows the pages of a read of changes.
func readChanges(t *testing.T, reader engine.Reader, from, to kv.Timestamp, maxBytes int) (found []timedPair, pageCount int) {
	for request := (kv.ReadRange{Span: kv.KeySpace, ChangesAfter: from}); request.Span.Start != nil; pageCount++ {
		results, err := ReadAll(reader, to, []kv.ReadRange{request}, maxBytes)
		require.NoError(t, err)
		for index, pair := range results[0].Pairs {
			found = append(found, timedPair{string(pair.Key), string(pair.Value), results[0].Timestamps[index]})
		}
		request.Span.Start, request.ResumeTimestamp = results[0].ResumeKey, results[0].ResumeTimestamp
	}
	return found, pageCount
}

func TestPagesOfChangesHaveEachVersionOnce(t *testing.T) {
	random, e := rand.New(rand.NewPCG(1, 0)), openPebble(t)
	var all []timedPair
	batch := e.NewBatch()
	for timestamp := kv.Timestamp(1); timestamp <= 300; timestamp++ {
		write := timedPair{[]string{"a", "a\x00", "a\x00b", "b", fmt.Sprint(timestamp)}[random.IntN(5)], []string{"", "value"}[random.IntN(2)], timestamp}
		Put(batch, kv.Pair{Key: []byte(write.key), Value: []byte(write.value)}, timestamp)
		all = append(all, write)
	}
	require.NoError(t, batch.Commit())
	slices.SortFunc(all, func(a, b timedPair) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.timestamp, a.timestamp))
	})
	for range 200 {
		from := 1 + random.Uint64N(290)
		to := from + 1 + random.Uint64N(300-from)
		found, _ := readChanges(t, e, from, to, 1+random.IntN(200))
		require.Equal(t, slices.DeleteFunc(slices.Clone(all), func(pair timedPair) bool { return pair.timestamp <= from || pair.timestamp > to }), found)
	}
}

func TestReadOfChangesSkipsTheBlocksOfOtherTimestamps(t *testing.T) {
	const keyCount, changedIndex = 5 * maxSkippedKeyCount, 31_000
	e := openPebble(t)
	ingestion, err := e.NewIngestion([]kv.Span{GetEngineSpan(kv.KeySpace)})
	require.NoError(t, err)
	for index := range keyCount {
		timestamp := kv.Timestamp(10)
		if index == changedIndex {
			timestamp = 11
		}
		require.NoError(t, ingestion.Set(appendSuffix(AppendBound(nil, fmt.Appendf(nil, "%06d", index)), timestamp), bytes.Repeat([]byte{'v'}, 20)))
	}
	require.NoError(t, ingestion.Commit())
	found, pageCount := readChanges(t, e, 10, 11, 1<<20)
	require.Len(t, found, 1)
	require.Equal(t, 1, pageCount)
	found, _ = readChanges(t, e, 9, 10, 1<<20)
	require.Len(t, found, keyCount-1)
}

// The search skips tables by their timestamps. Deletions of versions reach tables too, since each added table overlaps them.
func TestHasVersionAfterIsExactAcrossTables(t *testing.T) {
	const keyCount, roundCount = 40, 20
	random, e := rand.New(rand.NewPCG(1, 0)), openPebble(t)
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%02d", index) }
	timestamps := make([][]kv.Timestamp, keyCount)
	for timestamp := kv.Timestamp(1); timestamp <= roundCount; timestamp++ {
		batch := e.NewBatch()
		for index, stored := range timestamps {
			if last := len(stored) - 1; last >= 0 && random.IntN(6) == 0 {
				batch.Delete(GetEngineKey(getKey(index), stored[last]))
				timestamps[index] = stored[:last]
			}
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, e.AddTable(func(yield func(key, value []byte) bool) {
			for index := range keyCount {
				if random.IntN(4) == 0 {
					timestamps[index] = append(timestamps[index], timestamp)
					yield(GetEngineKey(getKey(index), timestamp), bytes.Repeat([]byte{'v'}, 3000*random.IntN(2)))
				}
			}
		}))
		for range 200 {
			first, length, after := random.IntN(keyCount-3), random.IntN(4), random.Uint64N(timestamp+1)
			span := kv.Span{Start: getKey(first)}
			if length > 0 {
				span.End = getKey(first + length)
			}
			isFound, err := HasVersionAfter(e, []kv.Span{span}, after)
			require.NoError(t, err)
			newest := slices.Max(append(slices.Concat(timestamps[first:first+max(length, 1)]...), 0))
			require.Equal(t, newest > after, isFound, "span %v, timestamp %d", span, after)
		}
	}
}
