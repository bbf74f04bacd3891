package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readMonitor finds reads of the disk that do not return, at the cost of two atomic additions for each read.
type readMonitor struct {
	// A read is counted in the generation in which it began. The next one starts once the previous has no reads left.
	counts     [2]atomic.Int64
	generation atomic.Uint32
	tickCount  int // since the generation started

	hasPageCache bool // the files are the operating system's
	observer     atomic.Pointer[DiskWaitObserver]
}

// SetDiskWaitObserver implements Engine.
func (m *readMonitor) SetDiskWaitObserver(observer DiskWaitObserver) { m.observer.Store(&observer) }

// readAt is file.ReadAt, and tells the observer if that has to wait for the disk.
func (m *readMonitor) readAt(file vfs.File, buffer []byte, offset int64) (int, error) {
	isFilled, needsDisk := false, true
	if m.hasPageCache {
		isFilled, needsDisk = readPageCache(file, buffer, offset)
	}
	if isFilled {
		return len(buffer), nil
	}
	if observer := m.observer.Load(); observer != nil && needsDisk {
		(*observer).BeginDiskWait()
		defer (*observer).EndDiskWait()
	}
	return file.ReadAt(buffer, offset)
}

// beginRead returns a count from which the caller subtracts 1 after the read.
func (m *readMonitor) beginRead() *atomic.Int64 {
	count := &m.counts[m.generation.Load()%2]
	count.Add(1)
	return count
}

// TickReads implements Engine.
func (m *readMonitor) TickReads() (stalledTickCount int) {
	if m.tickCount++; m.counts[(m.generation.Load()+1)%2].Load() == 0 {
		m.generation.Add(1)
		m.tickCount = 0
	}
	return m.tickCount
}
