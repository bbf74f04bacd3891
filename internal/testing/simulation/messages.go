package simulation

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// messageKind names a step of a protocol, at which a fault can be aimed.
type messageKind struct {
	name    string
	matches func(*wire.Message) bool
}

func newBodyKind[Body any](name string) messageKind {
	return messageKind{name, func(message *wire.Message) bool {
		_, isMatch := message.Body.(Body)
		return isMatch
	}}
}

func joinKinds(name string, kinds ...messageKind) messageKind {
	return messageKind{name, func(message *wire.Message) bool {
		return slices.ContainsFunc(kinds, func(kind messageKind) bool { return kind.matches(message) })
	}}
}

func newRaftKind(name string, types ...raftpb.MessageType) messageKind {
	return messageKind{name, func(message *wire.Message) bool {
		return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(raftMessage *wire.RaftMessage) bool {
			return slices.Contains(types, raftpb.MessageType(raftMessage.Type))
		})
	}}
}

func newEntryKind(name string, isMatch func(*wire.LogEntry) bool) messageKind {
	return messageKind{name, func(message *wire.Message) bool {
		return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(raftMessage *wire.RaftMessage) bool {
			return slices.ContainsFunc(raftMessage.Entries, isMatch)
		})
	}}
}

func newCommandKind(name string, isMatch func(*format.Command) bool) messageKind {
	return newEntryKind(name, func(entry *wire.LogEntry) bool { return slices.ContainsFunc(listCommands(entry), isMatch) })
}

// newLaterChunkKind matches the chunks of a snapshot that its recipient has accepted.
func newLaterChunkKind(regionID uint64) messageKind {
	return messageKind{"later snapshot chunks", func(message *wire.Message) bool {
		return slices.ContainsFunc(message.GetPeerBatch().GetSnapshotChunks(), func(chunk *wire.SnapshotChunk) bool {
			return chunk.RegionId == regionID && chunk.Sequence > 1
		})
	}}
}

// isPrepareNotice reports whether message is an answer that no recovery asked for. Such messages do the work of a resolve.
func isPrepareNotice(message *wire.Message) bool {
	return message.GetRecoveryAnswer() != nil && message.RequestId == 0
}

var (
	stampRequests     = newBodyKind[*wire.Message_TimestampsRequest]("timestamp requests")
	stampReplies      = newBodyKind[*wire.Message_Timestamps]("timestamps")
	prepares          = newBodyKind[*wire.Message_Prepare]("prepares")
	transactionStates = newBodyKind[*wire.Message_TransactionState]("transaction states")
	refusals          = messageKind{"refusals", func(message *wire.Message) bool { return message.GetFailure().GetIsFinal() }}
	resolves          = messageKind{"resolves", func(message *wire.Message) bool { return message.GetResolve() != nil || isPrepareNotice(message) }}
	recoveryQueries   = newBodyKind[*wire.Message_QueryTransaction]("transaction queries")
	reads             = newBodyKind[*wire.Message_Read]("reads")
	readReplies       = newBodyKind[*wire.Message_ReadReply]("read replies")
	recoveryAnswers   = newBodyKind[*wire.Message_RecoveryAnswer]("recovery answers")
	reservations      = newBodyKind[*wire.Message_Reserve]("reservations")
	leaseRenewals     = newBodyKind[*wire.Message_RenewLease]("lease renewals")
	watermarks        = newBodyKind[*wire.Message_Watermarks]("watermarks")
	routes            = newBodyKind[*wire.Message_Routes]("routes")
	clusterInfos      = newBodyKind[*wire.Message_ClusterInfo]("cluster descriptions")
	removalNotices    = newBodyKind[*wire.Message_RemovalNotice]("removal notices")
	intentPolls       = newBodyKind[*wire.Message_FollowIntents]("intent polls")
	intentFrames      = newBodyKind[*wire.Message_IntentFrame]("intent frames")
	changeRequests    = newBodyKind[*wire.Message_Changes]("change requests")
	changeReplies     = newBodyKind[*wire.Message_ChangesReply]("change replies")
	feedMessages      = joinKinds("feed messages", intentFrames, changeReplies)
	peerBatches       = newBodyKind[*wire.Message_PeerBatch]("peer batches")
	appends           = newRaftKind("appends", raftpb.MsgApp)
	appendReplies     = newRaftKind("append replies", raftpb.MsgAppResp)
	votes             = newRaftKind("votes", raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow)
	confirmations     = newRaftKind("confirmations", raftpb.MsgHeartbeatResp, raftpb.MsgAppResp)
	snapshotChunks    = messageKind{"snapshot chunks", func(message *wire.Message) bool { return len(message.GetPeerBatch().GetSnapshotChunks()) > 0 }}
	membershipChanges = newEntryKind("membership changes", func(entry *wire.LogEntry) bool { return raftpb.EntryType(entry.Type) != raftpb.EntryNormal })
	removals          = newEntryKind("removals", isRemoval)
	promotions        = newEntryKind("promotions", func(entry *wire.LogEntry) bool { return isMembershipChange(entry, raftpb.ConfChangeAddNode) })
	tooOldAnswers     = messageKind{"answers of TOO_OLD", func(message *wire.Message) bool {
		return message.GetRecoveryAnswer().GetState().GetState() == wire.TransactionState_TOO_OLD
	}}
	splitCommands = newCommandKind("split commands", func(command *format.Command) bool {
		return command.GetSplit() != nil || command.GetSplitWithPrepares() != nil
	})
	freezeCommands = newCommandKind("freeze commands", func(command *format.Command) bool { return command.GetFreeze() != nil })
	thawCommands   = newCommandKind("thaw commands", func(command *format.Command) bool { return command.GetThaw() != nil })
	mergeCommands  = newCommandKind("merge commands", func(command *format.Command) bool { return command.GetMerge() != nil })
	freezeAcks     = messageKind{"freeze acknowledgements", func(message *wire.Message) bool { return len(message.GetPeerBatch().GetFrozenAttempts()) > 0 }}
	mergeSteps     = newBodyKind[*wire.Message_MergeStep]("merge steps")
	mergeCommits   = messageKind{"requests to commit a merge", func(message *wire.Message) bool { return message.GetMergeStep().GetKind() == wire.MergeStep_COMMIT }}
	operations     = newBodyKind[*wire.Message_Operation]("operations")
	moveRequests   = messageKind{"move requests", func(message *wire.Message) bool { return len(message.GetOperation().GetVoterStoreIds()) > 0 }}
	splitRequests  = newBodyKind[*wire.Message_Split]("split requests")

	messageKinds = []messageKind{
		stampRequests, stampReplies, prepares, transactionStates, resolves, recoveryQueries, reads, readReplies,
		recoveryAnswers, reservations, leaseRenewals, watermarks, routes, intentPolls, intentFrames, changeRequests, changeReplies,
		peerBatches, appends, appendReplies, votes, confirmations, snapshotChunks, membershipChanges, splitCommands,
		freezeCommands, freezeAcks, mergeSteps, mergeCommands,
	}
)

