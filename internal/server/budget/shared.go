package budget

import (
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/server/function"
)

// Shared is memory that several accounts can hold, such as a query's result. It exists once, so the
// server counts it once: the caller of its first holder pays until the last holder has dropped it.
type Shared struct {
	// ByteCount must not change after the first Retain.
	ByteCount int

	mutex  sync.Mutex
	charge Charge // of the caller and the server, and of no account

	_              [32]byte // each push writes referenceCount, and must not evict ByteCount from other processors
	referenceCount atomic.Int32
}

// Retain adds a reference to shared, or changes nothing and returns the refusal.
func (a *Account) Retain(shared *Shared, purpose Purpose) *function.Error {
	byteCount := int64(shared.ByteCount)
	a.usedBytes[ForSubscription].Add(byteCount)
	if shared.referenceCount.Add(1) == 1 {
		shared.mutex.Lock()
		if shared.charge.payer == nil { // the last Drop may not have refunded it yet
			shared.charge = Charge{payer: a.caller.Load(), byteCount: byteCount}
			shared.charge.payer.addBytes(byteCount)
		}
		shared.mutex.Unlock()
	} else if a.sumUsedBytes() <= a.limitBytes {
		return nil
	}
	failure := a.checkRoom(a.caller.Load(), 0, byteCount, purpose, ForSubscription)
	if failure != nil {
		a.Drop(shared)
	}
	return failure
}

// Drop removes a reference that Retain has added.
func (a *Account) Drop(shared *Shared) {
	a.usedBytes[ForSubscription].Add(-int64(shared.ByteCount))
	if shared.referenceCount.Add(-1) == 0 {
		shared.mutex.Lock()
		if charge := shared.charge; charge.payer != nil && shared.referenceCount.Load() == 0 {
			shared.charge = Charge{}
			charge.payer.addBytes(-charge.byteCount)
		}
		shared.mutex.Unlock()
	}
}

// SetExtraBytes charges byteCount beyond ByteCount, for what has been derived from the memory and is kept
// with it. Only a holder may call it.
func (s *Shared) SetExtraBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if addedBytes := int64(s.ByteCount+byteCount) - s.charge.byteCount; s.charge.payer != nil {
		s.charge.byteCount += addedBytes
		s.charge.payer.addBytes(addedBytes)
	}
}
