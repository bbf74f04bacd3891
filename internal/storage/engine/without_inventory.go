package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The first fields of a MANIFEST record, in the order that Pebble writes them. Its decoder is internal.
const comparerNameTag, minUnflushedLogTag = 1, 2

// verifyWithoutInventory checks what the files of a store show by themselves. It accepts whatever a crash can leave.
func (v *inventory) verifyWithoutInventory(names []string) error {
	description, err := pebble.Peek(v.directory, v.fileSystem)
	switch {
	case err != nil:
		return err
	case description.Exists:
		return v.verifyUnflushedLogs(names, description.ManifestFilename)
	case slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }):
		return fmt.Errorf("%s is missing", v.getPath("marker.manifest.*")) // Pebble would create a database, and delete the tables
	}
	return nil
}

// verifyUnflushedLogs fails if the oldest log that the MANIFEST needs is missing, or a log before one with data is empty. The
// first also follows from a MANIFEST that has lost the record of a flush.
//
// A flush names the oldest such log, except the one during an open. That names an unused number, and the open then creates its log
// and its OPTIONS file, unless it is interrupted. Pebble ends each log with a trailer before it starts the next.
func (v *inventory) verifyUnflushedLogs(names []string, manifestPath string) error {
	minNumber, err := readMinUnflushedLogNumber(v.fileSystem, manifestPath)
	if err != nil {
		return err
	}
	optionsNumber := findOptionsNumber(slices.Values(names))
	var firstNumber, lastNumberWithData uint64
	var emptyNumbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d.log", &number); err != nil || number < minNumber {
			continue
		}
		info, err := v.fileSystem.Stat(v.getPath(name))
		if err != nil {
			return err
		}
		if number <= max(minNumber, optionsNumber) {
			firstNumber = max(firstNumber, number)
		}
		if info.Size() > 0 {
			lastNumberWithData = max(lastNumberWithData, number)
		} else {
			emptyNumbers = append(emptyNumbers, number)
		}
	}
	if firstNumber == 0 && (minNumber < optionsNumber || lastNumberWithData != 0) {
		return fmt.Errorf("%s is corrupt, or the first log from %06d.log on is missing", manifestPath, minNumber)
	}
	for _, number := range emptyNumbers {
		if firstNumber <= number && number < lastNumberWithData {
			return fmt.Errorf("%s is corrupt: it is empty, but %06d.log is not", v.getPath(fmt.Sprintf("%06d.log", number)), lastNumberWithData)
		}
	}
	return nil
}

// readMinUnflushedLogNumber stops at the first invalid record, as Pebble does.
func readMinUnflushedLogNumber(fileSystem vfs.FS, manifestPath string) (number uint64, _ error) {
	file, err := fileSystem.Open(manifestPath)
	if err != nil {
		return 0, err
	}
	for records := record.NewReader(file, 0); ; {
		var data []byte
		reader, err := records.Next()
		if err == nil {
			data, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return number, file.Close()
		} else if err != nil {
			return 0, errors.Join(fmt.Errorf("read %s: %w", manifestPath, err), file.Close())
		}
		if len(data) > 1 && data[0] == comparerNameTag { // the name is shorter than 128 bytes
			data = data[min(len(data), 2+int(data[1])):]
		}
		if len(data) > 1 && data[0] == minUnflushedLogTag {
			number, _ = binary.Uvarint(data[1:])
		}
	}
}
