package interval

import (
	"bytes"
	"math"
	"unsafe"
)

const (
	nodeCapacity      = 64
	inlinePrefixBytes = 36
	// groupLength is the number of heads in a cache line.
	groupLength = 8

	leafWords  = int(unsafe.Sizeof(leafNode{}) / wordBytes)
	entryWords = int(unsafe.Sizeof(leafEntry{}) / wordBytes)
	innerWords = int(unsafe.Sizeof(innerNode{}) / wordBytes)
	// The first pivotWords of an inner node lead to a group of its subtrees, and the first
	// searchWords to all those that contain a key, unless heads are equal.
	pivotWords  = int(unsafe.Offsetof(innerNode{}.startHeads) / wordBytes)
	searchWords = int(unsafe.Offsetof(innerNode{}.bounds) / wordBytes)
	tagWords    = int(unsafe.Offsetof(leafNode{}.entries) / wordBytes)
)

// nodeHeader starts every node of a rangeTree.
//
// A node represents each key by its head: the bytes that follow the node's prefix, without its infix,
// as an integer. Keys that sort before or after all keys with the prefix have the least or the
// greatest head. So unequal heads order their keys, and only equal heads require reading a record.
// That holds for any prefix and infix; badly chosen ones only make more heads equal.
type nodeHeader struct {
	leafBounds   subtreeBounds // of a leaf, as its parent has them
	infix        infix
	length       uint32
	prefixLength uint32
	prefixBlock  address // holds a prefix that does not fit inlinePrefix
	inlinePrefix [inlinePrefixBytes]byte
}

// leafNode holds ranges in no particular order, so adding or removing one compares no keys and moves
// no other entry. An unused position has freeTag and the zero entry.
type leafNode struct {
	nodeHeader
	tags    [nodeCapacity]byte // see getRangeTag
	entries [nodeCapacity]leafEntry
}

const freeTag = 0

func getRangeTag(hash uint64) byte { return max(getTag(hash), freeTag+1) }

// leafEntry has the upper halves of the heads of a range's bounds. It also holds the readers, so a
// search reads the record only if a head equals that of the key.
type leafEntry struct {
	startHead, endHead uint32
	record             address
	readers            readerSet
}

// entryLink is the address of a leaf plus the position of one of its entries. The record of a range
// has the link to its entry, so a removal does not descend the tree.
type entryLink = uint32

// innerNode holds subtrees in the order of their ranges.
type innerNode struct {
	nodeHeader
	pivots     [nodeCapacity / groupLength]uint64 // the last of each group of startHeads
	startHeads [nodeCapacity]uint64               // of the start of first; the greatest head beyond length
	children   [nodeCapacity]address
	endOrder   [nodeCapacity]byte   // positions, by descending end key of farthest
	endHeads   [nodeCapacity]uint64 // of the end of farthest
	bounds     [nodeCapacity]subtreeBounds
}

// subtreeBounds has the first record of a subtree, and the one with the greatest end key.
type subtreeBounds struct{ first, farthest address }

// subtree is one entry of an innerNode.
type subtree struct {
	root address
	subtreeBounds
}

// nodeStore holds the nodes of a rangeTree.
type nodeStore struct{ *arena }

func (s nodeStore) getHeader(node address) *nodeHeader {
	return (*nodeHeader)(unsafe.Pointer(s.getWord(node)))
}

func (s nodeStore) getLeaf(node address) *leafNode {
	return (*leafNode)(unsafe.Pointer(s.getHeader(node)))
}

// splitLink relies on leafWords being a size class: the leaves of a page start at its multiples.
func splitLink(link entryLink) (leaf address, position int) {
	offset := link % pageWords % uint32(leafWords)
	return link - offset, int(offset)
}

func (s nodeStore) getInner(node address) *innerNode {
	return (*innerNode)(unsafe.Pointer(s.getHeader(node)))
}

func countNodeWords(height int) int {
	if height == 0 {
		return leafWords
	}
	return innerWords
}

func (s nodeStore) newNode(height int) address {
	node := s.allocate(countNodeWords(height))
	clear(s.getWords(node)[:countNodeWords(height)])
	return node
}

func (s nodeStore) freeNode(node address, height int) {
	s.setPrefix(s.getHeader(node), nil)
	s.free(node, countNodeWords(height))
}

func (s nodeStore) getPrefix(n *nodeHeader) []byte {
	if n.prefixLength <= inlinePrefixBytes {
		return n.inlinePrefix[:n.prefixLength]
	}
	return asBytes(s.getWords(n.prefixBlock))[:n.prefixLength]
}

