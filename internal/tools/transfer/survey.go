package transfer

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/readset/readset/internal/server/table"
)

const (
	// A file has up to maxSectionCount sections, each of at least minSectionBatchCount batches.
	maxSectionCount      = 32
	minSectionBatchCount = 16
	sampleRowCount       = 500
	maxSampleRowBytes    = 16 << 10
)

// section is a part of a file that is written beside the others. In a sorted file, each has its own range of keys.
type section struct {
	start textPosition
	ids   table.IDSequence // at start
	// firstBatchHash shows that start is still between two records.
	firstBatchHash uint64
}

// survey is what the check learns of a file for the pass that writes it, in bounded memory.
type survey struct {
	sections          []section
	batchCount        int
	sectionBatchCount int // of each section but the last

	sample       [][]byte // of random rows, as lines of JSON
	sampledCount int
	byteCount    int64 // of all rows as JSON
}

// addBatch takes each batch in order, with the ids before it.
func (s *survey) addBatch(next *recordBatch, ids table.IDSequence) {
	if s.sectionBatchCount = max(s.sectionBatchCount, minSectionBatchCount); s.batchCount == maxSectionCount*s.sectionBatchCount {
		for index := range maxSectionCount / 2 {
			s.sections[index] = s.sections[2*index]
		}
		s.sections, s.sectionBatchCount = s.sections[:maxSectionCount/2], 2*s.sectionBatchCount
	}
	if s.batchCount%s.sectionBatchCount == 0 {
		s.sections = append(s.sections, section{next.start, ids, next.computeHash()})
	}
	s.batchCount++
}

// addRows offers a few rows of a batch to a reservoir sample.
func (s *survey) addRows(next *batch) {
	const offeredCount = 4
	s.byteCount += int64(len(next.lines))
	lines := slices.Collect(bytes.Lines(next.lines))
	for range min(offeredCount, len(lines)) {
		line := lines[rand.IntN(len(lines))]
		if len(line) > maxSampleRowBytes {
			continue
		}
		if s.sampledCount++; len(s.sample) < sampleRowCount {
			s.sample = append(s.sample, bytes.Clone(line))
		} else if index := rand.IntN(s.sampledCount); index < sampleRowCount {
			s.sample[index] = bytes.Clone(line)
		}
	}
}
