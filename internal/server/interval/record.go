package interval

import (
	"bytes"
	"encoding/binary"
)

const (
	// usualRecordWords holds a range within a table's index whose start key has about 24 bytes.
	usualRecordWords = 11

	// The interned prefix of a long span is a multiple of prefixStepBytes, so that keys of similar
	// lengths share it, and ends at least minSuffixBytes before the end of the start key.
	minLongKeyBytes = 2*prefixStepBytes + minSuffixBytes
	prefixStepBytes = 64
	minSuffixBytes  = 32
)

// recordStore holds one record per distinct interval: one word, then the encodedSpan. The word is
// the readerSet of a point, or the entryLink of a range.
// A record's address identifies its interval for as long as any query reads it.
//
// Long keys, such as paths and URLs, often differ only near their end. So in a start key of at least
// minLongKeyBytes, the address of an interned prefix stands for that prefix. A prefix that no other
// key shares costs about 16 bytes more than it would in place.
type recordStore struct {
	*arena
	// prefixes holds each interned prefix as a point, with a reference count in place of the readers.
	// It is nil in the store of the prefixes themselves.
	prefixes                     *pointTable
	expandedBuffer, prefixBuffer []byte
}

func newRecordStore(records, blocks *arena) *recordStore {
	return &recordStore{arena: records, prefixes: newPointTable(&recordStore{arena: records}, blocks)}
}

// getPrefixBounds returns the offsets in an encodedSpan of the bytes that its record does not hold.
// They are equal unless the span is long. Only the span's header is read.
func (r *recordStore) getPrefixBounds(span []byte) (start, end int) {
	header, rest := readLength(span)
	if header>>1 < minLongKeyBytes || r.prefixes == nil {
		return 0, 0
	}
	start = len(span) - len(rest)
	return start, start + (header>>1-minSuffixBytes)/prefixStepBytes*prefixStepBytes
}

func (r *recordStore) addRecord(span encodedSpan, firstWord uint32) address {
	start, end := r.getPrefixBounds(span)
	record := r.allocate(countRecordWords(len(span), end-start))
	r.getWords(record)[0] = firstWord
	stored := append(r.getStored(record)[:0], span[:start]...)
	if end > start {
		stored = binary.LittleEndian.AppendUint32(stored, r.acquirePrefix(span[start:end]))
	}
	copy(stored[len(stored):cap(stored)], span[end:])
	return record
}

func (r *recordStore) removeRecord(record address) {
	stored, spanLength := r.getStored(record), len(r.getSpan(record).trim())
	start, end := r.getPrefixBounds(stored)
	if end > start {
		r.releasePrefix(binary.LittleEndian.Uint32(stored[start:]))
	}
	r.free(record, countRecordWords(spanLength, end-start))
}

func countRecordWords(spanLength, prefixLength int) int {
	return 1 + toInteger(prefixLength > 0) + countWords(spanLength-prefixLength)
}

func (r *recordStore) acquirePrefix(prefix []byte) address {
	r.prefixBuffer = appendPoint(r.prefixBuffer[:0], prefix)
	point := encodedSpan(r.prefixBuffer)
	hash := point.hash()
	record := r.prefixes.find(point, hash)
	if record == 0 {
		record = r.prefixes.records.addRecord(point, 0)
		r.prefixes.insert(record, hash)
	}
	*r.getReaders(record)++
	return record
}

func (r *recordStore) releasePrefix(record address) {
	referenceCount := r.getReaders(record)
	if *referenceCount--; *referenceCount == 0 {
		r.prefixes.remove(record, r.getStored(record).trim().hash())
		r.prefixes.records.removeRecord(record)
	}
}

func (r *recordStore) prefetchRecord(record address) { r.prefetch(record, usualRecordWords) }

func (r *recordStore) prefetchRecords(records []address) { r.prefetchAll(records, usualRecordWords) }

// getReaders requires a point.
func (r *recordStore) getReaders(record address) *readerSet { return r.getWord(record) }

// getLink requires a range.
func (r *recordStore) getLink(record address) *entryLink { return r.getWord(record) }

func (r *recordStore) getStored(record address) encodedSpan { return asBytes(r.getWords(record)[1:]) }

// getSpan returns the record's span, untrimmed. It is valid until the next call of a method of r.
func (r *recordStore) getSpan(record address) encodedSpan {
	stored := r.getStored(record)
	if stored[0] < 0x80 { // a one-byte header, so a short key
		return stored
	}
	return r.expand(stored)
}

func (r *recordStore) expand(stored encodedSpan) encodedSpan {
	start, rest := r.getStart(stored)
	if len(start.head) == 0 {
		return stored
	}
	headerLength, _ := r.getPrefixBounds(stored)
	if stored.isRange() {
		_, _, rest = readEnd(rest)
	}
	suffix := stored[headerLength+wordBytes : len(stored)-len(rest)]
	r.expandedBuffer = append(append(append(r.expandedBuffer[:0], stored[:headerLength]...), start.head...), suffix...)
	return r.expandedBuffer
}

// getStart returns the start key of a stored span, whose head is the interned prefix if there is one.
func (r *recordStore) getStart(stored []byte) (start splitKey, rest []byte) {
	header, rest := readLength(stored)
	if first, end := r.getPrefixBounds(stored); end > first {
		start.head, _ = r.getStored(binary.LittleEndian.Uint32(rest)).getStart()
		rest = rest[wordBytes:]
	}
	start.tail = rest[:header>>1-len(start.head)]
	return start, rest[len(start.tail):]
}

// compareStart compares the start key of record with key.
func (r *recordStore) compareStart(record address, key []byte) int {
	stored := r.getStored(record)
	if stored[0] < 0x80 {
		return bytes.Compare(stored[1:1+stored[0]>>1], key)
	}
	start, _ := r.getStart(stored)
	return start.compare(key)
}

// compareEnd compares the end key of record, which is a range, with key.
func (r *recordStore) compareEnd(record address, key []byte) int {
	stored := r.getStored(record)
	if stored[0] < 0x80 {
		return stored.getEnd().compare(key)
	}
	start, rest := r.getStart(stored)
	shared, tail, _ := readEnd(rest)
	prefix := start.head[:min(shared, len(start.head))]
	if order := bytes.Compare(prefix, key[:min(len(key), len(prefix))]); order != 0 {
		return order
	}
	return splitKey{start.tail[:shared-len(prefix)], tail}.compare(key[len(prefix):])
}

// containsKey reports whether the range of record contains key.
func (r *recordStore) containsKey(record address, key []byte) bool {
	stored := r.getStored(record)
	if stored[0] >= 0x80 {
		return r.compareStart(record, key) <= 0 && r.compareEnd(record, key) > 0
	}
	start, rest := stored[1:1+stored[0]>>1], stored[1+stored[0]>>1:]
	count := countSharedBytes(start, key)
	if count < len(start) && (count == len(key) || key[count] < start[count]) {
		return false
	}
	// A key that exceeds start within the bytes that start shares with the end also exceeds the end.
	shared, tail, _ := readEnd(rest)
	return count >= shared && bytes.Compare(key[shared:], tail) < 0
}

// hasSpan requires a trimmed span.
func (r *recordStore) hasSpan(record address, span encodedSpan) bool {
	return bytes.HasPrefix(r.getSpan(record), span)
}
