package storage

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/wire"
)

const (
	// maxTimestampRequestCount bounds the requests that wait at the oracle. Each process has one in flight.
	maxTimestampRequestCount = 1 << 14
	// gatherDivisor gives the share of the interval for which the batch of one busy node waits for those of
	// the others. The commits of a node that comes later wait a whole interval for the others' frontiers.
	gatherDivisor = 5
)

// systemService is what the leader of the system region does: it is the oracle, and it keeps the
// directory from which placement plans.
type systemService struct {
	*leader
	directory *directory

	sequence *oracle.Sequence
	requests []timestampRequest // in order of arrival
	// probeSequence is that of the last probes sent for requests. The next wait until a quorum has
	// answered these, which batches requests under load.
	probeSequence    uint64
	isRaisingCeiling bool
	announcedVersion uint64

	// probeTime is when the requests that arrived since the last probes get theirs.
	probeTime     time.Duration
	gatheredCount int
	// batchingNodes have sent a batch in this pacingWindow, and map to whether they are busy themselves.
	batchingNodes map[string]bool
	// Of the last pacingWindow:
	batchingNodeCount int
	isClusterBusy     bool
}

type timestampRequest struct {
	to    requester
	count uint32
	// probeSequence is that of the first probes sent after the request arrived.
	probeSequence uint64
}

func newSystemService(l *leader) *systemService {
	return &systemService{
		leader: l, directory: newDirectory(l), sequence: oracle.NewSequence(l.state.System.Ceiling),
		probeTime: host.Forever, batchingNodes: map[string]bool{},
	}
}

func (s *systemService) stop(failure *wire.Failure) {
	s.node.system = nil
	for _, request := range s.requests {
		s.node.replyFailure(request.to, failure)
	}
}

func (s *systemService) receive(to requester, message *wire.Message) {
	n := s.node
	switch body := message.Body.(type) {
	case *wire.Message_TimestampsRequest:
		switch count := body.TimestampsRequest.GetCount(); {
		case count == 0 || count > oracle.MaxBatchCount:
			n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "timestamp count is %d; it must be 1 to %d", count, oracle.MaxBatchCount))
		case !s.state.System.IsFormed:
			n.replyFailure(to, wire.NewFailure(wire.Failure_UNAVAILABLE, "the cluster is waiting for %d storage nodes", s.state.System.ReplicationFactor))
		case len(s.requests) >= maxTimestampRequestCount:
			n.replyFailure(to, wire.NewFailure(wire.Failure_OVERLOADED, "the limit of %d waiting timestamp requests is reached", maxTimestampRequestCount))
		default:
			s.requests = append(s.requests, timestampRequest{to, count, n.peers.probeSequence + 1})
			s.scheduleProbes(to.address, body.TimestampsRequest)
		}
	case *wire.Message_SystemRequest:
		s.proposeRequest(body.SystemRequest, func(value uint64, failure *wire.Failure) { n.replyDone(to, value, failure) })
	case *wire.Message_StoreReport:
		if s.directory.receiveReport(to.address, body.StoreReport) {
			state := &wire.Timestamps{Newest: wire.NewStamp(n.newest), ClockMicros: n.getWallClock(), IsClusterBusy: s.isClusterBusy}
			ack := &wire.ReportAck{ReportId: body.StoreReport.GetId(), Oracle: state}
			n.sendForReport(to.address, body.StoreReport, &wire.Message{Body: &wire.Message_ReportAck{ReportAck: ack}})
		}
	case *wire.Message_StatusRequest:
		s.directory.sendStatus(to, s.sequence.GetLast())
	}
}

func (s *systemService) scheduleProbes(from string, request *wire.TimestampsRequest) {
	if request.IsBatch {
		s.batchingNodes[from] = request.IsBusy
		s.gatheredCount++
	}
	delay := time.Duration(0)
	if (request.IsBatch || request.CanWait && s.node.pacer.isPacing) && s.gatheredCount < s.batchingNodeCount {
		delay = s.node.tuning.BatchInterval / gatherDivisor
	}
	s.probeTime = min(s.probeTime, s.node.now+delay)
}