// anyAddress in a messageFilter matches every process.
const anyAddress = ""

// messageFilter selects packets by their content and their end points, also if they are relayed.
type messageFilter struct {
	kind     messageKind
	from, to string
}

func getEndPoints(packet network.Packet) (from, to string) {
	return cmp.Or(packet.Envelope.Source, packet.From), cmp.Or(packet.Envelope.Destination, packet.To)
}

func (f messageFilter) matches(packet network.Packet) bool {
	from, to := getEndPoints(packet)
	return cmp.Or(f.from, from) == from && cmp.Or(f.to, to) == to && slices.ContainsFunc(packet.Envelope.Messages, f.kind.matches)
}

var (
	dropVerdict  = network.Verdict{IsDropped: true}
	deferVerdict = network.Verdict{IsDeferred: true}
)

// addRule applies verdict to the packets that isMatch selects, and returns the rule's removal.
func (w *world) addRule(verdict network.Verdict, isMatch func(network.Packet) bool) (remove func()) {
	return w.network.AddRule(func(packet network.Packet) network.Verdict {
		if isMatch(packet) {
			return verdict
		}
		return network.Verdict{}
	})
}

func (w *world) interceptMessages(filter messageFilter, verdict network.Verdict) (remove func()) {
	w.logger.Info("intercept", "kind", filter.kind.name, "from", filter.from, "to", filter.to, "verdict", verdict)
	return w.addRule(verdict, filter.matches)
}

// dropMessages drops the selected messages, and not the rest of their packets.
func (w *world) dropMessages(filter messageFilter) (remove func()) {
	w.logger.Info("drop messages", "kind", filter.kind.name, "from", filter.from, "to", filter.to)
	return w.separateMessages(filter, dropVerdict)
}

// deferMessages holds back the packets with the selected messages until deliver is called, and lets a copy of their other messages pass.
func (w *world) deferMessages(filter messageFilter) (deliver func()) {
	w.logger.Info("defer messages", "kind", filter.kind.name, "from", filter.from, "to", filter.to)
	return w.separateMessages(filter, deferVerdict)
}

func (w *world) separateMessages(filter messageFilter, verdict network.Verdict) (remove func()) {
	return w.network.AddRule(func(packet network.Packet) network.Verdict {
		if !filter.matches(packet) {
			return network.Verdict{}
		}
		verdict.Substitute = packet.Envelope.CloneVT()
		verdict.Substitute.Messages = slices.DeleteFunc(verdict.Substitute.Messages, filter.kind.matches)
		return verdict
	})
}

