package interval

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
)

const (
	nodeCapacity      = 64
	searchGroupLength = 8
	// maxMergedLength leaves a merged node room to grow before it splits again.
	maxMergedLength = nodeCapacity * 3 / 4
)

// rangeTree finds the ranges that contain a key. It is a B+tree ordered by start key, in which
// every node also lists its entries by descending end key. A search takes the entries that start at
// or before the key in that second order, and stops at the first that ends too early. So it reads
// one record per match and O(log n) others, however the ranges nest or overlap.
type rangeTree struct {
	records recordStore
	blocks  *arena
	root    address
	height  int // 0 if root is a leaf
}

// node is a view of an arena block. Entry i of an inner node describes the subtree children[i]:
// firsts[i] is its first record, and farthest[i] is its record with the greatest end key. In a
// leaf, firsts and farthest are the same array and children is nil.
type node struct {
	length                     *uint32
	endOrder                   []byte // entry positions, by descending end key of farthest
	firsts, farthest, children []address
}

type nodeEntry struct{ first, farthest, child address }

const nodeHeaderWords = 1 + nodeCapacity/wordBytes

func countNodeWords(height int) int {
	if height == 0 {
		return nodeHeaderWords + nodeCapacity
	}
	return nodeHeaderWords + 3*nodeCapacity
}

func (t *rangeTree) newNode(height int) address {
	block := t.blocks.allocate(countNodeWords(height))
	t.blocks.getWords(block)[0] = 0
	return block
}

func (t *rangeTree) getNode(block address, height int) node {
	t.blocks.prefetchBlock(block, countNodeWords(height))
	words := t.blocks.getWords(block)
	arrays := words[nodeHeaderWords:]
	n := node{length: &words[0], endOrder: asBytes(words[1:nodeHeaderWords]), firsts: arrays, farthest: arrays}
	if height > 0 {
		n.farthest, n.children = arrays[nodeCapacity:], arrays[2*nodeCapacity:]
	}
	return n
}

func (n *node) getEntry(position int) nodeEntry {
	entry := nodeEntry{first: n.firsts[position], farthest: n.farthest[position]}
	if n.children != nil {
		entry.child = n.children[position]
	}
	return entry
}

// summarize returns the entry by which a parent refers to a non-empty node.
func (t *rangeTree) summarize(block address, height int) nodeEntry {
	n := t.getNode(block, height)
	return nodeEntry{first: n.firsts[0], farthest: n.farthest[n.endOrder[0]], child: block}
}

func (t *rangeTree) getEnd(record address) splitKey {
	end, _ := t.records.getSpan(record).getEnd()
	return end
}

// searchRecords is sort.Search over the records of a node. It prefetches every eighth record, then
// the group that holds the answer, so it waits for two cache misses instead of six.
func (t *rangeTree) searchRecords(records []address, isAfter func(record address) bool) int {
	var pivots [nodeCapacity / searchGroupLength]address
	pivotCount := len(records) / searchGroupLength
	for index := range pivotCount {
		pivots[index] = records[(index+1)*searchGroupLength-1]
	}
	search := func(records []address) int {
		t.records.prefetch(records)
		return sort.Search(len(records), func(index int) bool { return isAfter(records[index]) })
	}
	first := search(pivots[:pivotCount]) * searchGroupLength
	return first + search(records[first:min(first+searchGroupLength-1, len(records))])
}

func (t *rangeTree) insertEntry(n *node, position int, entry nodeEntry) {
	end, endOrder := t.getEnd(entry.farthest), n.endOrder[:*n.length]
	var byEnd [nodeCapacity]address
	for index, other := range endOrder {
		byEnd[index] = n.farthest[other]
		endOrder[index] += byte(uint(position-1-int(other)) >> 63) // 1 if other >= position
	}
	rank := t.searchRecords(byEnd[:len(endOrder)], func(record address) bool {
		return compareSplitKeys(t.getEnd(record), end) <= 0
	})
	*n.length++
	insertAt(n.endOrder[:*n.length], rank, byte(position))
	insertAt(n.firsts[:*n.length], position, entry.first)
	if n.children != nil {
		insertAt(n.farthest[:*n.length], position, entry.farthest)
		insertAt(n.children[:*n.length], position, entry.child)
	}
}

func (n *node) removeEntry(position int) {
	endOrder := n.endOrder[:*n.length]
	removeAt(endOrder, bytes.IndexByte(endOrder, byte(position)))
	for index, other := range endOrder {
		endOrder[index] -= byte(uint(position-int(other)) >> 63) // 1 if other > position
	}
	removeAt(n.firsts[:*n.length], position)
	if n.children != nil {
		removeAt(n.farthest[:*n.length], position)
		removeAt(n.children[:*n.length], position)
	}
	*n.length--
}

// refreshEntry updates the entry of an inner node after its child changed.
func (t *rangeTree) refreshEntry(n *node, position, height int) {
	entry := t.summarize(n.children[position], height-1)
	if entry.farthest == n.farthest[position] {
		n.firsts[position] = entry.first
		return
	}
	n.removeEntry(position)
	t.insertEntry(n, position, entry)
}

