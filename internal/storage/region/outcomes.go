package region

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"unique"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

const (
	maxChunkOutcomeCount = 4096
	// maxCopiedOutcomeCount bounds the copies that one split makes in all, which take 24 bytes of its batch each.
	maxCopiedOutcomeCount = 1 << 19
	// minSplitChildCount is how many children a split may have despite maxCopiedOutcomeCount. An automatic split needs two.
	minSplitChildCount  = 2
	timestampsPerSecond = 1_000_000
)

// outcomeTable holds how the region's recent transactions ended. Nearly every commit leaves an outcome that nobody
// asks for, so they are stored and dropped in chunks.
type outcomeTable struct {
	chunks     []*outcomeChunk // oldest first
	lastNumber uint64
}

type outcomeChunk struct {
	number uint64
	// unsaved is nil once a checkpoint has stored the chunk, which then takes no further outcome.
	unsaved *format.Outcomes
	// saved is the stored value, so that no split or merge waits for the disk. The parts of a split share their equal copies.
	saved            unique.Handle[string]
	commitTimestamps map[kv.TransactionID]kv.Timestamp
	inheritedCount   int // of the outcomes of an inherited chunk, which have no index
	participantIDs   map[uint64]struct{}
	maxCommit        kv.Timestamp
	minSnapshot      kv.Timestamp
	maxSnapshot      kv.Timestamp // of this and all earlier chunks

	// unresolvedChildIDs are the children among the participants whose watermarks were below maxCommit at the last DropOutcomes.
	unresolvedChildIDs []uint64
	// The last DropOutcomes found the chunk below the floor, and resolved by all the participants that it lists, or else overdue.
	isSettled, isOverdue bool
}

func (t *outcomeTable) startChunk(number uint64) *outcomeChunk {
	chunk := &outcomeChunk{number: number, minSnapshot: math.MaxUint64, commitTimestamps: map[kv.TransactionID]kv.Timestamp{}, participantIDs: map[uint64]struct{}{}}
	if count := len(t.chunks); count > 0 {
		chunk.maxSnapshot = t.chunks[count-1].maxSnapshot
	}
	t.chunks, t.lastNumber = append(t.chunks, chunk), number
	return chunk
}

func (c *outcomeChunk) index(id kv.TransactionID, commitTimestamp kv.Timestamp) {
	if c.inheritedCount == 0 {
		c.commitTimestamps[id] = commitTimestamp
	}
	c.minSnapshot = min(c.minSnapshot, id.SnapshotTimestamp)
	c.maxCommit, c.maxSnapshot = max(c.maxCommit, commitTimestamp), max(c.maxSnapshot, id.SnapshotTimestamp)
}

func (t *outcomeTable) loadChunk(key, value []byte) {
	stored := &format.Outcomes{}
	disk.Decode(key, value, stored)
	if count := len(stored.Nonces); len(stored.SnapshotTimestamps) != count || len(stored.CommitTimestamps) != count {
		disk.Check(fmt.Errorf("corrupt outcomes at engine key %q: the lists differ in length", key))
	}
	t.addChunk(binary.BigEndian.Uint64(key[len(key)-8:]), stored).saved = unique.Make(string(value))
}

func (t *outcomeTable) addChunk(number uint64, stored *format.Outcomes) *outcomeChunk {
	chunk := t.startChunk(number)
	if stored.IsInherited {
		chunk.inheritedCount = len(stored.Nonces)
	}
	for index, nonce := range stored.Nonces {
		chunk.index(kv.TransactionID{SnapshotTimestamp: stored.SnapshotTimestamps[index], Nonce: nonce}, stored.CommitTimestamps[index])
	}
	for _, regionID := range stored.ParticipantRegionIds {
		chunk.participantIDs[regionID] = struct{}{}
	}
	chunk.unresolvedChildIDs = stored.ChildRegionIds
	return chunk
}

// getOutcomes returns a value that the caller must not modify.
func (c *outcomeChunk) getOutcomes() *format.Outcomes {
	if c.unsaved != nil {
		return c.unsaved
	}
	stored := &format.Outcomes{}
	disk.Check(stored.UnmarshalVT([]byte(c.saved.Value())))
	return stored
}

