package interval

import (
	"iter"
	"math/bits"
)

// keyBatchLength bounds the keys that are matched together.
const keyBatchLength = 16

// candidate is a record whose interval may contain the key at keyIndex.
type candidate struct {
	record   address
	readers  readerSet
	keyIndex uint16
	// isUnchecked is true if the key has the head of a bound, so that only the record can decide.
	isUnchecked bool
}

// matchBuffers is the scratch space of MatchKeys.
type matchBuffers struct {
	points     [keyBatchLength][]byte // the keys, encoded
	hashes     [keyBatchLength]uint64
	candidates [rangeTreeCount][]candidate
	queryIDs   []uint32
}

// MatchKeys iterates over the indexes of the keys that some query read, in ascending order, each with
// the ids of those queries. An id occurs once for each of the query's distinct intervals that
// contains the key, in an order that depends only on the sequence of calls made to the index. The
// ids are valid until the next iteration.
//
// The cache misses of different keys overlap, so pass all the keys that are known together.
func (x *Index) MatchKeys(keys [][]byte) iter.Seq2[int, []uint32] {
	return func(yield func(int, []uint32) bool) {
		for first := 0; first < len(keys); first += keyBatchLength {
			batch := keys[first:min(first+keyBatchLength, len(keys))]
			points, ranges := x.findRecords(batch)
			for keyIndex := range batch {
				queryIDs := x.match.queryIDs[:0]
				if points[keyIndex] != 0 {
					queryIDs = x.readers.appendReaders(queryIDs, *x.records.getReaders(points[keyIndex]))
				}
				for tree, matches := range ranges {
					for ; len(matches) > 0 && int(matches[0].keyIndex) == keyIndex; matches = matches[1:] {
						queryIDs = x.readers.appendReaders(queryIDs, matches[0].readers)
					}
					ranges[tree] = matches
				}
				if x.match.queryIDs = queryIDs; len(queryIDs) > 0 && !yield(first+keyIndex, queryIDs) {
					return
				}
			}
		}
	}
}

// findRecords returns the record of the point at each key, or 0, and the ranges of each tree that
// contain a key, by ascending keyIndex. It alternates between the steps of the searches, so that each
// step runs while the prefetches of another are in flight.
func (x *Index) findRecords(keys [][]byte) (points [keyBatchLength]address, ranges [rangeTreeCount][]candidate) {
	m := &x.match
	hashes := m.hashes[:len(keys)]
	for index, key := range keys {
		m.points[index] = appendPoint(m.points[index][:0], key)
		hashes[index] = encodedSpan(m.points[index]).hash()
	}
	x.points.prefetchDirectory(hashes)
	m.candidates[wideTree] = x.ranges[wideTree].appendCandidates(m.candidates[wideTree][:0], keys)
	x.points.prefetchBuckets(hashes)
	m.candidates[narrowTree] = x.ranges[narrowTree].appendCandidates(m.candidates[narrowTree][:0], keys)
	x.points.prefetchRecords(hashes, points[:])

	for tree, candidates := range m.candidates {
		matches := candidates[:0]
		for _, c := range candidates {
			if c.isUnchecked && !x.records.containsKey(c.record, keys[c.keyIndex]) {
				continue
			}
			x.readers.prefetchReaders(c.readers)
			matches = append(matches, c)
		}
		ranges[tree] = matches
	}
	for index, hash := range hashes {
		if points[index] = x.points.find(m.points[index], hash); points[index] != 0 {
			x.readers.prefetchReaders(*x.records.getReaders(points[index]))
		}
	}
	return points, ranges
}

// nodeVisit is a node to search for the key at keyIndex.
type nodeVisit struct {
	node     address
	keyIndex uint16
	// isOnPath is false if every range in the node starts at or before the key.
	isOnPath bool
}

// appendCandidates appends, by ascending keyIndex, a superset of the ranges that contain each of
// keys, and starts to prefetch their records.
func (t *rangeTree) appendCandidates(candidates []candidate, keys [][]byte) []candidate {
	if t.root == 0 {
		return candidates
	}
	visits, childVisits := t.visitBuffers[0][:0], t.visitBuffers[1]
	for keyIndex := range keys {
		visits = append(visits, nodeVisit{t.root, uint16(keyIndex), true})
	}
	for height := t.height; height > 0; height-- {
		if height <= maxUncachedHeight && height < t.height {
			t.prefetchVisits(visits, searchWords)
		}
		childVisits = childVisits[:0]
		for _, visit := range visits {
			childVisits = t.appendChildVisits(childVisits, visit, keys[visit.keyIndex])
		}
		visits, childVisits = childVisits, visits
	}
	t.visitBuffers = [2][]nodeVisit{visits, childVisits}

	if t.height > 1 {
		t.prefetchVisits(visits, leafWords)
	}
	records := t.addressBuffer[:0]
	for _, visit := range visits {
		n := t.nodes.getLeaf(visit.node)
		head := t.nodes.getLeafHead(n, keys[visit.keyIndex])
		for positions := n.findEntries(head); positions != 0; positions &= positions - 1 {
			entry := &n.entries[bits.TrailingZeros64(positions)]
			if entry.record == 0 {
				continue
			}
			isUnchecked := min(head-entry.startHead, entry.endHead-head) == 0
			candidates = append(candidates, candidate{entry.record, entry.readers, visit.keyIndex, isUnchecked})
			records = append(records, entry.record)[:len(records)+toInteger(isUnchecked)]
		}
	}
	t.records.prefetchRecords(records)
	t.addressBuffer = records
	return candidates
}

// prefetchVisits starts all the page walks before it asks for the other lines of any node.
func (t *rangeTree) prefetchVisits(visits []nodeVisit, wordCount int) {
	nodes := t.addressBuffer[:0]
	for _, visit := range visits {
		nodes = append(nodes, visit.node)
	}
	t.nodes.prefetchAll(nodes, 1)
	t.nodes.prefetchAll(nodes, wordCount)
	t.addressBuffer = nodes
}

// appendChildVisits appends the children of an inner node that may hold a range that contains key.
func (t *rangeTree) appendChildVisits(visits []nodeVisit, visit nodeVisit, key []byte) []nodeVisit {
	n := t.nodes.getInner(visit.node)
	head, startedCount := t.nodes.getHead(&n.nodeHeader, key), int(n.length)
	if visit.isOnPath {
		startedCount = t.countSubtrees(n, head, func(first address) bool { return t.records.compareStart(first, key) > 0 })
	}
	for _, position := range n.endOrder[:n.length] {
		if int(position) >= startedCount {
			continue
		}
		if t.compareFarthest(n, int(position), key, head) <= 0 {
			break
		}
		visits = append(visits, nodeVisit{n.children[position], visit.keyIndex, visit.isOnPath && int(position) == startedCount-1})
	}
	return visits
}
