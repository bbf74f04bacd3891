package interval

import (
	"bytes"
	"math"
	"slices"
	"sort"
)

// This file has the updates of a rangeTree that change inner nodes: those that split or merge
// nodes, or change the first or the farthest range of a leaf.

const (
	// A node of at most minLength entries is merged with a neighbor, if they have at most
	// maxMergedLength together. A split leaves at least minLength in each half.
	minLength       = nodeCapacity * 3 / 8
	maxMergedLength = nodeCapacity * 15 / 16
	// A full leaf with fewer distinct start heads gets a new prefix and infix when it splits.
	minDistinctHeadCount = nodeCapacity * 7 / 8
)

func (t *rangeTree) insertFromRoot(update *rangeUpdate) {
	if t.root == 0 {
		t.root = t.nodes.newNode(0)
	}
	sibling := t.insertBelow(t.root, t.height, update)
	if sibling == 0 && t.height > 0 {
		return
	}
	children := []subtree{t.summarize(t.root, t.height)}
	if sibling != 0 {
		children = append(children, t.summarize(sibling, t.height))
	}
	t.height++
	t.root = t.nodes.newNode(t.height)
	t.fillInner(t.nodes.getInner(t.root), children)
}

// insertBelow adds a range to the subtree at node. If node splits, it returns the upper half.
func (t *rangeTree) insertBelow(node address, height int, update *rangeUpdate) address {
	if height == 0 {
		t.addToLeaf(node, update, update.span.decode(&t.endBuffer).End)
	} else {
		n := t.nodes.getInner(node)
		position := max(t.findPosition(n, update, t.nodes.getHead(&n.nodeHeader, update.start)), 0)
		sibling := t.insertBelow(n.children[position], height-1, update)
		if sibling != 0 {
			t.replaceSubtree(n, position, t.summarize(n.children[position], height-1))
			t.addSubtree(n, position+1, t.summarize(sibling, height-1))
		} else {
			t.replaceSubtree(n, position, t.summarizeInsertion(n.getSubtree(position), height-1, update.record))
		}
	}
	if t.nodes.getHeader(node).length < nodeCapacity {
		return 0
	}
	sibling := t.nodes.newNode(height)
	if height > 0 || !t.splitByHeads(node, sibling) {
		t.redistribute(node, sibling, height, nodeCapacity/2)
	}
	return sibling
}

func (t *rangeTree) removeFromRoot(update *rangeUpdate) {
	t.removeBelow(t.root, t.height, update)
	for t.root != 0 {
		root, height := t.root, t.height
		switch n := t.nodes.getInner(root); {
		case n.length == 0:
			t.root, t.height = 0, 0
		case n.length == 1 && height > 1:
			t.root, t.height = n.children[0], height-1
		default:
			return
		}
		t.nodes.freeNode(root, height)
	}
}

func (t *rangeTree) removeBelow(node address, height int, update *rangeUpdate) {
	if height == 0 {
		_, position := splitLink(*t.records.getLink(update.record))
		t.nodes.getLeaf(node).removeEntry(position)
		return
	}
	n := t.nodes.getInner(node)
	position := t.findPosition(n, update, t.nodes.getHead(&n.nodeHeader, update.start))
	t.removeBelow(n.children[position], height-1, update)
	length := t.nodes.getHeader(n.children[position]).length
	if length == 0 {
		t.removeChild(n, position, height)
		return
	}
	t.replaceSubtree(n, position, t.summarizeRemoval(n.getSubtree(position), height-1, update.record))
	if n.length == 1 || length > minLength {
		return
	}
	getLength := func(position int) uint32 { return t.nodes.getHeader(n.children[position]).length }
	if position == int(n.length)-1 || position > 0 && getLength(position-1) < getLength(position+1) {
		position--
	}
	lower, upper := n.children[position], n.children[position+1]
	if length = getLength(position) + getLength(position+1); length <= maxMergedLength {
		if height > 1 || !t.mergeByHeads(lower, upper) {
			t.redistribute(lower, upper, height-1, int(length))
		}
		t.removeChild(n, position+1, height)
		t.replaceSubtree(n, position, t.summarize(lower, height-1))
	}
}

func (t *rangeTree) removeChild(n *innerNode, position, height int) {
	t.nodes.freeNode(n.children[position], height-1)
	n.removeSubtree(position)
}