// deferCopies lets the selected packets pass, and delivers each again when deliver is called.
func (w *world) deferCopies(filter messageFilter) (deliver func()) {
	return w.network.AddRule(func(packet network.Packet) network.Verdict {
		if !filter.matches(packet) {
			return network.Verdict{}
		}
		return network.Verdict{IsDeferred: true, Substitute: packet.Envelope}
	})
}

// interceptRaftMessages drops or holds the selected messages of a region. The heartbeats between the stores still pass, as
// they do when a region's mailbox is full.
func (w *world) interceptRaftMessages(regionID uint64, verdict network.Verdict, isSelected func(from, to string, message *wire.RaftMessage) bool) (remove func()) {
	return w.network.AddRule(func(packet network.Packet) network.Verdict {
		from, to := getEndPoints(packet)
		isMatch := func(message *wire.RaftMessage) bool {
			return message.RegionId == regionID && isSelected(from, to, message)
		}
		hasMatch := func(message *wire.Message) bool {
			return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), isMatch)
		}
		if !slices.ContainsFunc(packet.Envelope.Messages, hasMatch) {
			return network.Verdict{}
		}
		verdict.Substitute = packet.Envelope.CloneVT()
		for _, message := range verdict.Substitute.Messages {
			if batch := message.GetPeerBatch(); batch != nil {
				batch.RaftMessages = slices.DeleteFunc(batch.RaftMessages, isMatch)
			}
		}
		return verdict
	})
}

// isolateReplica drops the Raft messages from and to one replica.
func (w *world) isolateReplica(regionID uint64, n *node) (heal func()) {
	w.logger.Info("isolate replica", "region", regionID, "node", n.address)
	return w.interceptRaftMessages(regionID, dropVerdict, func(from, to string, _ *wire.RaftMessage) bool { return from == n.address || to == n.address })
}

// preventCampaigns keeps the replicas on nodes from winning an election.
func (w *world) preventCampaigns(regionID uint64, nodes ...*node) (allow func()) {
	return w.interceptRaftMessages(regionID, dropVerdict, func(from, _ string, message *wire.RaftMessage) bool {
		return raftpb.MessageType(message.Type) == raftpb.MsgPreVote && slices.ContainsFunc(nodes, func(n *node) bool { return n.address == from })
	})
}

// requireMessage is waitForMessage for a message without which a scenario would test nothing.
func (w *world) requireMessage(filter messageFilter) (from, to string) {
	if from, to = w.waitForMessage(filter, recoveryTimeout); from == "" {
		w.fail("the scenario saw no %s from %q to %q within %v", filter.kind.name, filter.from, filter.to, recoveryTimeout)
	}
	return from, to
}

// waitForMessage returns just after a matching packet is sent, and before it arrives, or at timeout.
// It returns the addresses of that packet.
func (w *world) waitForMessage(filter messageFilter, timeout time.Duration) (from, to string) {
	sent := w.process.NewSignal()
	defer w.network.AddRule(func(packet network.Packet) network.Verdict {
		if from == "" && filter.matches(packet) {
			from, to = packet.From, packet.To
			sent.Notify()
		}
		return network.Verdict{}
	})()
	sent.Wait(timeout)
	return from, to
}

// isolate applies verdict to everything that address sends or should receive.
func (w *world) isolate(address string, verdict network.Verdict) (heal func()) {
	return w.addRule(verdict, func(packet network.Packet) bool { return packet.From == address || packet.To == address })
}

// degradeNetwork loses, delays, reorders and repeats a random share of all packets.
func (w *world) degradeNetwork() (heal func()) {
	loss, duplication, reordering := choose(w, 0, 0.01, 0.1, 0.3), choose(w, 0, 0.05), choose(w, 0, 0.05, 0.5)
	maxDelay := choose(w, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second)
	w.logger.Info("degrade network", "loss", loss, "duplication", duplication, "reordering", reordering, "max_delay", maxDelay)
	return w.network.AddRule(func(network.Packet) (verdict network.Verdict) {
		verdict.IsDropped = w.DrawBool(loss)
		if w.DrawBool(duplication) {
			verdict.DuplicateDelay = w.DrawDuration(1, maxDelay)
		}
		if w.DrawBool(reordering) {
			verdict.Delay = w.DrawDuration(0, maxDelay)
		}
		return verdict
	})
}

// isMembershipChange takes the start of a joint configuration for a promotion, and its end for a removal.
func isMembershipChange(entry *wire.LogEntry, changeType raftpb.ConfChangeType) bool {
	if joint := (&raftpb.ConfChangeV2{}); raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 {
		return proto.Unmarshal(entry.Data, joint) == nil && joint.LeaveJoint() == (changeType == raftpb.ConfChangeRemoveNode)
	}
	change := &raftpb.ConfChange{}
	return raftpb.EntryType(entry.Type) == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, change) == nil && change.GetType() == changeType
}

func isRemoval(entry *wire.LogEntry) bool {
	return isMembershipChange(entry, raftpb.ConfChangeRemoveNode)
}
