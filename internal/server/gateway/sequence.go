package gateway

import (
	"slices"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxSequencedCount bounds the unanswered mutations in a connection's sequences. Refused ones hold
	// no quota, but wait for their answer like the others.
	maxSequencedCount = 16_384
	// maxAbortedCount bounds the aborted sequence numbers that a connection remembers individually.
	maxAbortedCount = 64
)

var errSequenceAborted = function.NewError(errorcode.SequenceAborted,
	"an earlier mutation of this sequence ended with an error that has no timestamp; resend those without an outcome, in order, with a higher sequence")

// sequences orders the mutations of one connection that share a sequence number. connection.mutex
// guards it.
//
// Refusals are answered in order too. A client that learned of one early would resend that mutation
// in a new sequence, where it could overtake those that are still queued in the old one.
type sequences struct {
	queues      map[uint64][]sequencedMutation // none is empty; the first of each is running
	queuedCount int

	abortedNumbers []uint64 // ascending, and above abortedFloor
	// Every number up to abortedFloor counts as aborted. That is safe: it only makes a client resend.
	abortedFloor uint64
}

// sequencedMutation has either a refusal, or a request and its charge.
type sequencedMutation struct {
	id        uint64
	refusal   *function.Error
	request   *protocol.Request
	principal auth.Principal // at its arrival
	charge    budget.Charge
}

func (s *sequences) isAborted(number uint64) bool {
	return number <= s.abortedFloor || slices.Contains(s.abortedNumbers, number)
}

// removeFirst ends the first mutation of a sequence, and aborts the sequence unless that has a request record. Without
// one it could still commit when it is resent, even after a final error, and would then follow its successors.
func (s *sequences) removeFirst(number uint64, abortsSequence bool) {
	queue := s.queues[number]
	queue[0] = sequencedMutation{}
	if s.queues[number] = queue[1:]; len(queue) == 1 {
		delete(s.queues, number)
	}
	s.queuedCount--
	if !abortsSequence || s.isAborted(number) {
		return
	}
	index, _ := slices.BinarySearch(s.abortedNumbers, number)
	if s.abortedNumbers = slices.Insert(s.abortedNumbers, index, number); len(s.abortedNumbers) > maxAbortedCount {
		s.abortedFloor = s.abortedNumbers[0]
		s.abortedNumbers = slices.Delete(s.abortedNumbers, 0, 1)
	}
}

// enqueueMutation adds a mutation to its sequence, to be run or to be answered with refusal. An error
// closes the connection.
func (c *connection) enqueueMutation(request *protocol.Request, refusal *function.Error) error {
	number, queued := *request.Sequence, sequencedMutation{id: request.ID, refusal: refusal}
	if refusal == nil {
		queued.charge, queued.refusal = c.admitRequest(request)
	}
	if queued.refusal == nil {
		queued.request, queued.principal = request, c.principal
	}
	c.mutex.Lock()
	if c.sequences == nil {
		c.sequences = &sequences{queues: map[uint64][]sequencedMutation{}}
	}
	s := c.sequences
	if s.queuedCount == maxSequencedCount {
		c.mutex.Unlock()
		c.releaseQueued(queued)
		return function.NewLimitError("this connection has reached its limit of %d unanswered mutations with a sequence", maxSequencedCount)
	}
	s.queuedCount++
	if s.queues[number] = append(s.queues[number], queued); len(s.queues[number]) == 1 {
		c.advanceSequenceAndUnlock(number, false)
	} else {
		c.mutex.Unlock()
	}
	return nil
}

func (c *connection) releaseQueued(queued sequencedMutation) {
	if queued.request != nil {
		c.releaseRequest(queued.charge)
	}
}

// advanceSequenceAndUnlock answers the mutations at the front of a sequence that cannot run, and starts
// the next. None of the sequence may be running. hasReply means that the caller has queued an answer that is no refusal.
func (c *connection) advanceSequenceAndUnlock(number uint64, hasReply bool) {
	s := c.sequences
	var next sequencedMutation
	for next.request == nil && len(s.queues[number]) > 0 {
		first := s.queues[number][0]
		if c.isClosing || s.isAborted(number) {
			first.refusal = errSequenceAborted
		}
		if first.refusal == nil && hasExpired(c.principal) { // an upload keeps the connection open
			first.refusal = errAwaitingToken
		}
		if first.refusal == nil {
			next = first
			continue
		}
		c.releaseQueued(first)
		c.queueRefusal(protocol.TypeMutation, first.id, first.refusal)
		s.removeFirst(number, true)
	}
	if c.lines != nil {
		c.queueAnswersAndUnlock(!hasReply)
	} else {
		c.mutex.Unlock()
	}
	if next.request != nil {
		c.runRequest(next.request, next.principal, next.charge)
	}
}
