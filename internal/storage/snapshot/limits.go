// Package snapshot transfers the state of a region to a replica that its log cannot catch up.
//
// A small region is read as of one log index, and installed in one step. A large region gets a resumable snapshot: the recipient
// stores its state as of one index, replaces its own rows piece by piece, and installs that state last. Any leader may send the
// remaining pieces, from its current rows, since applying the log from that index again changes none of them in the end.
// internal/testing/model/snapshot checks the rules that this needs.
package snapshot

import (
	"sync"
	"time"
)

const (
	// maxTransferCount bounds the snapshots that a node sends, and those that it receives, at once.
	maxTransferCount = 8
	// Timeout abandons a transfer that has made no progress.
	Timeout = 10 * time.Second
)

// Limits are shared by the transfers of a node. They are safe for concurrent use.
type Limits struct {
	ChunkBytes, BytesPerSecond int
	PieceBytes                 int // of a resumable snapshot

	mutex                        sync.Mutex
	outgoingCount, incomingCount int
	idleTime                     time.Duration // when the bytes read so far have used up the rate
}

// addTransfers reports false if count would exceed its limit.
func (l *Limits) addTransfers(count *int, delta int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if *count+delta > maxTransferCount {
		return false
	}
	*count += delta
	return true
}

// reserveBytes returns when a transfer that has read byteCount may read again. Transfers thus share the rate.
func (l *Limits) reserveBytes(byteCount int, now time.Duration) time.Duration {
	const burst = 50 * time.Millisecond // covers the granularity of the transfers' timers
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTime = max(l.idleTime, now-burst) + time.Duration(byteCount)*time.Second/time.Duration(l.BytesPerSecond)
	return l.idleTime
}
