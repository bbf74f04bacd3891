package storage_test

import (
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// testEngine is the disk of a test node. Computation takes no virtual time, so it charges for the work that goes with its calls.
type testEngine struct {
	*engine.Memory
	host host.Host

	// Each move of an iterator to a key of slowSpan takes stepTime, and none ends before stallEndTime.
	slowSpan               kv.Span
	stepTime, stallEndTime time.Duration
	slowMoveCount          int // that have begun
	// reportsDiskWaits tells diskWaitObserver of each wait for stallEndTime, as Pebble does on Linux.
	reportsDiskWaits bool
	diskWaitObserver engine.DiskWaitObserver
	// stallsWrites makes a write to slowSpan wait for stallEndTime too.
	stallsWrites bool
	// setTime is what a batch takes for each pair, and ingestTime what an ingestion takes.
	setTime, ingestTime time.Duration
	// beforeRead precedes each new iterator, and beforeWrite each batch, ingestion, sync and change of the log.
	beforeRead, beforeWrite func()
	setCount                int
}

func newTestEngine(h host.Host, image *engine.Image) *testEngine {
	return &testEngine{Memory: engine.NewMemory(h, image), host: h, beforeRead: func() {}, beforeWrite: func() {}}
}

func (e *testEngine) sleep(duration time.Duration) {
	if duration > 0 {
		host.Sleep(e.host, duration)
	}
}

func (e *testEngine) SetDiskWaitObserver(observer engine.DiskWaitObserver) {
	e.diskWaitObserver = observer
}

func (e *testEngine) waitForStallEnd() {
	if e.reportsDiskWaits {
		e.diskWaitObserver.BeginDiskWait()
		defer e.diskWaitObserver.EndDiskWait()
	}
	e.sleep(e.stallEndTime - e.host.Now())
}

// getLogByteCount returns the size of the write-ahead log.
func (e *testEngine) getLogByteCount() (byteCount int) {
	_ = e.GetLog().Replay(func(frame []byte) error {
		byteCount += len(frame)
		return nil
	})
	return byteCount
}

func (e *testEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	e.beforeRead()
	return e.NewSnapshot().NewIterator(lower, upper)
}

func (e *testEngine) NewSnapshot() engine.Snapshot { return testSnapshot{e.Memory.NewSnapshot(), e} }
func (e *testEngine) NewBatch() engine.Batch {
	return &testBatch{Batch: e.Memory.NewBatch(), engine: e}
}
func (e *testEngine) GetLog() engine.Log { return testLog{e.Memory.GetLog(), e} }

func (e *testEngine) Sync() error {
	e.beforeWrite()
	return e.Memory.Sync()
}

func (e *testEngine) NewIngestion(spans []kv.Span) (engine.Ingestion, error) {
	ingestion, err := e.Memory.NewIngestion(spans)
	return testIngestion{ingestion, e}, err
}

type testSnapshot struct {
	engine.Snapshot
	engine *testEngine
}

func (s testSnapshot) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := s.Snapshot.NewIterator(lower, upper)
	return &testIterator{Iterator: iterator, engine: s.engine}, err
}

type testIterator struct {
	engine.Iterator
	engine        *testEngine
	unchargedTime time.Duration
}

func (i *testIterator) First() bool            { return i.chargeMove(i.Iterator.First()) }
func (i *testIterator) Next() bool             { return i.chargeMove(i.Iterator.Next()) }
func (i *testIterator) SeekGE(key []byte) bool { return i.chargeMove(i.Iterator.SeekGE(key)) }

func (i *testIterator) SeekPrefixGE(key []byte) bool { return i.SeekGE(key) }

func (i *testIterator) chargeMove(isValid bool) bool {
	if e := i.engine; isValid && e.slowSpan.Contains(i.Key()) {
		e.slowMoveCount++
		e.waitForStallEnd()
		if i.unchargedTime += e.stepTime; i.unchargedTime >= time.Millisecond {
			e.sleep(i.unchargedTime)
			i.unchargedTime = 0
		}
	}
	return isValid
}

type testBatch struct {
	engine.Batch
	engine   *testEngine
	setCount int
}

func (b *testBatch) Set(key, value []byte) {
	if e := b.engine; e.stallsWrites && e.slowSpan.Contains(key) {
		e.sleep(e.stallEndTime - e.host.Now())
	}
	b.setCount++
	b.Batch.Set(key, value)
}

func (b *testBatch) Commit() error {
	b.engine.sleep(time.Duration(b.setCount) * b.engine.setTime)
	b.engine.setCount, b.setCount = b.engine.setCount+b.setCount, 0
	b.engine.beforeWrite()
	return b.Batch.Commit()
}

type testIngestion struct {
	engine.Ingestion
	engine *testEngine
}

func (i testIngestion) Commit() error {
	i.engine.sleep(i.engine.ingestTime)
	i.engine.beforeWrite()
	return i.Ingestion.Commit()
}

type testLog struct {
	engine.Log
	engine *testEngine
}

func (l testLog) Append(frame []byte) error {
	l.engine.beforeWrite()
	return l.Log.Append(frame)
}

func (l testLog) RemoveSegments(number uint64) error {
	l.engine.beforeWrite()
	return l.Log.RemoveSegments(number)
}
