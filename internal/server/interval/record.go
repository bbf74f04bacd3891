package interval

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"

	"github.com/readset/readset/internal/kv"
)

// encodedSpan is the canonical, self-delimiting form of a span. It may be followed by other bytes.
//
//	point: uvarint(len(Start)<<1)     Start
//	range: uvarint(len(Start)<<1 | 1) Start uvarint(shared) uvarint(len(End)-shared) End[shared:]
//
// where shared is the length of the common prefix of Start and End.
type encodedSpan []byte

func appendSpan(buffer []byte, span kv.Span) []byte {
	if span.IsPoint() {
		return append(binary.AppendUvarint(buffer, uint64(len(span.Start))<<1), span.Start...)
	}
	shared := 0
	for shared < min(len(span.Start), len(span.End)) && span.Start[shared] == span.End[shared] {
		shared++
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(span.Start))<<1|1), span.Start...)
	buffer = binary.AppendUvarint(buffer, uint64(shared))
	return append(binary.AppendUvarint(buffer, uint64(len(span.End)-shared)), span.End[shared:]...)
}

func readLength(buffer []byte) (length int, rest []byte) {
	if buffer[0] < 0x80 {
		return int(buffer[0]), buffer[1:]
	}
	value, size := binary.Uvarint(buffer)
	return int(value), buffer[size:]
}

func (e encodedSpan) isRange() bool { return e[0]&1 != 0 }

func (e encodedSpan) getStart() (start, rest []byte) {
	header, rest := readLength(e)
	return rest[:header>>1], rest[header>>1:]
}

// getEnd requires a range.
func (e encodedSpan) getEnd() (end splitKey, rest []byte) {
	start, rest := e.getStart()
	shared, rest := readLength(rest)
	length, rest := readLength(rest)
	return splitKey{start[:shared], rest[:length]}, rest[length:]
}

// trim removes the bytes that follow the span.
func (e encodedSpan) trim() encodedSpan {
	_, rest := e.getStart()
	if e.isRange() {
		_, rest = e.getEnd()
	}
	return e[:len(e)-len(rest)]
}

// decode returns a span that aliases e and *endBuffer.
func (e encodedSpan) decode(endBuffer *[]byte) kv.Span {
	start, _ := e.getStart()
	span := kv.Span{Start: start[:len(start):len(start)]}
	if e.isRange() {
		end, _ := e.getEnd()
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

func compareSplitKeys(a, b splitKey) int {
	if len(a.head) > len(b.head) {
		return -compareSplitKeys(b, a)
	}
	if order := bytes.Compare(a.head, b.head[:len(a.head)]); order != 0 {
		return order
	}
	middle := b.head[len(a.head):]
	if order := bytes.Compare(a.tail[:min(len(a.tail), len(middle))], middle); order != 0 {
		return order
	}
	return bytes.Compare(a.tail[len(middle):], b.tail)
}

// recordStore holds one record per distinct interval: a readerSet word, then the encodedSpan.
// A record's address identifies its interval for as long as any query reads it.
type recordStore struct{ *arena }

func (r recordStore) addRecord(span encodedSpan, readers readerSet) address {
	record := r.allocate(1 + countWords(len(span)))
	*r.getReaders(record) = readers
	copy(r.getSpan(record), span)
	return record
}

func (r recordStore) removeRecord(record address) {
	r.free(record, 1+countWords(len(r.getSpan(record).trim())))
}

func (r recordStore) getReaders(record address) *readerSet { return &r.getWords(record)[0] }

// getSpan returns the record's span, untrimmed.
func (r recordStore) getSpan(record address) encodedSpan { return asBytes(r.getWords(record)[1:]) }

// hasSpan requires a trimmed span.
func (r recordStore) hasSpan(record address, span encodedSpan) bool {
	return bytes.HasPrefix(r.getSpan(record), span)
}
