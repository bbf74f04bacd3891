// Package oracle issues the timestamps that order all commits and reads, and publishes the keys that each
// transaction is about to write. journal/intent-feed.md has the design.
//
// A request that starts after another returned gets a larger timestamp, whatever the clocks do:
//
//   - A leader issues nothing above the ceiling in the system region's log, and its successor
//     starts above that ceiling, after applying an entry of its own term.
//   - A requester accepts a timestamp only if a quorum reported the leader's term after the request
//     began (package oracleclient), so no successor had answered anyone by then.
package oracle

import (
	"cmp"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// idleInterval is how long followers of the intents wait for a new timestamp while nobody requests one.
const idleInterval = 100 * time.Millisecond

const defaultMaxIntentBytes = 16 << 20

// tickJitter keeps a call of Update that comes slightly early from postponing the idle timestamp to the next.
const tickJitter = 5 * time.Millisecond

// Server is a storage node's part of the oracle: a witness if it has a replica of the system region, and the issuer
// while that leads. It works on the task that received a request, so no other work of the node delays it. It is safe
// for concurrent use.
type Server struct {
	host host.Host
	send func(address string, message *wire.Message)

	mutex  sync.Mutex
	role   Role
	issuer *issuer // nil unless the replica leads
}

// Role is the state of the local replica in Raft.
type Role struct {
	ReplicaID uint64
	// Term is that of the leader that the replica follows or is, or 0 if it knows none.
	Term          uint64
	LeaderAddress string // empty for the leader itself
}

// Settings are what the leader has applied of the system region's log, and its view of the voters.
type Settings struct {
	Ceiling, SkippedTo kv.Timestamp
	CatalogVersion     uint64
	VoterReplicaIDs    []uint64
	Terms              wire.OracleTerms
	// MaxIntentBytes bounds the intents that are kept for followers; 0 selects the default.
	MaxIntentBytes int
	// Clock is the latest time of day that a quorum has reached, in microseconds, or 0 if that is unknown.
	Clock kv.Timestamp
	// MeasuredTime is the latest time that a voter has measured: a timestamp that it has heard of, plus the monotonic time since. It
	// is another store's, or 0, if none has heard of one since it started, or has a storage.Config.MeasuredTime.
	MeasuredTime kv.Timestamp
	// IsClockGuarded means that rows expire, and FollowsClockSteps that timestamps follow Clock in any case; see guardedClock.
	IsClockGuarded, FollowsClockSteps bool
}

// issuer is the state of the oracle during one term of leadership.
type issuer struct {
	Settings
	settingsTime time.Duration
	guarded      guardedClock
	clockError   time.Duration
	// hasLead means that timestamps are over MaxClockError ahead of the time of day. leadChangeTimestamp was the last when that changed.
	hasLead             bool
	leadChangeTimestamp kv.Timestamp
	// timeOfDayOffset is the last known time of day minus the monotonic time, or 0.
	timeOfDayOffset kv.Timestamp
	sequence        *Sequence
	issueTime       time.Duration
	newest          *wire.FencedStamp // nil until the first timestamp; replaced, never modified
	fence           kv.Timestamp
	grants          grantTable
	intents         intentLog
	// pendingVersion, unless 0, bounds the timestamps while CatalogVersion stays the same; see BeginExactActivation.
	pendingVersion uint64
	// pushes are the grants for the nodes that are not being answered, by address.
	pushes []addressedGrants
}

// NewServer returns a Server without a replica. send must not block, or call the Server.
func NewServer(h host.Host, send func(address string, message *wire.Message)) *Server {
	return &Server{host: h, send: send}
}

// SetRole must be called before the replica sends anything in its new state. It ends the issuing of timestamps.
func (s *Server) SetRole(role Role) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.role, s.issuer = role, nil
}

// Update starts or continues the issuing of timestamps. Its first call in a term has the ceiling of the earlier terms.
// It returns the ceiling to propose, or 0 while the committed one suffices.
func (s *Server) Update(settings Settings) (nextCeiling kv.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.host.Now()
	if s.issuer == nil {
		s.issuer = &issuer{sequence: NewSequence(settings.Ceiling), fence: settings.Ceiling, intents: intentLog{floor: settings.Ceiling, maxBytes: cmp.Or(settings.MaxIntentBytes, defaultMaxIntentBytes)}}
	}
	i := s.issuer
	if settings.CatalogVersion != i.CatalogVersion {
		if settings.CatalogVersion == i.pendingVersion {
			i.sequence.SkipTo(i.pendingVersion)
		}
		i.pendingVersion = 0
	}
	i.Settings, i.settingsTime, i.intents.terms = settings, now, settings.Terms
	i.updateClock(now)
	i.sequence.SkipTo(settings.SkippedTo)
	i.grants.rotate(now)
	if now-i.issueTime >= idleInterval-tickJitter && settings.Clock != 0 {
		i.issue(1, now)
	}
	if next, isNeeded := i.sequence.GetNextCeiling(i.Clock, settings.Ceiling); isNeeded && settings.Clock != 0 {
		return next
	}
	return 0
}

