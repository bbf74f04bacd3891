package engine

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/readset/readset/internal/base/durable"
)

// Pebble and the write-ahead log take a damaged record for the torn end of its file, and Pebble replays whichever logs it
// finds. So the store records how much of each such file it has synced, and checks that before either reads them.
//
// An entry is saved after the sync that it describes, and dropped before its file is removed or reused. No crash
// therefore leaves an entry that its file does not satisfy.
const (
	// inventoryName holds a storedInventory. It is replaced before the sync of a listed file returns, except as pebble_log.go describes.
	inventoryName = "INVENTORY"
	// tailName holds a storedTail, which follows the open segment of the write-ahead log in place of the inventory. It is
	// overwritten after each sync of the segment, since a record that became durable first would make a torn frame look like
	// damage. It is one sector with the record in each half, so a torn write leaves one whole record, either old or new.
	// open_segment.go says when it is synced.
	tailName        = "INVENTORY-TAIL"
	tailRecordBytes = sectorBytes / 2
	// copyMarkerName exists while Engine.IsCopy is true. It is empty, or holds a CopyState.
	copyMarkerName = "UNVERIFIED-COPY"
)

// listedNamePattern omits tables: Pebble's MANIFEST has their sizes, and each of their blocks has a checksum.
var listedNamePattern = regexp.MustCompile(`^(\d+\.log|(MANIFEST|OPTIONS)-\d+|marker\.[\w.-]+|` + logDirectoryName + `/\d+-\w+\.log)$`)

// filePrefix describes the first ByteCount bytes of a file.
type filePrefix struct {
	ByteCount int64  `json:"bytes"`
	Checksum  uint32 `json:"crc32c"`
}

// Write extends the prefix by data.
func (p *filePrefix) Write(data []byte) (int, error) {
	p.ByteCount += int64(len(data))
	p.Checksum = crc32.Update(p.Checksum, castagnoliTable, data)
	return len(data), nil
}

type storedInventory struct {
	// FileID is that of the file that this record was written to. A copy has another, and so has each later inventory.
	FileID             string                `json:"fileId"`
	DirectoryBirthTime string                `json:"directoryBirthTime,omitempty"` // of the store's directory; the first inventories lack it
	Files              map[string]filePrefix `json:"files"`                        // by path in the store's directory
}

type storedTail struct {
	Name string `json:"name"`
	filePrefix
	// FillEnd is that of openSegment. Releases that know no terminators read "fillEnd", and skip their check of the fill without it.
	FillEnd int64 `json:"terminatedFillEnd,omitempty"`
	// UnterminatedFillEnd replaces FillEnd in the record of such a release.
	UnterminatedFillEnd int64 `json:"fillEnd,omitempty"`
}

// encodeRecord returns a line of JSON, and a line with its checksum.
func encodeRecord(record any) []byte {
	line, _ := json.Marshal(record) // cannot fail for the stored types
	return appendChecksum(line)
}

func appendChecksum(line []byte) []byte {
	var checksum [4]byte
	binary.BigEndian.PutUint32(checksum[:], crc32.Checksum(line, castagnoliTable))
	return append(hex.AppendEncode(append(slices.Clip(line), '\n'), checksum[:]), '\n')
}

// encodeTail returns a sector with encodeRecord(tail) in each half. It follows every append, so it uses no reflection. The name of a
// segment needs no escapes.
func encodeTail(tail storedTail) []byte {
	sector := bytes.Repeat([]byte{' '}, sectorBytes)
	line := append(append(sector[:0], `{"name":"`...), tail.Name...)
	line = strconv.AppendInt(append(line, `","bytes":`...), tail.ByteCount, 10)
	line = strconv.AppendUint(append(line, `,"crc32c":`...), uint64(tail.Checksum), 10)
	line = strconv.AppendInt(append(line, `,"terminatedFillEnd":`...), tail.FillEnd, 10)
	copy(sector, appendChecksum(append(line, '}')))
	copy(sector[tailRecordBytes:], sector[:tailRecordBytes])
	return sector
}

// inventory is safe for concurrent use once start has returned.
type inventory struct {
	fileSystem         vfs.FS
	directory          string
	directoryBirthTime string
	tail               vfs.File
	updates            updateQueue // for Pebble's logs

	mutex sync.Mutex // also held during a save
	files map[string]filePrefix
}

