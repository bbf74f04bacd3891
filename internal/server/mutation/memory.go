package mutation

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

// An attempt holds memory of runs from its first write until its outcome. It holds none while it waits for its next run, since the
// transaction that it waits for may need that memory. For the same reason a large attempt does not start a commit that would wait for
// a held key.

// maxUnreservedBytes is the memory of an attempt that only admission bounds, by the number of mutations in progress.
const maxUnreservedBytes = 128 << 10

// retainMemory keeps the memory of attempt reserved beyond the end of snapshot, until releaseMemory. It returns the error
// of checkHeldKeys if the commit would hold that memory while it waits for a key. A group has a short timeout instead.
func (x *transaction) retainMemory(attempt *kv.Transaction, snapshot *cache.Snapshot) (err error) {
	byteCount := kv.EstimateCommitMemory(attempt.GetByteCount(), len(attempt.Writes)+len(attempt.Reads))
	if byteCount <= maxUnreservedBytes || snapshot.Err() != nil { // after an error, attempt is a refusal without writes
		return nil
	}
	if !x.isGroup() && !x.isConfirmation { // a confirmation writes no key
		if err := x.checkHeldKeys(attempt); err != nil {
			return err
		}
	}
	x.releaseReservedMemory, err = snapshot.RetainMemory(byteCount)
	return err
}

// releaseMemory does not block, and may be repeated.
func (x *transaction) releaseMemory() {
	if x.releaseReservedMemory != nil {
		x.releaseReservedMemory()
		x.releaseReservedMemory = nil
	}
}

// dropLargeValues leaves a failed attempt only what the reservation of its keys needs. It makes a copy, since storage may still hold
// the slices of the attempt.
func (x *transaction) dropLargeValues() {
	if x.attempt == nil || x.hasDroppedValues || x.attempt.GetByteCount() <= maxQueuedBytes {
		return
	}
	keysOnly := *x.attempt
	keysOnly.Writes, keysOnly.GroupVersions = make([]kv.Pair, len(x.attempt.Writes)), nil
	for index, write := range x.attempt.Writes {
		keysOnly.Writes[index].Key = write.Key
	}
	x.attempt, x.hasDroppedValues = &keysOnly, true
}
