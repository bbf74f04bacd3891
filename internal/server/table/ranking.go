package table

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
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

	matches         []index.Match          // the rest of the latest batch
	prefetchedCount int                    // of matches
	earlierWrites   *btree.BTreeG[kv.Pair] // a copy of the session's writes at the latest batch, or nil without any
	isExhausted     bool                   // no match follows matches
}

func newRanking(ranker index.Ranker, query *Query, expectedCount int) (*ranking, error) {
	if query.Selector == nil {
		return nil, query.Index.NewTypeError()
	}
	if query.Descending {
		return nil, function.NewUsageError("%v has its own order, which cannot be reversed", query.Index)
	}
	if expectedCount <= 0 || expectedCount > MaxReadCount {
		expectedCount = math.MaxInt
	}
	return &ranking{ranker: ranker, selected: query.Range, batchSize: expectedCount}, nil
}

// readRankedRow is Next for a ranking. A row that the session has written since the latest batch may no longer match, so it starts another batch.
func (it *Iterator) readRankedRow() (value.Row, error) {
	session, r := it.session, it.ranking
	if len(r.matches) == 0 && !r.isExhausted || len(r.matches) > 0 && it.isRewritten(r.matches[0]) {
		if err := it.fetchMatches(); err != nil {
			return nil, err
		}
	}
	if len(r.matches) == 0 || r.endRank != nil && bytes.Compare(r.matches[0].Rank, r.endRank) > 0 {
		return nil, session.err
	}
	if r.prefetchedCount == 0 {
		r.prefetchedCount = min(len(r.matches), maxBatchSize)
		session.referenced.Reset()
		for _, match := range r.matches[:r.prefetchedCount] {
			session.referenced.add(it.appendMatchKey(session.referenced.buffer, match))
		}
		if err := session.prefetchKeys(session.referenced.keys); err != nil {
			return nil, err
		}
	}
	match := r.matches[0]
	r.matches, r.prefetchedCount, r.lastRank = r.matches[1:], r.prefetchedCount-1, match.Rank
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

func (it *Iterator) isRewritten(match index.Match) bool {
	if it.session.writes == nil {
		return false
	}
	key := kv.Pair{Key: it.appendMatchKey(nil, match)}
	write, isWritten := it.session.writes.Get(key)
	if !isWritten || it.ranking.earlierWrites == nil {
		return isWritten
	}
	earlier, wasWritten := it.ranking.earlierWrites.Get(key)
	return !wasWritten || !bytes.Equal(write.Value, earlier.Value)
}

// fetchMatches doubles the batch when one is used up, since a Ranker may read the earlier matches again.
func (it *Iterator) fetchMatches() error {
	r := it.ranking
	if len(r.matches) == 0 && r.lastRank != nil && it.fetchedCount > 0 {
		r.batchSize = max(2*r.batchSize, minBatchSize)
	}
	matches := index.Matches{After: r.lastRank, Count: r.batchSize}
	if err := r.ranker.FindMatches(indexReader{it.session, it.index}, r.selected, &matches); err != nil {
		return err
	}
	r.matches, r.prefetchedCount = matches.List(), 0
	if it.session.writes != nil {
		r.earlierWrites = it.session.writes.Copy() // shares the nodes until they are written
	}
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
