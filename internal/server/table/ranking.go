package table

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/value"
)

// ranking is the state of an Iterator over an index.Ranker. A position in it is the prefix of the index and a rank.
type ranking struct {
	ranker    index.Ranker
	selected  index.Range
	batchSize int
	lastRank  []byte // of the last row returned
	endRank   []byte // if not nil, of the last row to return

	matches         []index.Match // the rest of the latest batch
	prefetchedCount int           // of matches
	isExhausted     bool          // no match of the latest batch follows matches
	rewritten       rewrittenRows // since the latest batch
}

func (s *Session) newRanking(ranker index.Ranker, query *Query, expectedCount int) (*ranking, error) {
	if query.Selector == nil {
		return nil, query.Index.NewTypeError()
	}
	if query.Descending {
		return nil, function.NewUsageError("%v has its own order, which cannot be reversed", query.Index)
	}
	if expectedCount <= 0 || expectedCount > MaxReadCount {
		expectedCount = math.MaxInt
	}
	s.hasRanking = true
	return &ranking{ranker: ranker, selected: query.Range, batchSize: expectedCount, rewritten: rewrittenRows{changeCount: len(s.rankedChanges)}}, nil
}

// readRankedRow is Next for a ranking.
func (it *Iterator) readRankedRow() (value.Row, error) {
	session, r := it.session, it.ranking
	match, err := it.takeMatch()
	if err != nil || match.Rank == nil {
		return nil, cmp.Or(err, session.err)
	}
	r.lastRank = match.Rank
	session.key = it.appendMatchKey(session.key[:0], match)
	row, err := session.read(session.key)
	if err == nil && row == nil {
		err = session.AbortCorrupt(newCorruptEntryError(it.index.Name, match.Rank))
	}
	return row, err
}

func (it *Iterator) appendMatchKey(dst []byte, match index.Match) []byte {
	return append(append(dst, it.index.Table.Primary.Prefix...), match.PrimaryKey...)
}

// takeMatch merges the batch with the rows that the session has written since. The match has a nil Rank at the end.
func (it *Iterator) takeMatch() (index.Match, error) {
	r := it.ranking
	if err := it.rankRewrittenRows(); err != nil {
		return index.Match{}, err
	}
	for len(r.matches) > 0 && r.rewritten.hasRow(r.matches[0].PrimaryKey) {
		r.dropFirstMatch()
	}
	if len(r.matches) == 0 && !r.isExhausted {
		if err := it.fetchMatches(); err != nil {
			return index.Match{}, err
		}
	}
	match, isRewritten := r.rewritten.getFirstMatch()
	if len(r.matches) > 0 && (!isRewritten || bytes.Compare(r.matches[0].Rank, match.Rank) < 0) {
		match, isRewritten = r.matches[0], false
	}
	switch {
	case match.Rank == nil || r.endRank != nil && bytes.Compare(match.Rank, r.endRank) > 0:
		return index.Match{}, nil
	case isRewritten:
		r.rewritten.setRank(match.PrimaryKey, nil)
		return match, nil
	}
	err := it.prefetchMatches()
	r.dropFirstMatch()
	return match, err
}

func (r *ranking) dropFirstMatch() {
	r.matches, r.prefetchedCount = r.matches[1:], max(r.prefetchedCount-1, 0)
}

// prefetchMatches does nothing while the row of the first match is prefetched.
func (it *Iterator) prefetchMatches() error {
	session, r := it.session, it.ranking
	if r.prefetchedCount > 0 {
		return nil
	}
	r.prefetchedCount = min(len(r.matches), maxBatchSize)
	session.referenced.Reset()
	for _, match := range r.matches[:r.prefetchedCount] {
		session.referenced.add(it.appendMatchKey(session.referenced.buffer, match))
	}
	return session.prefetchKeys(session.referenced.keys)
}

// fetchMatches doubles the batch when one is used up, since a Ranker may read the earlier matches again.
func (it *Iterator) fetchMatches() error {
	r := it.ranking
	if r.lastRank != nil && it.fetchedCount > 0 {
		r.batchSize = max(2*r.batchSize, minBatchSize)
	}
	matches := index.Matches{After: r.lastRank, Count: r.batchSize}
	if err := r.ranker.FindMatches(indexReader{it.session, it.index}, r.selected, &matches); err != nil {
		return err
	}
	r.matches, r.prefetchedCount = matches.List(), 0
	r.rewritten = rewrittenRows{changeCount: len(it.session.rankedChanges)}
	r.isExhausted, it.fetchedCount = len(r.matches) < r.batchSize, it.fetchedCount+len(r.matches)
	return nil
}

// getPosition returns the key in the cursor after the last row.
func (it *Iterator) getPosition() []byte {
	if it.ranking != nil {
		return slices.Concat(it.index.Prefix, it.ranking.lastRank)
	}
	return it.last.Key
}

// narrowToPage takes nil for a rank that is not set.
func (r *ranking) narrowToPage(startRank, endRank []byte, isEmpty bool) {
	r.lastRank, r.endRank, r.isExhausted = startRank, endRank, isEmpty
	if endRank != nil {
		r.batchSize = LoopBatchSize
	}
}
