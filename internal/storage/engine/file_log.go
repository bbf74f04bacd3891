package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/readset/readset/internal/base/durable"
)

// A segment is a file NUMBER-MARKER.log of frames. The file of a removed segment is reused, since overwriting
// allocated blocks spares each sync an update of the file system's journal. A frame is, in little-endian order:
//
//	uint64  the segment's marker, which is random, so that neither old contents nor a user's data contain it
//	uint32  the CRC-32C of the rest
//	uint32  the length of the contents
//	uint64  the sequence number: that of the log's previous frame plus 1
//	        the contents
//
// A frame is written only after the previous one was synced, so a crash can tear only the last. An invalid frame that
// another follows, in its segment or a later one, is corruption. Opening and closing the log each append an empty
// frame, which extends that check to the last frame with contents.
const (
	logDirectoryName  = "raft-log"
	segmentSuffix     = ".log"
	segmentNameFormat = "%08d-%016x" + segmentSuffix
	spareSegmentName  = "spare"

	checksumOffset, lengthOffset, sequenceOffset, frameHeaderBytes = 8, 12, 16, 24
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number, marker uint64
}

func parseSegmentName(name string) (s segment, isSegment bool) {
	_, err := fmt.Sscanf(name, "%d-%x"+segmentSuffix, &s.number, &s.marker)
	return s, err == nil
}

type fileLog struct {
	fileSystem vfs.FS
	directory  string
	segments   []segment // ascending
	unreplayed [][]byte

	mutex        sync.Mutex // guards the fields below, also during a sync
	file         vfs.File
	current      segment
	lastSequence uint64
	buffer       []byte
}

// openFileLog starts a new segment, since the last one may end in an incomplete frame.
func openFileLog(fileSystem vfs.FS, parent string) (*fileLog, error) {
	l := &fileLog{fileSystem: fileSystem, directory: fileSystem.PathJoin(parent, logDirectoryName)}
	if err := errors.Join(fileSystem.MkdirAll(l.directory, 0o700), durable.SyncDirectory(fileSystem, parent)); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(l.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if s, isSegment := parseSegmentName(name); isSegment {
			l.segments = append(l.segments, s)
		}
	}
	slices.SortFunc(l.segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	for _, s := range l.segments {
		if err := l.readSegment(s); err != nil {
			return nil, fmt.Errorf("read %s: %w", l.getPath(s), err)
		}
	}
	if _, err := l.StartSegment(); err != nil {
		return nil, err
	}
	return l, l.Append(nil)
}

func (l *fileLog) getPath(s segment) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf(segmentNameFormat, s.number, s.marker))
}

func (l *fileLog) getSparePath() string { return l.fileSystem.PathJoin(l.directory, spareSegmentName) }

func (l *fileLog) readSegment(s segment) error {
	file, err := l.fileSystem.Open(l.getPath(s))
	if err != nil {
		return err
	}
	// A process that was killed may have left frames unsynced, and they count as durable from now on.
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	marker := binary.LittleEndian.AppendUint64(nil, s.marker)
	for rest := data; len(rest) > 0; {
		offset, frame := len(data)-len(rest), cutFrame(rest, marker)
		if frame == nil {
			if bytes.Contains(rest[1:], marker) {
				return fmt.Errorf("the frame at offset %d is corrupt", offset)
			}
			break
		}
		sequence := binary.LittleEndian.Uint64(frame[sequenceOffset:])
		if l.lastSequence != 0 && sequence != l.lastSequence+1 {
			return fmt.Errorf("frame %d at offset %d follows frame %d; an earlier segment is corrupt or missing", sequence, offset, l.lastSequence)
		}
		if l.lastSequence, rest = sequence, rest[len(frame):]; len(frame) > frameHeaderBytes {
			l.unreplayed = append(l.unreplayed, frame[frameHeaderBytes:])
		}
	}
	return nil
}

// cutFrame returns the frame at the start of data with its header, or nil if it is invalid.
func cutFrame(data, marker []byte) []byte {
	if len(data) < frameHeaderBytes || !bytes.HasPrefix(data, marker) {
		return nil
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data[lengthOffset:]))
	if end > len(data) || crc32.Checksum(data[lengthOffset:end], castagnoliTable) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return nil
	}
	return data[:end]
}

func (l *fileLog) Replay(visit func(frame []byte) error) error {
	frames := l.unreplayed
	l.unreplayed = nil
	for _, frame := range frames {
		if err := visit(frame); err != nil {
			return fmt.Errorf("replay %s: %w", l.directory, err)
		}
	}
	return nil
}

func (l *fileLog) Append(frame []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	var header [frameHeaderBytes]byte
	binary.LittleEndian.PutUint64(header[:], l.current.marker)
	binary.LittleEndian.PutUint32(header[lengthOffset:], uint32(len(frame)))
	binary.LittleEndian.PutUint64(header[sequenceOffset:], l.lastSequence)
	l.buffer = append(append(l.buffer[:0], header[:]...), frame...)
	binary.LittleEndian.PutUint32(l.buffer[checksumOffset:], crc32.Checksum(l.buffer[lengthOffset:], castagnoliTable))
	_, err := l.file.Write(l.buffer)
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("append to %s: %w", l.getPath(l.current), err)
	}
	return nil
}

func (l *fileLog) StartSegment() (uint64, error) {
	next := segment{number: 1, marker: rand.Uint64()}
	if len(l.segments) > 0 {
		next.number = l.segments[len(l.segments)-1].number + 1
	}
	var file vfs.File
	_, err := l.fileSystem.Stat(l.getSparePath())
	if err == nil {
		file, err = l.fileSystem.ReuseForWrite(l.getSparePath(), l.getPath(next), vfs.WriteCategoryUnspecified)
	} else if errors.Is(err, os.ErrNotExist) {
		file, err = l.fileSystem.Create(l.getPath(next), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return 0, err
	}
	if err := durable.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return 0, errors.Join(err, file.Close())
	}
	l.segments = append(l.segments, next)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if file, l.file, l.current = l.file, file, next; file != nil {
		err = file.Close() // puts its length in the inventory, before an append replaces the tail record
	}
	return next.number, err
}

// RemoveSegments syncs each removal, so that a crash leaves no gap in the sequence numbers.
func (l *fileLog) RemoveSegments(number uint64) error {
	for ; l.segments[0].number < number; l.segments = l.segments[1:] {
		if err := l.fileSystem.Rename(l.getPath(l.segments[0]), l.getSparePath()); err != nil {
			return err
		}
		if err := durable.SyncDirectory(l.fileSystem, l.directory); err != nil {
			return err
		}
	}
	return nil
}

func (l *fileLog) close() error { return errors.Join(l.Append(nil), l.file.Close()) }
