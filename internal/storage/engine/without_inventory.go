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

// verifyWithoutInventory checks what the files of a store show by themselves. It accepts whatever a crash can leave, which
// includes an outdated copy and a truncated log, so it marks an existing store as a copy for its peers to check.
func (v *inventory) verifyWithoutInventory(names []string) error {
	description, err := pebble.Peek(v.directory, v.fileSystem)
	switch {
	case err != nil:
		return err
	case description.Exists:
		if err := v.verifyUnflushedLogs(names, description.ManifestFilename); err != nil {
			return err
		}
		return v.markCopy()
	case slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }):
		return fmt.Errorf("%s is missing", v.getPath("marker.manifest.*")) // Pebble would create a database, and delete the tables
	}
	return nil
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
