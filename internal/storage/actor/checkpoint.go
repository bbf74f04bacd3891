package actor

import (
	"github.com/readset/readset/internal/storage/format"
)

// checkpoint is how far the replica had come at its last periodic checkpoint.
type checkpoint struct {
	appliedIndex, sequence uint64
	// keepsLog says that some member needed the entries of the checkpoint before.
	keepsLog bool
}

// writePeriodicCheckpoint also drops what has outlived its use, and skips a replica that has not changed.
func (a *actor) writePeriodicCheckpoint() {
	r, previous := a.replica, a.checkpoint
	if r == nil {
		return
	}
	keepsLog, _ := r.IsLogNeeded(previous.appliedIndex)
	keepsLog = keepsLog || a.hasRetainedLog()
	a.checkpoint = checkpoint{r.GetAppliedIndex(), r.Log.State.Sequence, keepsLog}
	truncatedIndex := r.Log.State.TruncatedIndex
	if keepsLog {
		a.limitLog()
	} else {
		r.Log.Truncate(previous.appliedIndex)
	}
	a.transfers.backlogBytes = min(a.transfers.backlogBytes, r.Log.GetByteCount())
	if a.mayBeEmptyOrphan() { // only the answer to this lookup can show that its region was absorbed
		a.table.GetWatermark(a.regionID, 0)
	}
	hasOutcomes := r.State != nil && r.State.HasOutcomes()
	if hasOutcomes {
		r.State.DropOutcomes(a.table.GetWatermark, a.table.GetSettledWatermark)
	}
	if a.checkpoint != previous || hasOutcomes || r.Log.State.TruncatedIndex > truncatedIndex {
		a.writeCheckpoint()
	}
}

// limitLog halves a log that has outgrown its region, since a snapshot is then cheaper.
//
// A live follower keeps its entries up to Tuning.MaxLogBytes. The recipient of a snapshot also needs the backlog of its
// transfer: if it is as fast as the writes, it reaches the middle of the log before that has doubled.
// The entries of a resumable snapshot are also kept by followers, and while its recipient is down, up to a share of the region's size.
func (a *actor) limitLog() {
	const retainedLogDivisor = 4
	r, maxLogBytes := a.replica, a.table.Tuning.MaxLogBytes
	for r.State != nil && r.Log.GetByteCount() >= min(maxLogBytes, max(2*a.table.Tuning.MinLogBytes, int(r.State.GetByteCount()/8))) {
		halfIndex := min((r.Log.State.TruncatedIndex+r.Log.GetLastIndex()+1)/2, r.GetAppliedIndex())
		_, isNeeded := r.IsLogNeeded(halfIndex)
		extraBytes := 2 * a.transfers.backlogBytes
		if a.hasRetainedLog() && halfIndex > r.State.RetainedLogIndex {
			isNeeded, extraBytes = true, max(extraBytes, int(r.State.GetByteCount()/retainedLogDivisor))
		}
		if halfIndex <= r.Log.State.TruncatedIndex || isNeeded && r.Log.GetByteCount() < maxLogBytes+extraBytes {
			return
		}
		r.Log.Truncate(halfIndex)
	}
}

// writeCheckpoint writes the log and the state to the disk's batch, in one piece.
func (a *actor) writeCheckpoint() {
	r := a.replica
	if r.Log.WriteCheckpoint(r.GetAppliedIndex(), a.checkpoint.keepsLog); r.State != nil {
		r.State.WriteCheckpoint()
	}
}

// hasRetainedLog reports whether the log has entries that it keeps for a resumable snapshot.
func (a *actor) hasRetainedLog() bool {
	r := a.replica
	return r.State != nil && r.State.RetainedLogIndex >= r.Log.State.TruncatedIndex
}

// findRetainedLogIndex returns the lowest index of the resumable snapshots that the replica is sending, or 0.
func (a *actor) findRetainedLogIndex() (lowestIndex uint64) {
	for _, transfer := range a.transfers.outgoing {
		if index := transfer.GetRetainedLogIndex(); index != 0 && (lowestIndex == 0 || index < lowestIndex) {
			lowestIndex = index
		}
	}
	return lowestIndex
}

// updateRetainedLog has every replica keep the entries after a resumable snapshot, so that any successor can continue it.
// That lasts until the recipient has installed the snapshot, or is removed.
func (l *leader) updateRetainedLog() {
	index := l.findRetainedLogIndex()
	if index != l.retainedLogIndex && (index != 0 || !l.replica.HasFollowerBelow(l.retainedLogIndex)) {
		l.retainedLogIndex = index
		l.Propose(&format.Command{Body: &format.Command_Collect{Collect: &format.Collect{RetainedLogIndex: &index}}}, true, nil)
	}
}
