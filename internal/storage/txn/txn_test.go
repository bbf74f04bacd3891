package txn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/kv"
)

var spanGenerator = rapid.Custom(func(t *rapid.T) kv.Span {
	start := rapid.ByteRange(1, 20).Draw(t, "start")
	if length := rapid.ByteRange(0, 4).Draw(t, "length"); length > 0 {
		return kv.Span{Start: []byte{start}, End: []byte{start + length}}
	}
	return kv.Span{Start: []byte{start}}
})

func TestSpanSetOverlapMatchesPairwiseComparison(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := rapid.SliceOfN(spanGenerator, 0, 5).Draw(t, "left"), rapid.SliceOfN(spanGenerator, 0, 5).Draw(t, "right")
		expected := slices.ContainsFunc(left, func(span kv.Span) bool { return slices.ContainsFunc(right, span.Overlaps) })
		require.Equal(t, expected, NewSpanSet(slices.Clone(left)).Overlaps(NewSpanSet(slices.Clone(right))))
	})
}

func newWriter(priority uint64, mode Mode, keys ...string) *Lock {
	lock := &Lock{Priority: kv.Priority{Timestamp: priority}, Mode: mode}
	for _, key := range keys {
		lock.Writes = append(lock.Writes, kv.Span{Start: []byte(key)})
	}
	return lock
}

func TestDecideAppliesWaitDie(t *testing.T) {
	requester := newWriter(5, Queued, "b")
	reader := &Lock{Footprint: Footprint{Reads: SpanSet{{Start: []byte("a"), End: []byte("c")}}}, Mode: Held}
	require.Equal(t, Die, requester.Decide(reader))
	require.Equal(t, Proceed, reader.Decide(reader))
	require.Equal(t, Die, requester.Decide(newWriter(4, Held, "b")))
	require.Equal(t, Die, requester.Decide(newWriter(4, Queued, "b")))
	require.Equal(t, Wait, requester.Decide(newWriter(5, Held, "b")))
	require.Equal(t, Wait, requester.Decide(newWriter(6, Held, "b")))
	require.Equal(t, Proceed, requester.Decide(newWriter(6, Queued, "b")))
	require.Equal(t, Proceed, requester.Decide(newWriter(4, Held, "c")))
}

func TestClipReadStopsBeforeTheFirstLockedKey(t *testing.T) {
	lock := newWriter(1, Held, "c", "e")
	forward := kv.ReadRange{Span: kv.Span{Start: []byte("a"), End: []byte("z")}}
	reverse := kv.ReadRange{Span: forward.Span, Reverse: true}
	require.True(t, lock.ClipRead(&forward))
	require.Equal(t, "c", string(forward.Span.End))
	require.True(t, lock.ClipRead(&reverse))
	require.Equal(t, "e\x00", string(reverse.Span.Start))
	require.False(t, lock.ClipRead(&kv.ReadRange{Span: kv.Span{Start: []byte("c"), End: []byte("d")}}))
	require.False(t, lock.ClipRead(&kv.ReadRange{Span: kv.Span{Start: []byte("e")}}))
}
