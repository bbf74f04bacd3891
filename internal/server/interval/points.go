package interval

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/readset/readset/internal/base/memory"
)

// meanBucketLength trades directory size against false tag matches, each of which costs a cache miss.
const meanBucketLength = 16

// pointTable finds the record of a single key. It uses linear hashing: the table grows by splitting
// one bucket at a time, so no insertion pays for more than a few dozen records. A bucket is an
// arena block with room for a multiple of 4 records: one tag byte per record (the top of its hash),
// then the record addresses. The directory never shrinks; it costs half a byte per point at the peak.
type pointTable struct {
	records     *recordStore
	blocks      *arena
	buckets     segmentedArray[bucket]
	bucketCount uint32
	pointCount  int

	splitBuffer, blockBuffer []address
	bucketBuffer             []*bucket
}

type bucket struct {
	block  address
	length uint32
}

func newPointTable(records *recordStore, blocks *arena) *pointTable {
	return &pointTable{records: records, blocks: blocks, bucketCount: 1}
}

func countBucketWords(length uint32) int { return countWords(int(length)) * (1 + wordBytes) }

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

// prefetchDirectory, prefetchBuckets and prefetchRecords start to load what finding each of hashes
// will read. Each waits for the loads of the one before.
func (t *pointTable) prefetchDirectory(hashes []uint64) {
	buckets := t.bucketBuffer[:0]
	for _, hash := range hashes {
		buckets = append(buckets, t.getBucket(hash))
	}
	memory.PrefetchEach(buckets, 1)
	t.bucketBuffer = buckets
}

// prefetchBuckets returns the blocks of the non-empty buckets, which are valid until its next call.
func (t *pointTable) prefetchBuckets(hashes []uint64) []address {
	blocks := t.blockBuffer[:0]
	for _, hash := range hashes {
		if b := t.getBucket(hash); b.length > 0 {
			blocks = append(blocks, b.block)
		}
	}
	t.blocks.prefetchAll(blocks, countBucketWords(meanBucketLength*3/2))
	t.blockBuffer = blocks
	return blocks
}

// prefetchRecords returns the records that it prefetches, in buffer.
func (t *pointTable) prefetchRecords(hashes []uint64, buffer []address) []address {
	records := buffer[:0]
	for _, hash := range hashes {
		tags, candidates := t.getContents(*t.getBucket(hash))
		if position := bytes.IndexByte(tags, getTag(hash)); position >= 0 {
			records = append(records, candidates[position])
		}
	}
	t.records.prefetchRecords(records)
	return records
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
	t.resizeBucket(b, b.length+1)
	tags, records := t.getContents(*b)
	tags[b.length-1], records[b.length-1] = getTag(hash), record
}

func (t *pointTable) remove(record address, hash uint64) {
	b := t.getBucket(hash)
	tags, records := t.getContents(*b)
	index := slices.Index(records, record)
	tags[index], records[index] = tags[b.length-1], records[b.length-1]
	t.resizeBucket(b, b.length-1)
	t.pointCount--
}

// resizeBucket changes the length of b by one, and keeps its first records.
func (t *pointTable) resizeBucket(b *bucket, length uint32) {
	oldWords, newWords := countBucketWords(b.length), countBucketWords(length)
	if oldWords == newWords {
		b.length = length
		return
	}
	resized := bucket{t.blocks.resize(0, 0, newWords), length}
	oldTags, oldRecords := t.getContents(*b)
	tags, records := t.getContents(resized)
	copy(tags, oldTags)
	copy(records, oldRecords)
	t.blocks.resize(b.block, oldWords, 0)
	*b = resized
}

// splitBucket adds a bucket, and moves to it about half the records of the bucket whose index
// differs only in the top bit.
func (t *pointTable) splitBucket() {
	source := t.buckets.at(t.bucketCount &^ (1 << (bits.Len32(t.bucketCount) - 1)))
	_, records := t.getContents(*source)
	t.splitBuffer = append(t.splitBuffer[:0], records...)
	*source = bucket{block: t.blocks.resize(source.block, countBucketWords(source.length), 0)}
	t.bucketCount++
	t.records.prefetchRecords(t.splitBuffer)
	for _, record := range t.splitBuffer {
		t.appendRecord(record, t.records.getSpan(record).trim().hash())
	}
}
