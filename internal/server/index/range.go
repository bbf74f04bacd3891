package index

import (
	"math"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// Range selects the rows whose first index fields match Conditions, and whose next field is within the bounds.
type Range struct {
	Conditions   []Condition
	Lower, Upper Bound
	// Selector is what a Ranker searches for. Its package defines the types.
	Selector any
}

// Operator says how a Condition matches its field.
type Operator uint8

// The operators.
const (
	Equal    Operator = iota // the field equals Value
	Contains                 // an element of the field equals Value
	In                       // the field equals one of Values
	Any                      // the field is unrestricted; only for a Ranker
)

// Condition restricts one field.
type Condition struct {
	Operator Operator
	Value    value.Value
	Values   []value.Value
}

// NewSetCondition returns the condition In for the valueCount values that getValue returns, without repetitions. It stops once more
// than MaxSpanCount differ, which every index refuses.
func NewSetCondition(valueCount int, getValue func(valueIndex int) (value.Value, error)) (Condition, error) {
	capacity := min(valueCount, MaxSpanCount+1)
	condition, isListed := Condition{Operator: In, Values: make([]value.Value, 0, capacity)}, make(map[value.Value]bool, capacity)
	for valueIndex := 0; valueIndex < valueCount && len(condition.Values) <= MaxSpanCount; valueIndex++ {
		member, err := getValue(valueIndex)
		if err != nil {
			return Condition{}, err
		}
		if !isListed[member] {
			isListed[member], condition.Values = true, append(condition.Values, member)
		}
	}
	return condition, nil
}

// BoundKind says whether a Bound includes its value.
type BoundKind uint8

// The kinds of bound.
const (
	Unbounded BoundKind = iota
	Inclusive
	Exclusive
)

// Bound is one end of a range.
type Bound struct {
	Kind  BoundKind
	Value value.Value
}

// MaxSpanCount limits the spans of one Range.
const MaxSpanCount = 1024

// Span is a part of the keys of a Range. The entries of several spans are merged in the order of their suffixes, then of their keys.
type Span struct {
	kv.Span
	// SuffixOffset is where the suffix of a key starts. All keys of the span share the bytes before it with Start.
	SuffixOffset int
}

// Accepts reports whether the field at fieldIndex can hold component. Another value would match no row, which hides the mistake.
func (d *Descriptor) Accepts(fieldIndex int, component value.Value) bool {
	return fieldIndex < len(d.Fields) && d.Fields[fieldIndex].Kinds.Has(component.Kind) && !math.IsNaN(component.Number)
}

// NewComponentError describes arguments for which Accepts is false.
func (d *Descriptor) NewComponentError(fieldIndex int, component value.Value) error {
	switch {
	case fieldIndex >= len(d.Fields) && d.IsUnique:
		return function.NewUsageError("unique %v has only %d fields", d, len(d.Fields))
	case fieldIndex >= len(d.Fields) && d.Type != Ordered:
		return function.NewUsageError("%v has only %d fields to select by", d, len(d.Fields))
	case fieldIndex >= len(d.Fields):
		return function.NewUsageError("%v has only %d fields, with the primary key", d, len(d.Fields))
	}
	field, actual := &d.Fields[fieldIndex], component.Kind.String()
	if field.Kinds.Has(component.Kind) {
		actual = "NaN"
	}
	return function.NewUsageError("%v: field %q: expected %v, got %s", d, field.Name, field.Type, actual)
}
