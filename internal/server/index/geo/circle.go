package geo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s1"
	"github.com/golang/geo/s2"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
)

// Circle selects the rows within MaxMeters of Center, which may be infinite. They are ordered by distance, then by primary key.
type Circle struct {
	Center    Point
	MaxMeters float64
}

func (c Circle) check() error {
	if !(c.MaxMeters >= 0) {
		return errors.New("the maximum distance must be a number of meters that is not negative")
	}
	return c.Center.check()
}

// nearestSearch first reads the neighbors of the center in key order. They need not be the nearest rows, but they bound the
// radius. It then reads the cells within the radius, nearest first, and the radius shrinks to that of the last match so far.
type nearestSearch struct {
	reader          index.Reader
	center          r3.Vector
	maxSquaredChord float64
	matches         *index.Matches
	ranks           []byte // backs the ranks of matches
}

// pendingCell is the unread part of a cell.
type pendingCell struct {
	id           s2.CellID
	prefix       []byte
	span         kv.Span
	squaredChord float64 // to its nearest point
}

func (c Circle) findMatches(reader index.Reader, prefixes [][]byte, matches *index.Matches) error {
	search := nearestSearch{reader: reader, center: c.Center.toVector(), maxSquaredChord: convertToSquaredChord(c.MaxMeters), matches: matches}
	if matches.Count < math.MaxInt {
		if err := search.boundRadius(prefixes); err != nil {
			return err
		}
	}
	return search.readCells(prefixes)
}

// getRadius returns the angle within which a cell may have a match.
func (s *nearestSearch) getRadius() s1.Angle {
	if rank := s.matches.GetLastRank(); rank != nil {
		s.maxSquaredChord = math.Float64frombits(binary.BigEndian.Uint64(rank))
	}
	// Toward the antipode, a chord determines its angle ever less precisely.
	return s1.ChordAngleFromSquaredLength(s.maxSquaredChord*(1+1e-12)).Angle() + 2*positionError
}

// addEntry reports whether the entry is within the radius, and beyond the matches of earlier batches.
func (s *nearestSearch) addEntry(suffix []byte) bool {
	point, primaryKey := decodeEntry(suffix)
	squaredChord := computeSquaredChord(s.center, point.toVector())
	if squaredChord > s.maxSquaredChord {
		return false
	}
	start := len(s.ranks)
	s.ranks = append(binary.BigEndian.AppendUint64(s.ranks, math.Float64bits(squaredChord)), primaryKey...)
	return s.matches.Add(index.Match{Rank: slices.Clip(s.ranks[start:]), PrimaryKey: primaryKey})
}

func (s *nearestSearch) boundRadius(prefixes [][]byte) error {
	centerCell, count := findCell(s.center), s.matches.Count
	neighbors := nearestSearch{center: s.center, maxSquaredChord: s.maxSquaredChord, matches: &index.Matches{After: s.matches.After, Count: count}}
	for _, prefix := range prefixes {
		span, middle := kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, getCellKey(prefix, centerCell)
		if radius := neighbors.getRadius(); radius < s1.Angle(s2.MinWidthMetric.Value(0)) {
			span = getCellSpan(prefix, centerCell.Parent(s2.MinWidthMetric.MaxLevel(radius.Radians())))
		}
		for sideIndex, side := range [...]kv.Span{{Start: middle, End: span.End}, {Start: span.Start, End: middle}} {
			remainingCount := count
			err := s.reader.Scan(side, sideIndex == 1, count, func(entry kv.Pair) bool {
				if neighbors.addEntry(entry.Key[len(prefix):]) || s.matches.After == nil {
					remainingCount--
				}
				return remainingCount > 0
			})
			if err != nil {
				return err
			}
		}
	}
	neighbors.getRadius()
	s.maxSquaredChord = neighbors.maxSquaredChord
	return nil
}

// appendCell appends the part of a cell from the key start on, unless it is empty or beyond radius.
func (s *nearestSearch) appendCell(cells []pendingCell, id s2.CellID, prefix, start []byte, radius s1.Angle) []pendingCell {
	distance := s2.CellFromCellID(id).Distance(s2.Point{Vector: s.center})
	if distance > s1.ChordAngleFromAngle(radius) {
		return cells
	}
	span := getCellSpan(prefix, id)
	if bytes.Compare(span.Start, start) < 0 {
		span.Start = start
	}
	if bytes.Compare(span.Start, span.End) >= 0 {
		return cells
	}
	return append(cells, pendingCell{id, prefix, span, float64(distance)})
}

// listCells covers the circle with cells whose edges are about as long as its radius.
func (s *nearestSearch) listCells(prefixes [][]byte) (cells []pendingCell) {
	radius := s.getRadius()
	level := s2.AvgEdgeMetric.ClosestLevel(radius.Radians())
	bound := s2.CellUnion(s2.CapFromCenterAngle(s2.Point{Vector: s.center}, radius).CellUnionBound())
	bound.Denormalize(level, 1)
	for _, prefix := range prefixes {
		for _, id := range bound {
			cells = s.appendCell(cells, id, prefix, nil, radius)
		}
	}
	return cells
}

func (s *nearestSearch) readCells(prefixes [][]byte) error {
	const minCellCapacity = 32
	// A cell with more entries than this is divided, so that a dense area at the edge of the circle is not read whole.
	capacity := max(2*min(s.matches.Count, math.MaxInt/2), minCellCapacity)
	cells := s.listCells(prefixes)
	for newCount := len(cells); len(cells) > 0; {
		if err := s.prefetchCells(cells[len(cells)-newCount:], min(capacity, maxBatchSize)); err != nil {
			return err
		}
		if newCount > 0 {
			slices.SortStableFunc(cells, func(a, b pendingCell) int { return cmp.Compare(b.squaredChord, a.squaredChord) })
		}
		nearest := cells[len(cells)-1]
		cells = cells[:len(cells)-1]
		if nearest.squaredChord > float64(s1.ChordAngleFromAngle(s.getRadius())) {
			break
		}
		var lastKey []byte
		entryCount, oldCount := 0, len(cells)
		err := s.reader.Scan(nearest.span, false, min(capacity, maxBatchSize), func(entry kv.Pair) bool {
			s.addEntry(entry.Key[len(nearest.prefix):])
			lastKey, entryCount = entry.Key, entryCount+1
			return entryCount < capacity || nearest.id.IsLeaf()
		})
		if err != nil {
			return err
		}
		if entryCount == capacity && !nearest.id.IsLeaf() {
			for _, child := range nearest.id.Children() {
				cells = s.appendCell(cells, child, nearest.prefix, kv.GetSuccessor(lastKey), s.getRadius())
			}
		}
		newCount = len(cells) - oldCount
	}
	return nil
}

func (s *nearestSearch) prefetchCells(cells []pendingCell, expectedCount int) error {
	spans := make([]kv.Span, len(cells))
	for cellIndex, cell := range cells {
		spans[cellIndex] = cell.span
	}
	return s.reader.PrefetchRanges(spans, expectedCount)
}
