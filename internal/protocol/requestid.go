package protocol

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// NewRequestID returns a UUIDv7 with the current time. uuid.NewV7 alone never goes below the highest
// time that it has seen, even that of a clock that was wrong.
func NewRequestID() string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli())<<16))
	return id.String()
}