// setPrefix invalidates the heads of n.
func (s nodeStore) setPrefix(n *nodeHeader, prefix []byte) {
	if n.prefixLength > inlinePrefixBytes {
		s.free(n.prefixBlock, countWords(int(n.prefixLength)))
	}
	if n.prefixLength = uint32(len(prefix)); n.prefixLength > inlinePrefixBytes {
		n.prefixBlock = s.allocate(countWords(len(prefix)))
	}
	copy(s.getPrefix(n), prefix)
}

func (s nodeStore) getHead(n *nodeHeader, key []byte) uint64 {
	prefix := s.getPrefix(n)
	if !bytes.HasPrefix(key, prefix) {
		return math.MaxUint64 * uint64(toInteger(bytes.Compare(key, prefix) > 0))
	}
	return n.infix.getHead(key, len(prefix))
}

func (s nodeStore) getLeafHead(n *leafNode, key []byte) uint32 {
	return uint32(s.getHead(&n.nodeHeader, key) >> 32)
}

// findGroup returns the position of the first group of startHeads that is not all below head.
func (n *innerNode) findGroup(head uint64) int {
	return groupLength * min(countBelow(&n.pivots, head), len(n.pivots)-1)
}

// rankHead counts the startHeads that are below head and those that equal it. group is from findGroup.
func (n *innerNode) rankHead(head uint64, group int) (belowCount, equalCount int) {
	belowCount = group + countBelow((*[groupLength]uint64)(n.startHeads[group:]), head)
	for belowCount+equalCount < int(n.length) && n.startHeads[belowCount+equalCount] == head {
		equalCount++
	}
	return belowCount, equalCount
}

// countBelow has no branch to mispredict.
func countBelow(heads *[groupLength]uint64, head uint64) int {
	return toInteger(heads[0] < head) + toInteger(heads[1] < head) + toInteger(heads[2] < head) + toInteger(heads[3] < head) +
		toInteger(heads[4] < head) + toInteger(heads[5] < head) + toInteger(heads[6] < head) + toInteger(heads[7] < head)
}

// updatePivots pads startHeads, and derives pivots from it.
func (n *innerNode) updatePivots() {
	for position := n.length; position < nodeCapacity; position++ {
		n.startHeads[position] = math.MaxUint64
	}
	for group := range n.pivots {
		n.pivots[group] = n.startHeads[(group+1)*groupLength-1]
	}
}

func toInteger(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (n *innerNode) getSubtree(position int) subtree {
	return subtree{n.children[position], n.bounds[position]}
}

// insertSubtree gives child the index position among the subtrees, and the index rank in endOrder.
func (n *innerNode) insertSubtree(position, rank int, child subtree, startHead, endHead uint64) {
	for index, other := range n.endOrder[:n.length] {
		n.endOrder[index] += byte(toInteger(int(other) >= position))
	}
	n.length++
	insertAt(n.endOrder[:n.length], rank, byte(position))
	insertAt(n.children[:n.length], position, child.root)
	insertAt(n.bounds[:n.length], position, child.subtreeBounds)
	insertAt(n.startHeads[:n.length], position, startHead)
	insertAt(n.endHeads[:n.length], position, endHead)
	n.updatePivots()
}

func (n *innerNode) removeSubtree(position int) {
	removeAt(n.endOrder[:n.length], bytes.IndexByte(n.endOrder[:n.length], byte(position)))
	removeAt(n.children[:n.length], position)
	removeAt(n.bounds[:n.length], position)
	removeAt(n.startHeads[:n.length], position)
	removeAt(n.endHeads[:n.length], position)
	n.length--
	for index, other := range n.endOrder[:n.length] {
		n.endOrder[index] -= byte(toInteger(int(other) > position))
	}
	n.updatePivots()
}

func (n *leafNode) removeEntry(position int) {
	n.length--
	n.tags[position], n.entries[position] = freeTag, leafEntry{}
}

// usedEntries iterates over the positions that hold a range, with their entries.
func (n *leafNode) usedEntries(yield func(int, leafEntry) bool) {
	for position := range n.entries {
		if entry := n.entries[position]; entry.record != 0 && !yield(position, entry) {
			return
		}
	}
}

// findEntries returns one bit for each position, used or not, that has startHead <= head <= endHead.
// The entries are in no order, so a branch on them would often be mispredicted.
func (n *leafNode) findEntries(head uint32) (positions uint64) {
	test := func(entry *leafEntry) int { return toInteger(head-entry.startHead <= entry.endHead-entry.startHead) }
	for first := nodeCapacity - 4; first >= 0; first -= 4 {
		group := (*[4]leafEntry)(n.entries[first : first+4])
		positions = positions<<4 | uint64(test(&group[0])+2*test(&group[1])+4*(test(&group[2])+2*test(&group[3])))
	}
	return positions
}

// findTag returns the first position from start on that has tag, or -1.
func (n *leafNode) findTag(tag byte, start int) int {
	distance := bytes.IndexByte(n.tags[start:], tag)
	if distance < 0 {
		return -1
	}
	return start + distance
}
