package mutation

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// overlay is a snapshot with the writes of a group's earlier members applied.
type overlay struct {
	function.Snapshot
	writes       *btree.BTreeG[kv.Pair]
	memberWrites [][]kv.Pair
	byteCount    int // of the writes, replaced ones included, and the replies
}

func newOverlay(base function.Snapshot) *overlay {
	isLess := func(a, b kv.Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 }
	return &overlay{Snapshot: base, writes: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

func (o *overlay) addWrites(writes []kv.Pair, replyByteCount int) {
	o.byteCount, o.memberWrites = o.byteCount+replyByteCount, append(o.memberWrites, writes)
	for _, write := range writes {
		o.writes.Set(write)
		o.byteCount += len(write.Key) + len(write.Value)
	}
}

// listGroupVersions returns kv.Transaction.GroupVersions for writes, which are all of the overlay.
func (o *overlay) listGroupVersions(writes []kv.Pair) (groupVersions []kv.Pair) {
	versions := make([][]kv.GroupVersion, len(writes))
	for memberIndex, memberWrites := range o.memberWrites {
		for _, write := range memberWrites {
			index, _ := slices.BinarySearchFunc(writes, write.Key, func(other kv.Pair, key []byte) int { return bytes.Compare(other.Key, key) })
			versions[index] = append(versions[index], kv.GroupVersion{Offset: uint64(len(o.memberWrites) - 1 - memberIndex), Value: write.Value})
		}
	}
	for index, write := range writes {
		if versions[index][0].Offset > 0 {
			groupVersions = append(groupVersions, kv.Pair{Key: write.Key, Value: kv.PackGroupVersions(versions[index])})
		}
	}
	return groupVersions
}

// Get implements function.Snapshot.
func (o *overlay) Get(key []byte) ([]byte, error) { return o.getValue(key, o.Snapshot.Get) }

// GetBeforeWrite implements function.Snapshot.
func (o *overlay) GetBeforeWrite(key []byte) ([]byte, error) {
	return o.getValue(key, o.Snapshot.GetBeforeWrite)
}

func (o *overlay) getValue(key []byte, getFromBase func([]byte) ([]byte, error)) ([]byte, error) {
	write, isWritten := o.writes.Get(kv.Pair{Key: key})
	switch {
	case !isWritten:
		return getFromBase(key)
	case len(write.Value) == 0:
		return nil, nil
	}
	return o.GetClock().ReadValue(key, write.Value), nil
}

// Scan implements function.Snapshot.
func (o *overlay) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	var pending []kv.Pair // in scan order
	o.writes.Ascend(kv.Pair{Key: span.Start}, func(write kv.Pair) bool {
		if span.Contains(write.Key) {
			pending = append(pending, kv.Pair{Key: write.Key, Value: o.GetClock().ReadValue(write.Key, write.Value)})
		}
		return span.Contains(write.Key)
	})
	direction := 1
	if reverse {
		direction = -1
		slices.Reverse(pending)
	}
	shouldContinue := true
	visitWrite := func() {
		shouldContinue, pending = len(pending[0].Value) == 0 || visit(pending[0].Key, pending[0].Value), pending[1:]
	}
	err := o.Snapshot.Scan(span, reverse, expectedCount, func(key, value []byte) bool {
		isReplaced := false
		for shouldContinue && len(pending) > 0 && direction*bytes.Compare(pending[0].Key, key) <= 0 {
			isReplaced = bytes.Equal(pending[0].Key, key)
			visitWrite()
		}
		shouldContinue = shouldContinue && (isReplaced || visit(key, value))
		return shouldContinue
	})
	for err == nil && shouldContinue && len(pending) > 0 {
		visitWrite()
	}
	return err
}
