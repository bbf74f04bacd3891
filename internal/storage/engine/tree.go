package engine

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
)

// tree is the copy-on-write map under Memory. Its pairs are immutable.
type tree = btree.BTreeG[kv.Pair]

func newTree() *tree {
	isLess := func(a, b kv.Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 }
	// Small nodes keep the copy after each snapshot cheap.
	return btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 8})
}

type operationKind int

const (
	operationSet operationKind = iota
	operationDelete
	operationDeleteRange // of [pair.Key, pair.Value)
)

type operation struct {
	kind operationKind
	pair kv.Pair
}

func applyOperations(contents *tree, operations []operation) {
	for _, operation := range operations {
		switch operation.kind {
		case operationSet:
			contents.Set(operation.pair)
		case operationDelete:
			contents.Delete(operation.pair)
		case operationDeleteRange:
			iterator := treeIterator{tree: contents, lower: operation.pair.Key, upper: operation.pair.Value}
			for iterator.First() {
				contents.Delete(iterator.pair)
			}
		}
	}
}

type treeSnapshot struct {
	tree *tree
}

func (s treeSnapshot) Get(key []byte) ([]byte, error) {
	if pair, isFound := s.tree.Get(kv.Pair{Key: key}); isFound {
		return copyValue(pair.Value), nil
	}
	return nil, nil
}

func (s treeSnapshot) NewIterator(lower, upper []byte) (Iterator, error) {
	iterator := &treeIterator{tree: s.tree}
	iterator.SetBounds(lower, upper)
	return iterator, nil
}

func (treeSnapshot) Close() error { return nil }

// treeIterator descends from the root at every step. A nil upper means no bound, as in Pebble.
type treeIterator struct {
	tree         *tree
	lower, upper []byte
	pair         kv.Pair
}

func (i *treeIterator) SetBounds(lower, upper []byte) {
	i.lower, i.upper = bytes.Clone(lower), bytes.Clone(upper)
}

// moveTo positions the iterator on the first pair that scan visits from key.
func (i *treeIterator) moveTo(scan func(kv.Pair, func(kv.Pair) bool), key []byte, isKeyExcluded bool) bool {
	isFound := false
	scan(kv.Pair{Key: key}, func(pair kv.Pair) bool {
		i.pair, isFound = pair, !isKeyExcluded || !bytes.Equal(pair.Key, key)
		return !isFound
	})
	return isFound && bytes.Compare(i.pair.Key, i.lower) >= 0 && i.isBelowUpper(i.pair.Key)
}

func (i *treeIterator) isBelowUpper(key []byte) bool {
	return i.upper == nil || bytes.Compare(key, i.upper) < 0
}

func (i *treeIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.moveTo(i.tree.Ascend, key, false)
}

func (i *treeIterator) SeekPrefixGE(key []byte) bool { return i.SeekGE(key) }

func (i *treeIterator) SeekLT(key []byte) bool {
	if !i.isBelowUpper(key) {
		key = i.upper
	}
	return i.moveTo(i.tree.Descend, key, true)
}

func (i *treeIterator) First() bool   { return i.SeekGE(i.lower) }
func (i *treeIterator) Next() bool    { return i.moveTo(i.tree.Ascend, i.pair.Key, true) }
func (i *treeIterator) Prev() bool    { return i.SeekLT(i.pair.Key) }
func (i *treeIterator) Key() []byte   { return i.pair.Key }
func (i *treeIterator) Value() []byte { return i.pair.Value }
func (*treeIterator) Close() error    { return nil }
