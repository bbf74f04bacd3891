package cache

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

func drawSlotSpan(t *rapid.T) kv.Span {
	keys := rapid.Custom(func(t *rapid.T) []byte {
		prefix := rapid.SampledFrom([]byte{kv.TablePrefix, kv.TablePrefix, kv.TablePrefix, kv.CatalogPrefix, kv.TablePrefix + 1}).Draw(t, "prefix")
		return append([]byte{prefix}, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 3).Draw(t, "suffix")...)
	})
	span := kv.Span{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
	if bytes.Compare(span.Start, span.End) >= 0 {
		span.End = nil
	}
	return span
}

func TestFollowedSpanIsNeverSkippedAboveItsFloor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &followedSpans{}
		var followed []kv.Span
		skipped := map[kv.Timestamp]kv.Span{}
		for _, timestamp := range rapid.SliceOfNDistinct(rapid.Uint64Range(1, 100), 20, 20, rapid.ID).Draw(t, "timestamps") {
			switch span := drawSlotSpan(t); {
			case rapid.IntRange(0, 2).Draw(t, "operation") == 0:
				followed = append(followed, span)
				floor := f.follow(span)
				for skippedAt, other := range skipped {
					require.True(t, skippedAt <= floor.Timestamp || !other.Overlaps(span), "%s was skipped at %d", other, skippedAt)
				}
			case f.SkipSpan(toRange(span), kv.Stamp{Timestamp: timestamp}):
				require.False(t, slices.ContainsFunc(followed, span.Overlaps), "%s is followed", span)
				require.EqualValues(t, kv.TablePrefix, span.Start[0])
				skipped[timestamp] = span
			}
		}
	})
}

func TestLargeTransactionIsSkippedOutsideWhatWasReadOfItsIndex(t *testing.T) {
	f := &followedSpans{}
	f.follow(kv.Span{Start: newTableKey(1, 10)})
	f.follow(kv.Span{Start: newTableKey(1, 20), End: newTableKey(1, 30)})
	f.follow(kv.Span{Start: newTableKey(2), End: newTableKey(3)})
	stamp := kv.Stamp{Timestamp: 5}
	require.False(t, f.SkipSpan(kv.Span{Start: newTableKey(1, 29), End: newTableKey(1, 40)}, stamp))
	require.True(t, f.SkipSpan(kv.Span{Start: newTableKey(1, 30), End: newTableKey(1, 40)}, stamp))
	require.True(t, f.SkipSpan(kv.Span{Start: newTableKey(3, 1), End: newTableKey(3, 40)}, stamp))
	require.Zero(t, f.follow(kv.Span{Start: newTableKey(1, 15)}), "a read within the bounds is not repeated")
	require.Equal(t, stamp, f.follow(kv.Span{Start: newTableKey(1, 35)}))
}

func TestIndexIsSkippedUntilItIsRead(t *testing.T) {
	f, stamp := &followedSpans{}, kv.Stamp{Timestamp: 5}
	var omitted kv.IndexSet
	omitted.Add(1)
	omitted.Add(2)
	require.True(t, f.SkipIndexes(omitted, stamp))
	require.Zero(t, f.follow(kv.Span{Start: newTableKey(3, 1)}))
	require.Equal(t, stamp, f.follow(kv.Span{Start: newTableKey(2, 1)}))
	require.False(t, f.SkipIndexes(omitted, kv.Stamp{Timestamp: 6}), "the request was sent before the read")
	unread := f.GetUnreadIndexes()
	require.Equal(t, []bool{true, false, false, true}, []bool{unread.Contains(1), unread.Contains(2), unread.Contains(3), unread.Contains(4)})
}

func TestInsertsDoNotMakeAServerFollowTheirIndex(t *testing.T) {
	c, store := newScriptedCache(0)
	stamp := kv.Stamp{Timestamp: store.Write(kv.Pair{Key: []byte("other"), Value: []byte("value")})}
	c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{timestamp: stamp.Timestamp}})
	prefetchedKey, checkedKey, assumedKey, readKey := newTableKey(1, 1), newTableKey(2, 1), newTableKey(3, 1), newTableKey(4, 1)
	snapshot := c.NewSnapshot()
	for range 2 {
		snapshot.Begin(Options{At: stamp, Timeout: time.Second, CanAssumeAbsence: true})
		require.NoError(t, snapshot.Prefetch([][]byte{prefetchedKey, readKey}))
		for _, key := range [][]byte{prefetchedKey, assumedKey} {
			_, _ = snapshot.GetBeforeWrite(key)
		}
		require.NoError(t, snapshot.CheckAssumptions())
		snapshot.RestartWithoutAssumptions()
		_, _ = snapshot.GetBeforeWrite(checkedKey)
		snapshot.End()
	}
	unread := c.followed.GetUnreadIndexes()
	require.Equal(t, []bool{true, true, true, false}, []bool{unread.Contains(1), unread.Contains(2), unread.Contains(3), unread.Contains(4)})
	require.Equal(t, 2*3+1, store.GetReadCount(), "the key that was only read is cached")
}

func TestReadBelowASkippedTransactionIsNeitherCurrentNorCachedBeyondIt(t *testing.T) {
	key := newTableKey(1, 5)
	for name, read := range map[string]func(function.Snapshot) ([]byte, error){
		"point": func(snapshot function.Snapshot) ([]byte, error) { return snapshot.Get(key) },
		"range": func(snapshot function.Snapshot) (value []byte, err error) {
			err = snapshot.Scan(kv.Span{Start: newTableKey(1), End: newTableKey(2)}, false, 1, func(_, stored []byte) bool { value = stored; return true })
			return value, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, store := newScriptedCache(0)
			stamps := map[string]kv.Stamp{}
			for _, value := range []string{"old", "middle", "new"} {
				stamps[value] = kv.Stamp{Timestamp: store.Write(kv.Pair{Key: key, Value: []byte(value)})}
				require.True(t, c.followed.SkipSpan(toRange(kv.Span{Start: key}), stamps[value]))
			}
			c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{timestamp: stamps["new"].Timestamp}})
			for _, expected := range []string{"old", "middle", "new", "new"} {
				require.NoError(t, c.View(stamps[expected], time.Second, func(snapshot function.Snapshot) error {
					value, err := read(snapshot)
					require.Equal(t, expected, string(value))
					return err
				}))
			}
			require.Equal(t, 3, store.GetReadCount())
			change, _ := c.FindChange(NewReadSet(kv.Span{Start: key}), stamps["old"].Timestamp)
			require.Equal(t, stamps["new"], change)
			change, _ = c.FindChange(NewReadSet(kv.Span{Start: key}), stamps["new"].Timestamp)
			require.Zero(t, change)
			require.False(t, c.followed.SkipSpan(toRange(kv.Span{Start: key}), stamps["new"]))
		})
	}
}
