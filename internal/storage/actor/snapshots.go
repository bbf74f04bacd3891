package actor

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
	"github.com/readset/readset/internal/storage/snapshot"
)

// transfers holds the region's snapshots in progress.
type transfers struct {
	outgoing     []*outgoingTransfer
	incoming     *snapshot.Receiver // or nil
	partial      snapshot.Partial
	progressTime time.Duration // of incoming
	// backlogBytes is the smallest size of the log since a chunk of an accepted snapshot was last sent.
	backlogBytes int
}

type outgoingTransfer struct {
	snapshot.Sender
	term, replicaID uint64
	peer            *peer.Peer
	isCancelled     bool
}

func (t *Table) hasResumableSnapshots() bool {
	return t.GetClusterInfo().GetClusterVersion() >= clusterversion.LargeRegions
}

// StartSnapshot implements replica.Machine.
func (a *actor) StartSnapshot(replicaID uint64, to *peer.Peer) {
	r, t := a.replica, a.table
	transfer := &outgoingTransfer{term: r.Term, replicaID: replicaID, peer: to}
	transfer.Limits = &t.snapshotLimits
	transfer.Open = func() (engine.Engine, *wire.SnapshotChunk) {
		a.writeCheckpoint()
		transfer.MaxCommitTimestamp = r.State.Applied.MaxCommitTimestamp
		return a.disk.Flush(), &wire.SnapshotChunk{
			RegionId: a.regionID, TransferId: t.Host.Uint64(), Sequence: 1, Region: r.State.Region, FirstLogIndex: r.Log.State.TruncatedIndex + 1,
			Message:     &wire.RaftMessage{RegionId: a.regionID, From: r.ID, To: replicaID, Term: r.Term, Index: r.GetAppliedIndex(), LogTerm: r.GetAppliedTerm()},
			IsResumable: r.State.GetByteCount() > uint64(t.Tuning.SnapshotPieceBytes) && t.hasResumableSnapshots(),
		}
	}
	transfer.StartRead = func(read func() error, onDone func()) {
		a.StartTask(read, func() {
			onDone()
			a.WakeBy(a.now)
		})
	}
	transfer.Send = func(chunk *wire.SnapshotChunk) {
		if chunk.Sequence > 1 {
			a.transfers.backlogBytes = r.Log.GetByteCount()
		}
		t.Metrics.SnapshotBytes.Add(float64(len(chunk.Pairs)))
		t.Peers.QueueSnapshotChunk(to, chunk)
	}
	a.transfers.outgoing = append(a.transfers.outgoing, transfer)
	a.WakeBy(a.now)
}

func (a *actor) tickTransfers() {
	r := a.replica
	a.transfers.outgoing = slices.DeleteFunc(a.transfers.outgoing, func(transfer *outgoingTransfer) bool {
		wakeTime, isAlive := time.Duration(0), !transfer.isCancelled && r.IsLeader() && r.Term == transfer.term && r.IsMember(transfer.replicaID) && transfer.peer.IsLive()
		if isAlive {
			wakeTime, isAlive = transfer.Advance(a.now)
		}
		if isAlive {
			r.ExtendOperation()
			a.WakeBy(wakeTime)
		} else {
			a.endOutgoingTransfer(transfer, false)
		}
		return !isAlive
	})
	if a.leader != nil {
		a.leader.updateRetainedLog()
	}
	if deadline := a.transfers.progressTime + snapshot.Timeout; a.transfers.incoming != nil && a.now < deadline {
		a.WakeBy(deadline)
	} else {
		a.closeIncomingTransfer()
	}
}

func (a *actor) receiveSnapshotAck(ack *wire.SnapshotAck) {
	a.transfers.outgoing = slices.DeleteFunc(a.transfers.outgoing, func(transfer *outgoingTransfer) bool {
		hasEnded := transfer.ReceiveAck(ack)
		if hasEnded {
			a.endOutgoingTransfer(transfer, !ack.IsRefused)
		}
		return hasEnded
	})
	a.WakeBy(a.now)
}

func (a *actor) endOutgoingTransfer(transfer *outgoingTransfer, isInstalled bool) {
	if transfer.Close(); a.replica.Term == transfer.term {
		a.replica.ReportSnapshot(transfer.replicaID, isInstalled)
	}
}

// observeSpanChange follows a split or a merge. It ends the work that has chosen its keys by the former span: reads, a step of a
// sweep, and an incoming snapshot, which would erase the rows of another region or leave rows without a region.
func (a *actor) observeSpanChange() {
	a.dataVersion.Add(1)
	a.closeIncomingTransfer()
}

// cancelResumableTransfers precedes the loss of keys, whose rows those transfers would no longer find.
func (a *actor) cancelResumableTransfers() {
	for _, transfer := range a.transfers.outgoing {
		transfer.isCancelled = transfer.IsResumable()
	}
	a.WakeBy(a.now)
}

