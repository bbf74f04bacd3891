package storage

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

// apply executes a committed entry. A read of the disk commits the batch, so none may come between an
// entry's writes and SaveApplied, or a crash could keep them without the index. Applying a transaction
// reads nothing, so a follower saves the index once for a run of them.
func (r *replica) apply(entry *raftpb.Entry) {
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		r.state.SaveApplied()
		r.applyMembership(entry)
	case len(entry.Data) > 0:
		r.applyProposal(entry)
	default:
		r.state.SaveAppliedAt(entry.GetIndex())
	}
	if r.role == raft.StateLeader && r.leader == nil && entry.GetTerm() == r.term {
		r.startLeader()
	}
}

func (r *replica) applyProposal(entry *raftpb.Entry) {
	r.node.announceLargeEntry(len(entry.Data))
	var own proposal
	if l := r.leader; l != nil {
		own, l.proposals[0], l.proposals = l.proposals[0], proposal{}, l.proposals[1:]
	} else {
		own.command = &wire.Command{}
		disk.Decode(keys.GetLogEntry(r.regionID, entry.GetIndex()), entry.Data, own.command)
	}
	if own.command.Term != entry.GetTerm() {
		panic(fmt.Sprintf("region %d: entry %d has term %d, but was evaluated in term %d", r.regionID, entry.GetIndex(), entry.GetTerm(), own.command.Term))
	}
	mayRead := own.onApplied != nil || own.command.GetPrepare() == nil && own.command.GetResolve() == nil
	if mayRead {
		r.state.SaveApplied()
	}
	value, failure := r.applyCommand(own.command)
	if r.state.SetApplied(entry.GetIndex()); mayRead {
		r.state.SaveApplied()
	}
	if own.command.GetCollect().GetSweep() {
		r.node.queueSweep(r)
	}
	if own.onApplied != nil {
		own.onApplied(value, failure)
	}
}

func (r *replica) applyCommand(command *wire.Command) (uint64, *wire.Failure) {
	switch body := command.Body.(type) {
	case *wire.Command_Prepare:
		commit, failure := r.state.ApplyPrepare(body.Prepare)
		r.publishCommit(commit)
		if prepare := body.Prepare.Prepare; len(prepare.Writes) == 0 && prepare.Record != nil {
			r.load.record(prepare.Record.Anchor, r.node.host) // a record alone reaches no feed, but costs as much
		}
		return 0, failure
	case *wire.Command_Resolve:
		r.publishCommit(r.state.ApplyResolve(body.Resolve))
	case *wire.Command_Refuse:
		r.state.ApplyRefuse(body.Refuse.Id)
	case *wire.Command_Split:
		return 0, r.applySplit(body.Split)
	case *wire.Command_Collect:
		r.state.ApplyCollect(body.Collect)
		r.needsMeasurement = r.needsMeasurement && body.Collect.Measurement.GetGeneration() != r.state.Region.Generation
	case *wire.Command_System:
		return r.state.ApplySystem(body.System)
	default:
		disk.Check(fmt.Errorf("region %d: the log holds a command that this release does not know", r.regionID))
	}
	return 0, nil
}

// applyMembership executes a configuration change, whose context is the next descriptor.
func (r *replica) applyMembership(entry *raftpb.Entry) {
	change, next := &raftpb.ConfChange{}, &wire.Region{}
	disk.Check(proto.Unmarshal(entry.Data, change))
	disk.Decode(keys.GetLogEntry(r.regionID, entry.GetIndex()), change.Context, next)
	if r.state.ApplyMembership(next) {
		r.membershipTime = r.node.now
		r.updateMembers()
		r.raft.ApplyConfChange(change)
		r.observeRaft()
	}
	r.state.SaveAppliedAt(entry.GetIndex())
}
