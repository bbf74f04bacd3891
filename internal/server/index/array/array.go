// Package array is the ordered index with one array field. A row has one entry for each distinct element.
package array

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/ordered"
	"github.com/readset/readset/internal/server/value"
)

// MaxElementCount limits an indexed array.
const MaxElementCount = 1024

// Kind implements index.Kind.
type Kind struct {
	*index.Descriptor
	FieldIndex int // of the array in Fields
}

// AppendEntries implements index.Kind.
func (k Kind) AppendEntries(dst []index.Entry, fields []value.Value, primaryKey []byte) ([]index.Entry, error) {
	field := &k.Fields[k.FieldIndex]
	tree, _, treeErr := field.FindTree(fields)
	prefix, prefixErr := ordered.AppendComponents(slices.Clone(k.Prefix), k.Fields[:k.FieldIndex], fields)
	suffix, suffixErr := ordered.AppendComponents(nil, k.Fields[k.FieldIndex+1:k.DeclaredCount], fields)
	if err := cmp.Or(treeErr, prefixErr, suffixErr); err != nil {
		return dst, err
	}
	elements, _ := tree.([]value.Tree)
	if len(elements) > MaxElementCount {
		return dst, function.NewLimitError("%v: the %d elements of field %q exceed the limit of %d", k, len(elements), field.Name, MaxElementCount)
	}
	keys := make([][]byte, len(elements))
	for elementIndex, element := range elements {
		keys[elementIndex] = slices.Concat(value.ConvertTree(element).AppendKey(prefix), suffix, primaryKey)
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		dst = append(dst, index.Entry{Key: key})
	}
	return dst, nil
}

// AppendSpans implements index.Kind. A range must fix one element, or it would have some rows twice and others never.
func (k Kind) AppendSpans(dst []index.Span, selected index.Range) ([]index.Span, error) {
	if len(selected.Conditions) <= k.FieldIndex || selected.Conditions[k.FieldIndex].Operator != index.Contains {
		return nil, function.NewUsageError("%v: field %q is an array, so the range must select one of its elements with contains", k, k.Fields[k.FieldIndex].Name)
	}
	return ordered.Kind{Descriptor: k.Descriptor}.AppendSpans(dst, selected)
}
