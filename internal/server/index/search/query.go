package search

import (
	"bytes"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/value"
)

const (
	maxBatchSize = 4096
	// entriesPerRow is about how many consecutive entries cost as much to read as one row.
	entriesPerRow = 8
	// maxListCount bounds the whole terms whose entries are read. The others are only checked in the rows.
	maxListCount = 15
)

// query searches the keys that start with prefix.
type query struct {
	Kind
	reader     index.Reader
	prefix     []byte
	wholeTerms []string
	lastTerm   string
	matches    *index.Matches

	required   signature
	lists      []termList // of the first of wholeTerms
	unread     kv.Span    // of the entries of lastTerm, which are in the order of the ranks
	matchCount int
}

// termList is the entries of one whole term, as far as they were read.
type termList struct {
	unread     kv.Span
	entries    []kv.Pair
	isComplete bool
}

func (l *termList) readEntries(reader index.Reader, count int) error {
	if l.isComplete {
		return nil
	}
	endCount := len(l.entries) + count
	err := reader.Scan(l.unread, false, count, func(entry kv.Pair) bool {
		l.entries = append(l.entries, entry)
		return len(l.entries) < endCount
	})
	l.isComplete = len(l.entries) < endCount
	if !l.isComplete {
		l.unread.Start = kv.GetSuccessor(l.entries[endCount-1].Key)
	}
	return err
}

// getRowSuffix returns what follows the term in the key of entry. All entries of a row share it.
func (q *query) getRowSuffix(entry kv.Pair) []byte {
	_, suffix, _ := bytes.Cut(entry.Key[len(q.prefix):], []byte{0})
	return suffix
}

// isExcluded reports whether its signature or the lists prove that the row of entry does not match.
func (q *query) isExcluded(entry kv.Pair) bool {
	if !q.required.mayBeIn(index.GetPayload(entry)) {
		return true
	}
	suffix := q.getRowSuffix(entry)
	return slices.ContainsFunc(q.lists, func(list termList) bool {
		position, isFound := slices.BinarySearchFunc(list.entries, suffix, func(listed kv.Pair, suffix []byte) int {
			return bytes.Compare(q.getRowSuffix(listed), suffix)
		})
		return !isFound && (list.isComplete || position < len(list.entries))
	})
}

// findMatches checks the rows of lastTerm in the order of their ranks, until it has enough. In each round it also reads on in the
// entries of the other terms. Once one of those terms has few rows left that are not excluded, it checks
// those rows instead. So the rarest term bounds the cost.
func (q *query) findMatches() error {
	newSpan := func(start []byte) kv.Span { return kv.Span{Start: start, End: kv.GetPrefixEnd(start)} }
	lastTermKey := value.NewString(q.lastTerm).AppendKey(slices.Clip(q.prefix))
	q.unread = newSpan(lastTermKey[:len(lastTermKey)-1]) // without the terminator
	if start := kv.GetSuccessor(slices.Concat(q.prefix, q.matches.After)); bytes.Compare(start, q.unread.Start) > 0 {
		q.unread.Start = start
	}
	spans := []kv.Span{q.unread}
	q.required.addStart(q.lastTerm)
	for _, term := range q.wholeTerms {
		q.required.addTerm(term)
	}
	for _, term := range q.wholeTerms[:min(len(q.wholeTerms), maxListCount)] {
		span := newSpan(value.NewString(term).AppendKey(slices.Clip(q.prefix)))
		q.lists, spans = append(q.lists, termList{unread: span}), append(spans, span)
	}
	batchSize := min(q.matches.Count, maxBatchSize)
	if err := q.reader.PrefetchRanges(spans, batchSize*entriesPerRow); err != nil {
		return err
	}
	for ; ; batchSize = min(2*batchSize, maxBatchSize) {
		for listIndex := range q.lists {
			if err := q.lists[listIndex].readEntries(q.reader, batchSize*entriesPerRow); err != nil {
				return err
			}
		}
		if isDone, err := q.checkRankedBatch(batchSize); isDone || err != nil {
			return err
		}
		for _, list := range q.lists {
			if !list.isComplete {
				continue
			}
			if candidates := slices.DeleteFunc(slices.Clone(list.entries), q.isExcluded); len(candidates) <= 2*batchSize {
				return q.reader.VisitRows(candidates, q.checkListedRow)
			}
		}
	}
}

// checkRankedBatch checks up to batchSize rows of lastTerm.
func (q *query) checkRankedBatch(batchSize int) (isDone bool, _ error) {
	var candidates []kv.Pair
	maxEntryCount, entryCount, isComplete := batchSize, 0, true
	if len(q.lists) > 0 {
		maxEntryCount *= entriesPerRow
	}
	err := q.reader.Scan(q.unread, false, maxEntryCount, func(entry kv.Pair) bool {
		if !q.isExcluded(entry) {
			candidates = append(candidates, entry)
		}
		entryCount++
		if len(candidates) == batchSize || entryCount == maxEntryCount {
			q.unread.Start, isComplete = kv.GetSuccessor(entry.Key), false
		}
		return isComplete
	})
	if err == nil {
		err = q.reader.VisitRows(candidates, q.checkRankedRow)
	}
	return isComplete || q.matchCount >= q.matches.Count, err
}

// rankRow returns no Rank unless the row of entry matches.
func (q *query) rankRow(entry kv.Pair, fields []value.Value) (index.Match, error) {
	terms, err := q.listTerms(fields)
	termIndex, _ := slices.BinarySearch(terms, q.lastTerm)
	isMissing := func(term string) bool {
		_, isFound := slices.BinarySearch(terms, term)
		return !isFound
	}
	if termIndex == len(terms) || !strings.HasPrefix(terms[termIndex], q.lastTerm) || slices.ContainsFunc(q.wholeTerms, isMissing) {
		return index.Match{}, err
	}
	primaryKey := index.GetPrimaryKey(entry)
	return index.Match{Rank: appendRank(nil, terms[termIndex], len(terms), primaryKey), PrimaryKey: primaryKey}, err
}

// checkRankedRow ignores the entries of a row's later terms that also start with lastTerm.
func (q *query) checkRankedRow(entry kv.Pair, fields []value.Value) error {
	match, err := q.rankRow(entry, fields)
	if bytes.Equal(match.Rank, entry.Key[len(q.prefix):]) && q.matches.Add(match) {
		q.matchCount++
	}
	return err
}

// checkListedRow ignores the rows that checkRankedBatch has passed.
func (q *query) checkListedRow(entry kv.Pair, fields []value.Value) error {
	match, err := q.rankRow(entry, fields)
	if bytes.Compare(match.Rank, q.unread.Start[len(q.prefix):]) >= 0 {
		q.matches.Add(match)
	}
	return err
}
