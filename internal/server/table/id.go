package table

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
)

// generatedID is 7 bytes of wall-clock microseconds and 9 random bytes. Ids sort by creation time,
// as far as the servers' clocks agree, and in creation order within one mutation.
type generatedID [16]byte

// idEncoding preserves order, and omits the letters that resemble digits.
var idEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)

func (id generatedID) String() string { return idEncoding.EncodeToString(id[:]) }

func (s *Session) generateID() generatedID {
	id := &s.lastID
	if *id == (generatedID{}) {
		// The hash keeps ids independent of the random numbers that the function draws from Seed.
		random := sha256.Sum256(s.call.Seed[:])
		binary.BigEndian.PutUint64(id[:], uint64(s.call.WallClock.UnixMicro())<<8|uint64(random[8]))
		binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(random[:])>>1)
	}
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])+1)
	return *id
}
