// Package aggregate is the index that keeps a count and sums for each group of rows, and for each prefix of the group's fields.
//
// A transaction inserts a delta under a new key, so writers never conflict. Package fold later moves the deltas into totals.
// The value of a prefix is its total plus the deltas under it, and a fold does not change that. See journal/aggregate-indexes.md.
// After the prefix of the index, the keys are:
//
//	field count, the first fields of a group                a total
//	'd', a generation, all fields of a group, a DeltaID     a delta
//	'g', 0 or 1                                             a Slot, which names the generations in use
//	'm', a primary key                                      a marker: the unfinished backfill must not count the row again
package aggregate

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/ordered"
	"github.com/readset/readset/internal/server/value"
)

const (
	deltaTag  = 'd'
	slotTag   = 'g'
	markerTag = 'm'
)

// DeltaID separates the deltas of one run from all others.
type DeltaID [16]byte

// NewDeltaID returns a random DeltaID.
func NewDeltaID() (id DeltaID) {
	_, _ = rand.Read(id[:]) // it never fails
	return id
}

// Kind implements index.Kind. Fields are those of a group, and ValueFields are summed.
type Kind struct {
	*index.Descriptor
	deltas ordered.Kind // of generation 0
}

// New returns the Kind of descriptor.
func New(descriptor *index.Descriptor) *Kind {
	deltas := *descriptor
	deltas.Prefix = slices.Clip(slices.Concat(descriptor.Prefix, []byte{deltaTag}, make([]byte, generationBytes)))
	return &Kind{descriptor, ordered.Kind{Descriptor: &deltas}}
}

// AppendEntries implements index.Kind. No key belongs to one row; see AddRow.
func (k *Kind) AppendEntries(dst []index.Entry, _ []value.Value, _ []byte) ([]index.Entry, error) {
	return dst, nil
}

// AppendSpans implements index.Kind, and always fails.
func (k *Kind) AppendSpans([]index.Span, index.Range) ([]index.Span, error) {
	return nil, k.NewTypeError()
}

// Changes holds totals by their keys.
type Changes map[string]*Total

func (c Changes) getTotal(key []byte) *Total {
	total := c[string(key)]
	if total == nil {
		total = new(Total)
		c[string(key)] = total
	}
	return total
}

// AddRow adds the row that has fields to its delta in changes if sign is 1, and subtracts it if sign is -1. A summed field that
// is absent or null counts as 0.
func (k *Kind) AddRow(changes Changes, generation uint32, id DeltaID, fields []value.Value, sign int64) error {
	key, err := ordered.AppendComponents(k.deltas.Prefix, k.Fields, fields)
	if err != nil {
		return err
	}
	key = append(key, id[:]...)
	binary.BigEndian.PutUint32(key[len(k.Prefix)+1:], generation)
	delta := changes.getTotal(key)
	delta.Count += sign
	for sumIndex := range k.ValueFields {
		summed, err := k.ValueFields[sumIndex].GetValue(fields)
		if err != nil {
			return err
		}
		delta.addNumber(sumIndex, float64(sign)*summed.Number)
	}
	return k.CheckKeySize(key)
}

// AddDelta adds a stored delta to the total of each prefix of its group in changes.
func (k *Kind) AddDelta(changes Changes, delta kv.Pair) error {
	group := delta.Key[len(k.deltas.Prefix):]
	for fieldCount, rest := 0, group; fieldCount <= len(k.Fields); fieldCount++ {
		key := slices.Concat(k.Prefix, []byte{byte(fieldCount)}, group[:len(group)-len(rest)])
		if err := changes.getTotal(key).AddEncoded(delta.Value); err != nil {
			return err
		}
		_, rest, _ = value.CutKey(rest)
	}
	return nil
}

// ListSpans returns the spans whose values add up to the total of selected. Without a bound, the span of a total is one key.
func (k *Kind) ListSpans(selected index.Range, generations []uint32) (totals, deltas []kv.Span, err error) {
	spans, err := k.deltas.AppendSpans(nil, selected)
	fieldCount, isBounded := len(selected.Conditions), selected.Lower.Kind != index.Unbounded || selected.Upper.Kind != index.Unbounded
	if isBounded {
		fieldCount++
	}
	convertKey := func(deltaKey []byte) []byte {
		carry := deltaKey[len(k.deltas.Prefix)-1] // the end of all deltas has the next generation
		return slices.Concat(k.Prefix, []byte{byte(fieldCount) + carry}, deltaKey[len(k.deltas.Prefix):])
	}
	for _, span := range spans {
		total := kv.Span{Start: convertKey(span.Start)}
		if isBounded {
			total.End = convertKey(span.End)
		}
		totals = append(totals, total)
		for _, generation := range generations {
			deltas = append(deltas, k.moveSpan(span.Span, generation))
		}
	}
	return totals, deltas, err
}

// FindSum returns the index in a Total of the sum of the field called name.
func (k *Kind) FindSum(name string) (int, error) {
	sumIndex := slices.IndexFunc(k.ValueFields, func(field index.Field) bool { return field.Name == name })
	if sumIndex < 0 {
		return 0, function.NewUsageError("%v has no sum of %.200q; add the field to the sums in its declaration", k, name)
	}
	return sumIndex, nil
}

// GetDeltaSpan returns the keys of the deltas of a generation.
func (k *Kind) GetDeltaSpan(generation uint32) kv.Span {
	return k.moveSpan(k.deltas.GetSpan(), generation)
}

// GetMarkerKey returns the key of the marker of a row.
func (k *Kind) GetMarkerKey(primaryKey []byte) []byte {
	return slices.Concat(k.Prefix, []byte{markerTag}, primaryKey)
}

// GetMarkerSpan returns the keys of all markers, which are unused once the index is readable.
func (k *Kind) GetMarkerSpan() kv.Span {
	start := k.GetMarkerKey(nil)
	return kv.Span{Start: start, End: kv.GetPrefixEnd(start)}
}
