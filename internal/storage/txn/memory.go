package txn

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// maxSmallBytes separates the two pools of a Memory, so that large transactions get no small transaction refused.
	maxSmallBytes = 64 << 10
	// lockedItemBytes is the memory of a written key or a read span in the lock table.
	lockedItemBytes = 96
	// maxStalledFactor bounds the stalled bytes that a pool holds beyond its limit, as a multiple of that limit.
	maxStalledFactor = 3
)

// Memory bounds the bytes of the transactions and reservations that the leaders of one node have in progress. It is safe for concurrent use.
//
// A transaction is admitted while the others of its pool hold less than the limit. Its own size does not matter, so smaller
// transactions cannot starve it, and a pool holds at most the limit and one transaction. Stalled transactions last as long as the outage
// of another region, so up to maxStalledFactor they count only against transactions that need such a region too. See journal/memory-of-writes.md.
type Memory struct {
	limitBytes int
	smallBytes atomic.Int64

	mutex      sync.Mutex
	largeBytes int
	// largeByPriority keeps the participants of one transaction on this node from refusing each other.
	largeByPriority map[kv.Priority]int
	// stalledSmallBytes and stalledLargeBytes are parts of smallBytes and largeBytes.
	stalledSmallBytes, stalledLargeBytes int
	// stalledCountByRegion has the regions that stalled transactions await.
	stalledCountByRegion map[uint64]int
}

// NewMemory returns a Memory whose two pools have limitBytes each.
func NewMemory(limitBytes int) *Memory {
	return &Memory{limitBytes: limitBytes, largeByPriority: map[kv.Priority]int{}, stalledCountByRegion: map[uint64]int{}}
}

// reserve raises the charge of t to totalBytes, and reports whether t is admitted. The charge lasts until release in either case.
func (m *Memory) reserve(t *transaction, totalBytes int) bool {
	previousBytes := t.reservedBytes
	if totalBytes <= previousBytes {
		return true
	}
	t.reservedBytes = totalBytes
	if totalBytes <= maxSmallBytes {
		return m.isAdmitted(t, int(m.smallBytes.Add(int64(totalBytes-previousBytes)))-totalBytes)
	}
	if previousBytes <= maxSmallBytes {
		m.smallBytes.Add(int64(-previousBytes))
		previousBytes = 0
	}
	return m.isAdmitted(t, m.addLargeBytes(t.priority, totalBytes-previousBytes))
}

// isAdmitted takes the bytes of the other transactions in the pool of t.
func (m *Memory) isAdmitted(t *transaction, otherBytes int) bool {
	if otherBytes < m.limitBytes {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isAwaited := func(participant *wire.Participant) bool { return m.stalledCountByRegion[participant.RegionId] > 0 }
	return otherBytes-min(*m.selectStalledBytes(t), maxStalledFactor*m.limitBytes) < m.limitBytes &&
		!slices.ContainsFunc(t.request.GetParticipants(), isAwaited)
}

func (m *Memory) selectStalledBytes(t *transaction) *int {
	if t.reservedBytes <= maxSmallBytes {
		return &m.stalledSmallBytes
	}
	return &m.stalledLargeBytes
}

// setAwaitedRegions marks the prepared transaction t as stalled, or removes the mark if regionIDs is empty.
func (m *Memory) setAwaitedRegions(t *transaction, regionIDs []uint64) {
	if slices.Equal(t.awaitedRegionIDs, regionIDs) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.countStalled(t, -1)
	t.awaitedRegionIDs = regionIDs
	m.countStalled(t, 1)
}

func (m *Memory) countStalled(t *transaction, sign int) {
	if len(t.awaitedRegionIDs) > 0 {
		*m.selectStalledBytes(t) += sign * t.reservedBytes
	}
	for _, regionID := range t.awaitedRegionIDs {
		m.stalledCountByRegion[regionID] += sign
		if m.stalledCountByRegion[regionID] == 0 {
			delete(m.stalledCountByRegion, regionID)
		}
	}
}

func (m *Memory) release(t *transaction) {
	m.setAwaitedRegions(t, nil)
	if t.reservedBytes <= maxSmallBytes {
		m.smallBytes.Add(int64(-t.reservedBytes))
	} else {
		m.addLargeBytes(t.priority, -t.reservedBytes)
	}
	t.reservedBytes = 0
}

// addLargeBytes returns the bytes of the large transactions with other priorities.
func (m *Memory) addLargeBytes(priority kv.Priority, byteCount int) (otherBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.largeBytes += byteCount
	m.largeByPriority[priority] += byteCount
	ownBytes := m.largeByPriority[priority]
	if ownBytes == 0 {
		delete(m.largeByPriority, priority)
	}
	return m.largeBytes - ownBytes
}

func (m *Memory) newFailure(regionID uint64) *wire.Failure {
	return wire.NewFailure(wire.Failure_OVERLOADED, "the node that leads region %d has its limit of %s of transactions in progress",
		regionID, humanize.IBytes(uint64(m.limitBytes)))
}

// countPart adds a part that has arrived, whose getByteCount is byteCount, to the sizes of t.
func (t *transaction) countPart(part *lock, byteCount int) {
	t.byteCount += byteCount
	t.itemCount += len(part.writes) + len(part.reads)
	t.arrivedCount++
}

// estimateMemoryBytes assumes that the parts which have not arrived are like those that have. A refusal thus comes at the first part,
// and not after many transactions have each received half of theirs.
func (t *transaction) estimateMemoryBytes() int {
	arrivedBytes := t.byteCount + lockedItemBytes*t.itemCount
	return max(arrivedBytes, min(arrivedBytes/t.arrivedCount*len(t.parts), kv.MaxTransactionBytes))
}
