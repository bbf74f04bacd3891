package patch

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// ReadKey identifies the rows that a read returns at one timestamp.
type ReadKey struct {
	Span      kv.Span
	IsReverse bool
	RowLimit  int // 0 if the read returns all rows of Span
	At        kv.Timestamp
}

func newReadKey(span kv.Span, traced tracedRead, at kv.Timestamp) ReadKey {
	key := ReadKey{Span: span, IsReverse: traced.flags&Reverse != 0, At: at}
	if traced.flags&Limited != 0 {
		key.RowLimit = traced.rowCount
	}
	return key
}

// IsEqual reports whether other identifies the same read.
func (k ReadKey) IsEqual(other ReadKey) bool {
	return k.At == other.At && k.IsReverse == other.IsReverse && k.RowLimit == other.RowLimit &&
		bytes.Equal(k.Span.Start, other.Span.Start) && bytes.Equal(k.Span.End, other.Span.End)
}

// RetainedReads keeps the rows at the Request.To of one patch for the next, whose History may no longer have them.
type RetainedReads interface {
	// LoadRead returns pairs that must not be changed.
	LoadRead(key ReadKey) (pairs []kv.Pair, exists bool)
	// StoreRead copies its arguments, or does nothing.
	StoreRead(key ReadKey, pairs []kv.Pair)
}

// readPairs sets p.pairs to the count rows of a read at request.From, followed by its rows at request.To.
func (p *Patcher) readPairs(request *Request, span kv.Span, traced tracedRead) (count int, isKnown bool) {
	clear(p.pairs)
	p.pairs = p.pairs[:0]
	validUntil := p.ValidUntil
	isKnown = p.appendPairs(request.History, span, traced, request.From)
	p.ValidUntil = validUntil // the rows at From are replaced, or are read again
	if !isKnown {
		var retained []kv.Pair
		retained, isKnown = request.RetainedReads.LoadRead(newReadKey(span, traced, request.From))
		clear(p.pairs)
		p.pairs = append(p.pairs[:0], retained...)
	}
	count = len(p.pairs)
	if !isKnown && !request.RetainsReads || !p.appendPairs(request.History, span, traced, request.To) {
		return 0, false
	}
	isSameRow := func(before, after kv.Pair) bool { return bytes.Equal(before.Value, after.Value) }
	if request.RetainsReads && !slices.EqualFunc(p.pairs[:count], p.pairs[count:], isSameRow) {
		request.RetainedReads.StoreRead(newReadKey(span, traced, request.To), p.pairs[count:])
	}
	return count, isKnown
}
