package gateway

import (
	"bytes"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// urgency says when an update is written.
type urgency uint8

const (
	// atNextTick is for a label alone.
	atNextTick urgency = iota + 1
	// atLowPriority is for the results of a herd, and for a changed value but for its first subscribers.
	atLowPriority
	// promptly is for what a client waits for.
	promptly
)

// slot is the send state of one subscription: the newest result, and what the client last got. A
// newer result overwrites an unsent one, so a slow reader costs two values however far behind it
// is. The form of an update is chosen when it is written, against what that client holds.
//
// A slot does no I/O and no locking.
type slot struct {
	latest      *encodedValue
	latestLabel kv.Timestamp
	sent        *encodedValue // the client's value; nil before the first one, after an error and after retainValue dropped it
	sentLabel   kv.Timestamp  // at most latestLabel; starts as the resume label
	resumeHash  string        // of the value that the client holds from an earlier subscription
	// awaitedLabel is a label for which the client waits, even with an unchanged value.
	awaitedLabel kv.Timestamp

	failure     *function.Error // unsent, and newer than latest
	isStale     bool
	isStaleSent bool
	// awaitsIdentity means that the client holds a result from before a change of identity.
	awaitsIdentity bool
}

func newSlot(resume *protocol.Resume) slot {
	if resume == nil {
		return slot{}
	}
	return slot{latestLabel: resume.Timestamp, sentLabel: resume.Timestamp, resumeHash: resume.Hash}
}

// setResult stores a result and returns the urgency of its update. The scheduler's labels
// increase and its first is fresh, so a label fails the check only against a resume label that
// this cluster never issued.
func (s *slot) setResult(value *encodedValue, label kv.Timestamp) (urgency, *function.Error) {
	if label <= s.latestLabel {
		return 0, function.NewError(errorcode.InvalidRequest,
			"resume timestamp %d is not below this cluster's current timestamp %d", s.latestLabel, label)
	}
	s.latest, s.latestLabel, s.failure, s.isStale, s.awaitsIdentity = value, label, nil, false, false
	switch {
	case s.sent == nil || s.sentLabel < s.awaitedLabel:
		return promptly, nil
	case value == s.sent: // also after staleness, which ends for all subscriptions at once
		return atNextTick, nil
	case s.isStaleSent:
		return promptly, nil
	default:
		return atLowPriority, nil
	}
}

// awaitLabel makes updates urgent until label has been sent.
func (s *slot) awaitLabel(label kv.Timestamp) {
	s.awaitedLabel = max(s.awaitedLabel, label)
}

// discardUnsent forgets a result that must no longer be sent.
func (s *slot) discardUnsent() {
	s.latest, s.latestLabel, s.failure = s.sent, s.sentLabel, nil
}

// takeStaleNotice records a stale notice as sent ahead of the unsent update, or returns false if the client needs none.
func (s *slot) takeStaleNotice() bool {
	if s.isStaleSent || s.latestLabel == s.sentLabel && s.failure == nil && !s.isStale {
		return false
	}
	s.isStaleSent = true
	return true
}

// takeUpdate fills response with the next update and records it as sent, or returns false.
func (s *slot) takeUpdate(response *protocol.Response, isDeltaAllowed, isAdmin bool) bool {
	switch {
	case s.latestLabel > s.sentLabel:
		s.takeResult(response, isDeltaAllowed, isAdmin)
	case s.latestLabel < s.sentLabel:
		panic(fmt.Sprintf("latestLabel %d < sentLabel %d", s.latestLabel, s.sentLabel))
	case s.failure != nil:
		*response = protocol.Response{Type: protocol.TypeError, Error: toClientError(s.failure, isAdmin)}
		s.failure, s.sent, s.resumeHash = nil, nil, ""
	case s.isStale && !s.isStaleSent:
		*response = protocol.Response{Type: protocol.TypeStale}
		s.isStaleSent = true
	default:
		return false
	}
	return true
}

func (s *slot) takeResult(response *protocol.Response, isDeltaAllowed, isAdmin bool) {
	value, base, resumeHash := s.latest, s.sent, s.resumeHash
	s.sent, s.sentLabel, s.resumeHash, s.isStaleSent = value, s.latestLabel, "", false
	*response = protocol.Response{Type: protocol.TypeUnchanged, Timestamp: s.latestLabel}
	if value.thrown != nil {
		response.Type, response.Error = protocol.TypeError, toClientError(value.thrown, isAdmin)
		s.sent = nil
		return
	}
	if base == value || resumeHash != "" && resumeHash == value.getHash() {
		return
	}
	if base != nil && isDeltaAllowed {
		response.Splices = value.getDelta(base)
	}
	switch {
	case len(response.Splices) > len("[]"):
		response.Type = protocol.TypeDelta
	case response.Splices != nil || base != nil && bytes.Equal(base.text, value.text):
		response.Splices = nil // the value changed and changed back
	default:
		response.Type, response.Value = protocol.TypeResult, value.text
	}
}
