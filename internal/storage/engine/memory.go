package engine

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// stallPollInterval is how often a stalled call checks whether the stall has ended.
const stallPollInterval = 10 * time.Millisecond

var errClosed = errors.New("engine is closed")

// Image is the immutable contents of a disk. Any number of engines may start from one.
type Image struct {
	mutex  sync.Mutex // copying a tree modifies its header
	tree   *tree
	frames []memoryFrame
	// IsCopy is the value of Engine.IsCopy for an engine that starts from the image.
	IsCopy    bool
	copyState CopyState
}

// MarkCopied makes the image that of a new copy of the disk.
func (i *Image) MarkCopied() { i.IsCopy, i.copyState = true, CopyState{} }

// Memory is a deterministic Engine with injectable faults. It blocks only through its host.
type Memory struct {
	readMonitor
	host                               host.Host
	areReadsStalled, areCommitsStalled atomic.Bool

	mutex   sync.Mutex
	current *tree // all committed batches
	frozen  *tree // a copy of current that readers share; nil if current changed since
	durable *tree // the first durableCount batches
	// unsynced holds the batches in current that are not in durable, in commit order.
	unsynced              [][]operation
	durableCount          int
	log                   memoryLog
	syncDelay             time.Duration
	isStalled             bool
	isCopy, hasCopyMarker bool
	copyState             CopyState
	writeError            error
}

// NewMemory returns an engine that holds the contents of image, or nothing if image is nil.
func NewMemory(h host.Host, image *Image) *Memory {
	durable := newTree()
	var frames []memoryFrame
	if image != nil {
		image.mutex.Lock()
		defer image.mutex.Unlock()
		durable, frames = image.tree.Copy(), slices.Clone(image.frames)
	}
	m := &Memory{host: h, current: durable.Copy(), durable: durable, isCopy: image != nil && image.IsCopy}
	if m.log = (memoryLog{engine: m, frames: frames}); m.isCopy {
		m.copyState, m.hasCopyMarker = image.copyState, true
	}
	if len(frames) > 0 {
		m.log.segment = frames[len(frames)-1].segment + 1
	}
	return m
}

// SetSyncDelay makes each later Sync take between half and one and a half times delay.
func (m *Memory) SetSyncDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncDelay = delay
}

// SetStalled decides whether Sync blocks.
func (m *Memory) SetStalled(isStalled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStalled = isStalled
}

// SetReadsStalled decides whether Get and NewIterator block.
func (m *Memory) SetReadsStalled(isStalled bool) { m.areReadsStalled.Store(isStalled) }

// SetCommitsStalled decides whether batches and ingestions block, as Pebble's do while it cannot start a memtable.
func (m *Memory) SetCommitsStalled(isStalled bool) { m.areCommitsStalled.Store(isStalled) }

func (m *Memory) waitForRead() {
	defer m.beginRead().Add(-1)
	for m.areReadsStalled.Load() {
		host.Sleep(m.host, stallPollInterval)
	}
}

// FailWrites makes every later commit and sync return err, as a full or broken disk does.
func (m *Memory) FailWrites(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeError = err
}

// GetImage returns the disk as it would be after a clean shutdown now.
func (m *Memory) GetImage() *Image {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Image{tree: m.current.Copy(), frames: slices.Clone(m.log.frames), IsCopy: m.hasCopyMarker, copyState: m.copyState}
}

// Crash closes the engine and returns what a power loss leaves: the synced batches and a random
// prefix of the others, which is empty half of the time. So is the log's unsynced frame lost.
func (m *Memory) Crash() *Image {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeError = errClosed
	contents := m.durable.Copy()
	if random := m.host.Uint64(); random&1 == 1 {
		for _, batch := range m.unsynced[:(random>>1)%uint64(len(m.unsynced)+1)] {
			applyOperations(contents, batch)
		}
	}
	frames := slices.Clone(m.log.frames)
	if m.log.unsynced != nil && m.host.Uint64()&1 == 1 {
		frames = append(frames, *m.log.unsynced)
	}
	return &Image{tree: contents, frames: frames, IsCopy: m.hasCopyMarker, copyState: m.copyState}
}

// IsCopy implements Engine.
func (m *Memory) IsCopy() bool { return m.isCopy }

// GetCopyState implements Engine.
func (m *Memory) GetCopyState() CopyState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.copyState
}

// SetCopyState implements Engine.
func (m *Memory) SetCopyState(state CopyState) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeError == nil {
		m.copyState, m.hasCopyMarker = state, true
	}
	return m.writeError
}

