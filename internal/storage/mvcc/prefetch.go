package mvcc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

const (
	// maxPrefetchTaskCount is the number of disk reads that one call adds to its own.
	maxPrefetchTaskCount = 16
	// maxPrefetchBytes bounds what a task reads of one range. The system reads ahead in a longer range.
	maxPrefetchBytes = 16 << 10
	// minDiskWaitTime separates a range that has waited for the disk from a range during which another task has.
	minDiskWaitTime = 100 * time.Microsecond
)

// prefetcher loads the later ranges of a call into the engine's cache once a range has waited for the disk. A call may have the
// ranges of many runs, which would otherwise wait for one read after another. See journal/cold-reads.md.
type prefetcher struct {
	disk      engine.DiskReader // nil if the call does not prefetch
	timestamp kv.Timestamp
	ranges    []kv.ReadRange

	// When the caller began its last range, and the result of CountDiskWaits then.
	rangeStartTime time.Time
	diskWaitCount  uint64

	taskCount int
	state     *prefetchState // nil before the first wait
}

// prefetchState is what the tasks share with the caller.
type prefetchState struct {
	tasks sync.WaitGroup
	// takenIndex is the last range that the caller or a task has begun.
	takenIndex atomic.Int64
}

func newPrefetcher(reader engine.Reader, timestamp kv.Timestamp, ranges []kv.ReadRange) prefetcher {
	disk, isDisk := reader.(engine.DiskReader)
	if !isDisk || len(ranges) < 3 || ranges[0].IsBackground || ranges[0].ChangesAfter != 0 {
		return prefetcher{}
	}
	return prefetcher{disk: disk, timestamp: timestamp, ranges: ranges}
}

// beginRange precedes the caller's read of the range at index.
func (p *prefetcher) beginRange(index int) {
	if p.disk == nil {
		return
	}
	now, diskWaitCount := time.Now(), p.disk.CountDiskWaits()
	if index > 0 && diskWaitCount != p.diskWaitCount && now.Sub(p.rangeStartTime) >= minDiskWaitTime {
		p.startTasks(index)
	}
	p.rangeStartTime, p.diskWaitCount = now, diskWaitCount
}

func (p *prefetcher) startTasks(index int) {
	if p.state == nil {
		p.state = &prefetchState{}
	}
	state, disk, timestamp, ranges := p.state, p.disk, p.timestamp, p.ranges
	if p.taskCount == 0 {
		state.takenIndex.Store(int64(index))
	}
	for ; p.taskCount < min(maxPrefetchTaskCount, len(ranges)-1-int(state.takenIndex.Load())); p.taskCount++ {
		state.tasks.Add(1)
		isStarted := disk.TryStartPrefetch(func() {
			defer state.tasks.Done()
			// The caller meets the same error when it reads that range.
			_ = runWithCursor(disk, func(c *cursor) {
				for next := state.takenIndex.Add(1); next < int64(len(ranges)); next = state.takenIndex.Add(1) {
					s := scan{cursor: c, timestamp: timestamp, remainingBytes: maxPrefetchBytes}
					s.read(ranges[next])
				}
			})
		})
		if !isStarted {
			state.tasks.Done()
			return
		}
	}
}

// stop returns when no task uses the engine.
func (p *prefetcher) stop() {
	if p.state != nil {
		p.state.takenIndex.Store(int64(len(p.ranges)))
		p.state.tasks.Wait()
	}
}
