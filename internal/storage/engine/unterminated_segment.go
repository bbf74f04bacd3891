package engine

import (
	"bytes"
	"encoding/binary"
)

// isUnterminatedFrameTorn is isTornOrUnwritten for a segment without terminators, as release 7038974d writes it. There only a whole
// sector of the pattern shows a torn frame. Its writer has synced the tail record for each frame on which that test is not exact.
func isUnterminatedFrameTorn(data []byte, start int, marker, sequence uint64) bool {
	fillSector, end := newFillSector(marker), start
	for end < len(data) && !bytes.HasPrefix(data[end:], fillSector[end%sectorBytes:]) {
		end += sectorBytes - end%sectorBytes
	}
	written := data[start:end] // up to the first sector that was not written
	if len(written) == 0 || start%sectorBytes+frameHeaderBytes > sectorBytes {
		return true
	}
	isHeaderIntact := binary.LittleEndian.Uint64(written) == marker && binary.LittleEndian.Uint64(written[sequenceOffset:]) == sequence
	isShorterThanItsLength := len(written) < frameHeaderBytes+int(binary.LittleEndian.Uint32(written[lengthOffset:]))
	return isHeaderIntact && isShorterThanItsLength && !bytes.HasSuffix(written, fillSector[:patternBytes])
}
