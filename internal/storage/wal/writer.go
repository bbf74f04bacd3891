// Package wal is the group commit of a store: it makes the Raft state of all replicas durable, with one sync
// in flight, and watches how long the disk takes.
package wal

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
)

// Positions is the store's own position in its log, and those that it has heard of.
type Positions interface {
	// BeginSync returns the positions for the next frame to hold.
	BeginSync(hasRaftState bool) *format.StorePositions
	FinishSync()
}

// Config holds the dependencies of a Writer.
type Config struct {
	Host      host.Host
	Wake      host.Signal // nil selects Host.NewSignal
	Log       engine.Log
	Positions Positions
	// OnSync is called after waiters have been told, with the duration of their sync, or 0 if they needed none.
	OnSync func(duration time.Duration)
}

// Waiter is told when a record is durable, and so are all before it.
type Waiter interface {
	ObserveDurable()
}

// WaiterFunc makes a function a Waiter.
type WaiterFunc func()

// ObserveDurable implements Waiter.
func (f WaiterFunc) ObserveDurable() { f() }

// Writer is safe for concurrent use.
type Writer struct {
	config Config

	mutex                 sync.Mutex
	pending               pendingFrame
	isWriting, isStopping bool
	needsSync             bool // for the positions
	byteCount             int
	monitor               monitor
}

type pendingFrame struct {
	records []*format.LogRecord
	waiters []Waiter
}

// NewWriter returns a Writer that does nothing until Run.
func NewWriter(config Config) *Writer {
	if config.Wake == nil {
		config.Wake = config.Host.NewSignal()
	}
	return &Writer{config: config}
}

// Replay visits the frames that were written before the engine was opened.
func Replay(log engine.Log, visit func(*format.LogFrame)) error {
	return log.Replay(func(data []byte) error {
		frame := &format.LogFrame{}
		if err := frame.UnmarshalVT(data); err != nil {
			return fmt.Errorf("corrupt frame: %w", err)
		}
		visit(frame)
		return nil
	})
}

// Append queues a record, which may be nil, for the sync that follows the next Flush. Waiters are told in the
// order of the calls, on the Writer's task.
func (w *Writer) Append(record *format.LogRecord, waiter Waiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if record != nil {
		w.pending.records = append(w.pending.records, record)
	}
	w.pending.waiters = append(w.pending.waiters, waiter)
}

// RequestSync makes the next Flush save the positions, also if no record is queued.
func (w *Writer) RequestSync() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.needsSync = true
}

// Flush starts a sync. If one is in flight, the next follows it at once.
func (w *Writer) Flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isWriting && w.hasWork() {
		w.isWriting = true
		w.config.Wake.Notify()
	}
}

func (w *Writer) hasWork() bool { return len(w.pending.waiters) > 0 || w.needsSync }

// GetByteCount returns the size of the frames written so far.
func (w *Writer) GetByteCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byteCount
}

// Stop ends Run after the sync in flight.
func (w *Writer) Stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopping = true
	w.config.Wake.Notify()
}

// Run writes frames until Stop, or a failure of the disk.
func (w *Writer) Run() error {
	var current pendingFrame
	var buffer []byte
	for {
		w.mutex.Lock()
		if w.isWriting = w.hasWork(); w.isStopping || !w.isWriting {
			isStopping := w.isStopping
			if w.mutex.Unlock(); isStopping {
				return nil
			}
			w.config.Wake.Wait(host.Forever)
			continue
		}
		current, w.pending = w.pending, current
		needsSync := w.needsSync || len(current.records) > 0
		w.needsSync = false
		w.monitor.startSync()
		w.mutex.Unlock()

		var duration time.Duration
		if buffer = buffer[:0]; needsSync {
			startTime := w.config.Host.Now()
			frame := format.LogFrame{Records: current.records, Positions: w.config.Positions.BeginSync(len(current.records) > 0)}
			size := frame.SizeVT()
			buffer = slices.Grow(buffer, size)[:size]
			if _, err := frame.MarshalToSizedBufferVT(buffer); err != nil {
				return err
			}
			if err := w.config.Log.Append(buffer); err != nil {
				return err
			}
			w.config.Positions.FinishSync()
			duration = w.config.Host.Now() - startTime
		}
		for _, waiter := range current.waiters {
			waiter.ObserveDurable()
		}
		clear(current.records)
		clear(current.waiters)
		current = pendingFrame{current.records[:0], current.waiters[:0]}

		w.mutex.Lock()
		w.byteCount += len(buffer)
		w.monitor.finishSync(needsSync)
		w.mutex.Unlock()
		w.config.OnSync(duration)
	}
}
