package snapshot

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

// listRowSpans returns the engine keys of the rows and request records of span, from resumeKey on.
func listRowSpans(span kv.Span, resumeKey []byte) (spans []kv.Span) {
	for _, engineSpan := range []kv.Span{mvcc.GetEngineSpan(span), keys.GetRequestSpan(span)} {
		if bytes.Compare(resumeKey, engineSpan.Start) > 0 {
			engineSpan.Start = resumeKey
		}
		if !engineSpan.IsEmpty() {
			spans = append(spans, engineSpan)
		}
	}
	return spans
}

// source is a sequence of spans that are read from one view of the engine. One task at a time reads it.
type source struct {
	reader engine.Reader
	spans  []kv.Span // not yet read
	// maxTimestamp is that of the newest versions that the source returns.
	maxTimestamp kv.Timestamp
	// A transfer may end during a read, so the last of the two calls onReleased.
	referenceCount atomic.Int32
	onReleased     func()
}

func newLiveSource(store engine.Reader, spans []kv.Span, maxTimestamp kv.Timestamp) *source {
	s := &source{reader: store, spans: spans, maxTimestamp: maxTimestamp, onReleased: func() {}}
	s.retain()
	return s
}

// newPinnedSource keeps the whole engine from dropping overwritten pairs until the source is released.
func newPinnedSource(store engine.Engine, spans []kv.Span) *source {
	view := store.NewSnapshot()
	s := newLiveSource(view, spans, math.MaxUint64)
	s.onReleased = func() { _ = view.Close() } // nothing was written through it
	return s
}

func (s *source) retain() { s.referenceCount.Add(1) }

func (s *source) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.onReleased()
	}
}

// readPairs returns the next pairs, up to the pair that reaches maxBytes.
func (s *source) readPairs(maxBytes int) (pairs kv.PackedPairs) {
	for len(s.spans) > 0 && len(pairs) < maxBytes {
		var resumeKey []byte
		disk.ScanReader(s.reader, s.spans[0], func(key, value []byte) bool {
			if mvcc.IsVersionAfter(key, s.maxTimestamp) {
				return true
			}
			pairs = pairs.Append(kv.Pair{Key: key, Value: value})
			if len(pairs) >= maxBytes {
				resumeKey = kv.GetSuccessor(bytes.Clone(key))
			}
			return resumeKey == nil
		})
		s.spans[0].Start = resumeKey
		if resumeKey == nil {
			s.spans = s.spans[1:]
		}
	}
	return pairs
}
