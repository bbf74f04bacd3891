// Package search is the full-text index. A row has one entry for each distinct term of its text, at (filter fields, term, number of
// terms, primary key). See journal/search-indexes.md.
//
// A row matches if it has every term of the query; the last may be the start of a term. The rank of a row is the suffix of the key
// of its first term with that start. So exact matches and short texts come first, and a scan can stop at the last row of the result.
package search

import (
	"math"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/filter"
	"github.com/readset/readset/internal/server/value"
)

// Limits of a text.
const (
	MaxRowTermCount   = 1024 // distinct terms
	MaxQueryTermCount = 16
)

// Text is the Selector of an index.Range.
type Text string

// Kind implements index.Ranker. ValueFields has the searched field, which is a string or an array of strings.
type Kind struct{ *index.Descriptor }

// listTerms returns the sorted, distinct terms of the row that has fields.
func (k Kind) listTerms(fields []value.Value) (terms []string, err error) {
	field := &k.ValueFields[0]
	if field.IsArray {
		var tree value.Tree
		tree, _, err = field.FindTree(fields)
		elements, _ := tree.([]value.Tree)
		for _, element := range elements {
			text, _ := element.(string)
			terms = appendTerms(terms, text, true)
		}
	} else {
		var text value.Value
		text, err = field.GetValue(fields)
		terms = appendTerms(terms, text.Text, true)
	}
	slices.Sort(terms)
	return slices.Compact(terms), err
}

func appendRank(dst []byte, term string, termCount int, primaryKey []byte) []byte {
	return append(append(value.NewString(term).AppendKey(dst), byte(min(termCount, math.MaxUint8))), primaryKey...)
}

// AppendEntries implements index.Kind.
func (k Kind) AppendEntries(dst []index.Entry, fields []value.Value, primaryKey []byte) ([]index.Entry, error) {
	terms, err := k.listTerms(fields)
	if err != nil {
		return dst, err
	}
	if len(terms) > MaxRowTermCount {
		return dst, function.NewLimitError("%v: the %d distinct terms of field %q exceed the limit of %d", k, len(terms), k.ValueFields[0].Name, MaxRowTermCount)
	}
	prefix, err := filter.AppendPrefix(nil, k.Descriptor, fields)
	for _, term := range terms {
		key := append(make([]byte, 0, len(prefix)+len(term)+len(primaryKey)+3), prefix...)
		dst = append(dst, index.Entry{Key: appendRank(key, term, len(terms), primaryKey)})
	}
	return dst, err
}

// AppendSpans implements index.Kind, and always fails.
func (k Kind) AppendSpans([]index.Span, index.Range) ([]index.Span, error) {
	return nil, k.NewTypeError()
}

// FindMatches implements index.Ranker. A text without terms matches no row.
func (k Kind) FindMatches(reader index.Reader, selected index.Range, matches *index.Matches) error {
	text, isText := selected.Selector.(Text)
	if !isText {
		return k.NewTypeError()
	}
	terms := appendTerms(nil, string(text), false)
	if len(terms) > MaxQueryTermCount {
		return function.NewLimitError("%v: the %d terms of the search exceed the limit of %d", k, len(terms), MaxQueryTermCount)
	}
	prefixes, err := filter.ListPrefixes(reader, k.Descriptor, selected)
	if err != nil || len(terms) == 0 {
		return err
	}
	for _, prefix := range prefixes {
		search := query{Kind: k, reader: reader, prefix: prefix, wholeTerms: terms[:len(terms)-1], lastTerm: terms[len(terms)-1], matches: matches}
		if err := search.findMatches(); err != nil {
			return err
		}
	}
	return nil
}

// query searches the keys that start with prefix.
type query struct {
	Kind
	reader     index.Reader
	prefix     []byte
	wholeTerms []string
	lastTerm   string
	matches    *index.Matches
	matchCount int
	lastRank   []byte // of the entries of lastTerm that were checked
}

// termList is the entries of one term, as far as they were read.
type termList struct {
	unread     kv.Span
	entries    []kv.Pair
	isComplete bool
}

func newTermList(start []byte) termList {
	return termList{unread: kv.Span{Start: start, End: kv.GetPrefixEnd(start)}}
}

func (l *termList) readEntries(reader index.Reader, count int) error {
	endCount := len(l.entries) + count
	err := reader.Scan(l.unread, false, count, func(entry kv.Pair) bool {
		l.entries = append(l.entries, entry)
		return len(l.entries) < endCount
	})
	if l.isComplete = len(l.entries) < endCount; !l.isComplete {
		l.unread.Start = kv.GetSuccessor(l.entries[endCount-1].Key)
	}
	return err
}

// findMatches checks the rows of lastTerm in the order of their ranks, until it has enough. Between the batches it reads on in the
// entries of each other term, and if those end, it checks their rows instead. So the rarest term bounds the cost.
func (q *query) findMatches() error {
	const (
		maxBatchSize  = 4096
		entriesPerRow = 8 // an entry costs less than a row
	)
	lastTermKey := value.NewString(q.lastTerm).AppendKey(slices.Clip(q.prefix))
	ranked := newTermList(lastTermKey[:len(lastTermKey)-1]) // without the terminator
	if start := kv.GetSuccessor(slices.Concat(q.prefix, q.matches.After)); string(start) > string(ranked.unread.Start) {
		ranked.unread.Start = start
	}
	others, spans := make([]termList, len(q.wholeTerms)), []kv.Span{ranked.unread}
	for termIndex, term := range q.wholeTerms {
		others[termIndex] = newTermList(value.NewString(term).AppendKey(slices.Clip(q.prefix)))
		spans = append(spans, others[termIndex].unread)
	}
	batchSize := min(q.matches.Count, maxBatchSize)
	if err := q.reader.PrefetchRanges(spans, batchSize*entriesPerRow); err != nil {
		return err
	}
	for ; ; batchSize = min(2*batchSize, maxBatchSize) {
		ranked.entries = ranked.entries[:0]
		if err := ranked.readEntries(q.reader, batchSize); err != nil {
			return err
		}
		if err := q.reader.VisitRows(ranked.entries, q.checkRankedRow); err != nil || ranked.isComplete || q.matchCount >= q.matches.Count {
			return err
		}
		q.lastRank = ranked.entries[batchSize-1].Key[len(q.prefix):]
		for termIndex := range others {
			other := &others[termIndex]
			if err := other.readEntries(q.reader, batchSize*entriesPerRow); err != nil {
				return err
			}
			if other.isComplete {
				return q.reader.VisitRows(other.entries, q.checkOtherRow)
			}
		}
	}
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
	if string(match.Rank) == string(entry.Key[len(q.prefix):]) && q.matches.Add(match) {
		q.matchCount++
	}
	return err
}

// checkOtherRow ignores the rows that checkRankedRow has seen.
func (q *query) checkOtherRow(entry kv.Pair, fields []value.Value) error {
	match, err := q.rankRow(entry, fields)
	if string(match.Rank) > string(q.lastRank) {
		q.matches.Add(match)
	}
	return err
}
