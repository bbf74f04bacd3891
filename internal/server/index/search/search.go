// Package search is the full-text index. A row has one entry for each distinct term of its text, at (filter fields, term, number of
// terms, primary key), whose payload is the signature of the row. See journal/search-indexes.md.
//
// A row matches if it has every term of the query; the last may be the start of a term. The rank of a row is the suffix of the key
// of its first term with that start. So exact matches and short texts come first, and a scan can stop at the last row of the result.
package search

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/filter"
	"github.com/readset/readset/internal/server/value"
)

// MaxRowTermCount limits the distinct terms of a row.
const MaxRowTermCount = 1024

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
			terms = tokenizer{k.TermFormat}.appendTerms(terms, text, true)
		}
	} else {
		var text value.Value
		text, err = field.GetValue(fields)
		terms = tokenizer{k.TermFormat}.appendTerms(terms, text.Text, true)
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
	var summary signature
	for _, term := range terms {
		summary.addTerm(term)
	}
	payload := summary.encode()
	for _, term := range terms {
		key := append(make([]byte, 0, len(prefix)+len(term)+len(primaryKey)+3), prefix...)
		dst = append(dst, index.Entry{Key: appendRank(key, term, len(terms), primaryKey), Payload: payload})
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
	terms := tokenizer{k.TermFormat}.appendTerms(nil, string(text), false)
	prefixes, err := filter.ListPrefixes(reader, k.Descriptor, selected)
	if err != nil || len(terms) == 0 {
		return err
	}
	lastTerm, wholeTerms := terms[len(terms)-1], terms[:len(terms)-1]
	slices.SortFunc(wholeTerms, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(a, b)) }) // long terms are rarer
	wholeTerms = slices.Compact(wholeTerms)
	if len(wholeTerms) > MaxRowTermCount {
		return nil
	}
	for _, prefix := range prefixes {
		search := query{Kind: k, reader: reader, prefix: prefix, wholeTerms: wholeTerms, lastTerm: lastTerm, matches: matches}
		if err := search.findMatches(); err != nil {
			return err
		}
	}
	return nil
}
