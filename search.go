package readset

import (
	"math"

	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/geo"
	"github.com/readset/readset/internal/server/index/search"
	"github.com/readset/readset/internal/server/schema"
)

// Point is a position on the earth, in degrees.
type Point struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

// Rectangle is the area between two parallels and two meridians, borders included. It crosses the date line if West is greater than East.
type Rectangle struct {
	South float64 `json:"south"`
	West  float64 `json:"west"`
	North float64 `json:"north"`
	East  float64 `json:"east"`
}

// GeoIndex finds rows by position. On its selections, Eq and In restrict the filter fields in their declared order; Desc and the
// bounds fail.
type GeoIndex[Row any] struct{ index *Index[Row] }

// NewGeoIndex declares a geospatial index on the JSON names of two numeric fields. A row in which either is nil is not in the index.
func (t *Table[Row]) NewGeoIndex(name, latitudeField, longitudeField string, filterFields ...string) *GeoIndex[Row] {
	coordinates := []string{latitudeField, longitudeField}
	t.checkKeyFields(coordinates)
	return &GeoIndex[Row]{t.declareIndex(schema.IndexDefinition{Name: name, Type: index.Geo, Fields: filterFields, ValueFields: coordinates})}
}

// Near selects all rows, nearest to center first, and then by primary key.
func (i *GeoIndex[Row]) Near(ctx Context, center Point) Selection[Row] {
	return i.WithinRadius(ctx, center, math.Inf(1))
}

// WithinRadius is Near for the rows that are at most maxMeters from center.
func (i *GeoIndex[Row]) WithinRadius(ctx Context, center Point, maxMeters float64) Selection[Row] {
	return i.index.selectRanked(ctx, geo.Circle{Center: geo.Point(center), MaxMeters: maxMeters})
}

// Within selects the rows in area, in an order that depends only on their positions and primary keys.
func (i *GeoIndex[Row]) Within(ctx Context, area Rectangle) Selection[Row] {
	return i.index.selectRanked(ctx, geo.Rectangle(area))
}

// SearchIndex finds rows by the words of a text. On its selections, Eq and In restrict the filter fields in their declared order;
// Desc and the bounds fail.
type SearchIndex[Row any] struct{ index *Index[Row] }

// NewSearchIndex declares a search index on the JSON name of a string field, or of a slice of strings.
func (t *Table[Row]) NewSearchIndex(name, searchField string, filterFields ...string) *SearchIndex[Row] {
	return &SearchIndex[Row]{t.declareIndex(schema.IndexDefinition{Name: name, Type: index.Search, Fields: filterFields, ValueFields: []string{searchField}})}
}

// Search selects the rows that have every term of text, ignoring case and accents. The last term may be the start of a word.
func (i *SearchIndex[Row]) Search(ctx Context, text string) Selection[Row] {
	return i.index.selectRanked(ctx, search.Text(text))
}

func (i *Index[Row]) selectRanked(ctx Context, selector any) Selection[Row] {
	selection := i.Query(ctx)
	selection.query.Selector = selector
	return selection
}