// FindCommits returns the commit timestamps of those of ids that the region has committed, or its parent had at their split.
func (s *State) FindCommits(ids []kv.TransactionID) map[kv.TransactionID]kv.Timestamp {
	timestamps := make(map[kv.TransactionID]kv.Timestamp, len(ids))
	for _, id := range ids {
		timestamps[id], _ = s.outcomes.find(id)
	}
	for _, chunk := range s.outcomes.chunks {
		isInRange := func(id kv.TransactionID) bool {
			return chunk.minSnapshot <= id.SnapshotTimestamp && id.SnapshotTimestamp <= chunk.maxSnapshot
		}
		if chunk.inheritedCount == 0 || !slices.ContainsFunc(ids, isInRange) {
			continue
		}
		stored := chunk.getOutcomes()
		for index, nonce := range stored.Nonces {
			id := kv.TransactionID{SnapshotTimestamp: stored.SnapshotTimestamps[index], Nonce: nonce}
			if _, isRequested := timestamps[id]; isRequested {
				timestamps[id] = stored.CommitTimestamps[index]
			}
		}
	}
	maps.DeleteFunc(timestamps, func(_ kv.TransactionID, timestamp kv.Timestamp) bool { return timestamp == 0 })
	return timestamps
}

// LimitSplitKeys returns the longest suffix of splitKeys whose children can all get the commits of retained in one split.
func (s *State) LimitSplitKeys(splitKeys [][]byte, retained *format.RetainedOutcomes) [][]byte {
	if len(splitKeys) <= minSplitChildCount {
		return splitKeys
	}
	outcomeCount, childCount, end := 0, 0, s.Region.End
	for _, chunk := range s.outcomes.chunks {
		outcomeCount += len(selectInheritedCommits(chunk.getOutcomes(), retained).Nonces)
	}
	for index, key := range slices.Backward(splitKeys) {
		if !kv.RequestRecordSpan.Covers(kv.Span{Start: key, End: end}) {
			childCount++
		}
		if end = key; childCount > minSplitChildCount && childCount*outcomeCount > maxCopiedOutcomeCount {
			return splitKeys[index+1:]
		}
	}
	return splitKeys
}

// DescribeRetainedOutcomes covers every commit that a participant may not have resolved, by the watermarks of DropOutcomes. That
// includes those that later log entries add: they are prepared already, or will commit above the region's own watermark.
func (s *State) DescribeRetainedOutcomes(getWatermark, getSettledWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp) *format.RetainedOutcomes {
	seconds := map[uint64]struct{}{}
	for id := range s.Prepares {
		seconds[id.SnapshotTimestamp/timestampsPerSecond] = struct{}{}
	}
	for _, chunk := range s.outcomes.chunks {
		watermark := chunk.getMinWatermark(getWatermark)
		if _, hasPartialList := chunk.participantIDs[wire.UnlistedRegionID]; hasPartialList {
			watermark = min(watermark, chunk.getMinWatermark(getSettledWatermark))
		}
		if chunk.maxCommit <= watermark {
			continue
		}
		stored := chunk.getOutcomes()
		for index, snapshot := range stored.SnapshotTimestamps {
			if stored.CommitTimestamps[index] > watermark {
				seconds[snapshot/timestampsPerSecond] = struct{}{}
			}
		}
	}
	floor := s.Floors.GetTransaction()
	return &format.RetainedOutcomes{TransactionFloor: floor, Watermark: getWatermark(s.Region.Id, floor), SnapshotSeconds: slices.Sorted(maps.Keys(seconds))}
}

// copyOutcomes gives the children that can have some of the region's committed rows the outcomes too. An export beside a lost region
// looks for them in every region that is available. No transaction among them has a child as a participant, so they decide nothing there.
//
// If retained is nil, the leader has not called LimitSplitKeys, and the copies beyond the limit are omitted.
// The oldest chunks go first, since those that have outlasted the retention are the ones that some participant awaits.
func (s *State) copyOutcomes(children []*State, retained *format.RetainedOutcomes) {
	children = slices.DeleteFunc(slices.Clone(children), func(child *State) bool { return kv.RequestRecordSpan.Covers(child.Region.GetSpan()) })
	if len(children) == 0 {
		return
	}
	remainingCount := maxCopiedOutcomeCount
	for _, chunk := range s.outcomes.chunks {
		inherited := selectInheritedCommits(chunk.getOutcomes(), retained)
		copyCount := len(inherited.Nonces) * len(children)
		if copyCount == 0 || retained == nil && copyCount > remainingCount {
			continue
		}
		remainingCount -= copyCount
		for _, child := range children {
			child.outcomes.addChunk(chunk.number, inherited).unsaved = inherited // the child's first checkpoint precedes any addition
		}
	}
}

