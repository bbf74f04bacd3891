package table

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/server/value"
)

// generatedID is 7 bytes of wall-clock microseconds and 9 random bytes. Ids sort by creation time,
// as far as the servers' clocks agree, and in creation order within one mutation.
type generatedID [16]byte

// IDSequence generates ids.
type IDSequence struct {
	last generatedID
}

// NewIDSequence returns a sequence that depends only on its arguments.
func NewIDSequence(creationTime time.Time, seed []byte) IDSequence {
	// The hash keeps ids independent of the random numbers that a function draws from its seed.
	random := sha256.Sum256(seed)
	var id generatedID
	binary.BigEndian.PutUint64(id[:], uint64(creationTime.UnixMicro())<<8|uint64(random[8]))
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(random[:])>>1)
	return IDSequence{last: id}
}

// GenerateKey returns the next id, as the value of an _id field.
func (s *IDSequence) GenerateKey() value.Value {
	id := s.generateID()
	return value.NewString(value.IDEncoding.EncodeToString(id[:]))
}

func (s *IDSequence) generateID() generatedID {
	binary.BigEndian.PutUint64(s.last[8:], binary.BigEndian.Uint64(s.last[8:])+1)
	return s.last
}

func (s *Session) getIDSequence() *IDSequence {
	if s.ids == (IDSequence{}) {
		// The snapshot's timestamp advances with each commit, even if the server's clock is behind or stands still.
		microseconds := max(s.call.WallClock.UnixMicro(), int64(s.call.Snapshot.GetClock().Timestamp))
		s.ids = NewIDSequence(time.UnixMicro(microseconds), s.call.Seed[:])
	}
	return &s.ids
}