// splitByHeads moves the upper half of a full leaf to an empty one without comparing any keys. It
// does nothing and returns false if the heads cannot divide the leaf evenly, or if another prefix
// or infix might suit a half better.
func (t *rangeTree) splitByHeads(lower, upper address) bool {
	n := t.nodes.getLeaf(lower)
	var heads [nodeCapacity]uint32
	for position := range heads {
		heads[position] = n.entries[position].startHead
	}
	slices.Sort(heads[:])
	lowerLength := 0
	for length := minLength; length <= nodeCapacity-minLength; length++ {
		if heads[length-1] != heads[length] && (lowerLength == 0 || length+lowerLength < nodeCapacity) {
			lowerLength = length // the closest to the middle so far
		}
	}
	isWellSpread := func(heads []uint32) bool {
		return heads[0]>>16 != heads[len(heads)-1]>>16 && heads[0] != 0 && heads[len(heads)-1] != math.MaxUint32
	}
	if lowerLength == 0 || !isWellSpread(heads[:lowerLength]) || !isWellSpread(heads[lowerLength:]) {
		return false
	}
	minUpperHead := heads[lowerLength]
	if len(slices.Compact(heads[:])) < minDistinctHeadCount {
		return false
	}
	t.nodes.setPrefix(t.nodes.getHeader(upper), t.nodes.getPrefix(&n.nodeHeader))
	t.nodes.getHeader(upper).infix = n.infix
	t.moveEntries(lower, upper, minUpperHead)
	return true
}

// mergeByHeads moves the entries of upper to lower if they have the same prefix and infix, and
// reports that.
func (t *rangeTree) mergeByHeads(lower, upper address) bool {
	if a, b := t.nodes.getHeader(lower), t.nodes.getHeader(upper); a.infix != b.infix || !bytes.Equal(t.nodes.getPrefix(a), t.nodes.getPrefix(b)) {
		return false
	}
	t.moveEntries(upper, lower, 0)
	return true
}

// moveEntries moves the entries from minStartHead on between two leaves with the same prefix and infix.
func (t *rangeTree) moveEntries(source, target address, minStartHead uint32) {
	n := t.nodes.getLeaf(source)
	var buffer [nodeCapacity]address
	records := buffer[:0]
	for _, entry := range n.usedEntries {
		if entry.startHead >= minStartHead {
			records = append(records, entry.record)
		}
	}
	t.records.prefetchAll(records, 1)
	for _, record := range records {
		_, position := splitLink(*t.records.getLink(record))
		t.addEntry(target, n.tags[position], n.entries[position])
		n.removeEntry(position)
	}
}

// redistribute leaves the first lowerLength entries of two adjacent nodes in lower and the others in
// upper, and chooses new prefixes. Together they have at most nodeCapacity entries.
func (t *rangeTree) redistribute(lower, upper address, height, lowerLength int) {
	if height > 0 {
		var buffer [nodeCapacity]subtree
		children := appendSubtrees(appendSubtrees(buffer[:0], t.nodes.getInner(lower)), t.nodes.getInner(upper))
		t.fillInner(t.nodes.getInner(lower), children[:lowerLength])
		t.fillInner(t.nodes.getInner(upper), children[lowerLength:])
		return
	}
	var recordBuffer [nodeCapacity]address
	var readers [nodeCapacity]readerSet
	records := recordBuffer[:0]
	for _, leaf := range [...]address{lower, upper} {
		n := t.nodes.getLeaf(leaf)
		for position, entry := range n.usedEntries {
			readers[len(records)] = entry.readers
			records = append(records, entry.record)
			n.removeEntry(position)
		}
	}
	t.records.prefetchRecords(records)
	var sortBuffer [nodeCapacity]*rangeUpdate
	sorted, updates := sortBuffer[:0], t.rebuildBuffer.load(t.records, records)
	for index := range updates {
		updates[index].readers = readers[index]
		sorted = append(sorted, &updates[index])
	}
	slices.SortFunc(sorted, func(a, b *rangeUpdate) int { return compareRanges(a.span, b) })
	t.fillLeaf(lower, sorted[:lowerLength])
	t.fillLeaf(upper, sorted[lowerLength:])
}

func appendSubtrees(children []subtree, n *innerNode) []subtree {
	for position := range int(n.length) {
		children = append(children, n.getSubtree(position))
	}
	return children
}

// fillLeaf requires an empty leaf.
func (t *rangeTree) fillLeaf(leaf address, sorted []*rangeUpdate) {
	if len(sorted) == 0 {
		return
	}
	first, last := sorted[0].start, sorted[len(sorted)-1].start
	n, finder := t.nodes.getHeader(leaf), infixFinder{prefixLength: countSharedBytes(first, last)}
	t.nodes.setPrefix(n, first[:finder.prefixLength])
	for _, update := range sorted {
		finder.addKey(update.start)
	}
	n.infix = finder.findInfix(leafHeadBytes)
	for _, update := range sorted {
		t.addToLeaf(leaf, update, update.span.decode(&t.endBuffer).End)
	}
}

