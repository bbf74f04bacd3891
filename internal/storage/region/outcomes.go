package region

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

const maxChunkOutcomeCount = 4096

// outcomeTable holds how the region's recent transactions ended. Nearly every commit leaves an outcome that nobody
// asks for, so they are stored and dropped in chunks.
type outcomeTable struct {
	chunks     []*outcomeChunk // oldest first
	lastNumber uint64
}

type outcomeChunk struct {
	number uint64
	// unsaved is nil once a checkpoint has stored the chunk, which then takes no further outcome.
	unsaved          *format.Outcomes
	commitTimestamps map[kv.TransactionID]kv.Timestamp
	participantIDs   map[uint64]struct{}
	maxCommit        kv.Timestamp
	minSnapshot      kv.Timestamp
	maxSnapshot      kv.Timestamp // of this and all earlier chunks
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
	c.commitTimestamps[id], c.minSnapshot = commitTimestamp, min(c.minSnapshot, id.SnapshotTimestamp)
	c.maxCommit, c.maxSnapshot = max(c.maxCommit, commitTimestamp), max(c.maxSnapshot, id.SnapshotTimestamp)
}

func (t *outcomeTable) loadChunk(key, value []byte) {
	stored := &format.Outcomes{}
	disk.Decode(key, value, stored)
	if count := len(stored.Nonces); len(stored.SnapshotTimestamps) != count || len(stored.CommitTimestamps) != count {
		disk.Check(fmt.Errorf("corrupt outcomes at engine key %q: the lists differ in length", key))
	}
	chunk := t.startChunk(binary.BigEndian.Uint64(key[len(key)-8:]))
	for index, nonce := range stored.Nonces {
		chunk.index(kv.TransactionID{SnapshotTimestamp: stored.SnapshotTimestamps[index], Nonce: nonce}, stored.CommitTimestamps[index])
	}
	for _, regionID := range stored.ParticipantRegionIds {
		chunk.participantIDs[regionID] = struct{}{}
	}
}

func (t *outcomeTable) add(id kv.TransactionID, commitTimestamp kv.Timestamp, participants []*format.Participant) {
	count := len(t.chunks)
	if count == 0 || t.chunks[count-1].unsaved == nil || len(t.chunks[count-1].commitTimestamps) == maxChunkOutcomeCount {
		t.startChunk(t.lastNumber + 1).unsaved = &format.Outcomes{}
	}
	chunk := t.chunks[len(t.chunks)-1]
	chunk.index(id, commitTimestamp)
	stored := chunk.unsaved
	stored.SnapshotTimestamps, stored.Nonces = append(stored.SnapshotTimestamps, id.SnapshotTimestamp), append(stored.Nonces, id.Nonce)
	stored.CommitTimestamps = append(stored.CommitTimestamps, commitTimestamp)
	for _, participant := range participants {
		if _, isListed := chunk.participantIDs[participant.RegionId]; !isListed {
			chunk.participantIDs[participant.RegionId] = struct{}{}
			stored.ParticipantRegionIds = append(stored.ParticipantRegionIds, participant.RegionId)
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
			d.Put(keys.GetOutcomes(regionID, chunk.number), chunk.unsaved)
			chunk.unsaved = nil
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
func (s *State) DropOutcomes(getWatermark func(regionID uint64, minSnapshot kv.Timestamp) kv.Timestamp) {
	s.outcomes.chunks = slices.DeleteFunc(s.outcomes.chunks, func(chunk *outcomeChunk) bool {
		if chunk.maxSnapshot >= s.Floors.GetTransaction() {
			return false
		}
		for regionID := range chunk.participantIDs {
			if regionID != wire.UnlistedRegionID && getWatermark(regionID, chunk.minSnapshot) < chunk.maxCommit {
				return false
			}
		}
		s.obsoleteKeys = append(s.obsoleteKeys, keys.GetOutcomes(s.Region.Id, chunk.number))
		return true
	})
}