// BeginExactActivation makes version, which is also a timestamp, the bound between the stamps of expectedVersion and its own. It reports
// false if that is too late. Otherwise the caller must propose a ceiling of at least version, and then the activation: no timestamp
// exceeds version until Update has another catalog version.
func (s *Server) BeginExactActivation(expectedVersion, version uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := s.issuer
	if i == nil || i.CatalogVersion != expectedVersion || i.sequence.GetLast() > version || i.pendingVersion != 0 && i.pendingVersion != version {
		return false
	}
	i.pendingVersion = version
	return true
}

// GetNewest returns the last stamp that was issued here, or nil if the server does not issue any.
func (s *Server) GetNewest() *wire.FencedStamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.issuer == nil {
		return nil
	}
	return s.issuer.getNewest()
}

// issue returns the last of count consecutive timestamps, or 0 if the ceiling is too low.
func (i *issuer) issue(count uint32, now time.Duration) kv.Timestamp {
	if i.isCeilingOutdated(now) {
		return 0
	}
	clock := i.Clock
	if clock != 0 {
		clock += kv.Timestamp(min(now-i.settingsTime, idleInterval).Microseconds())
	}
	if _, isIssued := i.sequence.Issue(count, clock, min(i.Ceiling, cmp.Or(i.pendingVersion, i.Ceiling))); !isIssued {
		return 0
	}
	i.issueTime = now
	i.intents.advance(i.sequence.GetLast(), i.CatalogVersion)
	return i.sequence.GetLast()
}

func (i *issuer) getNewest() *wire.FencedStamp {
	if last := i.intents.last; last.Timestamp > i.newest.GetTimestamp() {
		i.newest = &wire.FencedStamp{Timestamp: last.Timestamp, CatalogVersion: last.CatalogVersion, Fence: i.fence, UnconfirmedTime: i.findUnconfirmedTime(), SkippedTo: i.SkippedTo}
	}
	return i.newest
}

func (s *Server) newAnswer() *wire.Timestamps {
	answer := &wire.Timestamps{Term: s.role.Term, ReplicaId: s.role.ReplicaID, LeaderAddress: s.role.LeaderAddress}
	if s.issuer != nil {
		answer.VoterReplicaIds, answer.Newest = s.issuer.VoterReplicaIDs, s.issuer.getNewest()
	}
	return answer
}

func (s *Server) sendAnswer(to wire.Requester, answer *wire.Timestamps) {
	s.send(to.Address, &wire.Message{RequestId: to.RequestID, Body: &wire.Message_Timestamps{Timestamps: answer}})
}

// ReceiveRequest answers a request. What the ceiling does not allow is left out, and the requester asks again.
func (s *Server) ReceiveRequest(to wire.Requester, request *wire.TimestampsRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := s.issuer
	if i == nil {
		s.sendAnswer(to, s.newAnswer())
		return
	}
	now := s.host.Now()
	grants := i.receiveGrantRequests(to.Address, request.GetGrants(), now)
	var first kv.Timestamp
	if count := request.GetCount(); count > 0 && count <= oracleclient.MaxBatchCount {
		if last := i.issue(count, now); last != 0 {
			first = last - kv.Timestamp(count-1)
		}
	}
	answer := s.newAnswer()
	answer.FirstTimestamp, answer.Grants = first, grants
	s.sendAnswer(to, answer)
}

// ReceiveFollow registers a request for intents, which a later Flush answers.
func (s *Server) ReceiveFollow(to wire.Requester, request *wire.FollowIntents) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.issuer == nil {
		s.sendAnswer(to, s.newAnswer())
	} else {
		s.issuer.intents.addFollower(newFollower(to, request))
	}
}

// Flush sends the grants that other participants' requests have completed, and the frames that are due.
func (s *Server) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i := s.issuer
	if i == nil {
		return
	}
	for _, push := range i.pushes {
		answer := s.newAnswer()
		answer.Grants = push.grants
		s.sendAnswer(wire.Requester{Address: push.address}, answer)
	}
	clear(i.pushes)
	i.pushes = i.pushes[:0]
	i.intents.sendFrames(i.fence, s.send)
}
