package storage

import (
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/system"
)

// directoryService runs the directory while the store leads the system region. It is an actor of its own, since a plan or
// a status visits every region of the cluster.
type directoryService struct {
	*actor.Environment
	outbox    *outbox
	mailbox   *batch.Mailbox[func()]
	isActive  atomic.Bool
	directory *system.Directory // or nil
	// hasHeardServer means that a subscription server has asked for intents since the last tick.
	hasHeardServer atomic.Bool
}

func newDirectoryService(environment *actor.Environment, o *outbox) *directoryService {
	return &directoryService{Environment: environment, outbox: o, mailbox: batch.NewMailbox(environment.Pool, func(calls []func()) {
		for _, call := range calls {
			call()
		}
	})}
}

// setClusterInfo ends the term if info is nil.
func (s *directoryService) setClusterInfo(info *wire.ClusterInfo) {
	s.isActive.Store(info != nil)
	s.mailbox.Post(func() {
		switch {
		case info == nil:
			s.directory = nil
		case s.directory == nil:
			s.directory = system.NewDirectory(info, s.Tuning.Placement, s.Send, s.Host.Now())
		default:
			s.directory.Info = info
		}
	})
}

// isServing is false for a leader that has lost its quorum, whose view may be outdated.
func (s *directoryService) isServing() bool {
	if s.directory == nil {
		return false
	}
	liveCount, voterCount := 0, 0
	for _, replica := range s.directory.Info.SystemRegion.Replicas {
		if replica.IsLearner {
			continue
		}
		if voterCount++; replica.StoreId == s.Peers.GetStoreID() || s.Peers.GetPeer(replica.StoreId).IsLive() {
			liveCount++
		}
	}
	return liveCount > voterCount/2
}

func (s *directoryService) tick() {
	if s.isActive.Load() {
		s.mailbox.PostUnlessFull(func() {
			if !s.isServing() {
				return
			}
			if s.hasHeardServer.Swap(false) {
				s.directory.ObserveServer(s.Host.Now())
			}
			s.directory.Tick(s.Host.Now())
		}, maxControlMailboxLength)
	}
}

func (s *directoryService) receive(to wire.Requester, message *wire.Message) {
	s.mailbox.PostUnlessFull(func() {
		newest, report := s.OracleServer.GetNewest(), message.GetStoreReport()
		switch {
		case !s.isServing():
			s.Reply(to, wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s does not lead the system region with a quorum", s.Address).ToMessage())
		case report == nil:
			answer := s.directory.AnswerStatusRequest(newest.GetTimestamp(), s.Host.Now())
			if status := answer.GetStatus(); status != nil {
				status.ClockErrorMillis, status.SkippedTo = s.OracleServer.GetClockError().Milliseconds(), s.OracleServer.GetSkippedTo()
			}
			s.Reply(to, answer)
		case s.directory.ReceiveReport(to.Address, report, s.Host.Now()):
			send := s.Send
			if report.BaseId != 0 { // which shows that the last exchange worked
				send = s.outbox.sendUnmonitored
			}
			ack := &wire.ReportAck{ReportId: report.Id, Newest: newest, MaxRegionBytes: s.directory.MaxRegionBytes}
			send(to.Address, &wire.Message{Body: &wire.Message_ReportAck{ReportAck: ack}})
		}
	}, maxControlMailboxLength)
}
