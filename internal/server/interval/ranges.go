package interval

import (
	"bytes"
	"sort"

	"github.com/readset/readset/internal/base/memory"
)

// rangeBatchLength bounds the ranges that descend together, so that their nodes stay in the L1 and
// L2 caches until they are used.
const rangeBatchLength = 64

// maxUncachedHeight is the highest level of a large tree that does not fit the L2 cache.
const maxUncachedHeight = 2

// An Index has two trees. A wide range covers a table's index from some key to its end, or more; its
// bounds share less than minNarrowSharedBytes. Scattered among many narrow ranges, each wide one
// would cost a search a descent of its own.
const (
	narrowTree = iota
	wideTree
	rangeTreeCount

	minNarrowSharedBytes = 3
)

func chooseTree(span encodedSpan) int {
	if len(span.getEnd().head) < minNarrowSharedBytes {
		return wideTree
	}
	return narrowTree
}

// rangeTree finds the ranges that contain a key. It is a B+tree ordered by compareRanges, in which
// every inner node also lists its subtrees by descending end key. A search takes the subtrees that
// start at or before the key in that second order, and stops at the first that ends too early. So
// every node that it visits off the key's path holds a match, however the ranges nest or overlap.
//
// In a large tree the lowest two levels and the records are in no CPU cache. Searches and updates
// therefore go level by level, and prefetch all the nodes of a level together.
type rangeTree struct {
	records *recordStore
	nodes   nodeStore
	root    address // an inner node, or 0 if there are no ranges
	height  int     // of root; a leaf has height 0

	addressBuffer         []address
	visitBuffers          [2][]nodeVisit
	endBuffer, spanBuffer []byte
	rebuildBuffer         rangeBatch
}

// rangeUpdate is a range to find, insert or remove.
type rangeUpdate struct {
	span    encodedSpan // trimmed
	start   []byte
	tag     byte
	record  address
	readers readerSet

	// Set by locate, and valid until an inner node changes.
	parent   *innerNode
	position int // in parent; -1 if span precedes all ranges
	leaf     address
}

func makeRangeUpdate(span encodedSpan, hash uint64, record address) rangeUpdate {
	start, _ := span.getStart()
	return rangeUpdate{span: span, start: start, tag: getRangeTag(hash), record: record}
}

// rangeBatch holds updates together with copies of their spans.
type rangeBatch struct {
	updates []rangeUpdate
	data    []byte
}

// load replaces the contents of b by the ranges of records.
func (b *rangeBatch) load(store *recordStore, records []address) []rangeUpdate {
	b.updates, b.data = b.updates[:0], b.data[:0]
	for _, record := range records {
		offset := len(b.data)
		b.data = append(b.data, store.getSpan(record).trim()...)
		span := encodedSpan(b.data[offset:])
		b.updates = append(b.updates, makeRangeUpdate(span, span.hash(), record))
	}
	return b.updates
}

// compareRanges orders ranges by start key, then by encoding. Only b must be trimmed.
func compareRanges(a encodedSpan, b *rangeUpdate) int {
	start, _ := a.getStart()
	if order := bytes.Compare(start, b.start); order != 0 {
		return order
	}
	return bytes.Compare(a.trim(), b.span)
}

// countSubtrees returns the number of subtrees of n whose first range is not after key. isAfter
// decides for those whose start has the same head.
func (t *rangeTree) countSubtrees(n *innerNode, head uint64, isAfter func(first address) bool) int {
	below, equalCount := n.rankHead(head, n.findGroup(head))
	if equalCount == 0 {
		return below
	}
	return below + sort.Search(equalCount, func(index int) bool { return isAfter(n.bounds[below+index].first) })
}

// findPosition returns the last subtree of n whose first range is not after that of update, or -1.
// head is that of update.start.
func (t *rangeTree) findPosition(n *innerNode, update *rangeUpdate, head uint64) int {
	return t.countSubtrees(n, head, func(first address) bool {
		if order := t.records.compareStart(first, update.start); order != 0 {
			return order > 0
		}
		return compareRanges(t.records.getSpan(first), update) > 0
	}) - 1
}

// compareFarthest compares the greatest end key in a subtree of n with key, whose head in n is head.
func (t *rangeTree) compareFarthest(n *innerNode, position int, key []byte, head uint64) int {
	switch endHead := n.endHeads[position]; {
	case endHead < head:
		return -1
	case endHead > head:
		return 1
	}
	return t.records.compareEnd(n.bounds[position].farthest, key)
}

