package engine

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inventoryFileSystem keeps an inventory up to date with the files that are written through it. A failure to do so ends
// the process.
type inventoryFileSystem struct {
	vfs.FS
	inventory *inventory
	logger    pebbleLogger
}

func (s inventoryFileSystem) Unwrap() vfs.FS { return s.FS }

func (s inventoryFileSystem) getListedName(path string) (name string, isListed bool) {
	name, err := filepath.Rel(s.inventory.directory, path)
	return name, err == nil && listedNamePattern.MatchString(name)
}

func (s inventoryFileSystem) exitOnError(err error) {
	if err != nil {
		s.logger.Fatalf("update of %s: %v", s.inventory.getPath(inventoryName), err)
	}
}

func (s inventoryFileSystem) removeEntry(path string) {
	if name, isListed := s.getListedName(path); isListed {
		s.exitOnError(s.inventory.removeEntry(name))
	}
}

func (s inventoryFileSystem) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	name, isListed := s.getListedName(path)
	if err != nil || !isListed {
		return file, err
	}
	wrapped := inventoryFile{File: file, fileSystem: s, name: name}
	if pebbleLogNamePattern.MatchString(name) {
		return &pebbleLog{wrapped}, nil
	}
	created, isSegment := parseSegmentName(filepath.Base(name))
	if !isSegment {
		return &wrapped, nil
	}
	s.exitOnError(s.inventory.setEntry(name, filePrefix{}))
	return &openSegment{inventoryFile: wrapped, marker: created.marker}, nil
}

func (s inventoryFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !pebbleLogNamePattern.MatchString(filepath.Base(path)) { // which is always new, and must not wait for a save
		s.removeEntry(path)
	}
	file, err := s.FS.Create(path, category)
	return s.wrapFile(path, file, err)
}

func (s inventoryFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if pebbleLogNamePattern.MatchString(filepath.Base(oldPath)) {
		return s.replacePebbleLog(oldPath, path, category)
	}
	s.removeEntry(oldPath)
	file, err := s.FS.ReuseForWrite(oldPath, path, category)
	return s.wrapFile(path, file, err)
}

func (s inventoryFileSystem) Remove(path string) error {
	s.inventory.updates.wait() // one may add the entry
	return s.removeWithEntry(path)
}

func (s inventoryFileSystem) removeWithEntry(path string) error {
	s.removeEntry(path)
	return s.FS.Remove(path)
}

func (s inventoryFileSystem) Rename(oldPath, path string) error {
	s.removeEntry(oldPath)
	if err := s.FS.Rename(oldPath, path); err != nil {
		return err
	}
	if name, isListed := s.getListedName(path); isListed {
		prefix, err := s.inventory.syncWholeFile(name)
		s.exitOnError(err)
		s.exitOnError(s.inventory.setEntry(name, prefix))
	}
	return nil
}

// inventoryFile is written sequentially from offset 0, by one task at a time.
type inventoryFile struct {
	vfs.File
	fileSystem      inventoryFileSystem
	name            string
	written, synced filePrefix
}

func (f *inventoryFile) Write(data []byte) (int, error) {
	_, _ = f.written.Write(data) // first, since a vfs.File may modify data
	return f.File.Write(data)
}

func (f *inventoryFile) Sync() error     { return f.recordSync(f.File.Sync()) }
func (f *inventoryFile) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *inventoryFile) recordSync(err error) error {
	if err != nil {
		return err
	}
	f.synced = f.written
	f.fileSystem.exitOnError(f.fileSystem.inventory.setEntry(f.name, f.synced))
	return nil
}

// Close records a finished segment, and a marker of Pebble, which is empty and never synced.
func (f *inventoryFile) Close() error {
	f.fileSystem.exitOnError(f.fileSystem.inventory.setEntry(f.name, f.synced))
	return f.File.Close()
}