// findPosition returns the last entry whose first record is not ordered after span, or -1. Ranges
// with equal start keys are ordered by their encoding.
func (t *rangeTree) findPosition(n *node, span encodedSpan) int {
	start, _ := span.getStart()
	return t.searchRecords(n.firsts[:*n.length], func(record address) bool {
		other := t.records.getSpan(record)
		otherStart, _ := other.getStart()
		if order := bytes.Compare(otherStart, start); order != 0 {
			return order > 0
		}
		return bytes.Compare(other.trim(), span) > 0
	}) - 1
}

// find returns the record of span, or 0.
func (t *rangeTree) find(span encodedSpan) address {
	block := t.root
	for height := t.height; ; height-- {
		n := t.getNode(block, height)
		position := t.findPosition(&n, span)
		switch {
		case position >= 0 && t.records.hasSpan(n.firsts[position], span):
			return n.firsts[position]
		case position < 0 || height == 0:
			return 0
		}
		block = n.children[position]
	}
}

func (t *rangeTree) insert(record address, span encodedSpan) {
	sibling := t.insertBelow(t.root, t.height, record, span)
	if sibling == 0 {
		return
	}
	block := t.newNode(t.height + 1)
	root := t.getNode(block, t.height+1)
	t.insertEntry(&root, 0, t.summarize(t.root, t.height))
	t.insertEntry(&root, 1, t.summarize(sibling, t.height))
	t.root, t.height = block, t.height+1
}

// insertBelow adds record to the subtree at block. If block splits, it returns the upper half.
func (t *rangeTree) insertBelow(block address, height int, record address, span encodedSpan) address {
	n := t.getNode(block, height)
	position := t.findPosition(&n, span)
	if height == 0 {
		t.insertEntry(&n, position+1, nodeEntry{first: record, farthest: record})
	} else {
		position = max(position, 0)
		sibling := t.insertBelow(n.children[position], height-1, record, span)
		t.refreshEntry(&n, position, height)
		if sibling != 0 {
			t.insertEntry(&n, position+1, t.summarize(sibling, height-1))
		}
	}
	if *n.length < nodeCapacity {
		return 0
	}
	sibling := t.newNode(height)
	upper := t.getNode(sibling, height)
	t.moveEntries(&n, nodeCapacity/2, &upper)
	return sibling
}

// moveEntries appends the entries of source from position on to target.
func (t *rangeTree) moveEntries(source *node, position int, target *node) {
	for index := position; index < int(*source.length); index++ {
		t.insertEntry(target, int(*target.length), source.getEntry(index))
	}
	isMoved := func(other byte) bool { return int(other) >= position }
	*source.length = uint32(len(slices.DeleteFunc(source.endOrder[:*source.length], isMoved)))
}

func (t *rangeTree) remove(record address, span encodedSpan) {
	t.removeBelow(t.root, t.height, record, span)
	for t.height > 0 {
		root := t.getNode(t.root, t.height)
		if *root.length > 1 {
			return
		}
		child := root.children[0]
		t.blocks.free(t.root, countNodeWords(t.height))
		t.root, t.height = child, t.height-1
	}
}

func (t *rangeTree) removeBelow(block address, height int, record address, span encodedSpan) {
	n := t.getNode(block, height)
	position := t.findPosition(&n, span)
	if height == 0 {
		if n.firsts[position] != record {
			panic(fmt.Sprintf("interval index: range record %d is not in its leaf", record))
		}
		n.removeEntry(position)
		return
	}
	t.removeBelow(n.children[position], height-1, record, span)
	if *t.getNode(n.children[position], height-1).length == 0 {
		t.removeChild(&n, position, height)
		return
	}
	t.refreshEntry(&n, position, height)
	if *n.length == 1 {
		return
	}
	position = max(position-1, 0)
	lower, upper := t.getNode(n.children[position], height-1), t.getNode(n.children[position+1], height-1)
	if *lower.length+*upper.length <= maxMergedLength {
		t.moveEntries(&upper, 0, &lower)
		t.removeChild(&n, position+1, height)
		t.refreshEntry(&n, position, height)
	}
}

func (t *rangeTree) removeChild(n *node, position, height int) {
	t.blocks.free(n.children[position], countNodeWords(height-1))
	n.removeEntry(position)
}

// appendContaining appends to matches the record of every range below block that contains key.
// hasStarted says that all those ranges start at or before key, as in any subtree left of key's path.
func (t *rangeTree) appendContaining(matches []address, block address, height int, key []byte, hasStarted bool) []address {
	n := t.getNode(block, height)
	startedCount := int(*n.length)
	if !hasStarted {
		startedCount = t.searchRecords(n.firsts[:*n.length], func(record address) bool {
			start, _ := t.records.getSpan(record).getStart()
			return bytes.Compare(start, key) > 0
		})
	}
	for _, position := range n.endOrder[:*n.length] {
		switch {
		case int(position) >= startedCount:
		case compareSplitKeys(splitKey{tail: key}, t.getEnd(n.farthest[position])) >= 0:
			return matches
		case height == 0:
			matches = append(matches, n.firsts[position])
		default:
			matches = t.appendContaining(matches, n.children[position], height-1, key, hasStarted || int(position) < startedCount-1)
		}
	}
	return matches
}
