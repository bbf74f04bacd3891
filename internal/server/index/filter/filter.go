// Package filter handles the filter fields that start the keys of a geospatial or a search index.
package filter

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/ordered"
	"github.com/readset/readset/internal/server/value"
)

// AppendPrefix appends the start of the keys of the row that has fields.
func AppendPrefix(dst []byte, descriptor *index.Descriptor, fields []value.Value) ([]byte, error) {
	return ordered.AppendComponents(append(dst, descriptor.Prefix...), descriptor.Fields, fields)
}

// ListPrefixes returns the start of the keys for each selected combination of the filter fields. For a field without a
// condition, it finds the stored values by reading one entry of each.
func ListPrefixes(reader index.Reader, descriptor *index.Descriptor, selected index.Range) ([][]byte, error) {
	if selected.Lower.Kind != index.Unbounded || selected.Upper.Kind != index.Unbounded {
		return nil, function.NewUsageError("%v: a filter field takes eq or in, but no bound", descriptor)
	}
	if len(selected.Conditions) > len(descriptor.Fields) {
		return nil, descriptor.NewComponentError(len(descriptor.Fields), value.Value{})
	}
	prefixes := [][]byte{descriptor.Prefix}
	for fieldIndex := range descriptor.Fields {
		var extended [][]byte
		for _, prefix := range prefixes {
			var err error
			if fieldIndex < len(selected.Conditions) && selected.Conditions[fieldIndex].Operator != index.Any {
				extended, err = appendSelected(extended, descriptor, fieldIndex, prefix, selected.Conditions[fieldIndex])
			} else {
				extended, err = appendStored(extended, reader, prefix)
			}
			if err != nil {
				return nil, err
			}
			if len(extended) > index.MaxSpanCount {
				return nil, function.NewLimitError("%v: the values of the filter fields up to %q have more combinations than the limit of %d; "+
					"select fewer with eq or in", descriptor, descriptor.Fields[fieldIndex].Name, index.MaxSpanCount)
			}
		}
		prefixes = extended
	}
	return prefixes, nil
}

func appendSelected(dst [][]byte, descriptor *index.Descriptor, fieldIndex int, prefix []byte, condition index.Condition) ([][]byte, error) {
	remaining := *descriptor
	remaining.Prefix, remaining.Fields = prefix, descriptor.Fields[fieldIndex:]
	spans, err := ordered.Kind{Descriptor: &remaining}.AppendSpans(nil, index.Range{Conditions: []index.Condition{condition}})
	for _, span := range spans {
		dst = append(dst, slices.Clip(span.Start))
	}
	return dst, err
}

// appendStored stops once dst exceeds index.MaxSpanCount.
func appendStored(dst [][]byte, reader index.Reader, prefix []byte) ([][]byte, error) {
	for remainder := (kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}); len(dst) <= index.MaxSpanCount; {
		var found []byte
		err := reader.Scan(remainder, false, 1, func(entry kv.Pair) bool {
			_, rest, _ := value.CutKey(entry.Key[len(prefix):])
			found = slices.Clip(entry.Key[:len(entry.Key)-len(rest)])
			return false
		})
		if err != nil || found == nil {
			return dst, err
		}
		dst, remainder.Start = append(dst, found), kv.GetPrefixEnd(found)
	}
	return dst, nil
}