// selectInheritedCommits returns the commits of stored that retained covers, which is all if it is nil. It omits
// ChildRegionIds, since the watermark of the parent covers them.
func selectInheritedCommits(stored *format.Outcomes, retained *format.RetainedOutcomes) *format.Outcomes {
	inherited := &format.Outcomes{ParticipantRegionIds: slices.Clone(stored.ParticipantRegionIds), IsInherited: true}
	for index, snapshot := range stored.SnapshotTimestamps {
		_, isListed := slices.BinarySearch(retained.GetSnapshotSeconds(), snapshot/timestampsPerSecond)
		commitTimestamp := stored.CommitTimestamps[index]
		if commitTimestamp != 0 && isListed || commitTimestamp > retained.GetWatermark() && snapshot >= retained.GetTransactionFloor() {
			appendOutcome(inherited, kv.TransactionID{SnapshotTimestamp: snapshot, Nonce: stored.Nonces[index]}, commitTimestamp)
		}
	}
	return inherited
}

// dropRepeatedOutcomes removes the inherited commits that the region also has as its own, or in an earlier chunk. So a merge undoes
// the copies of a split. Each record of a commit lasts until all its participants have resolved it, so one suffices. A checkpoint
// has to follow.
func (s *State) dropRepeatedOutcomes() {
	if !slices.ContainsFunc(s.outcomes.chunks, func(chunk *outcomeChunk) bool { return chunk.inheritedCount > 0 }) {
		return
	}
	committedIDs := map[kv.TransactionID]struct{}{}
	for _, chunk := range s.outcomes.chunks {
		for id, commitTimestamp := range chunk.commitTimestamps {
			if commitTimestamp != 0 {
				committedIDs[id] = struct{}{}
			}
		}
	}
	s.outcomes.chunks = slices.DeleteFunc(s.outcomes.chunks, func(chunk *outcomeChunk) bool {
		if chunk.inheritedCount == 0 {
			return false
		}
		kept := selectNewCommits(chunk.getOutcomes(), committedIDs)
		if len(kept.Nonces) == 0 {
			s.obsoleteKeys = append(s.obsoleteKeys, keys.GetOutcomes(s.Region.Id, chunk.number))
		} else if len(kept.Nonces) < chunk.inheritedCount {
			chunk.unsaved, chunk.inheritedCount = kept, len(kept.Nonces)
		}
		return len(kept.Nonces) == 0
	})
}

// selectNewCommits returns the commits of inherited that committedIDs lacks, and adds them to it.
func selectNewCommits(inherited *format.Outcomes, committedIDs map[kv.TransactionID]struct{}) *format.Outcomes {
	selected := &format.Outcomes{ParticipantRegionIds: inherited.ParticipantRegionIds, IsInherited: true}
	for index, nonce := range inherited.Nonces {
		id := kv.TransactionID{SnapshotTimestamp: inherited.SnapshotTimestamps[index], Nonce: nonce}
		if _, isRepeated := committedIDs[id]; !isRepeated {
			committedIDs[id] = struct{}{}
			appendOutcome(selected, id, inherited.CommitTimestamps[index])
		}
	}
	return selected
}

func appendOutcome(stored *format.Outcomes, id kv.TransactionID, commitTimestamp kv.Timestamp) {
	stored.SnapshotTimestamps, stored.Nonces = append(stored.SnapshotTimestamps, id.SnapshotTimestamp), append(stored.Nonces, id.Nonce)
	stored.CommitTimestamps = append(stored.CommitTimestamps, commitTimestamp)
}

func (t *outcomeTable) add(id kv.TransactionID, commitTimestamp kv.Timestamp, participants []*format.Participant) {
	count := len(t.chunks)
	if count == 0 || t.chunks[count-1].unsaved == nil || t.chunks[count-1].inheritedCount > 0 || len(t.chunks[count-1].commitTimestamps) == maxChunkOutcomeCount {
		t.startChunk(t.lastNumber + 1).unsaved = &format.Outcomes{}
	}
	chunk := t.chunks[len(t.chunks)-1]
	chunk.index(id, commitTimestamp)
	chunk.isSettled = false
	stored := chunk.unsaved
	appendOutcome(stored, id, commitTimestamp)
	for _, participant := range participants {
		if _, isListed := chunk.participantIDs[participant.RegionId]; !isListed {
			chunk.participantIDs[participant.RegionId] = struct{}{}
			stored.ParticipantRegionIds = append(stored.ParticipantRegionIds, participant.RegionId)
		}
		if participant.IsChild {
			stored.ChildRegionIds, chunk.unresolvedChildIDs = append(stored.ChildRegionIds, participant.RegionId), append(chunk.unresolvedChildIDs, participant.RegionId)
		}
	}
}

