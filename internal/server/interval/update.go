package interval

import (
	"slices"

	"github.com/readset/readset/internal/server/keygroup"
)

// updateBuffers holds the difference between two read sets of a query, and the scratch space for
// applying it.
type updateBuffers struct {
	droppedPoints, droppedRanges []address
	// The added spans, as positions in the new read set.
	addedPoints []int
	addedRanges [rangeTreeCount][]int

	hashes           []uint64
	addresses        []address
	deferredRemovals [rangeTreeCount][]address
	ranges           rangeBatch
	filterChanges    []keygroup.RangeChange
}

func (u *updateBuffers) reset() {
	u.droppedPoints, u.droppedRanges, u.addedPoints = u.droppedPoints[:0], u.droppedRanges[:0], u.addedPoints[:0]
	for tree, positions := range u.addedRanges {
		u.addedRanges[tree] = positions[:0]
	}
}

func (u *updateBuffers) addDropped(record address, span encodedSpan) {
	if span.isRange() {
		u.droppedRanges = append(u.droppedRanges, record)
	} else {
		u.droppedPoints = append(u.droppedPoints, record)
	}
}

func (u *updateBuffers) addMissing(position int, span encodedSpan) {
	if span.isRange() {
		tree := chooseTree(span)
		u.addedRanges[tree] = append(u.addedRanges[tree], position)
	} else {
		u.addedPoints = append(u.addedPoints, position)
	}
}

// applyChanges removes queryID from the readers of the dropped records and adds it to those of the
// added spans of readSet, whose elements of records it sets.
func (x *Index) applyChanges(records []address, readSet *ReadSet, queryID uint32) {
	u := &x.update
	x.prefetchPointChanges(readSet, queryID)
	for batch := range slices.Chunk(u.droppedRanges, rangeBatchLength) {
		x.releaseRanges(batch, queryID)
	}
	for _, record := range u.droppedPoints {
		x.releasePoint(record, queryID)
	}
	for _, position := range u.addedPoints {
		records[position] = x.acquirePoint(readSet.getSpan(position), readSet.entries[position].hash, queryID)
	}
	for tree, positions := range u.addedRanges {
		for batch := range slices.Chunk(positions, rangeBatchLength) {
			x.acquireRanges(&x.ranges[tree], batch, records, readSet, queryID)
		}
	}
	x.filter.ApplyChanges(u.filterChanges)
	u.filterChanges = u.filterChanges[:0]
}

// prefetchPointChanges prefetches what releasePoint and acquirePoint will touch.
func (x *Index) prefetchPointChanges(readSet *ReadSet, queryID uint32) {
	u := &x.update
	hashes := u.hashes[:0]
	for _, position := range u.addedPoints {
		hashes = append(hashes, readSet.entries[position].hash)
	}
	addedCount := len(hashes)
	x.points.prefetchDirectory(hashes)
	for _, record := range u.droppedPoints {
		x.readers.prefetchReaders(*x.records.getReaders(record))
		x.records.prefetchForFree(record)
	}
	for _, record := range u.droppedPoints {
		if *x.records.getReaders(record) == queryID {
			hashes = append(hashes, x.records.getSpan(record).trim().hash())
		}
	}
	x.points.prefetchDirectory(hashes[addedCount:])
	for _, block := range x.points.prefetchBuckets(hashes) {
		x.blocks.prefetchForFree(block)
	}
	found := x.points.prefetchRecords(hashes[:addedCount], u.addresses)
	for _, record := range u.droppedPoints {
		x.readers.prefetchUpdate(*x.records.getReaders(record))
	}
	for _, record := range found {
		x.readers.prefetchReaders(*x.records.getReaders(record))
	}
	for _, record := range found {
		x.readers.prefetchUpdate(*x.records.getReaders(record))
	}
	u.hashes, u.addresses = hashes, found
}

