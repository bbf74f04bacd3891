package cache

import (
	"bytes"
	"errors"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// An insert would wait for storage only to learn that its key is absent. Instead the run assumes so, and the commit checks
// that. A wrong assumption voids the run. Until then, the run's own write hides the key, and only a scan could see the index
// entries of the row that it replaced; so a scan checks first.

// ErrWrongAssumption means that the run must be repeated, after RestartWithoutAssumptions.
var ErrWrongAssumption = errors.New("a key that the run assumed to be absent exists")

// GetBeforeWrite implements function.Snapshot.
func (s *Snapshot) GetBeforeWrite(key []byte) ([]byte, error) {
	readSetLength, assumedCount := len(s.GetReadSet()), len(s.assumedKeys)
	s.isAssuming = s.options.CanAssumeAbsence
	value, err := s.Get(key)
	s.discardAbsence(key)
	if s.isAssuming = false; len(s.assumedKeys) > assumedCount {
		s.readSet = s.readSet[:readSetLength] // only a check by reading records the key
	}
	return value, err
}

// assumeAbsent reports whether the run continues as if the uncached key were absent.
func (s *Snapshot) assumeAbsent(key []byte) bool {
	if !s.isAssuming || s.findExtendedIndex(key) != nil { // a commit takes a value in doubt as absent
		return false
	}
	s.assumedKeys = append(s.assumedKeys, bytes.Clone(key))
	return true
}

// TakeAssumptions returns the sorted keys that the run assumed to be absent and that are among writes, which are sorted. The
// caller has to check those.
func (s *Snapshot) TakeAssumptions(writes []kv.Pair) (taken [][]byte) {
	slices.SortFunc(s.assumedKeys, bytes.Compare)
	s.assumedKeys = slices.DeleteFunc(slices.CompactFunc(s.assumedKeys, bytes.Equal), func(key []byte) bool {
		_, isWritten := slices.BinarySearchFunc(writes, key, func(write kv.Pair, key []byte) int { return bytes.Compare(write.Key, key) })
		if isWritten {
			taken = append(taken, key)
		}
		return isWritten
	})
	return taken
}

// CheckAssumptions reads the keys that the run assumed to be absent, and returns Err.
func (s *Snapshot) CheckAssumptions() error {
	if keys := s.assumedKeys; len(keys) > 0 && s.err == nil {
		s.assumedKeys = nil
		for _, key := range keys {
			s.recordSpan(kv.Span{Start: key})
		}
		for batch := range slices.Chunk(keys, maxBatchKeyCount) {
			s.loadKeys(slices.Clone(batch), false)
			for _, key := range batch {
				s.discardAbsence(key)
			}
			// This replaces an error of loadKeys, since a correct run might not have read the key that caused it.
			if slices.ContainsFunc(batch, func(key []byte) bool { return s.fetched[string(key)] != nil }) {
				s.err = ErrWrongAssumption
			}
			if s.err != nil {
				break
			}
		}
	}
	return s.err
}

// RestartWithoutAssumptions begins the run again with its deadline, and keeps what was read from storage.
func (s *Snapshot) RestartWithoutAssumptions() {
	previous := s.runState
	previous.options.CanAssumeAbsence = false
	s.Begin(previous.options)
	s.deadline, s.fetched, s.fetchedBytes = previous.deadline, previous.fetched, previous.fetchedBytes
}
