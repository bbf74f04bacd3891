package cache

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	maxItemCount   = 32
	maxPrefixBytes = 56
)

// node is a node of a B+tree of segments, ordered by their start. Keys share long prefixes, so a
// general tree follows a pointer for each comparison. A node instead holds the prefix that all its
// keys share, and the next 8 bytes of each, and is searched with one wait for memory.
//
// Readers take no lock. A node is immutable, except that a child may be replaced by a node with the same first segment. A node is
// removed when it is empty, and never merged. A nil node is an empty tree.
type node struct {
	children            *[maxItemCount]atomic.Pointer[node] // nil in a leaf
	count, prefixLength int32
	prefix              [maxPrefixBytes]byte
	heads               [maxItemCount]uint64
	firsts              [maxItemCount]*segment // of a leaf, its segments; otherwise the first segment below each child
}

// item is one position of a node.
type item struct {
	first   *segment
	child   *node
	head    uint64
	hasHead bool
}

// countBelow returns the number of items whose key is below key, or equal to it if isInclusive.
func (n *node) countBelow(key []byte, isInclusive bool) int {
	prefix := n.prefix[:n.prefixLength]
	switch bytes.Compare(key[:min(len(key), len(prefix))], prefix) {
	case -1:
		return 0
	case 1:
		return int(n.count)
	}
	head, lowerCount, equalCount := kv.GetKeyHead(key[len(prefix):]), 0, 0
	for _, other := range n.heads[:n.count] {
		if other < head {
			lowerCount++
		}
		if other == head {
			equalCount++
		}
	}
	return lowerCount + sort.Search(equalCount, func(index int) bool {
		order := bytes.Compare(n.firsts[lowerCount+index].span.Start, key)
		return order > 0 || order == 0 && !isInclusive
	})
}

// findLast returns the last segment that starts below key, or at it if isInclusive, or nil.
func (n *node) findLast(key []byte, isInclusive bool) *segment {
	for n != nil {
		memory.Prefetch(&n.heads)
		count := n.countBelow(key, isInclusive)
		if count == 0 {
			break
		}
		if n.children == nil {
			return n.firsts[count-1]
		}
		n = n.children[count-1].Load()
	}
	return nil
}

// findFirst returns the first segment that starts at or above key, or nil.
func (n *node) findFirst(key []byte) (first *segment) {
	for n != nil {
		count := n.countBelow(key, false)
		if count < int(n.count) {
			first = n.firsts[count]
		}
		if count == 0 || n.children == nil {
			break
		}
		n = n.children[count-1].Load()
	}
	return first
}

// replaceItems returns a copy of the node in which replacements stand for the items [start, end), or its two halves, or nothing, as
// the items of its parent.
func (n *node) replaceItems(start, end int, replacements ...item) []item {
	var buffer [maxItemCount + 1]item
	for index := range n.count {
		buffer[index] = item{first: n.firsts[index], head: n.heads[index], hasHead: true}
		if n.children != nil {
			buffer[index].child = n.children[index].Load()
		}
	}
	items, prefix := slices.Replace(buffer[:n.count], start, end, replacements...), n.prefix[:n.prefixLength]
	switch half := len(items) / 2; {
	case len(items) == 0:
		return nil
	case len(items) <= maxItemCount:
		return []item{newParentItem(items, prefix)}
	default:
		return []item{newParentItem(items[:half], prefix), newParentItem(items[half:], prefix)}
	}
}

// newParentItem returns a new node as an item of its parent. The heads of items follow headPrefix.
func newParentItem(items []item, headPrefix []byte) item {
	first, last := items[0].first.span.Start, items[len(items)-1].first.span.Start
	length := 0
	for length < min(len(first), len(last), maxPrefixBytes) && first[length] == last[length] {
		length++
	}
	n := &node{count: int32(len(items))}
	n.prefixLength = int32(copy(n.prefix[:], first[:length]))
	if items[0].child != nil {
		n.children = new([maxItemCount]atomic.Pointer[node])
	}
	hasSamePrefix := bytes.Equal(first[:length], headPrefix)
	for index, current := range items {
		if !current.hasHead || !hasSamePrefix {
			current.head = kv.GetKeyHead(current.first.span.Start[length:])
		}
		if n.heads[index], n.firsts[index] = current.head, current.first; n.children != nil {
			n.children[index].Store(current.child)
		}
	}
	return item{first: items[0].first, child: n}
}

// update inserts added at key, or removes the segment at key if added is nil. It returns what
// replaceItems does, unless the node stays in the tree.
func (n *node) update(key []byte, added *segment) (replacements []item, isReplaced bool) {
	count := n.countBelow(key, true)
	index := max(count-1, 0)
	switch {
	case n.children == nil && added != nil:
		return n.replaceItems(count, count, item{first: added}), true
	case n.children == nil:
		return n.replaceItems(index, index+1), true
	}
	replacements, isReplaced = n.children[index].Load().update(key, added)
	switch {
	case !isReplaced:
		return nil, false
	case len(replacements) == 1 && replacements[0].first == n.firsts[index]:
		n.children[index].Store(replacements[0].child)
		return nil, false
	default:
		return n.replaceItems(index, index+1, replacements...), true
	}
}

// updateRoot is update for a tree, and returns its new root.
func updateRoot(root *node, key []byte, added *segment) *node {
	if root == nil {
		root = new(node)
	}
	switch replacements, isReplaced := root.update(key, added); {
	case !isReplaced:
	case len(replacements) == 0:
		return nil
	case len(replacements) == 1:
		root = replacements[0].child
	default:
		root = newParentItem(replacements, nil).child
	}
	if root.count == 1 && root.children != nil {
		return root.children[0].Load()
	}
	return root
}
