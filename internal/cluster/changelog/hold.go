package changelog

import (
	"errors"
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
	// compactionCount is half of the protections that storage takes.
	compactionCount = 128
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
	err := h.Protector.SetSnapshotProtection(h.newProtection(h.ID, position), timeout)
	if err == nil {
		h.position = position
	}
	return err
}

// CompactHolds keeps the holds of readers that have ended, or whose process has, from filling the limited table of protections. Once
// that is half full, it passes each hold with the Margin of h to an id that all readers at its position share. A reader that
// still runs takes its own id again when it advances.
//
// From cluster version clusterversion.SearchTerms on, storage merges protections by itself, and no caller needs this.
//
// A reader may have advanced since protections was listed, so a shared hold expires as late as a hold at now would.
func (h *Hold) CompactHolds(protections []*wire.SnapshotProtection, now kv.Timestamp, timeout time.Duration) error {
	if len(protections) < compactionCount {
		return nil
	}
	isShared := map[kv.Timestamp]bool{}
	for _, protection := range protections {
		position := protection.Timestamp + kv.Timestamp(h.Margin.Microseconds())
		shared := h.newProtection(position, position)
		if protection.Expiry != shared.Expiry || protection.Id == shared.Id || protection.Expiry < now {
			continue
		}
		if !isShared[position] {
			shared.Expiry = h.newProtection(position, max(position, now)).Expiry
			err := h.Protector.SetSnapshotProtection(shared, timeout)
			if errors.Is(err, kv.ErrOverloaded) {
				continue // the table is full, but may have the shared id of another position
			}
			if err != nil {
				return err
			}
			isShared[position] = true
		}
		if err := h.Protector.SetSnapshotProtection(&wire.SnapshotProtection{Id: protection.Id}, timeout); err != nil {
			return err
		}
	}
	return nil
}

// Release ends the hold of a reader that cannot resume.
func (h *Hold) Release(timeout time.Duration) error {
	h.position = 0
	return h.Protector.SetSnapshotProtection(&wire.SnapshotProtection{Id: h.ID}, timeout)
}

func (h *Hold) newProtection(id uint64, position kv.Timestamp) *wire.SnapshotProtection {
	return &wire.SnapshotProtection{Id: id, Timestamp: kv.SubtractDuration(position, h.Margin), Expiry: position + kv.Timestamp((MaxLag + holdInterval).Microseconds())}
}
