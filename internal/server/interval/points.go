package interval

import (
	"bytes"
	"math/bits"
	"slices"
)

// meanBucketLength trades directory size against false tag matches, each of which costs a cache miss.
const meanBucketLength = 16

const prefetchBatchLength = 32

// pointTable finds the record of a single key. It uses linear hashing: the table grows by splitting
// one bucket at a time, so no insertion pays for more than a few dozen records. A bucket is an
// arena block of exactly its length: one tag byte per record (the top of its hash), then the
// record addresses. The directory never shrinks; it costs half a byte per point at the peak.
type pointTable struct {
	records     recordStore
	blocks      *arena
	buckets     segmentedArray[bucket]
	bucketCount uint32
	pointCount  int
	splitBuffer []address
}

type bucket struct {
	block  address
	length uint32
}

func countBucketWords(length uint32) int { return countWords(int(length)) + int(length) }

func getTag(hash uint64) byte { return byte(hash >> 56) }

func (t *pointTable) getBucket(hash uint64) *bucket {
	mask := uint32(1)<<bits.Len32(t.bucketCount) - 1
	index := uint32(hash) & mask
	if index >= t.bucketCount {
		index &= mask >> 1
	}
	return t.buckets.at(index)
}

func (t *pointTable) getContents(b bucket) (tags []byte, records []address) {
	if b.length == 0 {
		return nil, nil
	}
	words := t.blocks.getWords(b.block)
	return asBytes(words)[:b.length], words[countWords(int(b.length)):][:b.length]
}

// prefetch overlaps the cache misses of finding each of hashes: first on the directory, then on the
// buckets, then on the records that match by tag, which it appends to candidates.
func (t *pointTable) prefetch(hashes []uint64, candidates []address) []address {
	first := len(candidates)
	for batch := range slices.Chunk(hashes, prefetchBatchLength) {
		var buckets [prefetchBatchLength]bucket
		for index, hash := range batch {
			buckets[index] = *t.getBucket(hash)
		}
		var buffer [2 * prefetchBatchLength]address
		blocks := buffer[:0]
		for _, b := range buckets[:len(batch)] {
			if b.length > 0 {
				blocks = append(blocks, b.block, b.block+b.length)
			}
		}
		t.blocks.prefetch(blocks)
		for index, hash := range batch {
			tags, records := t.getContents(buckets[index])
			if position := bytes.IndexByte(tags, getTag(hash)); position >= 0 {
				candidates = append(candidates, records[position])
			}
		}
	}
	t.records.prefetch(candidates[first:])
	return candidates
}

// find returns the record of point, or 0.
func (t *pointTable) find(point encodedSpan, hash uint64) address {
	tags, records := t.getContents(*t.getBucket(hash))
	for index := 0; ; index++ {
		distance := bytes.IndexByte(tags[index:], getTag(hash))
		if distance < 0 {
			return 0
		}
		if index += distance; t.records.hasSpan(records[index], point) {
			return records[index]
		}
	}
}

func (t *pointTable) insert(record address, hash uint64) {
	t.appendRecord(record, hash)
	if t.pointCount++; t.pointCount > int(t.bucketCount)*meanBucketLength {
		t.splitBucket()
	}
}

func (t *pointTable) appendRecord(record address, hash uint64) {
	b := t.getBucket(hash)
	b.block = t.blocks.resize(b.block, countBucketWords(b.length), countBucketWords(b.length+1))
	_, oldRecords := t.getContents(*b)
	b.length++
	tags, records := t.getContents(*b)
	if len(oldRecords)%wordBytes == 0 { // the tags need another word
		copy(records, oldRecords)
	}
	tags[b.length-1], records[b.length-1] = getTag(hash), record
}

func (t *pointTable) remove(record address, hash uint64) {
	b := t.getBucket(hash)
	tags, oldRecords := t.getContents(*b)
	index := slices.Index(oldRecords, record)
	b.length--
	tags[index], oldRecords[index] = tags[b.length], oldRecords[b.length]
	if b.length%wordBytes == 0 { // the tags need one word less
		_, records := t.getContents(*b)
		copy(records, oldRecords)
	}
	b.block = t.blocks.resize(b.block, countBucketWords(b.length+1), countBucketWords(b.length))
	t.pointCount--
}

// splitBucket adds a bucket, and moves to it about half the records of the bucket whose index
// differs only in the top bit.
func (t *pointTable) splitBucket() {
	source := t.buckets.at(t.bucketCount &^ (1 << (bits.Len32(t.bucketCount) - 1)))
	_, records := t.getContents(*source)
	t.splitBuffer = append(t.splitBuffer[:0], records...)
	*source = bucket{block: t.blocks.resize(source.block, countBucketWords(source.length), 0)}
	t.bucketCount++
	t.records.prefetch(t.splitBuffer)
	for _, record := range t.splitBuffer {
		t.appendRecord(record, t.records.getSpan(record).trim().hash())
	}
}