// AcceptCopy implements Engine.
func (m *Memory) AcceptCopy() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasCopyMarker = false
	return m.writeError
}

// Close implements Engine. Reads and GetImage still work afterwards.
func (m *Memory) Close() error {
	m.FailWrites(errClosed)
	return nil
}

// Sync implements Engine.
func (m *Memory) Sync() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	batchCount := m.durableCount + len(m.unsynced)
	if m.waitForDisk(); m.writeError == nil {
		m.makeDurable(batchCount)
	}
	return m.writeError
}

// waitForDisk requires m.mutex, which it releases while it waits.
func (m *Memory) waitForDisk() {
	sleep := func(duration time.Duration) {
		m.mutex.Unlock()
		host.Sleep(m.host, duration)
		m.mutex.Lock()
	}
	if delay := m.syncDelay; delay > 0 {
		sleep(delay/2 + time.Duration(m.host.Uint64()%uint64(delay)))
	}
	for m.isStalled && m.writeError == nil {
		sleep(stallPollInterval)
	}
}

func (m *Memory) makeDurable(batchCount int) {
	for ; m.durableCount < batchCount; m.durableCount++ {
		applyOperations(m.durable, m.unsynced[0])
		m.unsynced[0] = nil
		m.unsynced = m.unsynced[1:]
	}
}

func (m *Memory) commit(batch []operation, isDurable bool) error {
	for m.areCommitsStalled.Load() {
		host.Sleep(m.host, stallPollInterval)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeError != nil || len(batch) == 0 {
		return m.writeError
	}
	applyOperations(m.current, batch)
	m.frozen = nil
	m.unsynced = append(m.unsynced, batch)
	if isDurable {
		m.makeDurable(m.durableCount + len(m.unsynced))
	}
	return nil
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, error) {
	m.waitForRead()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return treeSnapshot{m.current}.Get(key)
}

// NewIterator implements Reader.
func (m *Memory) NewIterator(lower, upper []byte) (Iterator, error) {
	m.waitForRead()
	return m.NewSnapshot().NewIterator(lower, upper)
}

// NewSnapshot implements Engine.
func (m *Memory) NewSnapshot() Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.frozen == nil {
		m.frozen = m.current.Copy()
	}
	return treeSnapshot{m.frozen}
}

// NewBatch implements Engine.
func (m *Memory) NewBatch() Batch { return &memoryBatch{engine: m} }

type memoryBatch struct {
	engine     *Memory
	operations []operation
}

func (b *memoryBatch) add(kind operationKind, key, value []byte) {
	b.operations = append(b.operations, operation{kind, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)}})
}

func (b *memoryBatch) Set(key, value []byte)           { b.add(operationSet, key, value) }
func (b *memoryBatch) Delete(key []byte)               { b.add(operationDelete, key, nil) }
func (b *memoryBatch) DeleteRange(lower, upper []byte) { b.add(operationDeleteRange, lower, upper) }
func (b *memoryBatch) IsEmpty() bool                   { return len(b.operations) == 0 }

func (b *memoryBatch) Commit() error {
	operations := b.operations
	b.operations = nil
	return b.engine.commit(operations, false)
}

// AddTable implements Engine.
func (m *Memory) AddTable(pairs iter.Seq2[[]byte, []byte]) error {
	var batch memoryBatch
	for key, value := range pairs {
		batch.Set(key, value)
	}
	if err := m.Sync(); err != nil {
		return err
	}
	return m.commit(batch.operations, true)
}

// NewIngestion implements Engine.
func (m *Memory) NewIngestion(spans []kv.Span) (Ingestion, error) {
	cursor, err := newSpanCursor(spans)
	if err != nil {
		return nil, err
	}
	return &memoryIngestion{batch: memoryBatch{engine: m}, cursor: cursor}, nil
}

type memoryIngestion struct {
	batch  memoryBatch
	cursor spanCursor
}

func (i *memoryIngestion) Set(key, value []byte) error {
	if err := i.cursor.advanceTo(key); err != nil {
		return err
	}
	i.batch.Set(key, value)
	return nil
}

func (i *memoryIngestion) Commit() error {
	defer i.Discard()
	if err := i.batch.engine.Sync(); err != nil {
		return err
	}
	var deletions memoryBatch
	for _, span := range i.cursor.spans {
		deletions.DeleteRange(span.Start, span.End)
	}
	return i.batch.engine.commit(append(deletions.operations, i.batch.operations...), true)
}

func (i *memoryIngestion) Truncate(end []byte) { i.cursor.truncate(end) }

func (i *memoryIngestion) Discard() { i.batch.operations = nil }
