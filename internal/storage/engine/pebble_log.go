package engine

import (
	"regexp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble commits no batch while it replaces a full memory table, for which it syncs its log and opens the next. The updates of the inventory
// would be most of that time, so for these logs they run in the background. The order on disk stays the same: no log is written to, and
// no Engine.Sync returns, before they have ended. Pebble buffers the batches meanwhile. journal/bulk-work.md has the measurements.

var pebbleLogNamePattern = regexp.MustCompile(`^\d+\.log$`)

// updateQueue runs functions in the background, in order. It is safe for concurrent use.
type updateQueue struct {
	mutex    sync.Mutex
	lastDone chan struct{} // nil before the first function
}

func (q *updateQueue) add(update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousDone, done := q.lastDone, make(chan struct{})
	q.lastDone = done
	go func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		update()
	}()
}

// wait returns once the functions that were added before the call have ended.
func (q *updateQueue) wait() {
	q.mutex.Lock()
	done := q.lastDone
	if q.mutex.Unlock(); done != nil {
		<-done
	}
}

// pebbleLog is one of Pebble's own logs.
type pebbleLog struct {
	inventoryFile
}

// replacePebbleLog creates a file instead of reusing that at oldPath, whose entry would have to be dropped first.
func (s inventoryFileSystem) replacePebbleLog(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.Create(path, category)
	s.inventory.updates.add(func() { s.exitOnError(s.removeWithEntry(oldPath)) })
	return file, err
}

func (f *pebbleLog) Write(data []byte) (int, error) {
	f.fileSystem.inventory.updates.wait()
	return f.inventoryFile.Write(data)
}

func (f *pebbleLog) Sync() error     { return f.recordSync(f.File.Sync()) }
func (f *pebbleLog) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *pebbleLog) recordSync(err error) error {
	if err == nil {
		f.synced = f.written
		f.queueEntry()
	}
	return err
}

func (f *pebbleLog) Close() error {
	f.queueEntry()
	return f.File.Close()
}

func (f *pebbleLog) queueEntry() {
	s, name, synced := f.fileSystem, f.name, f.synced
	s.inventory.updates.add(func() { s.exitOnError(s.inventory.setEntry(name, synced)) })
}