func (v *inventory) getPath(name string) string { return filepath.Join(v.directory, name) }

// verify fails unless the store has all that it synced, and marks it if it is a copy. It changes no other file.
func (v *inventory) verify() error {
	names, err := v.listNames()
	if err := errors.Join(err, v.readDirectoryBirthTime()); err != nil {
		return err
	}
	var stored storedInventory
	var tail storedTail
	inventoryError, tailError := v.readRecord(inventoryName, &stored), v.readRecord(tailName, &tail)
	if _, isListed := stored.Files[tailName]; !isListed && errors.Is(tailError, os.ErrNotExist) {
		if tailError = nil; errors.Is(inventoryError, os.ErrNotExist) {
			return v.verifyWithoutInventory(names) // the store is new, or from a release without inventories
		}
	}
	if err := errors.Join(inventoryError, tailError); err != nil {
		return err
	}
	isOriginal, err := v.isOriginal(stored, tail)
	if err == nil && !isOriginal {
		err = v.markCopy()
	}
	if err != nil {
		return err
	}
	// A crash during an open leaves a later OPTIONS file too, as does a copy that was restored over its original. But then Pebble
	// has not removed the listed file.
	listedNumber := findOptionsNumber(maps.Keys(stored.Files))
	isListedFileRemoved := listedNumber != 0 && !slices.Contains(names, fmt.Sprintf("OPTIONS-%06d", listedNumber))
	if isListedFileRemoved && findOptionsNumber(slices.Values(names)) > listedNumber {
		return v.verifyWithoutInventory(names) // a release without inventories has opened the store since
	}
	listed, isTailListed := stored.Files[tail.Name]
	if isTailListed && tail.ByteCount > listed.ByteCount {
		stored.Files[tail.Name] = tail.filePrefix
	}
	for _, name := range slices.Sorted(maps.Keys(stored.Files)) {
		err = errors.Join(err, v.verifyFile(name, stored.Files[name]))
	}
	if err == nil && isTailListed {
		err = v.verifySegmentEnd(tail)
	}
	if err != nil {
		return fmt.Errorf("the files differ from %s: %w", v.getPath(inventoryName), err)
	}
	return nil
}

// findOptionsNumber returns the highest number of an OPTIONS file, or 0. Pebble writes one at each open.
func findOptionsNumber(names iter.Seq[string]) (highest uint64) {
	for name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "OPTIONS-%d", &number); err == nil {
			highest = max(highest, number)
		}
	}
	return highest
}

func (v *inventory) verifyFile(name string, expected filePrefix) error {
	var actual filePrefix
	return v.useFile(name, func(file vfs.File) error {
		_, err := io.CopyN(&actual, file, expected.ByteCount)
		switch {
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%s is corrupt: it has %d bytes, but %d were synced", v.getPath(name), actual.ByteCount, expected.ByteCount)
		case err == nil && actual != expected:
			return fmt.Errorf("%s is corrupt: its %d synced bytes have checksum %08x, expected %08x", v.getPath(name), actual.ByteCount, actual.Checksum, expected.Checksum)
		}
		return err
	})
}

