package table

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// indexReader implements index.Reader.
type indexReader struct {
	session *Session
	index   *schema.Index
}

// Scan implements index.Reader.
func (r indexReader) Scan(span kv.Span, reverse bool, expectedCount int, visit func(entry kv.Pair) bool) error {
	session := r.session
	if session.writes != nil {
		return r.scanWithWrites(span, reverse, expectedCount, visit)
	}
	limitErr := session.chargeRead(0)
	if limitErr != nil || session.err != nil || bytes.Compare(span.Start, span.End) >= 0 {
		return cmp.Or(session.err, limitErr)
	}
	err := session.call.Snapshot.Scan(span, reverse, expectedCount, func(key, stored []byte) bool {
		limitErr = session.chargeRead(len(key))
		return limitErr == nil && visit(kv.Pair{Key: key, Value: stored})
	})
	if err != nil {
		return session.Abort(err)
	}
	return limitErr
}

// scanWithWrites reads in batches, so its read set may extend beyond the last entry visited.
func (r indexReader) scanWithWrites(span kv.Span, reverse bool, expectedCount int, visit func(entry kv.Pair) bool) error {
	iterator := r.session.newIterator(r.index, reverse, expectedCount)
	defer iterator.Close()
	iterator.omitsRows = true
	iterator.spans = slices.Grow(iterator.spans[:0], 1)[:1]
	reused := &iterator.spans[0]
	*reused = index.Span{Span: kv.Span{Start: append(reused.Start[:0], span.Start...), End: append(reused.End[:0], span.End...)}}
	for {
		entry, err := iterator.takeEntry()
		if err == nil && entry.Key != nil {
			err = r.session.chargeRead(len(entry.Key))
		}
		if err != nil || entry.Key == nil || entry.Value != nil && !visit(entry) {
			return err
		}
	}
}

// PrefetchRanges implements index.Reader.
func (r indexReader) PrefetchRanges(spans []kv.Span, expectedCount int) error {
	return r.session.prefetchRanges(spans, false, expectedCount)
}

// prefetchRanges loads the starts of spans if one round trip can replace several.
func (s *Session) prefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error {
	if s.err == nil && len(spans) > 1 {
		if err := s.call.Snapshot.PrefetchRanges(spans, reverse, expectedCount); err != nil {
			return s.Abort(err)
		}
	}
	return s.err
}

// VisitRows implements index.Reader.
func (r indexReader) VisitRows(entries []kv.Pair, visit func(entry kv.Pair, fields []value.Value) error) error {
	session := r.session
	var batch KeyBatch
	for _, entry := range entries {
		extended, err := appendReferencedKey(batch.buffer, r.index, entry)
		if err != nil {
			return session.AbortCorrupt(err)
		}
		batch.add(extended)
	}
	fields := make([]value.Value, len(r.index.Table.Columns))
	return session.GetBatch(&batch, func(row value.Row) error {
		entry := entries[0]
		entries = entries[1:]
		if row == nil {
			return session.AbortCorrupt(newCorruptEntryError(r.index.Name, entry.Key))
		}
		clear(fields)
		if err := row.Decode(fields); err != nil {
			return session.AbortCorrupt(err)
		}
		for _, field := range r.index.ValueFields {
			session.call.Recorder.MarkColumn(session.lastRow, field.ColumnID)
		}
		return visit(entry, fields)
	})
}
