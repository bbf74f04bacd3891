package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment is a file NUMBER.log of frames. Each has a header of two little-endian uint32: its length, and the
// CRC-32C of its contents, seeded with the segment's number. The file of a removed segment is reused, since
// overwriting allocated blocks spares each sync an update of the file system's journal. The seed invalidates
// its old frames.
const (
	logDirectoryName = "raft-log"
	segmentSuffix    = ".log"
	spareSegmentName = "spare"
	frameHeaderBytes = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type fileLog struct {
	fileSystem vfs.FS
	directory  string
	numbers    []uint64 // of the segments, ascending

	mutex  sync.Mutex // guards the fields below, also during a sync
	file   vfs.File
	number uint64
	buffer []byte
}

// openFileLog starts a new segment, since the last one may end in an incomplete frame.
func openFileLog(fileSystem vfs.FS, parent string) (*fileLog, error) {
	l := &fileLog{fileSystem: fileSystem, directory: fileSystem.PathJoin(parent, logDirectoryName)}
	if err := errors.Join(fileSystem.MkdirAll(l.directory, 0o700), syncDirectory(fileSystem, parent)); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(l.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil {
			l.numbers = append(l.numbers, number)
		}
	}
	slices.Sort(l.numbers)
	_, err = l.StartSegment()
	return l, err
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (l *fileLog) getPath(number uint64) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf("%08d%s", number, segmentSuffix))
}

func (l *fileLog) getSparePath() string { return l.fileSystem.PathJoin(l.directory, spareSegmentName) }

func (l *fileLog) Replay(visit func(frame []byte) error) error {
	for _, number := range l.numbers[:len(l.numbers)-1] {
		if err := l.replaySegment(number, visit); err != nil {
			return fmt.Errorf("replay %s: %w", l.getPath(number), err)
		}
	}
	return nil
}

func (l *fileLog) replaySegment(number uint64, visit func(frame []byte) error) error {
	file, err := l.fileSystem.Open(l.getPath(number))
	if err != nil {
		return err
	}
	// A process that was killed may have left frames unsynced, and they count as durable from now on.
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	for rest := data; ; {
		frame, next, isValid := cutFrame(rest, number)
		if !isValid {
			// A frame is written only after the last was synced, so no crash leaves a valid one behind an invalid one.
			if _, _, isValid := cutFrame(next, number); isValid {
				return fmt.Errorf("the frame at offset %d is corrupt", len(data)-len(rest))
			}
			return nil
		}
		if err := visit(frame); err != nil {
			return err
		}
		rest = next
	}
}

func cutFrame(data []byte, number uint64) (frame, rest []byte, isValid bool) {
	if len(data) < frameHeaderBytes {
		return nil, nil, false
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data))
	if end == frameHeaderBytes || end > len(data) {
		return nil, nil, false
	}
	frame = data[frameHeaderBytes:end]
	return frame, data[end:], crc32.Update(uint32(number), castagnoliTable, frame) == binary.LittleEndian.Uint32(data[4:])
}

func (l *fileLog) Append(frame []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = binary.LittleEndian.AppendUint32(l.buffer[:0], uint32(len(frame)))
	l.buffer = binary.LittleEndian.AppendUint32(l.buffer, crc32.Update(uint32(l.number), castagnoliTable, frame))
	l.buffer = append(l.buffer, frame...)
	_, err := l.file.Write(l.buffer)
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("append to %s: %w", l.getPath(l.number), err)
	}
	return nil
}

func (l *fileLog) StartSegment() (uint64, error) {
	number := uint64(1)
	if len(l.numbers) > 0 {
		number = l.numbers[len(l.numbers)-1] + 1
	}
	file, err := l.fileSystem.ReuseForWrite(l.getSparePath(), l.getPath(number), vfs.WriteCategoryUnspecified)
	if errors.Is(err, os.ErrNotExist) {
		file, err = l.fileSystem.Create(l.getPath(number), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return 0, err
	}
	if err := syncDirectory(l.fileSystem, l.directory); err != nil {
		return 0, errors.Join(err, file.Close())
	}
	l.numbers = append(l.numbers, number)
	l.mutex.Lock()
	file, l.file, l.number = l.file, file, number
	l.mutex.Unlock()
	if file != nil {
		err = file.Close()
	}
	return number, err
}

func (l *fileLog) RemoveSegments(number uint64) error {
	for ; l.numbers[0] < number; l.numbers = l.numbers[1:] {
		if err := l.fileSystem.Rename(l.getPath(l.numbers[0]), l.getSparePath()); err != nil {
			return err
		}
	}
	return nil
}

func (l *fileLog) close() error { return l.file.Close() }
