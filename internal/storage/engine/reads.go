package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxPrefetchCount bounds the disk reads that prefetches add to those of the workers.
const maxPrefetchCount = 32

// DiskReader is a Reader whose reads may wait for a disk.
type DiskReader interface {
	Reader
	// CountDiskWaits returns how many reads of any task have begun to wait for the disk.
	CountDiskWaits() uint64
	// TryStartPrefetch runs prefetch on a new goroutine, unless too many are running. The engine must stay open until it returns.
	TryStartPrefetch(prefetch func()) (isStarted bool)
}

// CountDiskWaits implements DiskReader.
func (e *pebbleEngine) CountDiskWaits() uint64 { return e.diskWaitCount.Load() }

// TryStartPrefetch implements DiskReader.
func (e *pebbleEngine) TryStartPrefetch(prefetch func()) bool {
	if e.prefetchCount.Add(1) > maxPrefetchCount {
		e.prefetchCount.Add(-1)
		return false
	}
	go func() {
		defer e.prefetchCount.Add(-1)
		prefetch()
	}()
	return true
}

// readMonitor finds reads of the disk that do not return, at the cost of two atomic additions for each read.
type readMonitor struct {
	// A read is counted in the generation in which it began. The next one starts once the previous has no reads left.
	counts     [2]atomic.Int64
	generation atomic.Uint32
	tickCount  int // since the generation started

	hasPageCache  bool // the files are the operating system's
	diskWaitCount atomic.Uint64
	observer      atomic.Pointer[DiskWaitObserver]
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
	if !needsDisk {
		return file.ReadAt(buffer, offset)
	}
	m.diskWaitCount.Add(1)
	if observer := m.observer.Load(); observer != nil {
		(*observer).BeginDiskWait()
		defer (*observer).EndDiskWait()
	}
	if m.hasPageCache && readDisk(file, buffer, offset) {
		return len(buffer), nil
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
