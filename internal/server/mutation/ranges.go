package mutation

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
)

const (
	// extrapolationFactor is the number of steps by which a moving bound is reserved ahead.
	extrapolationFactor = 16
	// A request that runs for minSlowRunTime may time out before its protected run. Its reads are kept for the client's retry.
	minSlowRunTime     = time.Second
	slowReadsRetention = 30 * time.Second
)

// swapReservedReads returns the argument of the previous call for the transaction, or for the same slow request, or nil.
func (x *transaction) swapReservedReads(reads kv.SpanSet) (previous kv.SpanSet) {
	previous, x.reservedReads = x.reservedReads, reads
	if x.runTime >= minSlowRunTime {
		slowReads, hash := &x.slowReads, x.members[0].request.Hash
		if kept, isKept := slowReads.Swap(hash, &reads); isKept {
			previous = *kept.(*kv.SpanSet)
		}
		x.host.AfterFunc(slowReadsRetention, func() { slowReads.CompareAndDelete(hash, &reads) })
	}
	return previous
}

// predictReads returns the spans to reserve after two attempts that read previous and last. A range that depends on the clock
// moves with each attempt, so the reads of one never cover the next. Giving all attempts one time would avoid that, but a
// mutation could then see the writes of another with a later time.
func predictReads(previous, last kv.SpanSet) kv.SpanSet {
	previousRanges := slices.DeleteFunc(slices.Clone(previous), kv.Span.IsPoint)
	if len(previousRanges) == 0 {
		return last
	}
	predicted, lastRanges := slices.Clone(last), slices.DeleteFunc(slices.Clone(last), kv.Span.IsPoint)
	for index, span := range lastRanges {
		// The ranges correspond by position, or by overlap if their numbers differ.
		if len(previousRanges) != len(lastRanges) {
			index, _ = slices.BinarySearchFunc(previousRanges, span.Start, func(other kv.Span, key []byte) int { return bytes.Compare(other.End, key) })
			if index == len(previousRanges) || !previousRanges[index].Overlaps(span) {
				continue
			}
		}
		predicted = append(predicted, extendRange(previousRanges[index], span))
	}
	return kv.NewSpanSet(predicted)
}

// extendRange extrapolates each bound of last that has moved outwards since previous, within the index that has both.
func extendRange(previous, last kv.Span) kv.Span {
	indexID, _ := binary.Uvarint(last.Start[min(1, len(last.Start)):])
	prefix := schema.GetIndexPrefix(indexID)
	index := kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
	if !index.Covers(previous) || !index.Covers(last) {
		return last
	}
	if bytes.Compare(last.Start, previous.Start) < 0 {
		last.Start = extrapolateKey(previous.Start, last.Start, index.Start)
	}
	if bytes.Compare(last.End, previous.End) > 0 {
		last.End = extrapolateKey(previous.End, last.End, index.End)
	}
	return last.Intersect(index)
}

// extrapolateKey treats keys as fractions in base 256. It returns limit on overflow.
func extrapolateKey(previous, last, limit []byte) []byte {
	byteCount := max(len(previous), len(last))
	decodeKey := func(key []byte) *big.Int {
		return new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(byteCount-len(key))))
	}
	next := new(big.Int).Sub(decodeKey(last), decodeKey(previous))
	if next.Mul(next, big.NewInt(extrapolationFactor)).Add(next, decodeKey(last)); next.Sign() < 0 || next.BitLen() > 8*byteCount {
		return limit
	}
	return next.FillBytes(make([]byte, byteCount))
}
