// Package ordered is the index that has one entry for each row, at (prefix, declared fields, primary key). A field may be nested.
package ordered

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/value"
)

// Kind implements index.Kind.
type Kind struct{ *index.Descriptor }

// AppendEntries implements index.Kind.
func (k Kind) AppendEntries(dst []index.Entry, fields []value.Value, primaryKey []byte) ([]index.Entry, error) {
	key, err := AppendComponents(append(make([]byte, 0, 64), k.Prefix...), k.Fields[:k.DeclaredCount], fields)
	return append(dst, index.Entry{Key: append(key, primaryKey...)}), err
}

// AppendComponents appends the key component of each of indexFields in the row that has fields.
func AppendComponents(key []byte, indexFields []index.Field, fields []value.Value) ([]byte, error) {
	for fieldIndex := range indexFields {
		component, err := indexFields[fieldIndex].GetValue(fields)
		if err != nil {
			return nil, err
		}
		key = component.AppendKey(key)
	}
	return key, nil
}

// AppendSpans implements index.Kind. There is one span for each combination of the values of the conditions.
func (k Kind) AppendSpans(dst []index.Span, selected index.Range) ([]index.Span, error) {
	spanCount, err := k.countSpans(&selected)
	if err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, spanCount)
	spans := dst[len(dst) : len(dst)+spanCount]
	for combination := range spans {
		span := &spans[combination]
		prefix := appendCombination(append(span.Start[:0], k.Prefix...), selected.Conditions, combination)
		span.SuffixOffset = len(prefix)
		span.End = appendBound(append(span.End[:0], prefix...), selected.Upper, selected.Upper.Kind != index.Exclusive)
		span.Start = appendBound(prefix, selected.Lower, selected.Lower.Kind == index.Exclusive)
		if err := k.CheckKeySize(span.Start); err != nil {
			return nil, err
		}
		if err := k.CheckKeySize(span.End); err != nil {
			return nil, err
		}
	}
	if spanCount > 1 {
		slices.SortFunc(spans, func(a, b index.Span) int { return bytes.Compare(a.Start, b.Start) })
		spans = slices.CompactFunc(spans, func(a, b index.Span) bool { return bytes.Equal(a.Start, b.Start) })
	}
	return dst[:len(dst)+len(spans)], nil
}

// countSpans also checks the values of selected.
func (k Kind) countSpans(selected *index.Range) (int, error) {
	spanCount := 1
	for fieldIndex := range selected.Conditions {
		condition := &selected.Conditions[fieldIndex]
		if condition.Operator != index.In && !k.Accepts(fieldIndex, condition.Value) {
			return 0, k.NewComponentError(fieldIndex, condition.Value)
		}
		for _, member := range condition.Values {
			if !k.Accepts(fieldIndex, member) {
				return 0, k.NewComponentError(fieldIndex, member)
			}
		}
		if condition.Operator == index.Contains && !k.Fields[fieldIndex].IsArray {
			return 0, function.NewUsageError("%v: field %q is not an array; use eq instead of contains", k, k.Fields[fieldIndex].Name)
		}
		if condition.Operator == index.In {
			spanCount *= len(condition.Values)
		}
		if spanCount > index.MaxSpanCount {
			return 0, function.NewLimitError("%v: the distinct values or combinations of values exceed the limit of %d for in", k, index.MaxSpanCount)
		}
	}
	for _, bound := range [...]*index.Bound{&selected.Lower, &selected.Upper} {
		if bound.Kind != index.Unbounded && !k.Accepts(len(selected.Conditions), bound.Value) {
			return 0, k.NewComponentError(len(selected.Conditions), bound.Value)
		}
	}
	return spanCount, nil
}

// appendCombination appends one value of each condition. The digits of combination select those of the operator In.
func appendCombination(key []byte, conditions []index.Condition, combination int) []byte {
	for conditionIndex := range conditions {
		condition := &conditions[conditionIndex]
		if condition.Operator != index.In {
			key = condition.Value.AppendKey(key)
			continue
		}
		key = condition.Values[combination%len(condition.Values)].AppendKey(key)
		combination /= len(condition.Values)
	}
	return key
}

// appendBound returns the key before or after all keys that start with prefix and the bound's value.
func appendBound(prefix []byte, bound index.Bound, isAfter bool) []byte {
	if bound.Kind != index.Unbounded {
		prefix = bound.Value.AppendKey(prefix)
	}
	if isAfter { // kv.GetPrefixEnd, in place
		for prefix[len(prefix)-1] == 0xff {
			prefix = prefix[:len(prefix)-1]
		}
		prefix[len(prefix)-1]++
	}
	return prefix
}