func (v *inventory) useFile(name string, use func(vfs.File) error) error {
	file, err := v.fileSystem.Open(v.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (v *inventory) readRecord(name string, record any) error {
	return v.useFile(name, func(file vfs.File) error {
		data, err := io.ReadAll(file)
		if err != nil || decodeRecord(data, record) || name == tailName && len(data) == sectorBytes && decodeRecord(data[tailRecordBytes:], record) {
			return err
		}
		return fmt.Errorf("%s is corrupt: it has no record with a valid checksum", v.getPath(name))
	})
}

func decodeRecord(data []byte, record any) (isValid bool) {
	line, _, _ := bytes.Cut(data, []byte("\n"))
	return bytes.HasPrefix(data, appendChecksum(line)) && json.Unmarshal(line, record) == nil
}

// listNames returns the existing files that belong in the inventory.
func (v *inventory) listNames() (listed []string, _ error) {
	for _, subdirectory := range []string{"", logDirectoryName} {
		names, err := v.fileSystem.List(v.getPath(subdirectory))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			if name = filepath.Join(subdirectory, name); listedNamePattern.MatchString(name) {
				listed = append(listed, name)
			}
		}
	}
	return listed, nil
}

// start lists the existing files in full. No process appends to them again, and what a killed one left unsynced is
// about to be replayed.
func (v *inventory) start() error {
	names, err := v.listNames()
	if err != nil {
		return err
	}
	v.files = map[string]filePrefix{}
	for _, name := range names {
		if v.files[name], err = v.syncWholeFile(name); err != nil {
			return err
		}
	}
	logDirectory := v.getPath(logDirectoryName)
	if err := errors.Join(v.fileSystem.MkdirAll(logDirectory, 0o700), durable.SyncDirectory(v.fileSystem, logDirectory), durable.SyncDirectory(v.fileSystem, v.directory)); err != nil {
		return err
	}
	// The tail shows that there must be an inventory, and the inventory that there must be a tail.
	if _, err = v.fileSystem.Stat(v.getPath(tailName)); errors.Is(err, os.ErrNotExist) {
		if err = v.save(); err == nil {
			err = v.replaceFile(tailName, func(string) []byte { return encodeTail(storedTail{}) })
		}
	}
	if err != nil {
		return err
	}
	v.files[tailName] = filePrefix{}
	if err := v.save(); err != nil {
		return err
	}
	v.tail, err = v.fileSystem.OpenReadWrite(v.getPath(tailName), vfs.WriteCategoryUnspecified)
	return err
}

func (v *inventory) close() error {
	v.updates.wait()
	return v.tail.Close()
}

func (v *inventory) syncWholeFile(name string) (filePrefix, error) {
	var prefix filePrefix
	err := v.useFile(name, func(file vfs.File) error {
		_, err := io.Copy(&prefix, file)
		return errors.Join(err, file.SyncData())
	})
	return prefix, err
}

// setEntry durably records a prefix that has been synced.
func (v *inventory) setEntry(name string, prefix filePrefix) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if listed, isListed := v.files[name]; isListed && listed == prefix {
		return nil
	} else if !isListed {
		if err := durable.SyncDirectory(v.fileSystem, filepath.Dir(v.getPath(name))); err != nil {
			return err
		}
	}
	v.files[name] = prefix
	return v.save()
}

func (v *inventory) removeEntry(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, isListed := v.files[name]; !isListed {
		return nil
	}
	delete(v.files, name)
	return v.save()
}

func (v *inventory) setTail(tail storedTail, needsSync bool) error {
	if _, err := v.tail.WriteAt(encodeTail(tail), 0); err != nil || !needsSync {
		return err
	}
	return v.tail.SyncData()
}

func (v *inventory) save() error {
	return v.replaceFile(inventoryName, func(fileID string) []byte {
		return encodeRecord(storedInventory{fileID, v.directoryBirthTime, v.files})
	})
}

// replaceFile is atomic and durable.
func (v *inventory) replaceFile(name string, encode func(fileID string) []byte) error {
	temporaryPath := v.getPath(inventoryName + ".tmp")
	file, err := v.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	fileID, err := getFileID(file)
	if err == nil {
		_, err = file.Write(encode(fileID))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := v.fileSystem.Rename(temporaryPath, v.getPath(name)); err != nil {
		return err
	}
	return durable.SyncDirectory(v.fileSystem, v.directory)
}

func (v *inventory) readCopyMarker() (isCopy bool, state CopyState, _ error) {
	info, err := v.fileSystem.Stat(v.getPath(copyMarkerName))
	if errors.Is(err, os.ErrNotExist) {
		return false, state, nil
	}
	if err == nil && info.Size() > 0 {
		err = v.readRecord(copyMarkerName, &state)
	}
	return true, state, err
}

func (v *inventory) markCopy() error {
	return v.replaceFile(copyMarkerName, func(string) []byte { return nil })
}

func (v *inventory) writeCopyMarker(state CopyState) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.replaceFile(copyMarkerName, func(string) []byte { return encodeRecord(state) })
}

func (v *inventory) removeCopyMarker() error {
	return errors.Join(v.fileSystem.RemoveAll(v.getPath(copyMarkerName)), durable.SyncDirectory(v.fileSystem, v.directory))
}