func (a *actor) receiveSnapshotChunk(from *peer.Peer, chunk *wire.SnapshotChunk) {
	ack := &wire.SnapshotAck{RegionId: a.regionID, TransferId: chunk.TransferId, Sequence: chunk.Sequence}
	defer a.table.Peers.QueueSnapshotAck(from, ack)
	isCurrent := func() bool {
		return a.transfers.incoming != nil && a.transfers.incoming.First.TransferId == chunk.TransferId
	}
	if !isCurrent() && chunk.Sequence == 1 {
		a.startIncomingTransfer(from, chunk)
	}
	if ack.IsRefused = !isCurrent(); ack.IsRefused {
		return
	}
	receiver := a.transfers.incoming
	if chunk.Sequence == 1 {
		ack.Resumption = receiver.Resumption
	}
	isNext, isRefused := receiver.Receive(chunk)
	if ack.IsRefused, a.transfers.progressTime = isRefused, a.now; !isNext || !chunk.IsLast {
		return
	}
	a.replica.Process() // which may apply a split or a merge
	if ack.IsRefused = !isCurrent(); !ack.IsRefused {
		a.replica.StepSnapshot(receiver.First.Message, receiver.First.Region)
		a.closeIncomingTransfer()
	}
}

func (a *actor) startIncomingTransfer(from *peer.Peer, first *wire.SnapshotChunk) {
	span := first.Region.GetSpan()
	if !replica.IsAddressed(first.Message) || first.Region.GetId() != a.regionID || a.regionID != wire.SystemRegionID && (span.IsPoint() || span.IsEmpty()) {
		return
	}
	r := a.getReplica(first.Message.To)
	if r == nil {
		return
	}
	if r.AddSender(from, first.Message.From); r.State != nil && r.GetAppliedIndex()+1 >= first.FirstLogIndex {
		// The leader's log suffices, as when the split that creates the region has been applied since the leader asked.
		r.DeclineSnapshot(first.Message)
		return
	}
	a.closeIncomingTransfer()
	if first.IsResumable && (r.IsLeader() || a.regionID == wire.SystemRegionID) {
		return // a deposed leader may still serve reads from its rows
	}
	if !a.transfers.partial.CanResume(first) {
		a.abandonResumableSnapshot()
	}
	overlappingID := a.table.claimSpan(first.Region, a.getStoredRegion() != nil)
	if overlappingID != 0 && !a.takeSourceOfSnapshot(overlappingID, first.Region) {
		other := a.table.getActor(overlappingID) // it has yet to apply a split, or was removed without hearing of it
		other.Post(other.requestAudit, true)
		return
	}
	target := snapshot.Target{Engine: a.table.Engine, Replaced: r.GetRegion(), Partial: &a.transfers.partial, ReplaceRows: a.replaceRows}
	a.transfers.incoming, a.transfers.progressTime = snapshot.NewReceiver(&a.table.snapshotLimits, target, first), a.now
	a.WakeBy(a.now + snapshot.Timeout)
	if a.transfers.incoming == nil {
		a.table.setSpan(a.regionID, a.getStoredRegion())
	} else if first.IsResumable {
		a.writeCheckpoint() // so that a restart finds the replica, and applies no entry again
	}
}

// getStoredRegion returns the descriptor of the keys that the replica has in the engine, or nil if it has none.
func (a *actor) getStoredRegion() *wire.Region {
	return cmp.Or(a.replica.GetRegion(), a.transfers.partial.GetRegion())
}

func (a *actor) replaceRows(commit func()) {
	if state := a.replica.State; state != nil {
		state.ForgetWrittenParts()
	}
	a.dataVersion.Add(1)
	a.mailbox.RunBlocking(commit)
	a.now = a.table.Host.Now()
}

// abandonResumableSnapshot leaves a replica that has a state with the rows of the pieces, which are ahead of its log.
func (a *actor) abandonResumableSnapshot() {
	if receiver := a.transfers.incoming; receiver != nil && receiver.First.IsResumable {
		a.closeIncomingTransfer()
	}
	descriptor := a.transfers.partial.GetRegion()
	if descriptor == nil {
		return
	}
	a.transfers.partial.Discard()
	if a.replica.State == nil {
		a.deleteRegionData(descriptor)
		a.syncEngine()
		a.table.setSpan(a.regionID, nil)
	}
}

// InstallSnapshot implements replica.Machine.
func (a *actor) InstallSnapshot(term, vote uint64) {
	r, receiver := a.replica, a.transfers.incoming
	header := receiver.First.Message
	logState := &format.LogState{
		ReplicaId: r.ID, Term: term, Vote: vote, Commit: header.Index, TruncatedIndex: header.Index, TruncatedTerm: header.LogTerm,
		Sequence: r.Log.State.Sequence,
	}
	a.disk.Flush()
	a.replaceRows(func() { receiver.Install(logState) })
	a.resetMaintenance()
	r.SetState(raftlog.New(a.disk, a.regionID, logState), region.Load(a.disk, a.regionID))
	a.table.setSpan(a.regionID, r.State.Region)
	a.deleteSkippedSource()
	a.registerAbsorbedIDs()
	if receiver.Resumption != nil { // the sweep queue of the state may not describe the rows of a later sender
		r.State.QueueSweep(r.State.Region.GetSpan())
	}
	a.checkpoint, a.isStatusChanged = checkpoint{}, true
}

func (a *actor) closeIncomingTransfer() {
	if receiver := a.transfers.incoming; receiver != nil {
		receiver.Close()
		a.transfers.incoming = nil
		if a.getStoredRegion() == nil {
			a.table.setSpan(a.regionID, nil)
		}
	}
}

func (a *actor) closeTransfers() {
	for _, transfer := range a.transfers.outgoing {
		transfer.Close()
	}
	a.transfers.outgoing = nil
	a.closeIncomingTransfer()
}