func (t *outcomeTable) find(id kv.TransactionID) (commitTimestamp kv.Timestamp, isFound bool) {
	for index := len(t.chunks) - 1; !isFound && index >= 0 && t.chunks[index].maxSnapshot >= id.SnapshotTimestamp; index-- {
		commitTimestamp, isFound = t.chunks[index].commitTimestamps[id]
	}
	return commitTimestamp, isFound
}

func (t *outcomeTable) writeChunks(d *disk.Disk, regionID uint64) {
	for _, chunk := range t.chunks {
		if chunk.unsaved != nil {
			value, err := chunk.unsaved.MarshalVT()
			disk.Check(err)
			d.Set(keys.GetOutcomes(regionID, chunk.number), value)
			chunk.unsaved, chunk.saved = nil, unique.Make(string(value))
		}
	}
}

// HasOutcomes reports whether DropOutcomes has anything left to do.
func (s *State) HasOutcomes() bool { return len(s.outcomes.chunks) > 0 }

// HasOutcomesAboveFloor reports whether some outcome waits for a higher floor of transactions.
func (s *State) HasOutcomesAboveFloor() bool {
	return s.HasOutcomes() && s.outcomes.chunks[len(s.outcomes.chunks)-1].maxSnapshot >= s.Floors.GetTransaction()
}

// DropOutcomes forgets the outcomes that nobody can still need: those below the floor, where a missing record means
// an abort to a participant in doubt, unless they are commits that some participant has yet to resolve. Those
// are facts about the whole cluster, so each replica decides by itself. A checkpoint has to follow.
//
// A partial list also waits for getSettledWatermark of those that it lists, which covers the unlisted participants.
func (s *State) DropOutcomes(getWatermark, getSettledWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp) {
	s.outcomes.chunks = slices.DeleteFunc(s.outcomes.chunks, func(chunk *outcomeChunk) bool {
		chunk.unresolvedChildIDs = slices.DeleteFunc(chunk.unresolvedChildIDs, func(regionID uint64) bool {
			// An absorbed child had no prepare left, and its watermark is the one that this chunk holds back.
			return s.HasAbsorbed(regionID) || getWatermark(regionID, chunk.minSnapshot) >= chunk.maxCommit
		})
		if chunk.maxSnapshot >= s.Floors.GetTransaction() {
			return false
		}
		chunk.isSettled = chunk.isSettled || chunk.isBelowWatermarks(getWatermark)
		if chunk.isOverdue = !chunk.isSettled; chunk.isOverdue {
			return false
		}
		if _, hasPartialList := chunk.participantIDs[wire.UnlistedRegionID]; hasPartialList && !chunk.isBelowWatermarks(getSettledWatermark) {
			return false
		}
		s.obsoleteKeys = append(s.obsoleteKeys, keys.GetOutcomes(s.Region.Id, chunk.number))
		return true
	})
}

func (c *outcomeChunk) isBelowWatermarks(getWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp) bool {
	return c.getMinWatermark(getWatermark) >= c.maxCommit
}

// getMinWatermark returns the lowest watermark of the participants that the chunk lists.
func (c *outcomeChunk) getMinWatermark(getWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp) kv.Timestamp {
	watermark := kv.Timestamp(math.MaxUint64)
	for regionID := range c.participantIDs {
		if regionID != wire.UnlistedRegionID {
			watermark = min(watermark, getWatermark(regionID, c.minSnapshot))
		}
	}
	return watermark
}

// Watermark is a region's entry in wire.Watermarks.
type Watermark struct {
	Timestamp kv.Timestamp
	// PartialTimestamp applies to the transactions with a snapshot at or above MinSnapshot, which is 0 if none is excluded.
	PartialTimestamp, MinSnapshot kv.Timestamp
}

// LimitWatermark takes how far the region's own log has resolved. It lowers that below the commits that a child may not have
// resolved, and for settled below those that any listed participant may not have.
func (s *State) LimitWatermark(own Watermark) (resolved, settled Watermark) {
	resolved, settled = own, own
	for _, chunk := range s.outcomes.chunks {
		if len(chunk.unresolvedChildIDs) > 0 {
			resolved.excludeChunk(chunk)
		}
		if !chunk.isSettled {
			settled.excludeChunk(chunk)
		}
	}
	return resolved, settled
}

func (w *Watermark) excludeChunk(chunk *outcomeChunk) {
	if w.Timestamp = min(w.Timestamp, chunk.minSnapshot); chunk.isOverdue {
		w.MinSnapshot = max(w.MinSnapshot, chunk.maxSnapshot+1)
	} else {
		w.PartialTimestamp = min(w.PartialTimestamp, chunk.minSnapshot)
	}
}
