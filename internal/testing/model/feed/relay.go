package feed

import "github.com/readset/readset/internal/testing/model"

// A relay copies the oracle's frames, which the model above shows to be complete, and answers followers from its copy. This
// model checks every frame that the relay could send in any state, to a follower at any position. A frame states facts about
// issued timestamps, so one that a paused relay delivers late is as true as when it was made.

const (
	soundFence model.Property = "no leader had its first grant between the fence and the end of a frame"

	goalRelayedDeposed = "the relay serves an intent that a deposed oracle issued"
	goalRelayAfterGap  = "the relay serves intents of the second oracle"

	relayJoinsGap     defect = "relay-appends-across-a-gap"
	relayBelowFloor   defect = "relay-answers-below-its-copy"
	relayEndsAtClock  defect = "relay-ends-a-frame-at-its-clock"
	relayKeepsFence   defect = "relay-keeps-an-old-fence"
	relayTrustsAnswer defect = "restarted-relay-takes-an-old-frame-to-start-at-its-request"
)

type relayProtocol struct {
	timestampCount uint8
	defect         defect
}

// frame has the intents in (from, to]. requestedFrom is the position in the request that it answers.
type frame struct {
	intents                        model.Set
	requestedFrom, from, to, fence uint8
}

type relayState struct {
	oracle               model.Oracle
	intents, lateIntents model.Set
	inFlight             frame // from an oracle to the relay; it stays deliverable until the next replaces it
	log                  frame // the relay's copy
	denied               model.Set
	hasUnsoundFence      bool
}

func (relayProtocol) GetInitialState() relayState { return relayState{} }

func (p relayProtocol) AddSteps(s relayState, steps *model.Steps[relayState]) {
	if s.oracle.Issued.GetCount() < int(p.timestampCount) {
		p.addIssueSteps(s, steps)
	}
	for term := range s.oracle.GetTerm() + 1 {
		from, to := max(s.log.to, model.GetOracleStart(term)), s.oracle.GetLast(term)
		if to > s.log.to {
			next := s
			next.inFlight = frame{s.intents & model.NewRange(from, to), s.log.to, from, to, s.oracle.GetFence(to)}
			p.add(steps, next, "oracle %d sends the frame (%d, %d]", term, from, to)
		}
	}
	p.addReceiveStep(s, steps)
	for position := range (s.oracle.Issued | model.NewSet(0)).All() {
		next := s
		next.log = frame{from: position, to: position}
		p.add(steps, next, "the relay restarts, and its first follower is at %d", position)
	}
}

func (p relayProtocol) addIssueSteps(s relayState, steps *model.Steps[relayState]) {
	if s.oracle.GetTerm() == 0 {
		next := s
		next.oracle.FailOver()
		p.add(steps, next, "oracle 1 is elected")
	}
	for term := range s.oracle.GetTerm() + 1 {
		for _, isMarked := range []bool{false, true} {
			next := s
			timestamp := next.oracle.Issue(term, isMarked)
			next.intents.Add(timestamp)
			if term < s.oracle.GetTerm() {
				next.lateIntents.Add(timestamp)
			}
			p.add(steps, next, "oracle %d grants %d, and logs its intent", term, timestamp)
		}
	}
}

// addReceiveStep accepts any frame that was requested from the end of the copy, which includes the one with the right request id.
func (p relayProtocol) addReceiveStep(s relayState, steps *model.Steps[relayState]) {
	received := s.inFlight
	if received.to <= s.log.to || received.requestedFrom != s.log.to && p.defect != relayTrustsAnswer {
		return
	}
	if received.from > received.requestedFrom && p.defect != relayJoinsGap {
		s.log = frame{from: received.from}
	}
	s.log.intents, s.log.to = s.log.intents|received.intents, received.to
	if p.defect != relayKeepsFence {
		s.log.fence = received.fence
	}
	p.add(steps, s, "the relay receives the frame (%d, %d]", received.from, received.to)
}

// add records a step, after the relay has sent the frame that denies the most.
func (p relayProtocol) add(steps *model.Steps[relayState], next relayState, format string, arguments ...uint8) {
	sent := next.log
	if sent.to > sent.from {
		next.hasUnsoundFence = next.hasUnsoundFence || sent.fence < next.oracle.GetFence(sent.to)
		switch p.defect {
		case relayBelowFloor:
			sent.from = 0
		case relayEndsAtClock:
			sent.to = next.oracle.GetNewest()
		}
		next.denied |= model.NewRange(sent.from, sent.to) &^ sent.intents
	}
	steps.Add(next, format, arguments...)
}

func (relayProtocol) FindViolation(s *relayState, _ bool) model.Property {
	switch {
	case s.denied&s.intents != 0:
		return completeFrames
	case s.hasUnsoundFence:
		return soundFence
	}
	return ""
}

func (relayProtocol) VisitGoals(s *relayState, visit func(string, bool)) {
	visit(goalRelayedDeposed, s.log.intents&s.lateIntents != 0)
	visit(goalRelayAfterGap, model.GetOracleTerm(s.log.intents.GetMax()) == 1)
}
