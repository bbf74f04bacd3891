package txn

import (
	"bytes"

	"github.com/readset/readset/internal/kv"
)

// Lock is the claim of one transaction, or of a reservation, on a region's keys.
type Lock struct {
	Footprint
	Priority kv.Priority
	Mode     Mode
	// LowerBound is below the commit timestamp of a Held lock's transaction.
	LowerBound kv.Timestamp
}

// Mode is the strength of a Lock.
type Mode uint8

const (
	// Queued is a transaction that waits, or a reservation. It excludes only younger transactions,
	// so that a stream of them cannot starve it.
	Queued Mode = iota
	// Held excludes every conflicting transaction.
	Held
)

// Decision is what a requester does about another Lock. Higher values take precedence.
type Decision uint8

// The decisions of wait-die. Only older transactions wait, so no cycle can form across regions.
const (
	Proceed Decision = iota
	Wait
	Die
)

// Decide applies wait-die to the requester l and another lock of the region. An equal priority is an
// earlier attempt of the same request, which is about to end.
func (l *Lock) Decide(other *Lock) Decision {
	isYounger := other.Priority.IsOlder(l.Priority)
	switch {
	case !isYounger && other.Mode == Queued, !l.ConflictsWith(&other.Footprint):
		return Proceed
	case isYounger:
		return Die
	default:
		return Wait
	}
}

// Blocks reports whether the lock's writes might still commit at or below timestamp.
func (l *Lock) Blocks(timestamp kv.Timestamp) bool {
	return l.Mode == Held && len(l.Writes) > 0 && l.LowerBound < timestamp
}

// ClipRead shortens a scan to end just before the first key that the lock writes. It returns false
// if nothing is left.
func (l *Lock) ClipRead(read *kv.ReadRange) bool {
	locked := l.Writes.FindOverlap(read.Span)
	switch {
	case len(locked) == 0:
		return true
	case read.Span.IsPoint():
		return false
	case read.Reverse:
		read.Span.Start = kv.GetSuccessor(locked[len(locked)-1].Start)
	default:
		read.Span.End = locked[0].Start
	}
	return bytes.Compare(read.Span.Start, read.Span.End) < 0
}
