package engine

import "sync/atomic"

// readMonitor finds reads of the disk that do not return, at the cost of two atomic additions for each read.
type readMonitor struct {
	// A read is counted in the generation in which it began. The next one starts once the previous has no reads left.
	counts     [2]atomic.Int64
	generation atomic.Uint32
	tickCount  int // since the generation started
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
