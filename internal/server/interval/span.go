package interval

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/readset/readset/internal/cluster/kv"
)

// encodedSpan is the canonical, self-delimiting form of a span. It may be followed by other bytes.
//
//	point: uvarint(len(Start)<<1)     Start
//	range: uvarint(len(Start)<<1 | 1) Start uvarint(shared) uvarint(len(End)-shared) End[shared:]
//
// where shared is the length of the common prefix of Start and End.
type encodedSpan []byte

func appendPoint(buffer, key []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(key))<<1), key...)
}

func appendSpan(buffer []byte, span kv.Span) []byte {
	if span.IsPoint() {
		return appendPoint(buffer, span.Start)
	}
	shared := countSharedBytes(span.Start, span.End)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(span.Start))<<1|1), span.Start...)
	buffer = binary.AppendUvarint(buffer, uint64(shared))
	return append(binary.AppendUvarint(buffer, uint64(len(span.End)-shared)), span.End[shared:]...)
}

// countSharedBytes returns the length of the common prefix of a and b.
func countSharedBytes(a, b []byte) int {
	count, limit := 0, min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// readLength decodes a uvarint. Unlike binary.Uvarint, it is small enough to be inlined.
func readLength(buffer []byte) (length int, rest []byte) {
	index := 0
	for ; buffer[index] >= 0x80; index++ {
		length |= int(buffer[index]&0x7f) << (7 * index & 63)
	}
	return length | int(buffer[index])<<(7*index&63), buffer[index+1:]
}

func (e encodedSpan) isRange() bool { return e[0]&1 != 0 }

func (e encodedSpan) getStart() (start, rest []byte) {
	header, rest := readLength(e)
	return rest[:header>>1], rest[header>>1:]
}

// getEnd requires a range.
func (e encodedSpan) getEnd() splitKey {
	start, rest := e.getStart()
	shared, tail, _ := readEnd(rest)
	return splitKey{start[:shared], tail}
}

// readEnd parses what follows the start key of a range.
func readEnd(buffer []byte) (shared int, tail, rest []byte) {
	shared, rest = readLength(buffer)
	length, rest := readLength(rest)
	return shared, rest[:length], rest[length:]
}

// trim removes the bytes that follow the span.
func (e encodedSpan) trim() encodedSpan {
	_, rest := e.getStart()
	if e.isRange() {
		_, _, rest = readEnd(rest)
	}
	return e[:len(e)-len(rest)]
}

// decode returns a span that aliases e and *endBuffer.
func (e encodedSpan) decode(endBuffer *[]byte) kv.Span {
	start, _ := e.getStart()
	span := kv.Span{Start: start[:len(start):len(start)]}
	if e.isRange() {
		end := e.getEnd()
		*endBuffer = append(append((*endBuffer)[:0], end.head...), end.tail...)
		span.End = *endBuffer
	}
	return span
}

// hashSeed is random so that clients cannot choose colliding keys. No order that a caller can
// observe depends on it.
var hashSeed = maphash.MakeSeed()

// hash requires a trimmed span.
func (e encodedSpan) hash() uint64 { return maphash.Bytes(hashSeed, e) }

// splitKey is the key head + tail.
type splitKey struct{ head, tail []byte }

func (k splitKey) compare(key []byte) int {
	if order := bytes.Compare(k.head, key[:min(len(key), len(k.head))]); order != 0 {
		return order
	}
	return bytes.Compare(k.tail, key[len(k.head):])
}
