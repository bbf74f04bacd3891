// Package disk gives a task its view of the engine: one batch that collects its
// writes, and reads that see them.
//
// A node cannot continue after an engine error or an undecodable record, and every one has the same
// remedy, so they are not returned. They unwind the task as a panic that Recover turns into an error.
package disk

import (
	"fmt"
	"slices"
	"sync"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// Record is a stored protocol buffer.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Disk is used by one task. Writes between two reads or commits are atomic, except the deferred writes that precede all others.
type Disk struct {
	batch  engine.Batch
	engine engine.Engine
	// Deferred takes the writes that FlushUnlessDeferred may leave in memory.
	Deferred DeferredWrites
}

// New returns a Disk on store.
func New(store engine.Engine) *Disk {
	return &Disk{batch: store.NewBatch(), engine: store}
}

// getBatch returns the batch, with all earlier writes in it.
func (d *Disk) getBatch() engine.Batch {
	d.Deferred.moveTo(d.batch)
	return d.batch
}

// Set writes a pair.
func (d *Disk) Set(key, value []byte) { d.getBatch().Set(key, value) }

// Delete deletes key.
func (d *Disk) Delete(key []byte) { d.getBatch().Delete(key) }

// DeleteRange deletes the keys in [lower, upper).
func (d *Disk) DeleteRange(lower, upper []byte) { d.getBatch().DeleteRange(lower, upper) }

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Put writes a record and returns its size.
func (d *Disk) Put(key []byte, record Record) int { return putRecord(d, key, record) }

func putRecord(writer engine.Setter, key []byte, record Record) int {
	size, buffer := record.SizeVT(), bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	_, err := record.MarshalToSizedBufferVT(*buffer)
	Check(err)
	writer.Set(key, *buffer)
	return size
}

// Flush commits the pending writes, without syncing them, and returns the engine that shows them.
func (d *Disk) Flush() engine.Engine {
	if batch := d.getBatch(); !batch.IsEmpty() {
		Check(batch.Commit())
	}
	return d.engine
}

// FlushUnlessDeferred is Flush, unless all pending writes are deferred, and are too few to fill a batch.
func (d *Disk) FlushUnlessDeferred() (hasPendingWrites bool) {
	if !d.batch.IsEmpty() || d.Deferred.isFull() {
		d.Flush()
	}
	return d.Deferred.buffer != nil
}

// Load reads the record at key and reports whether there is one. Records are never empty.
func (d *Disk) Load(key []byte, record Record) bool {
	value, err := d.Flush().Get(key)
	Check(err)
	Decode(key, value, record)
	return len(value) > 0
}

// Scan calls visit for the pairs of span until it returns false. They are valid during the call.
func (d *Disk) Scan(span kv.Span, visit func(key, value []byte) bool) {
	ScanReader(d.Flush(), span, visit)
}

// ScanReader is Disk.Scan on any reader.
func ScanReader(reader engine.Reader, span kv.Span, visit func(key, value []byte) bool) {
	iterator, err := reader.NewIterator(span.Start, span.End)
	Check(err)
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	Check(iterator.Close())
}

// Decode parses the value of key.
func Decode(key, value []byte, record Record) {
	if err := record.UnmarshalVT(value); err != nil {
		Check(fmt.Errorf("corrupt record at engine key %q: %w", key, err))
	}
}

type failure struct{ err error }

// Check stops the node if err is not nil.
func Check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// Recover is deferred to store the error that Check raised. Other panics continue.
func Recover(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case failure:
		*err = recovered.err
	default:
		panic(recovered)
	}
}
