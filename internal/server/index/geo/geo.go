// Package geo is the index of positions on the earth. A row has one entry, at (filter fields, S2 leaf cell, latitude, longitude,
// primary key), so every cell is one range of keys and distances need no rows. See journal/geospatial-indexes.md.
package geo

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/golang/geo/s2"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/filter"
	"github.com/readset/readset/internal/server/value"
)

// positionBytes is the size of the cell and the coordinates in a key.
const positionBytes = 24

// Kind implements index.Ranker for an index.Range whose Selector is a Circle or a Rectangle. ValueFields are the latitude and the longitude.
type Kind struct{ *index.Descriptor }

// AppendEntries implements index.Kind. A row that lacks a coordinate has no entry.
func (k Kind) AppendEntries(dst []index.Entry, fields []value.Value, primaryKey []byte) ([]index.Entry, error) {
	latitude, latitudeErr := k.ValueFields[0].GetValue(fields)
	longitude, longitudeErr := k.ValueFields[1].GetValue(fields)
	key, prefixErr := filter.AppendPrefix(make([]byte, 0, 64), k.Descriptor, fields)
	if err := cmp.Or(latitudeErr, longitudeErr, prefixErr); err != nil || latitude.Kind != value.Number || longitude.Kind != value.Number {
		return dst, err
	}
	point := Point{latitude.Number + 0, longitude.Number + 0} // which turns -0 into 0
	if err := point.check(); err != nil {
		return dst, function.NewUsageError("%v: fields %q and %q: %v", k, k.ValueFields[0].Name, k.ValueFields[1].Name, err)
	}
	for _, word := range [...]uint64{uint64(findCell(point.toVector())), math.Float64bits(point.Latitude), math.Float64bits(point.Longitude)} {
		key = binary.BigEndian.AppendUint64(key, word)
	}
	return append(dst, index.Entry{Key: append(key, primaryKey...)}), nil
}

// AppendSpans implements index.Kind, and always fails.
func (k Kind) AppendSpans([]index.Span, index.Range) ([]index.Span, error) {
	return nil, k.NewTypeError()
}

// area is a Circle or a Rectangle.
type area interface {
	check() error
	// findMatches searches the keys that start with one of prefixes.
	findMatches(reader index.Reader, prefixes [][]byte, matches *index.Matches) error
}

// FindMatches implements index.Ranker.
func (k Kind) FindMatches(reader index.Reader, selected index.Range, matches *index.Matches) error {
	searched, isArea := selected.Selector.(area)
	if !isArea {
		return k.NewTypeError()
	}
	if err := searched.check(); err != nil {
		return function.NewUsageError("%v: %v", k, err)
	}
	prefixes, err := filter.ListPrefixes(reader, k.Descriptor, selected)
	if err != nil {
		return err
	}
	return searched.findMatches(reader, prefixes, matches)
}

// decodeEntry takes the part of a key after its filter fields.
func decodeEntry(suffix []byte) (point Point, primaryKey []byte) {
	latitude, longitude := binary.BigEndian.Uint64(suffix[8:]), binary.BigEndian.Uint64(suffix[16:])
	return Point{math.Float64frombits(latitude), math.Float64frombits(longitude)}, suffix[positionBytes:]
}

func getCellKey(prefix []byte, cell s2.CellID) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(cell))
}

func getCellSpan(prefix []byte, cell s2.CellID) kv.Span {
	return kv.Span{Start: getCellKey(prefix, cell.RangeMin()), End: getCellKey(prefix, cell.RangeMax()+1)}
}
