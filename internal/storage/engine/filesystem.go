package engine

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fatalFileSystem ends the process when a creation, read, write or sync of any file fails. Pebble retries some of
// these without end, and ignores or panics on others. After a failed sync the kernel may have dropped the unwritten
// pages, so that a retry succeeds without them.
type fatalFileSystem struct {
	vfs.FS
	logger pebbleLogger
	reads  *readMonitor
}

func (s fatalFileSystem) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &fatalFile{File: file, path: path, logger: s.logger, reads: s.reads}, nil
}

func (s fatalFileSystem) wrapNewFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		s.logger.Fatalf("creation of %s: %v", path, err)
	}
	return s.wrapFile(path, file, err)
}

func (s fatalFileSystem) Unwrap() vfs.FS { return s.FS }

func (s fatalFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	return s.wrapNewFile(path, file, err)
}

func (s fatalFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	return s.wrapFile(path, file, err)
}

func (s fatalFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	return s.wrapFile(path, file, err)
}

func (s fatalFileSystem) OpenDir(path string) (vfs.File, error) {
	file, err := s.FS.OpenDir(path)
	return s.wrapFile(path, file, err)
}

func (s fatalFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.ReuseForWrite(oldPath, path, category)
	return s.wrapNewFile(path, file, err)
}

// fatalFile leaves out Preallocate and Prefetch, which are hints that a file system may refuse.
type fatalFile struct {
	vfs.File
	path   string
	logger pebbleLogger
	reads  *readMonitor
}

// exitOnError returns only nil or io.EOF.
func (f *fatalFile) exitOnError(operation string, err error) error {
	if err != nil && !errors.Is(err, io.EOF) {
		f.logger.Fatalf("%s of %s: %v", operation, f.path, err)
	}
	return err
}

func (f *fatalFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	return byteCount, f.exitOnError("read", err)
}

func (f *fatalFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.reads.beginRead().Add(-1)
	byteCount, err := f.reads.readAt(f.File, buffer, offset)
	if byteCount < len(buffer) && errors.Is(err, io.EOF) { // Pebble reads only within the size that it has recorded
		f.logger.Fatalf("%s is corrupt: it ends before offset %d", f.path, offset+int64(len(buffer)))
	}
	return byteCount, f.exitOnError("read", err)
}

func (f *fatalFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	return byteCount, f.exitOnError("write", err)
}

func (f *fatalFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(data, offset)
	return byteCount, f.exitOnError("write", err)
}

func (f *fatalFile) Sync() error     { return f.exitOnError("sync", f.File.Sync()) }
func (f *fatalFile) SyncData() error { return f.exitOnError("sync", f.File.SyncData()) }

func (f *fatalFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.exitOnError("sync", err)
}
