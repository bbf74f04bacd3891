package interval

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/readset/readset/internal/server/keygroup"
)

// keyBatchLength bounds the keys that are matched together.
const keyBatchLength = 16

// candidate is a range with a bound that has the same head as the key at keyIndex. Only its record
// can tell whether it contains the key.
type candidate struct {
	record   address
	readers  readerSet
	keyIndex uint16
}

// matchBuffers is the scratch space of MatchKeys.
type matchBuffers struct {
	points     [keyBatchLength][]byte // the keys, encoded
	hashes     [keyBatchLength]uint64
	readerSets [keyBatchLength][]readerSet // of the intervals that contain each key
	candidates []candidate
	queryIDs   []uint32
	selected   []int
}

// MatchKeys iterates over the indexes of the keys that some query read, in ascending order, each with
// the ids of those queries. An id occurs once for each of the query's distinct intervals that
// contains the key, in an order that depends only on the sequence of calls made to the index. The
// ids are valid until the next iteration.
//
// The cache misses of different keys overlap, so pass all the keys that are known together.
func (x *Index) MatchKeys(keys [][]byte) iter.Seq2[int, []uint32] {
	return func(yield func(int, []uint32) bool) { x.visitMatches(keys, yield) }
}

func (x *Index) visitMatches(keys [][]byte, visit func(int, []uint32) bool) {
	var batch [keyBatchLength][]byte
	for indexes := range slices.Chunk(x.selectKeys(keys), keyBatchLength) {
		for position, index := range indexes {
			batch[position] = keys[index]
		}
		for position, readerSets := range x.findReaderSets(batch[:len(indexes)]) {
			queryIDs := x.readers.appendReaders(x.match.queryIDs[:0], readerSets)
			if x.match.queryIDs = queryIDs; len(queryIDs) > 0 && !visit(indexes[position], queryIDs) {
				return
			}
		}
	}
}

// selectKeys returns the indexes of the keys that pass the filter.
func (x *Index) selectKeys(keys [][]byte) []int {
	selected := x.match.selected[:0]
	var hashes [4 * keyBatchLength]keygroup.Hashes
	for first := 0; first < len(keys); first += len(hashes) {
		batch := hashes[:min(len(hashes), len(keys)-first)]
		for index := range batch {
			batch[index] = keygroup.HashKey(keys[first+index])
			x.filter.Prefetch(batch[index])
		}
		for index, key := range batch {
			if x.filter.MayContainPoint(key) || x.filter.MayContainInRange(key) {
				selected = append(selected, first+index)
			}
		}
	}
	x.match.selected = selected
	return selected
}

// findReaderSets returns, for each key, the readers of each interval that contains it. It alternates
// between the steps of the searches, so that each step runs while the prefetches of another are in flight.
func (x *Index) findReaderSets(keys [][]byte) [][]readerSet {
	m := &x.match
	hashes, readerSets := m.hashes[:len(keys)], m.readerSets[:len(keys)]
	m.candidates = m.candidates[:0]
	for index, key := range keys {
		m.points[index], readerSets[index] = appendPoint(m.points[index][:0], key), readerSets[index][:0]
		hashes[index] = encodedSpan(m.points[index]).hash()
	}
	wide, narrow := &x.ranges[wideTree], &x.ranges[narrowTree]
	x.points.prefetchDirectory(hashes)
	narrowLeaves := narrow.findLeaves(keys)
	x.points.prefetchBuckets(hashes)
	wide.searchLeaves(wide.findLeaves(keys), keys, m)
	narrow.searchLeaves(narrowLeaves, keys, m)
	var pointBuffer [keyBatchLength]address
	x.points.prefetchRecords(hashes, pointBuffer[:])

	for _, c := range m.candidates {
		if x.records.containsKey(c.record, keys[c.keyIndex]) {
			readerSets[c.keyIndex] = append(readerSets[c.keyIndex], c.readers)
		}
	}
	for index, hash := range hashes {
		if record := x.points.find(m.points[index], hash); record != 0 {
			readerSets[index] = append(readerSets[index], *x.records.getReaders(record))
		}
		for _, readers := range readerSets[index] {
			if readers&listFlag != 0 { // saves most calls
				x.readers.prefetchReaders(readers)
			}
		}
	}
	return readerSets
}

// nodeVisit is a node to search for the key at keyIndex.
type nodeVisit struct {
	node     address
	keyIndex uint16
	// isOnPath is false if every range in the node starts at or before the key.
	isOnPath bool
}

// findLeaves returns the leaves that may hold a range that contains one of keys, and starts to prefetch
// them. The result is valid until the next call.
func (t *rangeTree) findLeaves(keys [][]byte) []nodeVisit {
	if t.root == 0 {
		return nil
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
	return visits
}

// searchLeaves adds the ranges of leaves that contain a key to m.readerSets, and those that may to
// m.candidates. It starts to prefetch the records of the latter.
func (t *rangeTree) searchLeaves(leaves []nodeVisit, keys [][]byte, m *matchBuffers) {
	records := t.addressBuffer[:0]
	for _, visit := range leaves {
		n, readerSets := t.nodes.getLeaf(visit.node), m.readerSets[visit.keyIndex]
		head := t.nodes.getLeafHead(n, keys[visit.keyIndex])
		for positions := n.findEntries(head); positions != 0; positions &= positions - 1 {
			if entry := &n.entries[bits.TrailingZeros64(positions)]; head != entry.startHead && head != entry.endHead {
				readerSets = append(readerSets, entry.readers)
			} else if entry.record != 0 {
				m.candidates = append(m.candidates, candidate{entry.record, entry.readers, visit.keyIndex})
				records = append(records, entry.record)
			}
		}
		m.readerSets[visit.keyIndex] = readerSets
	}
	t.records.prefetchRecords(records)
	t.addressBuffer = records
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