func (t *rangeTree) fillInner(n *innerNode, children []subtree) {
	if n.length = 0; len(children) == 0 {
		return
	}
	for _, child := range children {
		t.records.prefetchRecord(child.first)
		t.records.prefetchRecord(child.farthest)
	}
	first, _ := t.copySpan(children[0].first).getStart()
	last, _ := t.records.getSpan(children[len(children)-1].first).getStart()
	finder := infixFinder{prefixLength: countSharedBytes(first, last)}
	t.nodes.setPrefix(&n.nodeHeader, first[:finder.prefixLength])
	for _, child := range children {
		start, _ := t.records.getSpan(child.first).getStart()
		finder.addKey(start)
	}
	n.infix = finder.findInfix(innerHeadBytes)
	for position, child := range children {
		t.addSubtree(n, position, child)
	}
}

// copySpan returns the trimmed span of record, which stays valid while other records are read.
func (t *rangeTree) copySpan(record address) encodedSpan {
	t.spanBuffer = append(t.spanBuffer[:0], t.records.getSpan(record).trim()...)
	return t.spanBuffer
}

// addSubtree inserts child at position, and rebuilds n if the start of child lacks its prefix or infix.
func (t *rangeTree) addSubtree(n *innerNode, position int, child subtree) {
	start, _ := t.records.getSpan(child.first).getStart()
	if !bytes.HasPrefix(start, t.nodes.getPrefix(&n.nodeHeader)) || !n.infix.isIn(start, int(n.prefixLength)) {
		var buffer [nodeCapacity]subtree
		t.fillInner(n, slices.Insert(appendSubtrees(buffer[:0], n), position, child))
		return
	}
	startHead := t.nodes.getHead(&n.nodeHeader, start)
	end := t.records.getSpan(child.farthest).decode(&t.endBuffer).End
	endHead := t.nodes.getHead(&n.nodeHeader, end)
	rank := sort.Search(int(n.length), func(rank int) bool { return t.compareFarthest(n, int(n.endOrder[rank]), end, endHead) <= 0 })
	n.insertSubtree(position, rank, child, startHead, endHead)
}

func (t *rangeTree) replaceSubtree(n *innerNode, position int, child subtree) {
	if child != n.getSubtree(position) {
		n.removeSubtree(position)
		t.addSubtree(n, position, child)
	}
}

// summarize returns the entry by which a parent refers to a non-empty node, and updates the
// leafBounds of a leaf.
func (t *rangeTree) summarize(node address, height int) subtree {
	return t.summarizeRemoval(subtree{root: node}, height, 0)
}

// summarizeInsertion is summarize for a node that gained record since its entry was old.
func (t *rangeTree) summarizeInsertion(old subtree, height int, record address) subtree {
	if height > 0 {
		return t.summarize(old.root, height)
	}
	n := t.nodes.getLeaf(old.root)
	n.leafBounds = subtreeBounds{t.findFirst([]address{old.first, record}), t.findFarthest([]address{old.farthest, record})}
	return subtree{old.root, n.leafBounds}
}

// summarizeRemoval is summarize for a node that lost record since its entry was old. Of a leaf, it
// reads only the records that tie for a bound that was record.
func (t *rangeTree) summarizeRemoval(old subtree, height int, record address) subtree {
	if height > 0 {
		n := t.nodes.getInner(old.root)
		return subtree{old.root, subtreeBounds{n.bounds[0].first, n.bounds[n.endOrder[0]].farthest}}
	}
	n := t.nodes.getLeaf(old.root)
	var buffer [nodeCapacity]address
	if old.first == record {
		old.first = t.findFirst(n.appendGreatest(buffer[:0], func(entry leafEntry) uint32 { return ^entry.startHead }))
	}
	if old.farthest == record {
		old.farthest = t.findFarthest(n.appendGreatest(buffer[:0], func(entry leafEntry) uint32 { return entry.endHead }))
	}
	n.leafBounds = old.subtreeBounds
	return old
}

// appendGreatest appends to an empty slice the records of the entries with the greatest rank.
func (n *leafNode) appendGreatest(records []address, getRank func(leafEntry) uint32) []address {
	var greatest uint32
	for _, entry := range n.usedEntries {
		if rank := getRank(entry); rank > greatest {
			records, greatest = append(records[:0], entry.record), rank
		} else if rank == greatest {
			records = append(records, entry.record)
		}
	}
	return records
}

func (t *rangeTree) findFirst(records []address) address {
	if len(records) == 1 {
		return records[0]
	}
	t.records.prefetchRecords(records)
	var first rangeUpdate
	for _, record := range records {
		if first.record == 0 || compareRanges(t.records.getSpan(record), &first) < 0 {
			first = makeRangeUpdate(t.copySpan(record), 0, record)
		}
	}
	return first.record
}

func (t *rangeTree) findFarthest(records []address) (farthest address) {
	if len(records) == 1 {
		return records[0]
	}
	t.records.prefetchRecords(records)
	var end []byte
	for _, record := range records {
		if farthest == 0 || t.records.compareEnd(record, end) > 0 {
			farthest, end = record, t.records.getSpan(record).decode(&t.endBuffer).End
		}
	}
	return farthest
}
