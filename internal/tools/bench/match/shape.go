package match

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/readset/readset/internal/cluster/kv"
)

// intervalsPerQuery is the fleet's ratio.
const intervalsPerQuery = 50

// queryVersion identifies one read set. A new generation is another subscription under a reused
// id; a new revision is a re-run of the same one.
type queryVersion struct {
	id, generation, revision uint32
}

// shape generates read sets and commits. A read set is a pure function of the seed and its
// queryVersion, so the checker regenerates read sets instead of storing them.
type shape interface {
	emitReadSet(g *generator, query queryVersion, emit func(kv.Span))
	// emitCommit emits the keys of a commit, and returns a query that re-runs because of it.
	emitCommit(g *generator, versions []queryVersion, emit func(key []byte)) (queryID uint32)
}

// ShapeNames lists the values of Options.Shape.
var ShapeNames = []string{"mixed", "dispatch", "unshared", "prefixes", "overlapping", "crossing", "long-keys"}

func findShape(name string, queryCount int) shape {
	if name == "dispatch" {
		return dispatchShape{queryCount}
	}
	counts, isFound := map[string][spanKindCount]int{
		"mixed":       {privatePoint: 38, sharedPoint: 7, prefixRange: 2, innerRange: 2, crossingRange: 1},
		"unshared":    {privatePoint: 50},
		"prefixes":    {prefixRange: 50},
		"overlapping": {innerRange: 50},
		"crossing":    {crossingRange: 50},
		"long-keys":   {longSpan: 1, privatePoint: 49},
	}[name]
	if !isFound {
		return nil
	}
	result := syntheticShape{queryCount: queryCount}
	for kind, count := range counts {
		for range count {
			result.kinds = append(result.kinds, spanKind(kind))
		}
	}
	return result
}

// generator holds the buffers and the random source of one goroutine. A span or key that it returns
// is valid until the next one.
type generator struct {
	seed       uint64
	random     *rand.Rand // for commits; read sets use hash
	start, end []byte
}

// hash is a stateless source of random numbers (the SplitMix64 finalizer).
func (g *generator) hash(a, b uint64) uint64 {
	x := (g.seed^a)*0x9e3779b97f4a7c15 + b*0xd1342543de82ef95
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// pickSkewed returns a number below count. Half of the picks are among the lowest eighth.
func (g *generator) pickSkewed(count int) int {
	return int(math.Pow(g.random.Float64(), 3) * float64(count))
}

// appendID appends a 10-character string in the table layer's key encoding.
func appendID(key []byte, id uint64) []byte {
	key = append(key, 0x06)
	for shift := 36; shift >= 0; shift -= 4 {
		key = append(key, "0123456789abcdef"[id>>shift&15])
	}
	return append(key, 0)
}

// appendNumber appends a number in the table layer's key encoding.
func appendNumber(key []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0x05), number)
}

// makeKey returns the 14-byte key of id in an index.
func (g *generator) makeKey(index byte, id uint64) []byte {
	g.start = appendID(append(g.start[:0], kv.TablePrefix, index), id)
	return g.start
}

// makePoint keeps the memory of key, which extends the result of makeKey, for the next key.
func (g *generator) makePoint(key []byte) kv.Span {
	g.start = key
	return kv.Span{Start: key}
}

// makeRange returns the keys from prefix+startSuffix to prefix+endSuffix, or to the end of the
// prefix if endSuffix is nil.
func (g *generator) makeRange(prefix, startSuffix, endSuffix []byte) kv.Span {
	g.end = append(append(g.end[:0], prefix...), endSuffix...)
	if endSuffix == nil {
		g.end[len(g.end)-1]++
	}
	g.start = append(prefix, startSuffix...) //nolint:gocritic // prefix is g.start
	return kv.Span{Start: g.start, End: g.end}
}
