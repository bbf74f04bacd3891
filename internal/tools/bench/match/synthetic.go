package match

import (
	"encoding/binary"

	"github.com/readset/readset/internal/cluster/kv"
)

type spanKind int

// Rarer kinds come first, since a re-run changes the first span of its read set.
const (
	longSpan      spanKind = iota // a point or range of 64 B to 8 KiB; keys of one length differ only in the last bytes
	crossingRange                 // spans up to 128 ids; one in a million spans a whole index or more
	innerRange                    // arbitrary bounds within one id, which has about 16 such ranges
	prefixRange                   // all keys of one id
	sharedPoint                   // one of a skewed set of rows, with 50 readers on average
	privatePoint                  // 15 to 40 bytes, with one reader
	spanKindCount
)

const syntheticIndexCount = 8

var longKeyPadding = make([]byte, kv.MaxKeyBytes)

// syntheticShape gives every query one span of each listed kind. All kinds are interleaved in the
// same indexes.
type syntheticShape struct {
	queryCount int
	kinds      []spanKind
}

func (s syntheticShape) getSpan(g *generator, query queryVersion, position int) kv.Span {
	identity := g.hash(uint64(query.id)<<32|uint64(query.generation), uint64(position))
	if position == 0 {
		identity += uint64(query.revision)
	}
	draw := func(stream uint64) uint64 { return g.hash(identity, stream) }
	idCount := uint64(s.queryCount*intervalsPerQuery/syntheticIndexCount + 16)
	index, id := byte(draw(0)%syntheticIndexCount), draw(1)%idCount
	var startSuffix, endSuffix [32]byte
	switch s.kinds[position] {
	case longSpan:
		length := 64<<(draw(2)%8) - 32
		key := append(g.makeKey(index, 0), longKeyPadding[:length]...)
		if key = appendID(key, id); draw(3)%2 == 0 {
			return g.makePoint(key)
		}
		return g.makeRange(key, nil, nil)
	case crossingRange:
		endIndex, endID := index, id+1+draw(2)%(1<<(draw(3)%8))
		if draw(4)%1_000_000 == 0 {
			endIndex += 2
		}
		g.end = appendNumber(append(g.end[:0], g.makeKey(endIndex, endID)...), draw(5))
		g.start = appendNumber(g.makeKey(index, id), draw(6))
		return kv.Span{Start: g.start, End: g.end}
	case innerRange:
		start, width := draw(2)>>1, 1+draw(3)>>(1+draw(4)%8)
		return g.makeRange(g.makeKey(index, id&^15), appendNumber(startSuffix[:0], start), appendNumber(endSuffix[:0], start+width))
	case prefixRange:
		return g.makeRange(g.makeKey(index, id), nil, nil)
	case sharedPoint:
		rowCount := uint64(s.queryCount/7 + 1)
		return g.makePoint(g.makeKey(index, draw(2)%(1+draw(3)%rowCount)/syntheticIndexCount))
	default:
		// The id alone is unique among the live points, so no two queries share one.
		binary.BigEndian.PutUint64(startSuffix[:], draw(2))
		id = (uint64(query.id)*intervalsPerQuery + uint64(position)) * 0x9e3779b1 % (1 << 32)
		return g.makePoint(append(g.makeKey(index, id), startSuffix[:1+draw(3)%26]...))
	}
}

func (s syntheticShape) emitReadSet(g *generator, query queryVersion, emit func(kv.Span)) {
	for position := range s.kinds {
		emit(s.getSpan(g, query, position))
	}
}

// emitCommit writes 1 to 4 keys. The first starts an interval; each other is at the start of one, just
// after it, or at its end.
func (s syntheticShape) emitCommit(g *generator, versions []queryVersion, emit func(key []byte)) uint32 {
	rerun := versions[g.pickSkewed(s.queryCount)]
	emit(s.getSpan(g, rerun, 0).Start)
	for range g.random.IntN(4) {
		span := s.getSpan(g, versions[g.pickSkewed(s.queryCount)], g.random.IntN(len(s.kinds)))
		switch choice := g.random.IntN(4); {
		case choice == 0 && !span.IsPoint():
			emit(span.End)
		case choice == 1:
			emit(append(span.Start, 0))
		default:
			emit(span.Start)
		}
	}
	return rerun.id
}
