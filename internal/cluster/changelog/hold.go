package changelog

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// MaxLag is how long after a reader's position storage keeps the versions above that position. It bounds what a stalled or
	// absent reader costs.
	MaxLag = time.Hour
	// holdInterval is how far a position advances before its hold follows.
	holdInterval = time.Minute
)

// Protector is the part of a storage client that a Hold needs.
type Protector interface {
	SetSnapshotProtection(protection *wire.SnapshotProtection, timeout time.Duration) error
}

// Hold keeps storage from collecting what a reader has yet to read. It outlasts the reader's process.
type Hold struct {
	Protector Protector
	// ID is random, or else stable for a reader that returns.
	ID uint64
	// Margin is how far the hold is below the position, for a reader that may resume from an earlier one.
	Margin   time.Duration
	position kv.Timestamp // a multiple of holdInterval, or 0
}

// Advance records that the reader has all commits up to position.
func (h *Hold) Advance(position kv.Timestamp, timeout time.Duration) error {
	position -= position % kv.Timestamp(holdInterval.Microseconds())
	if position == h.position {
		return nil
	}
	expiry := position + kv.Timestamp((MaxLag + holdInterval).Microseconds())
	err := h.Protector.SetSnapshotProtection(&wire.SnapshotProtection{Id: h.ID, Timestamp: kv.SubtractDuration(position, h.Margin), Expiry: expiry}, timeout)
	if err == nil {
		h.position = position
	}
	return err
}

// Release ends the hold of a reader that cannot resume.
func (h *Hold) Release(timeout time.Duration) error {
	h.position = 0
	return h.Protector.SetSnapshotProtection(&wire.SnapshotProtection{Id: h.ID}, timeout)
}
