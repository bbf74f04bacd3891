package timestamp

import "github.com/readset/readset/internal/testing/model"

// A relay merges the requests of other processes into its own, and is the requester of the model above. This model takes
// that one's result, that a batch accepts only the term in which it was sent or a later term, and follows one process that
// makes two requests through a relay. No message is ever removed, so each can arrive late and repeatedly, as it does from a
// relay that was paused.

const (
	goalAnswerAfterCrash = "an answer is accepted after its relay has crashed"
	goalRelayAndDirect   = "a request has the answers of both the relay and the oracle"
	goalRelayedDeposed   = "a relayed timestamp of a deposed oracle is accepted"

	joinsSentBatch    defect = "relay-adds-a-request-to-a-sent-batch"
	relayWithoutVotes defect = "relay-answers-without-witnesses"
	reusedBatchID     defect = "restarted-relay-reuses-a-request-id"
	anyRelayAnswer    defect = "requester-accepts-the-answer-to-an-earlier-request"

	relayedRequestCount = 2
)

type relayProtocol struct {
	timestampCount uint8
	defect         defect
}

type relayState struct {
	oracle model.Oracle

	request       uint8 // the current one, from 1
	newestAtStart uint8
	accepted      uint8 // for the current request
	directAnswer  uint8 // of the oracle, to the retry of the current request

	queued, batch model.Set // the requests in the relay's next batch, and in the batch that it has sent
	batchTerm     uint8     // the lowest term that witnesses can report for that batch
	batchAnswers  model.Set // the timestamps that oracles have sent with the batch's request id
	hasCrashed    bool
	relayAnswers  [relayedRequestCount + 1]model.Set // the timestamps that the relay has sent, by request
}

func (relayProtocol) GetInitialState() relayState { return relayState{} }

func (p relayProtocol) AddSteps(s relayState, steps *model.Steps[relayState]) {
	if s.oracle.Issued.GetCount() < int(p.timestampCount) {
		p.addOracleSteps(s, steps)
	}
	p.addRelaySteps(s, steps)
	if s.request < relayedRequestCount {
		next := s
		next.request, next.newestAtStart, next.accepted, next.directAnswer = s.request+1, s.oracle.GetNewest(), 0, 0
		steps.Add(next, "the requester starts request %d", next.request)
	}
	answers := s.relayAnswers[s.request] | model.NewSet(s.directAnswer)
	if p.defect == anyRelayAnswer {
		answers |= s.relayAnswers[1]
	}
	for timestamp := range answers.All() {
		next := s
		next.accepted = timestamp
		steps.Add(next, "the requester accepts %d", timestamp)
	}
}

func (relayProtocol) addOracleSteps(s relayState, steps *model.Steps[relayState]) {
	if s.oracle.GetTerm() == 0 {
		next := s
		next.oracle.FailOver()
		steps.Add(next, "oracle 1 is elected")
	}
	for term := range s.oracle.GetTerm() + 1 {
		issued := s
		timestamp := issued.oracle.Issue(term, false)
		steps.Add(issued, "oracle %d issues %d to another requester", term, timestamp)
		if s.batch != 0 {
			next := issued
			next.batchAnswers.Add(timestamp)
			steps.Add(next, "oracle %d issues %d to the relay", term, timestamp)
		}
		if s.request != 0 && term >= model.GetOracleTerm(s.newestAtStart) {
			next := issued
			next.directAnswer = timestamp
			steps.Add(next, "the requester retries without the relay, and oracle %d issues %d", term, timestamp)
		}
	}
}

func (p relayProtocol) addRelaySteps(s relayState, steps *model.Steps[relayState]) {
	for request := range model.NewRange(0, s.request).All() {
		next := s
		if p.defect == joinsSentBatch && s.batch != 0 {
			next.batch.Add(request)
		} else {
			next.queued.Add(request)
		}
		steps.Add(next, "the relay receives request %d", request)
	}
	if s.batch == 0 && s.queued != 0 {
		next := s
		next.queued, next.batch, next.batchTerm = 0, s.queued, s.oracle.GetTerm()
		steps.Add(next, "the relay sends its batch")
	}
	for timestamp := range s.batchAnswers.All() {
		if s.batch != 0 && (model.GetOracleTerm(timestamp) >= s.batchTerm || p.defect == relayWithoutVotes) {
			next := s
			for request := range s.batch.All() {
				next.relayAnswers[request].Add(timestamp)
			}
			next.batch, next.batchTerm, next.batchAnswers = 0, 0, 0
			steps.Add(next, "the relay accepts %d, and answers its requesters", timestamp)
		}
	}
	next := s
	next.queued, next.batch, next.batchTerm, next.hasCrashed = 0, 0, 0, true
	if p.defect != reusedBatchID {
		next.batchAnswers = 0
	}
	steps.Add(next, "the relay restarts")
}

func (relayProtocol) FindViolation(s *relayState, _ bool) model.Property {
	if s.accepted != 0 && s.accepted <= s.newestAtStart {
		return realTimeOrder
	}
	return ""
}

func (relayProtocol) VisitGoals(s *relayState, visit func(string, bool)) {
	isRelayed := s.relayAnswers[s.request].Contains(s.accepted)
	visit(goalAnswerAfterCrash, isRelayed && s.hasCrashed)
	visit(goalRelayAndDirect, isRelayed && s.directAnswer != 0)
	visit(goalRelayedDeposed, isRelayed && model.GetOracleTerm(s.accepted) < s.oracle.GetTerm())
}
