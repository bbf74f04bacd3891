package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An append to the write-ahead log usually needs one sync, although damage to its frame must never pass as a torn write.
// journal/one-sync.md has the design.
//
// The open segment is durably filled with a pattern ahead of its frames, and the tail record names the end of that fill. A power
// loss keeps or drops whole sectors, so a torn frame has a sector that still holds the pattern. A damaged frame has none: the pattern
// derives from the segment's random marker, so neither damage nor a user's data reproduce it.
//
// A frame for which that test is not exact, or which does not fit in the fill, gets a second sync, of the tail record.
const (
	// sectorBytes is the unit that a power loss does not tear.
	sectorBytes  = 512
	patternBytes = 8
	// The fill extends beyond the frames by a quarter of their size, within these bounds.
	minFillBytes, maxFillBytes = 32 << 10, 512 << 10
)

// openSegment is the file that frames are appended to. Each Write is one frame, and SyncData follows it.
type openSegment struct {
	inventoryFile
	fillSector []byte
	fillEnd    int64 // a multiple of sectorBytes
}

// newFillSector returns one sector of the pattern for the segment with marker.
func newFillSector(marker uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, ^marker), sectorBytes/patternBytes)
}

func hasHeaderInOneSector(start int64) bool { return start%sectorBytes+frameHeaderBytes <= sectorBytes }

// needsTailSync reports whether verifySegmentEnd could take damage to the frame in [start, end) for a torn write.
func (f *openSegment) needsTailSync(start, end int64) bool {
	lastSectorBytes := end % sectorBytes
	return end > f.fillEnd || !hasHeaderInOneSector(start) || lastSectorBytes < patternBytes || lastSectorBytes > sectorBytes-patternBytes
}

func (f *openSegment) SyncData() error {
	needsTailSync := f.needsTailSync(f.synced.ByteCount, f.written.ByteCount)
	if err := f.extendFill(); err != nil {
		return err
	}
	if err := f.File.SyncData(); err != nil {
		return err
	}
	f.synced = f.written
	f.fileSystem.exitOnError(f.fileSystem.inventory.setTail(storedTail{f.name, f.synced, f.fillEnd}, needsTailSync))
	return nil
}

// extendFill writes the pattern after a frame that has passed the end of the fill.
func (f *openSegment) extendFill() error {
	start := f.written.ByteCount
	if start <= f.fillEnd {
		return nil
	}
	sectorCount := min(max(start/4, minFillBytes), maxFillBytes) / sectorBytes
	fill := bytes.Repeat(f.fillSector, int(sectorCount))[start%sectorBytes:]
	f.fillEnd = start + int64(len(fill))
	_, err := f.WriteAt(fill, start)
	return err
}

// verifySegmentEnd fails unless the valid frames of the segment that tail names are followed by its fill, or by a torn frame.
func (v *inventory) verifySegmentEnd(tail storedTail) error {
	s, isSegment := parseSegmentName(filepath.Base(tail.Name))
	if !isSegment || tail.FillEnd == 0 { // earlier releases sync the tail record for every frame
		return nil
	}
	return v.useFile(tail.Name, func(file vfs.File) error {
		data, err := io.ReadAll(io.LimitReader(file, tail.FillEnd))
		switch {
		case err != nil:
			return err
		case int64(len(data)) < tail.FillEnd:
			return fmt.Errorf("%s is corrupt: it has %d bytes, but %d were synced", v.getPath(tail.Name), len(data), tail.FillEnd)
		}
		marker, start, sequence := binary.LittleEndian.AppendUint64(nil, s.marker), 0, uint64(0)
		for frame := cutFrame(data, marker); frame != nil; frame = cutFrame(data[start:], marker) {
			start, sequence = start+len(frame), binary.LittleEndian.Uint64(frame[sequenceOffset:])
		}
		if !isTornOrUnwritten(data, start, s.marker, sequence+1) {
			return fmt.Errorf("%s is corrupt: the frame at offset %d was written in full, but is invalid", v.getPath(tail.Name), start)
		}
		return nil
	})
}

// isTornOrUnwritten reports whether a power loss can have left the invalid frame at data[start:]. data ends with the fill.
func isTornOrUnwritten(data []byte, start int, marker, sequence uint64) bool {
	fillSector, end := newFillSector(marker), start
	for end < len(data) && !bytes.HasPrefix(data[end:], fillSector[end%sectorBytes:]) {
		end += sectorBytes - end%sectorBytes
	}
	written := data[start:end] // up to the first sector that was not written
	if len(written) == 0 || !hasHeaderInOneSector(int64(start)) {
		return true
	}
	isHeaderIntact := binary.LittleEndian.Uint64(written) == marker && binary.LittleEndian.Uint64(written[sequenceOffset:]) == sequence
	isShorterThanItsLength := len(written) < frameHeaderBytes+int(binary.LittleEndian.Uint32(written[lengthOffset:]))
	return isHeaderIntact && isShorterThanItsLength && !bytes.HasSuffix(written, fillSector[:patternBytes])
}
