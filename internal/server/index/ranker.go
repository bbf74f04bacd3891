package index

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/value"
)

// Ranker is a Kind whose queries are not ranges of keys. It gives each matching row a rank, which depends only on the row and
// the query. So the result changes only if a key that the query has read changes.
type Ranker interface {
	Kind
	// FindMatches adds to matches at least the rows that belong to it, each once.
	FindMatches(reader Reader, selected Range, matches *Matches) error
}

// Reader reads at one snapshot, with the writes of the run applied.
type Reader interface {
	// Scan calls visit for each entry of span until visit returns false. expectedCount sizes its storage reads. visit must not call the Reader.
	Scan(span kv.Span, reverse bool, expectedCount int, visit func(entry kv.Pair) bool) error
	// PrefetchRanges prepares forward scans of spans in one storage round trip.
	PrefetchRanges(spans []kv.Span, expectedCount int) error
	// VisitRows calls visit with the row of each entry, in order. Only the columns of Descriptor.ValueFields may be used.
	VisitRows(entries []kv.Pair, visit func(entry kv.Pair, fields []value.Value) error) error
}

// Match is a row in the result of a Ranker.
type Match struct {
	// Rank orders the result, and is the position of a cursor. It ends with the primary key.
	Rank       []byte
	PrimaryKey []byte
}

// Matches collects the Count matches that have the lowest ranks above After.
type Matches struct {
	After []byte // nil at the start of the result
	Count int

	list     []Match
	isSorted bool
}

// Add reports whether the rank of match is above After.
func (m *Matches) Add(match Match) bool {
	if bytes.Compare(match.Rank, m.After) <= 0 {
		return false
	}
	m.list, m.isSorted = append(m.list, match), false
	return true
}

// GetLastRank returns the highest rank that a further match can replace, or nil while there are fewer than Count.
func (m *Matches) GetLastRank() []byte {
	if len(m.list) < m.Count {
		return nil
	}
	return m.List()[m.Count-1].Rank
}

// List returns the matches in order.
func (m *Matches) List() []Match {
	if !m.isSorted {
		slices.SortFunc(m.list, func(a, b Match) int { return bytes.Compare(a.Rank, b.Rank) })
		m.list, m.isSorted = m.list[:min(len(m.list), m.Count)], true
	}
	return m.list
}
