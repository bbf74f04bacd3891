package kvclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// A stream that restarts while a large transaction holds its locks splits a segment at every key.
func BenchmarkRestartUnderLargeHold(b *testing.B) {
	for _, keyCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			hold := &wire.Hold{Reason: wire.Hold_LOCK, Bound: 15}
			for key := range keyCount {
				hold.Spans = append(hold.Spans, &wire.Span{Start: fmt.Appendf(nil, "%08d", key)})
			}
			held := &source{timestamp: 20, holds: newHoldIndex([]*wire.Hold{hold})}
			for b.Loop() {
				table := newSpanTable()
				table.segments[0].sourceIndex = table.addSource()
				table.sources[0] = held
				table.raiseFloors(kv.KeySpace)
				table.sources[0] = &source{timestamp: 30, holds: newHoldIndex([]*wire.Hold{{Bound: 25, Spans: hold.Spans}})}
				require.Len(b, table.publishFrontier().segments, 1)
			}
		})
	}
}
