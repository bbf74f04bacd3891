package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/google/uuid"
)

// NewRequestID returns a UUIDv7 with the current time. uuid.NewV7 alone never goes below the highest
// time that it has seen, even that of a clock that was wrong.
func NewRequestID() string { return NewDatedRequestID(time.Now()) }

// NewDatedRequestID returns a UUIDv7 with the time created.
func NewDatedRequestID(created time.Time) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(created.UnixMilli())<<16))
	return id.String()
}

// ParseRequestID splits a request id into its UUIDv7 and its home, which is nil for a plain UUID.
func ParseRequestID(text string) (id uuid.UUID, home []byte, err error) {
	idText, homeText, hasHome := strings.Cut(text, ".")
	id, err = uuid.Parse(idText)
	if err != nil || id.Version() != 7 {
		return uuid.Nil, nil, fmt.Errorf("requestId must be a UUIDv7, got %.64q", text)
	}
	if !hasHome {
		return id, nil, nil
	}
	home, err = hex.DecodeString(homeText)
	if err != nil || len(home) == 0 || len(home) > MaxHomeBytes {
		return uuid.Nil, nil, fmt.Errorf("the home after the dot in requestId must be 1 to %d bytes in hexadecimal, got %.64q", MaxHomeBytes, homeText)
	}
	return id, home, nil
}
