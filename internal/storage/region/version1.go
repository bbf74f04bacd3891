package region

import (
	"bytes"
	"time"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// maxLegacyClockSkew is how far ahead of a server's clock version 1 accepted the time of a request, with a margin for
// that clock.
const maxLegacyClockSkew = 25 * time.Hour

// Version 1 stored a request's record at the start key of whichever region its client named. Such records stay where
// they are until they expire, and AppliedState.MaxLegacyRequestMillis tells servers which requests to look for
// there. That of the system region bounds those of all others.

// loadLegacyTransaction converts a prepare or an outcome, which the next checkpoint stores in the current format.
func (s *State) loadLegacyTransaction(key, value []byte) {
	s.obsoleteKeys = append(s.obsoleteKeys, bytes.Clone(key))
	if keys.GetStateKind(key) == keys.LegacyPrepare {
		prepared := &format.LegacyPreparedTransaction{}
		disk.Decode(key, value, prepared)
		s.addPart(&Part{Prepare: prepared.Upgrade()})
		return
	}
	outcome := &format.LegacyOutcome{}
	disk.Decode(key, value, outcome)
	s.outcomes.add(outcome.Id.ToKV(), outcome.CommitTimestamp, outcome.Participants)
}

func (s *State) upgradeLegacyState() {
	s.Applied.FormatVersion = format.Version
	if s.System == nil { // stores of version 1 exist with and without MaxRequestMillis
		maxMillis, err := FindMaxRequestMillis(s.disk.Flush(), s.Region.GetSpan(), keys.RequestMillisLimit)
		disk.Check(err)
		s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, maxMillis)
	}
	s.ObserveLegacyEntry()
	for _, prepared := range s.Prepares {
		s.ObserveLegacyPrepare(prepared.Parts[0].Prepare)
	}
}

// ObserveLegacyEntry follows the application of an entry of version 1.
func (s *State) ObserveLegacyEntry() {
	millis := s.Applied.MaxRequestMillis
	if s.System != nil {
		millis = s.System.Ceiling/1000 + uint64(maxLegacyClockSkew.Milliseconds())
	}
	s.Applied.MaxLegacyRequestMillis = max(s.Applied.MaxLegacyRequestMillis, millis)
}

// ObserveLegacyPrepare accounts for a prepare of version 1, which may be nil, and which a later entry may commit.
func (s *State) ObserveLegacyPrepare(prepare *format.Prepare) {
	for _, record := range prepare.GetRecords() {
		s.Applied.MaxLegacyRequestMillis = max(s.Applied.MaxLegacyRequestMillis, record.TimeMillis)
	}
}
