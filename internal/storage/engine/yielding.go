package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/readset/readset/internal/base/process"
)

const (
	// minYieldInterval is the longest time for which another thread waits for the core of a compaction.
	minYieldInterval = 250 * time.Microsecond
	// yieldTimeFactor bounds the time in yields, as a multiple of the time between them.
	yieldTimeFactor = 4
)

// yieldingFileSystem makes flushes and compactions yield their cores. The replicas of a region start them together.
type yieldingFileSystem struct {
	vfs.FS
}

func (s yieldingFileSystem) Unwrap() vfs.FS { return s.FS }

func (s yieldingFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	if err != nil || category != "pebble-compaction" && category != "pebble-memtable-flush" {
		return file, err
	}
	return &yieldingFile{File: file}, nil
}

type yieldingFile struct {
	vfs.File
	nextYieldTime time.Time
}

func (f *yieldingFile) Write(data []byte) (int, error) {
	if startTime := time.Now(); !startTime.Before(f.nextYieldTime) {
		process.YieldCore()
		endTime := time.Now()
		f.nextYieldTime = endTime.Add(max(minYieldInterval, endTime.Sub(startTime)/yieldTimeFactor))
	}
	return f.File.Write(data)
}
