package table

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
)

// rankedChange is a write that may have changed the entries of a row in an index.Ranker.
type rankedChange struct {
	index      *schema.Index
	primaryKey []byte
}

func (s *Session) recordRankedChange(target *schema.Index, primaryKey []byte) {
	if _, isRanker := target.Kind.(index.Ranker); isRanker && s.hasRanking {
		s.rankedChanges = append(s.rankedChanges, rankedChange{target, primaryKey})
	}
}

// rewrittenRows holds the rows whose entries the session has written since a ranking fetched its batch. Each is ranked by
// itself, since a new batch after every write would make the reads of a loop quadratic in its length.
type rewrittenRows struct {
	changeCount int                       // of Session.rankedChanges that ranks reflects
	ranks       map[string][]byte         // by primary key; nil unless the row is a match ahead of the iterator
	matches     btree.Map[string, []byte] // the primary key of each rank that is not nil
}

func (w *rewrittenRows) hasRow(primaryKey []byte) bool {
	_, exists := w.ranks[string(primaryKey)]
	return exists
}

func (w *rewrittenRows) setRank(primaryKey, rank []byte) {
	if w.ranks == nil {
		w.ranks = map[string][]byte{}
	}
	w.matches.Delete(string(w.ranks[string(primaryKey)]))
	w.ranks[string(primaryKey)] = rank
	if rank != nil {
		w.matches.Set(string(rank), primaryKey)
	}
}

func (w *rewrittenRows) getFirstMatch() (_ index.Match, exists bool) {
	_, primaryKey, exists := w.matches.Min()
	return index.Match{Rank: w.ranks[string(primaryKey)], PrimaryKey: primaryKey}, exists
}

// rankRewrittenRows applies the session's new changes to the rewrittenRows of the ranking.
func (it *Iterator) rankRewrittenRows() error {
	rewritten := &it.ranking.rewritten
	for _, change := range it.session.rankedChanges[rewritten.changeCount:] {
		if change.index == it.index {
			rank, err := it.rankRow(change.primaryKey)
			if err != nil {
				return err
			}
			rewritten.setRank(change.primaryKey, rank)
		}
		rewritten.changeCount++
	}
	return nil
}

// rankRow returns nil unless the row with primaryKey is a match ahead of the iterator.
func (it *Iterator) rankRow(primaryKey []byte) ([]byte, error) {
	r := it.ranking
	fields, err := it.session.readFields(it.index.Table, it.appendMatchKey(nil, index.Match{PrimaryKey: primaryKey}), false)
	if err != nil || fields == nil {
		return nil, err
	}
	entries, err := r.ranker.AppendEntries(nil, fields, primaryKey)
	if err != nil {
		return nil, err
	}
	reader := rowEntryReader{indexReader: indexReader{it.session, it.index}}
	for _, entry := range entries {
		reader.entries = append(reader.entries, entry.ToPair(primaryKey))
	}
	matches := index.Matches{After: r.lastRank, Count: 1}
	err = r.ranker.FindMatches(reader, r.selected, &matches)
	if err != nil || len(matches.List()) == 0 {
		return nil, err
	}
	return matches.List()[0].Rank, nil
}

// rowEntryReader is the index.Reader of an index that has only the entries of one row.
type rowEntryReader struct {
	indexReader
	entries []kv.Pair // sorted by key
}

// Scan implements index.Reader.
func (r rowEntryReader) Scan(span kv.Span, reverse bool, _ int, visit func(entry kv.Pair) bool) error {
	findIndex := func(key []byte) int {
		found, _ := slices.BinarySearchFunc(r.entries, key, func(entry kv.Pair, key []byte) int { return bytes.Compare(entry.Key, key) })
		return found
	}
	start := findIndex(span.Start)
	iterate := slices.All[[]kv.Pair]
	if reverse {
		iterate = slices.Backward
	}
	for _, entry := range iterate(r.entries[start:max(start, findIndex(span.End))]) {
		if !visit(entry) {
			break
		}
	}
	return nil
}

// PrefetchRanges implements index.Reader.
func (rowEntryReader) PrefetchRanges([]kv.Span, int) error { return nil }
