package history

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// Record is a key that gets at most one committed value, and is read with kv.ReadRange.IsImmutable.
type Record struct {
	Key []byte
	// Value is what a leader has returned at Stamp, or nil if no write has committed.
	Value []byte
	Stamp kv.Stamp
	// DeletionTime is when a delete began, or 0.
	DeletionTime time.Duration
	Reads        []RecordRead
}

// RecordRead is a successful read of a Record. Its Value is nil if the key was reported as absent.
type RecordRead struct {
	Time  time.Duration
	Stamp kv.Stamp
	Value []byte
}

// checkRecords checks that a read returns only the committed value, and reports no record as absent that exists at its stamp.
func (h *History) checkRecords() error {
	for _, record := range h.Records {
		for _, read := range record.Reads {
			mayBeAbsent := read.Stamp.Timestamp < record.Stamp.Timestamp || record.DeletionTime != 0 && record.DeletionTime < read.Time
			if !bytes.Equal(read.Value, record.Value) && (read.Value != nil || !mayBeAbsent) {
				return newViolation("P1 (immutable reads)", read.Time, "read of %q at %d returned %q, expected %q", record.Key, read.Stamp.Timestamp, read.Value, record.Value)
			}
		}
	}
	return nil
}
