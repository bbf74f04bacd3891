package protocol

import (
	"bytes"
	"fmt"
	"io"

	"github.com/klauspost/compress/flate"
)

// "Large messages" in docs/protocol.md specifies these.
const (
	// PartsQuery has the URL parameters with which a client accepts all three forms.
	PartsQuery = "parts=true&deflate=true&overtaking=true"
	// MaxDeflatedBytes is the longest text of a compressed part.
	MaxDeflatedBytes = 16 << 10
	// DeflateMarker starts a compressed part. JSON text contains neither marker.
	DeflateMarker = 0x01
	// OvertakingMarker starts a message between the parts of another.
	OvertakingMarker = 0x1e
)

// appendPart appends the text of a binary message from a server to parts.
func appendPart(parts, part []byte) ([]byte, error) {
	deflated, isDeflated := bytes.CutPrefix(part, []byte{DeflateMarker})
	if !isDeflated {
		return append(parts, part...), nil
	}
	output := bytes.NewBuffer(parts)
	byteCount, err := output.ReadFrom(io.LimitReader(flate.NewReader(bytes.NewReader(deflated)), MaxDeflatedBytes+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("inflate a part of a message: %w", err)
	case byteCount > MaxDeflatedBytes:
		return nil, fmt.Errorf("a compressed part has over %d bytes: %w", MaxDeflatedBytes, ErrMessageTooLarge)
	}
	return output.Bytes(), nil
}
