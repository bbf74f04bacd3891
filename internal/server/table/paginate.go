package table

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/value"
)

// PageRequest selects one page of a query. A cursor is a position between two rows, so the pages
// (a, b] and (b, c] join with no gap or duplicate at any snapshot.
type PageRequest struct {
	// ItemCount is the size of a page that has no EndCursor.
	ItemCount int
	// Cursor is the ContinueCursor of the page before, or empty for the first page.
	Cursor string
	// EndCursor, if set, pins the end of the page, which then holds however many rows precede it.
	EndCursor string
}

// PageEnd is where a page ended.
type PageEnd struct {
	ContinueCursor string
	IsDone         bool // the page extends to the end of the range
}

// rangeEndCursor is the position after every row. The other cursors encode the key before them,
// which starts with kv.TablePrefix and so never gives this text.
const rangeEndCursor = "end"

// Paginate offers the rows of one page to accept, which reports whether a row passes the query's
// filter and counts toward ItemCount. accept may use the session.
func (s *Session) Paginate(query *Query, request PageRequest, accept func(value.Row) (bool, error)) (PageEnd, error) {
	isPinned := request.EndCursor != ""
	if isPinned {
		request.ItemCount = 0
	} else if request.ItemCount < 1 || request.ItemCount > MaxReadCount {
		return PageEnd{}, function.NewError(errorcode.InvalidArguments, "numItems must be between 1 and %d", MaxReadCount)
	}
	iterator, err := s.Scan(query, request.ItemCount)
	if err != nil {
		return PageEnd{}, err
	}
	defer iterator.Close()
	if err := iterator.narrowToPage(request); err != nil {
		return PageEnd{}, err
	}
	for acceptedCount := 0; isPinned || acceptedCount < request.ItemCount; {
		row, err := iterator.Next()
		if err != nil {
			return PageEnd{}, err
		}
		if row == nil {
			cursor := cmp.Or(request.EndCursor, rangeEndCursor)
			return PageEnd{ContinueCursor: cursor, IsDone: cursor == rangeEndCursor}, nil
		}
		isAccepted, err := accept(row)
		if err != nil {
			return PageEnd{}, err
		}
		if isAccepted {
			acceptedCount++
		}
	}
	s.call.Recorder.MarkKeys(iterator.firstRow)
	return PageEnd{ContinueCursor: base64.RawURLEncoding.EncodeToString(iterator.getPosition()) + iterator.getCursorSuffix()}, nil
}

// getCursorSuffix names the direction, since the same key is another position in the opposite one.
// It is not base64, so a cursor with the other suffix fails to decode. A cursor with no suffix, as
// rows and jobs from an earlier release may hold, is accepted in both directions.
func (it *Iterator) getCursorSuffix() string {
	if it.descending {
		return ".d"
	}
	return ".a"
}

func (it *Iterator) narrowToPage(request PageRequest) error {
	if it.ranking != nil { // so that its positions are keys of one span
		it.spans = append(it.spans[:0], index.Span{Span: kv.Span{Start: slices.Clone(it.index.Prefix), End: kv.GetPrefixEnd(it.index.Prefix)}})
	}
	start, err := it.parseCursor("cursor", request.Cursor)
	if err != nil {
		return err
	}
	end, err := it.parseCursor("endCursor", request.EndCursor)
	if err != nil {
		return err
	}
	startsAtEnd := request.Cursor == rangeEndCursor
	if end.Key != nil && (startsAtEnd || start.Key != nil && it.compare(start, end) > 0) {
		return function.NewError(errorcode.InvalidArguments,
			"endCursor does not belong to this query: it precedes cursor; start again from the first page")
	}
	if it.ranking != nil {
		it.ranking.narrowToPage(bytes.TrimPrefix(start.Key, it.index.Prefix), bytes.TrimPrefix(end.Key, it.index.Prefix), startsAtEnd)
		return nil
	}
	if startsAtEnd {
		it.spans = it.spans[:0]
	}
	if it.descending {
		start, end = end, start
	}
	for spanIndex := range it.spans {
		if start.Key != nil {
			it.spans[spanIndex].Start = it.getBoundary(spanIndex, start)
		}
		if end.Key != nil {
			it.spans[spanIndex].End = it.getBoundary(spanIndex, end)
		}
	}
	return nil
}

// parseCursor returns the entry before a cursor, or none for an empty cursor and for rangeEndCursor.
// Cursors come from clients, and must not widen the range that the function chose.
func (it *Iterator) parseCursor(name, cursor string) (spanEntry, error) {
	if cursor == "" || cursor == rangeEndCursor {
		return spanEntry{}, nil
	}
	key, err := base64.RawURLEncoding.DecodeString(strings.TrimSuffix(cursor, it.getCursorSuffix()))
	spanIndex := it.findSpan(key)
	if err != nil || len(key) > MaxKeyBytes || spanIndex < 0 {
		return spanEntry{}, function.NewError(errorcode.InvalidArguments,
			"%s does not belong to this query; start again from the first page", name)
	}
	return spanEntry{kv.Pair{Key: key}, spanIndex}, nil
}
