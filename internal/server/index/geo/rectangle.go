package geo

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/golang/geo/r1"
	"github.com/golang/geo/s1"
	"github.com/golang/geo/s2"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
)

const (
	maxCoveringCellCount = 16
	maxBatchSize         = 256
)

// Rectangle selects the rows between two parallels and two meridians, borders included, in the order of their keys. It
// crosses the date line if West is greater than East.
type Rectangle struct{ South, West, North, East float64 }

func (r Rectangle) check() error {
	if err := cmp.Or(Point{r.South, r.West}.check(), Point{r.North, r.East}.check()); err != nil {
		return err
	}
	if r.South > r.North {
		return errors.New("south must not be greater than north")
	}
	return nil
}

func (r Rectangle) containsLongitude(longitude float64) bool {
	if r.West > r.East {
		return longitude >= r.West || longitude <= r.East
	}
	return longitude >= r.West && longitude <= r.East
}

func (r Rectangle) containsPoint(p Point) bool {
	return p.Latitude >= r.South && p.Latitude <= r.North &&
		(r.containsLongitude(p.Longitude) || math.Abs(p.Latitude) == 90 || math.Abs(p.Longitude) == 180 && r.containsLongitude(-p.Longitude))
}

// computeCovering returns sorted cells that contain the cell of every point in r.
func (r Rectangle) computeCovering() s2.CellUnion {
	const degree = math.Pi / 180
	latitudes := r1.Interval{Lo: r.South * degree, Hi: r.North * degree}.Expanded(positionError).Intersection(s2.FullRect().Lat)
	longitudes := s1.IntervalFromEndpoints(r.West*degree, r.East*degree)
	if r.West == 180 && r.East == -180 { // which s1 takes for no longitudes
		longitudes = s1.Interval{Lo: math.Pi, Hi: math.Pi}
	}
	// The margin of the longitudes grows toward a pole, where it includes them all.
	longitudes = longitudes.Expanded(min(math.Pi, positionError/math.Cos(max(-latitudes.Lo, latitudes.Hi))))
	coverer := s2.RegionCoverer{MaxLevel: s2.MaxLevel, MaxCells: maxCoveringCellCount}
	return coverer.Covering(coarseRectangle{s2.Rect{Lat: latitudes, Lng: longitudes}})
}

// coarseRectangle tests a cell by its bounding rectangle, which is conservative and costs a fraction of the exact test.
type coarseRectangle struct{ s2.Rect }

func (r coarseRectangle) IntersectsCell(cell s2.Cell) bool { return r.Intersects(cell.RectBound()) }

func (r Rectangle) findMatches(reader index.Reader, prefixes [][]byte, matches *index.Matches) error {
	covering, batchSize := r.computeCovering(), min(matches.Count, maxBatchSize)
	for _, prefix := range prefixes {
		var spans []kv.Span
		start := kv.GetSuccessor(slices.Concat(prefix, matches.After))
		for _, cell := range covering {
			span := getCellSpan(prefix, cell)
			if bytes.Compare(span.Start, start) < 0 {
				span.Start = start
			}
			spans = append(spans, span)
		}
		if err := reader.PrefetchRanges(spans, batchSize); err != nil {
			return err
		}
		remainingCount := matches.Count
		visit := func(entry kv.Pair) bool {
			point, primaryKey := decodeEntry(entry.Key[len(prefix):])
			if r.containsPoint(point) && matches.Add(index.Match{Rank: entry.Key[len(prefix):], PrimaryKey: primaryKey}) {
				remainingCount--
			}
			return remainingCount > 0
		}
		for ; len(spans) > 0 && remainingCount > 0; spans = spans[1:] {
			if err := reader.Scan(spans[0], false, min(remainingCount, batchSize), visit); err != nil {
				return err
			}
		}
	}
	return nil
}