// getProbeDeadline returns when flush has probes to send. s may be nil.
func (s *systemService) getProbeDeadline() time.Duration {
	if s == nil || s.probeTime == host.Forever || s.getConfirmation().Sequence < s.probeSequence {
		return host.Forever
	}
	return s.probeTime
}

func (l *leader) proposeRequest(request *wire.SystemRequest, onApplied func(uint64, *wire.Failure)) {
	l.propose(&wire.Command{Body: &wire.Command_System{System: request}}, onApplied)
}

func (s *systemService) flush() {
	s.announceClusterInfo()
	if s.node.now >= s.getProbeDeadline() {
		s.sendProbes()
	}
	if len(s.requests) == 0 {
		return
	}
	n, system, confirmed, clock := s.node, s.state.System, s.getConfirmation().Sequence, s.getQuorumClock()
	s.sequence.SkipTo(system.SkippedTo)
	newest := &wire.Stamp{CatalogVersion: system.CatalogVersion} // shared by the answers, which are sent later
	for len(s.requests) > 0 && s.requests[0].probeSequence <= confirmed {
		first, isIssued := s.sequence.Issue(s.requests[0].count, clock, system.Ceiling)
		if !isIssued {
			break
		}
		newest.Timestamp = s.sequence.GetLast()
		stamp := &wire.Stamp{Timestamp: first, CatalogVersion: system.CatalogVersion}
		answer := &wire.Timestamps{First: stamp, Newest: newest, ClockMicros: n.getWallClock(), IsClusterBusy: s.isClusterBusy}
		n.reply(s.requests[0].to, &wire.Message{Body: &wire.Message_Timestamps{Timestamps: answer}})
		s.requests = s.requests[1:]
	}
	s.raiseCeiling(clock)
}

func (s *systemService) sendProbes() {
	n := s.node
	n.peers.probeSequence++
	s.probeSequence, s.probeTime, s.gatheredCount = n.peers.probeSequence, host.Forever, 0
	for _, m := range s.members {
		if m.peer != nil && !m.IsLearner && m.isLive() {
			n.sendProbe(m.peer)
		}
	}
}

// getQuorumClock returns the latest time of day that a quorum of the voters has reached, so that a
// minority's clocks cannot move timestamps.
func (s *systemService) getQuorumClock() kv.Timestamp {
	clocks := make([]kv.Timestamp, 0, maxVoterCount+1)
	for _, m := range s.members {
		if m.peer == nil {
			clocks = append(clocks, s.node.getWallClock())
		} else if !m.IsLearner {
			clocks = append(clocks, m.peer.WallClock)
		}
	}
	slices.Sort(clocks)
	return clocks[len(clocks)-s.quorumSize]
}

func (s *systemService) raiseCeiling(clock kv.Timestamp) {
	if ceiling, isNeeded := s.sequence.GetNextCeiling(clock, s.state.System.Ceiling); isNeeded && clock != 0 && !s.isRaisingCeiling {
		s.isRaisingCeiling = true
		s.proposeRequest(&wire.SystemRequest{Change: &wire.SystemRequest_RaiseCeiling{RaiseCeiling: ceiling}},
			func(uint64, *wire.Failure) { s.isRaisingCeiling = false })
	}
}

// announceClusterInfo tells every store of a new leader or a change. A store that misses it gets it
// in answer to its next report.
func (s *systemService) announceClusterInfo() {
	if version := s.state.System.Version + s.state.Region.Generation; version != s.announcedVersion {
		s.announcedVersion = version
		s.node.receiveClusterInfo(s.newClusterInfo())
		for _, store := range s.state.System.Stores {
			if store.Id != s.node.getStoreID() && store.State != wire.StoreRecord_REPLACED {
				s.node.sendClusterInfo(store.Address)
			}
		}
	}
}

func (s *systemService) tick() {
	s.raiseCeiling(s.getQuorumClock())
	s.directory.tick()
	if s.node.isDue(pacingWindow) {
		busyCount := 0
		for _, isBusy := range s.batchingNodes {
			if isBusy {
				busyCount++
			}
		}
		s.batchingNodeCount, s.isClusterBusy = len(s.batchingNodes), busyCount > 0 && 2*busyCount >= s.node.countActiveStores()
		clear(s.batchingNodes)
	}
}
