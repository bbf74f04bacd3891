package table

import (
	"bytes"
	"encoding/base64"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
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
	pager, err := s.StartPage(query, request)
	if err != nil {
		return PageEnd{}, err
	}
	defer pager.Close()
	for acceptedCount := 0; !pager.IsFull(acceptedCount); {
		row, err := pager.Next()
		if err != nil {
			return PageEnd{}, err
		}
		if row == nil {
			return pager.GetEnd(true), nil
		}
		isAccepted, err := accept(row)
		if err != nil {
			return PageEnd{}, err
		}
		if isAccepted {
			acceptedCount++
		}
	}
	return pager.GetEnd(false), nil
}

// Pager is an Iterator over the candidate rows of one page, for a caller that cannot pass a
// callback to Paginate.
type Pager struct {
	*Iterator
	request PageRequest
}

// StartPage starts the query at the request's cursor.
func (s *Session) StartPage(query *Query, request PageRequest) (Pager, error) {
	expectedCount := 0
	if request.EndCursor == "" {
		if request.ItemCount < 1 || request.ItemCount > MaxReadCount {
			return Pager{}, function.NewError(function.CodeInvalidArguments,
				"numItems must be between 1 and %d, got %d", MaxReadCount, request.ItemCount)
		}
		expectedCount = request.ItemCount
	}
	iterator, err := s.Scan(query, expectedCount)
	if err != nil {
		return Pager{}, err
	}
	start, err := iterator.parseCursor("cursor", request.Cursor)
	if err != nil {
		return Pager{}, err
	}
	end, err := iterator.parseCursor("endCursor", request.EndCursor)
	if err != nil {
		return Pager{}, err
	}
	if query.Descending {
		start, end = end, start
	}
	if start != nil {
		iterator.span.Start = start
	}
	if end != nil {
		iterator.span.End = end
	}
	return Pager{Iterator: iterator, request: request}, nil
}

// IsFull reports whether a page with acceptedCount rows is complete.
func (p Pager) IsFull(acceptedCount int) bool {
	return p.request.EndCursor == "" && acceptedCount >= p.request.ItemCount
}

// GetEnd returns the end of the page, after it became full or Next returned nil (isExhausted).
func (p Pager) GetEnd(isExhausted bool) PageEnd {
	cursor := p.request.EndCursor
	switch {
	case cursor != "":
	case isExhausted:
		cursor = rangeEndCursor
	default:
		cursor = base64.RawURLEncoding.EncodeToString(p.lastKey)
	}
	return PageEnd{ContinueCursor: cursor, IsDone: cursor == rangeEndCursor}
}

// parseCursor returns the key at which a cursor divides the span, or nil for an empty cursor.
// Cursors come from clients, and must not widen the range that the function chose.
func (it *Iterator) parseCursor(name, cursor string) ([]byte, error) {
	switch {
	case cursor == "":
		return nil, nil
	case cursor == rangeEndCursor && it.descending:
		return bytes.Clone(it.span.Start), nil
	case cursor == rangeEndCursor:
		return bytes.Clone(it.span.End), nil
	}
	key, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(key) > MaxKeyBytes || !it.span.Contains(key) {
		return nil, function.NewError(function.CodeInvalidArguments,
			"%s does not belong to this query; start again from the first page", name)
	}
	if it.descending {
		return key, nil
	}
	return kv.GetSuccessor(key), nil
}
