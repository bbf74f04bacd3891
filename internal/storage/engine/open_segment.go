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
// The open segment is durably filled with a pattern ahead of its frames, and the tail record names the end of that fill. Each frame is
// written with a terminator after it, which the next frame overwrites. A power loss may drop any sectors and tear them, so a torn frame
// or its terminator still holds some of the pattern. A damaged frame holds none: pattern and terminator derive from the segment's
// random marker, so neither damage nor a user's data reproduce patternBytes of either.
//
// A frame for which that test is not exact, or which does not fit in the fill, gets a second sync, of the tail record.
const (
	// sectorBytes is the smallest unit that a disk writes.
	sectorBytes     = 512
	patternBytes    = 8
	terminatorBytes = 8
	// The fill extends beyond the frames by a quarter of their size, within these bounds.
	minFillBytes, maxFillBytes = 32 << 10, 512 << 10
)

// openSegment is the file that frames are appended to. Each Write is one frame, and SyncData follows it.
type openSegment struct {
	inventoryFile
	marker  uint64
	fillEnd int64 // a multiple of sectorBytes
}

// newFillSector returns one sector of the pattern for the segment with marker.
func newFillSector(marker uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, ^marker), sectorBytes/patternBytes)
}

func newTerminator(marker uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, marker^0x5555555555555555)
}

// needsTailSync reports whether isTornOrUnwritten could take damage to the frame in [start, end) for a torn write.
func needsTailSync(start, end, fillEnd int64) bool {
	return end+terminatorBytes > fillEnd || start%sectorBytes+frameHeaderBytes > sectorBytes
}

func (f *openSegment) SyncData() error {
	needsTailSync := needsTailSync(f.synced.ByteCount, f.written.ByteCount, f.fillEnd)
	if err := f.terminateFrame(); err != nil {
		return err
	}
	if err := f.File.SyncData(); err != nil {
		return err
	}
	f.synced = f.written
	f.fileSystem.exitOnError(f.fileSystem.inventory.setTail(storedTail{Name: f.name, filePrefix: f.synced, FillEnd: f.fillEnd}, needsTailSync))
	return nil
}

// terminateFrame writes the terminator after the last frame, and more of the pattern if the terminator passes the end of the fill.
func (f *openSegment) terminateFrame() error {
	data := newTerminator(f.marker)
	if start := f.written.ByteCount + terminatorBytes; start > f.fillEnd {
		sectorCount := min(max(start/4, minFillBytes), maxFillBytes) / sectorBytes
		data = append(data, bytes.Repeat(newFillSector(f.marker), int(sectorCount))[start%sectorBytes:]...)
		f.fillEnd = f.written.ByteCount + int64(len(data))
	}
	_, err := f.WriteAt(data, f.written.ByteCount)
	return err
}

// verifySegmentEnd fails unless the valid frames of the segment that tail names are followed by its fill, or by a torn frame.
func (v *inventory) verifySegmentEnd(tail storedTail) error {
	s, isSegment := parseSegmentName(filepath.Base(tail.Name))
	fillEnd, isTorn := tail.FillEnd, isTornOrUnwritten
	if fillEnd == 0 {
		fillEnd, isTorn = tail.UnterminatedFillEnd, isUnterminatedFrameTorn
	}
	if !isSegment || fillEnd == 0 { // releases without a fill sync the tail record for every frame
		return nil
	}
	return v.useFile(tail.Name, func(file vfs.File) error {
		data, err := io.ReadAll(io.LimitReader(file, fillEnd))
		switch {
		case err != nil:
			return err
		case int64(len(data)) < fillEnd:
			return fmt.Errorf("%s is corrupt: it has %d bytes, but %d were synced", v.getPath(tail.Name), len(data), fillEnd)
		}
		marker, start, sequence := binary.LittleEndian.AppendUint64(nil, s.marker), 0, uint64(0)
		for frame := cutFrame(data, marker); frame != nil; frame = cutFrame(data[start:], marker) {
			start, sequence = start+len(frame), binary.LittleEndian.Uint64(frame[sequenceOffset:])
		}
		if !isTorn(data, start, s.marker, sequence+1) {
			return fmt.Errorf("%s is corrupt: the frame at offset %d was written in full, but is invalid", v.getPath(tail.Name), start)
		}
		return nil
	})
}

// isTornOrUnwritten reports whether a power loss can have left the invalid frame at data[start:]. data ends with the fill.
func isTornOrUnwritten(data []byte, start int, marker, sequence uint64) bool {
	if needsTailSync(int64(start), int64(start+frameHeaderBytes), int64(len(data))) {
		return true
	}
	frame, terminator := data[start:], newTerminator(marker)
	writtenBytes := findPattern(data, start, marker) - start
	// The checksum and the length are unknown. The first bytes may still hold the terminator of the previous frame.
	expectedHeader := bytes.Clone(frame[:frameHeaderBytes])
	binary.LittleEndian.PutUint64(expectedHeader, marker)
	binary.LittleEndian.PutUint64(expectedHeader[sequenceOffset:], sequence)
	for index, actual := range frame[:min(writtenBytes, frameHeaderBytes)] {
		if actual != expectedHeader[index] && (index >= terminatorBytes || actual != terminator[index]) {
			return false
		}
	}
	// The terminator shows a frame that is complete although its length is damaged. Its last bytes may equal the pattern.
	if bytes.Contains(frame[1:min(writtenBytes+patternBytes, len(frame))], terminator) {
		return false
	}
	return min(writtenBytes, len(frame)-terminatorBytes+1) <= frameHeaderBytes+int(binary.LittleEndian.Uint32(frame[lengthOffset:]))
}

// findPattern returns the first offset from start on at which data has patternBytes of the fill, or len(data).
func findPattern(data []byte, start int, marker uint64) int {
	fillSector := newFillSector(marker)
	for ; start < len(data); start++ {
		if bytes.HasPrefix(data[start:], fillSector[start%patternBytes:][:patternBytes]) {
			break
		}
	}
	return start
}