// locate finds the leaf of each update, and starts to prefetch its tags. It requires a root.
func (t *rangeTree) locate(updates []rangeUpdate) {
	var addresses [rangeBatchLength]address
	var heads [rangeBatchLength]uint64
	var groups [rangeBatchLength]int
	var groupHeads [rangeBatchLength]*uint64
	var groupChildren [rangeBatchLength]*address
	nodes := addresses[:len(updates)]
	for index := range nodes {
		nodes[index] = t.root
	}
	for height := t.height; height > 0; height-- {
		for index, node := range nodes {
			n := t.nodes.getInner(node)
			head := t.nodes.getHead(&n.nodeHeader, updates[index].start)
			group := n.findGroup(head)
			updates[index].parent, heads[index], groups[index] = n, head, group
			groupHeads[index], groupChildren[index] = &n.startHeads[group], &n.children[max(group-1, 0)]
		}
		if height <= maxUncachedHeight {
			memory.PrefetchEach(groupHeads[:len(nodes)], 1)
			memory.PrefetchEach(groupChildren[:len(nodes)], (groupLength+1)*wordBytes)
		}
		for index := range nodes {
			update := &updates[index]
			below, equalCount := update.parent.rankHead(heads[index], groups[index])
			if update.position = below - 1; equalCount > 0 {
				update.position = t.findPosition(update.parent, update, heads[index])
			}
			nodes[index] = update.parent.children[max(update.position, 0)]
			update.leaf = nodes[index]
		}
		t.nodes.prefetchAll(nodes, max(pivotWords, tagWords))
	}
}

// find sets the record of each update whose range is in the tree, and prepares the others for insert.
func (t *rangeTree) find(updates []rangeUpdate) {
	if t.root == 0 {
		return
	}
	t.locate(updates)
	var taggedBuffer [rangeBatchLength]*rangeUpdate
	tagged := taggedBuffer[:0]
	for index := range updates {
		update := &updates[index]
		n := t.nodes.getLeaf(update.leaf)
		if position := n.findTag(update.tag, 0); position >= 0 {
			memory.Prefetch(&n.entries[position])
			tagged = append(tagged, update)
		}
		memory.Prefetch(&n.entries[n.findTag(freeTag, 0)])
		memory.Prefetch(&update.parent.endHeads[max(update.position, 0)])
	}
	records := t.addressBuffer[:0]
	for _, update := range tagged {
		n := t.nodes.getLeaf(update.leaf)
		records = append(records, n.entries[n.findTag(update.tag, 0)].record)
	}
	t.records.prefetchRecords(records)
	t.addressBuffer = records
	for _, update := range tagged {
		n := t.nodes.getLeaf(update.leaf)
		for position := n.findTag(update.tag, 0); position >= 0; position = n.findTag(update.tag, position+1) {
			if record := n.entries[position].record; t.records.hasSpan(record, update.span) {
				update.record = record
				break
			}
		}
	}
}

// insert adds ranges that the last call, which was find, did not find. It overwrites updates.
func (t *rangeTree) insert(updates []rangeUpdate) {
	// Most updates change only their leaf. They go first, since the others invalidate locations.
	deferred := updates[:0]
	for index := range updates {
		update := &updates[index]
		if n := update.parent; n != nil && update.position >= 0 && t.nodes.getLeaf(update.leaf).length < nodeCapacity-1 {
			end := update.span.decode(&t.endBuffer).End
			if t.compareFarthest(n, update.position, end, t.nodes.getHead(&n.nodeHeader, end)) >= 0 {
				t.addToLeaf(update.leaf, update, end)
				continue
			}
		}
		deferred = append(deferred, *update)
	}
	t.prefetchLocations(deferred)
	for index := range deferred {
		t.insertFromRoot(&deferred[index])
	}
}

// remove drops ranges, whose records must stay allocated until it returns.
func (t *rangeTree) remove(updates []rangeUpdate) {
	t.locate(updates)
	t.prefetchLocations(updates)
	for index := range updates {
		t.removeFromRoot(&updates[index])
	}
}

// isRemovalLocal reports whether removing record from n changes no other node.
func (n *leafNode) isRemovalLocal(record address) bool {
	return record != n.leafBounds.first && record != n.leafBounds.farthest && n.length > minLength
}

// prefetchLocations starts to load each leaf, its parent and the records that bound it.
func (t *rangeTree) prefetchLocations(updates []rangeUpdate) {
	if t.root == 0 {
		return
	}
	for index := range updates {
		t.nodes.prefetch(updates[index].leaf, leafWords)
		memory.Prefetch(updates[index].parent)
	}
	for index := range updates {
		bounds := t.nodes.getLeaf(updates[index].leaf).leafBounds
		t.records.prefetchRecord(bounds.first)
		t.records.prefetchRecord(bounds.farthest)
	}
}

func (t *rangeTree) addToLeaf(leaf address, update *rangeUpdate, end []byte) {
	n := t.nodes.getLeaf(leaf)
	t.addEntry(leaf, update.tag, leafEntry{t.nodes.getLeafHead(n, update.start), t.nodes.getLeafHead(n, end), update.record, update.readers})
}

// addEntry stores entry at the first unused position of leaf, and links its record to it.
func (t *rangeTree) addEntry(leaf address, tag byte, entry leafEntry) {
	n := t.nodes.getLeaf(leaf)
	position := n.findTag(freeTag, 0)
	n.tags[position], n.entries[position] = tag, entry
	n.length++
	*t.records.getLink(entry.record) = leaf + uint32(position)
}
