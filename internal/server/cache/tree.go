package cache

import (
	"bytes"
	"slices"
	"sort"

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
// A node is removed when it is empty, and never merged. A nil node is an empty tree.
type node struct {
	count, prefixLength int32
	prefix              [maxPrefixBytes]byte
	heads               [maxItemCount]uint64
	items               [maxItemCount]item
}

// item has a segment in a leaf, and a child elsewhere. key is the lowest start below it.
type item struct {
	key     []byte
	segment *segment
	child   *node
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
		order := bytes.Compare(n.items[lowerCount+index].key, key)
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
		found := &n.items[count-1]
		if found.segment != nil {
			return found.segment
		}
		n = found.child
	}
	return nil
}

// findFirstStart returns the lowest start of a segment that is at or above key, or nil.
func (n *node) findFirstStart(key []byte) (start []byte) {
	for n != nil {
		count := n.countBelow(key, false)
		if count < int(n.count) {
			start = n.items[count].key
		}
		if count == 0 {
			break
		}
		n = n.items[count-1].child
	}
	return start
}

// replaceItems replaces the items [start, end) and returns the node, its two halves, or nothing, as
// the items of its parent.
func (n *node) replaceItems(start, end int, replacements ...item) []item {
	var buffer [maxItemCount + 1]item
	items := slices.Replace(append(buffer[:0], n.items[:n.count]...), start, end, replacements...)
	switch half := len(items) / 2; {
	case len(items) == 0:
		return nil
	case len(items) <= maxItemCount:
		return []item{n.setItems(items)}
	default:
		return []item{n.setItems(items[:half]), new(node).setItems(items[half:])}
	}
}

// setItems returns the node as an item of its parent.
func (n *node) setItems(items []item) item {
	first, last := items[0].key, items[len(items)-1].key
	length := 0
	for length < min(len(first), len(last), maxPrefixBytes) && first[length] == last[length] {
		length++
	}
	n.count, n.prefixLength = int32(copy(n.items[:], items)), int32(copy(n.prefix[:], first[:length]))
	clear(n.items[n.count:])
	for index := range items {
		n.heads[index] = kv.GetKeyHead(items[index].key[length:])
	}
	return item{key: first, child: n}
}

// update inserts added at key, or removes the segment at key if added is nil. It returns what
// replaceItems does, and whether that differs from the item that the parent has.
func (n *node) update(key []byte, added *segment) (replacements []item, isChanged bool) {
	count, first := n.countBelow(key, true), n.items[0].key
	switch index := max(count-1, 0); {
	case n.items[0].child != nil:
		if replacements, isChanged = n.items[index].child.update(key, added); !isChanged {
			return nil, false
		}
		replacements = n.replaceItems(index, index+1, replacements...)
	case added != nil:
		replacements = n.replaceItems(count, count, item{key: key, segment: added})
	default:
		replacements = n.replaceItems(index, index+1)
	}
	return replacements, len(replacements) != 1 || !bytes.Equal(replacements[0].key, first)
}

// updateRoot is update for a tree, and returns its new root.
func updateRoot(root *node, key []byte, added *segment) *node {
	if root == nil {
		root = new(node)
	}
	switch replacements, isChanged := root.update(key, added); {
	case isChanged && len(replacements) == 0:
		return nil
	case len(replacements) == 2:
		return new(node).setItems(replacements).child
	case root.count == 1 && root.items[0].child != nil:
		return root.items[0].child
	default:
		return root
	}
}
