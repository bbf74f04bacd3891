package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The leading fields of a MANIFEST record, in the order that Pebble writes them. Its decoder is internal.
const (
	comparerNameTag        = 1
	minUnflushedLogTag     = 2
	previousLogTag         = 9
	nextFileTag            = 3
	removedBackingTableTag = 106
	createdBackingTableTag = 105
	lastSequenceTag        = 4
)

// maxSequenceGap exceeds the number of files of an ingestion. Each takes a sequence number that no log has, and a crash can keep
// one ingestion out of the MANIFEST.
const maxSequenceGap = 16

// verifyWithoutInventory checks what the files of a store show by themselves. It accepts whatever a crash can leave.
func (v *inventory) verifyWithoutInventory(names []string) error {
	description, err := pebble.Peek(v.directory, v.fileSystem)
	switch {
	case err != nil:
		return err
	case description.Exists:
		if err := v.verifyUnflushedLogs(names, description.ManifestFilename); err != nil {
			return err
		}
		return v.markIfBornAfterLastWrite(names)
	case slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }):
		return fmt.Errorf("%s is missing", v.getPath("marker.manifest.*")) // Pebble would create a database, and delete the tables
	}
	return nil
}

// markIfBornAfterLastWrite recognizes a copy that has kept the modification times, as those of cp -a, rsync -a and tar do. It checks
// only files of the last run, since the older ones of a store that has run since it was copied look the same. The OPTIONS file
// shows a copy that followed the last write at once, and the file that was written last shows a restore of only the changed files.
func (v *inventory) markIfBornAfterLastWrite(names []string) error {
	optionsName := fmt.Sprintf("OPTIONS-%06d", findOptionsNumber(slices.Values(names)))
	var lastWriteTime time.Time
	var isLastWrittenCopied, areOptionsCopied bool
	for _, name := range names {
		if err := v.useFile(name, func(file vfs.File) error {
			info, err := file.Stat()
			if err != nil {
				return err
			}
			birthTime, err := getBirthTime(file)
			isCopied := birthTime.Sub(info.ModTime()) > getFileTimeTolerance(info.ModTime())
			if areOptionsCopied = areOptionsCopied || isCopied && name == optionsName; info.ModTime().After(lastWriteTime) {
				lastWriteTime, isLastWrittenCopied = info.ModTime(), isCopied
			}
			return err
		}); err != nil {
			return err
		}
	}
	if !isLastWrittenCopied && !areOptionsCopied {
		return nil
	}
	return v.markCopy()
}

// getFileTimeTolerance returns how far modificationTime may precede the birth time of an original file. Some file systems round it.
func getFileTimeTolerance(modificationTime time.Time) time.Duration {
	if modificationTime.Nanosecond() == 0 {
		return 2 * time.Second
	}
	return 20 * time.Millisecond
}

// verifyUnflushedLogs fails if the logs do not continue where the MANIFEST ends, or lack batches in their middle.
//
// A flush names the oldest log that is needed, except the one during an open. That names an unused number, and the open then creates
// its log and its OPTIONS file, unless it is interrupted.
func (v *inventory) verifyUnflushedLogs(names []string, manifestPath string) error {
	fields, err := readManifestFields(v.fileSystem, manifestPath)
	if err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: v.fileSystem, Dirname: v.directory})
	if err != nil {
		return err
	}
	minNumber, optionsNumber, nextSequence := fields[minUnflushedLogTag], findOptionsNumber(slices.Values(names)), fields[lastSequenceTag]+1
	hasFirstLog, hasBatch := false, false
	for _, log := range slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return uint64(log.Num) < minNumber }) {
		hasFirstLog = hasFirstLog || uint64(log.Num) <= max(minNumber, optionsNumber)
		for header := range readBatchHeaders(log) {
			if uint64(header.SeqNum) > nextSequence+maxSequenceGap {
				return fmt.Errorf("%s or a log up to %s.log is corrupt or missing: sequence number %d follows %d", manifestPath, log.Num, header.SeqNum, nextSequence-1)
			}
			nextSequence, hasBatch = max(nextSequence, uint64(header.SeqNum)+uint64(header.Count)), true
		}
	}
	if !hasFirstLog && (minNumber < optionsNumber || hasBatch) {
		return fmt.Errorf("%s is corrupt, or the first log from %06d.log on is missing", manifestPath, minNumber)
	}
	return nil
}

// readBatchHeaders ends at the first invalid record. Pebble decides later whether that is a torn end.
func readBatchHeaders(log wal.LogicalLog) iter.Seq[batchrepr.Header] {
	return func(yield func(batchrepr.Header) bool) {
		records := log.OpenForRead()
		defer func() { _ = records.Close() }() // nothing was written through it
		for data := make([]byte, batchrepr.HeaderLen); ; {
			reader, _, err := records.NextRecord()
			if err == nil {
				_, err = io.ReadFull(reader, data)
			}
			if header, _ := batchrepr.ReadHeader(data); err != nil || !yield(header) {
				return
			}
		}
	}
}

// readManifestFields returns the last value of each leading field, by tag. It stops at the first invalid record, as Pebble does.
func readManifestFields(fileSystem vfs.FS, manifestPath string) (map[uint64]uint64, error) {
	file, err := fileSystem.Open(manifestPath)
	if err != nil {
		return nil, err
	}
	fields := map[uint64]uint64{}
	for records := record.NewReader(file, 0); ; {
		var data []byte
		reader, err := records.Next()
		if err == nil {
			data, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return fields, file.Close()
		} else if err != nil {
			return nil, errors.Join(fmt.Errorf("read %s: %w", manifestPath, err), file.Close())
		}
		decodeLeadingFields(bytes.NewBuffer(data), fields)
	}
}

// decodeLeadingFields reads a record that has a valid checksum. Pebble reports one that is malformed.
func decodeLeadingFields(data *bytes.Buffer, fields map[uint64]uint64) {
	for {
		tag, _ := binary.ReadUvarint(data)
		value, _ := binary.ReadUvarint(data)
		switch tag {
		case comparerNameTag:
			data.Next(int(min(value, uint64(data.Len()))))
		case createdBackingTableTag:
			_, _ = binary.ReadUvarint(data)
		case minUnflushedLogTag, previousLogTag, nextFileTag, removedBackingTableTag, lastSequenceTag:
			fields[tag] = value
		default:
			return
		}
	}
}