// acquirePoint adds queryID to the readers of point, and returns its record.
func (x *Index) acquirePoint(point encodedSpan, hash uint64, queryID uint32) address {
	record := x.points.find(point, hash)
	if record != 0 {
		readers := x.records.getReaders(record)
		*readers = x.readers.addReader(*readers, queryID)
		return record
	}
	x.statistics.DistinctIntervalCount++
	key, _ := point.getStart()
	x.filter.AddPoint(keygroup.HashKey(key))
	record = x.records.addRecord(point, queryID)
	x.points.insert(record, hash)
	return record
}

// releasePoint removes queryID from the readers of record, and frees it if it has no other.
func (x *Index) releasePoint(record address, queryID uint32) {
	if readers := x.records.getReaders(record); *readers != queryID {
		*readers = x.readers.removeReader(*readers, queryID)
		return
	}
	x.statistics.DistinctIntervalCount--
	x.points.remove(record, x.records.getSpan(record).trim().hash())
	x.records.removeRecord(record)
}

// findEntry returns the leaf that holds the range of record, and its position there.
func (x *Index) findEntry(record address) (*leafNode, int) {
	leaf, position := splitLink(*x.records.getLink(record))
	return nodeStore{x.blocks}.getLeaf(leaf), position
}

func (x *Index) getRangeReaders(record address) *readerSet {
	n, position := x.findEntry(record)
	return &n.entries[position].readers
}

// acquireRanges is acquirePoint for the spans at positions, which are ranges that belong in tree. It
// sets their elements of records.
func (x *Index) acquireRanges(tree *rangeTree, positions []int, records []address, readSet *ReadSet, queryID uint32) {
	updates := x.update.ranges.updates[:0]
	for _, position := range positions {
		updates = append(updates, makeRangeUpdate(readSet.getSpan(position), readSet.entries[position].hash, 0))
	}
	x.update.ranges.updates = updates
	tree.find(updates)
	for index := range updates {
		if record := updates[index].record; record != 0 {
			x.readers.prefetchReaders(*x.getRangeReaders(record))
		}
	}
	added := updates[:0]
	for index := range updates {
		update := &updates[index]
		if update.record != 0 {
			readers := x.getRangeReaders(update.record)
			*readers = x.readers.addReader(*readers, queryID)
		} else {
			update.record, update.readers = x.records.addRecord(update.span, 0), queryID
			x.update.filterChanges = append(x.update.filterChanges, keygroup.NewAddition(update.span.decode(&x.keyBuffer)))
			added = append(added, *update)
		}
		records[positions[index]] = update.record
	}
	x.statistics.DistinctIntervalCount += len(added)
	tree.insert(added)
}

// releaseRanges is releasePoint for up to rangeBatchLength ranges.
func (x *Index) releaseRanges(records []address, queryID uint32) {
	u := &x.update
	u.addresses = u.addresses[:0]
	for _, record := range records {
		leaf, position := splitLink(*x.records.getLink(record))
		u.addresses = append(u.addresses, leaf, leaf+uint32(tagWords-1), leaf+uint32(tagWords+position*entryWords))
		x.records.prefetchForFree(record)
	}
	x.blocks.prefetchAll(u.addresses, 1)
	for _, record := range records {
		x.readers.prefetchReaders(*x.getRangeReaders(record))
	}
	for _, record := range records {
		n, position := x.findEntry(record)
		if readers := &n.entries[position].readers; *readers != queryID {
			*readers = x.readers.removeReader(*readers, queryID)
			continue
		}
		x.statistics.DistinctIntervalCount--
		u.filterChanges = append(u.filterChanges, keygroup.NewRemoval(x.records.getSpan(record).decode(&x.keyBuffer)))
		if n.isRemovalLocal(record) {
			n.removeEntry(position)
			x.records.removeRecord(record)
		} else {
			tree := chooseTree(x.records.getSpan(record))
			u.deferredRemovals[tree] = append(u.deferredRemovals[tree], record)
		}
	}
	for tree, deferred := range u.deferredRemovals {
		if len(deferred) > 0 {
			x.ranges[tree].remove(u.ranges.load(x.records, deferred))
		}
		for _, record := range deferred {
			x.records.removeRecord(record)
		}
		u.deferredRemovals[tree] = deferred[:0]
	}
}
