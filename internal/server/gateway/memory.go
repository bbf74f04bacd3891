package gateway

import (
	"io"
	"net"
	"net/netip"
	"strings"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

// This file says what the gateway charges to the memory budget.
const (
	// callBytes is the memory of a request in flight, or of a subscription to one query, apart from its
	// arguments and results.
	callBytes = 1 << 10
	// freeBufferBytes of a connection's input, and of its output, are not charged.
	freeBufferBytes = 16 << 10
	// inputGrowthFactor covers a buffer and the one of twice its size that replaces it.
	inputGrowthFactor = 3
	// outputCopyCount covers the encoded output and its copy in the socket's backlog.
	outputCopyCount = 2
	// outputChargeStep spares most lines of a large batch a charge of their own.
	outputChargeStep = 64 << 10
	// maxSmallLineBytes is the size up to which a line is decoded without a charge, and without leaving
	// the other connections to another worker.
	maxSmallLineBytes = 32 << 10
	// maxIdentifierBytes exceeds the length of every valid request id and hash.
	maxIdentifierBytes = 64 + 2*protocol.MaxHomeBytes
)

// getCallerKey names an anonymous caller by its IPv4 address or its IPv6 network.
func getCallerKey(principal auth.Principal, remoteAddress string) budget.CallerKey {
	if principal.IsAdmin {
		return budget.CallerKey{Namespace: "admin"}
	}
	if key := getIdentityKey(principal); key != (identityKey{}) {
		return budget.CallerKey{Namespace: key.issuer, Name: key.subject} // claims are JSON, so neither is a bare word
	}
	host, _, _ := net.SplitHostPort(remoteAddress)
	if address, err := netip.ParseAddr(host); err == nil && address.Is6() {
		host = netip.PrefixFrom(address, 64).Masked().String()
	}
	return budget.CallerKey{Namespace: "address", Name: host, IsShared: true}
}

func estimateCallBytes(call protocol.Call) int {
	return callBytes + len(call.Function) + budget.EstimateParsedBytes(call.Arguments)
}

// dropUnchargedFields leaves request no large field but its calls, since a call keeps it for as long as it waits.
func dropUnchargedFields(request *protocol.Request) {
	if request.Type != protocol.TypeAuthenticate {
		request.Token = ""
	}
	if request.Type != protocol.TypeSubscribe {
		request.Group, request.Resume = nil, nil
	}
	if request.Resume != nil && len(request.Resume.Hash) > maxIdentifierBytes {
		request.Resume.Hash = ""
	}
	if len(request.RequestID) > maxIdentifierBytes {
		request.RequestID = strings.Clone(request.RequestID[:maxIdentifierBytes])
	}
}

// reserveInput precedes each read into a buffer that holds bufferedBytes. A message is not new work yet: it
// may unsubscribe or authenticate, and its refusal closes the connection.
func reserveInput(memory *budget.Account, charge *budget.Charge, bufferedBytes int) *function.Error {
	if bufferedBytes <= freeBufferBytes {
		bufferedBytes = 0
	}
	return memory.Resize(charge, inputGrowthFactor*bufferedBytes, budget.ForInput)
}

// chargedReader charges for a request body as it is read.
type chargedReader struct {
	source    io.Reader
	memory    *budget.Account
	charge    budget.Charge
	byteCount int
}

func (r *chargedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.byteCount += count
	if failure := reserveInput(r.memory, &r.charge, r.byteCount); failure != nil {
		return 0, failure
	}
	return count, err
}

// decodeWithinBudget is decodeObject for text of any size. The decoder's memory depends on the shape of
// text, since it keeps the names of each object, and a group's members. inputCharge covers the buffer of text.
func decodeWithinBudget(memory *budget.Account, inputCharge *budget.Charge, text []byte, target any) *function.Error {
	if len(text) > maxSmallLineBytes {
		memory.Shrink(inputCharge, max(inputCharge.GetBytes()-inputGrowthFactor*len(text), 0)) // the estimate includes it
		var charge budget.Charge
		if failure := memory.Resize(&charge, budget.EstimateParsedBytes(text), budget.ForRequest); failure != nil {
			return failure
		}
		defer memory.Release(&charge)
	}
	return decodeObject(text, target)
}

// getPayloadBytes returns the length of the parts of response that can be large.
func getPayloadBytes(response *protocol.Response) int {
	byteCount := len(response.Value) + len(response.Splices)
	if failure := response.Error; failure != nil {
		byteCount += len(failure.Message) + len(failure.Data) + len(failure.Detail)
	}
	return byteCount
}

// reserveOutput precedes the encoding of output that will then have pendingBytes, behind backlogBytes.
func reserveOutput(memory *budget.Account, charge *budget.Charge, backlogBytes, pendingBytes int) *function.Error {
	byteCount := backlogBytes + outputCopyCount*pendingBytes
	if backlogBytes+pendingBytes <= freeBufferBytes || byteCount <= charge.GetBytes() {
		return nil
	}
	return memory.Resize(charge, byteCount+outputChargeStep, budget.ForUpdate)
}

// checkOutputFits returns a final error for a payload that reserveOutput would refuse even on an idle server, beside heldBytes.
func checkOutputFits(memory *budget.Account, payloadBytes, heldBytes int) *function.Error {
	return memory.CheckCapacity(heldBytes + estimateOutputBytes(payloadBytes))
}

// checkReplyFits is checkOutputFits for the reply to a query, which its connection sends beside its subscriptions.
func checkReplyFits(memory *budget.Account, payloadBytes int) *function.Error {
	if failure := checkOutputFits(memory, payloadBytes, 0); failure != nil || payloadBytes <= freeBufferBytes {
		return failure
	}
	return memory.CheckBesideSubscriptions(estimateOutputBytes(payloadBytes))
}

func estimateOutputBytes(payloadBytes int) int {
	return outputCopyCount*payloadBytes + 2*outputChargeStep
}

// retainedValues are the values that a subscription keeps alive. The subscriber's lock guards them.
type retainedValues struct {
	slotValues     [2]*encodedValue // the slot's latest and sent, in any order
	memberValues   []*encodedValue  // the newest of each member of a group, which the scheduler keeps
	oversizedValue *encodedValue    // the newest, if it is too large to send; the scheduler keeps it too
}

// replaceValue holds next in place of *held. Either may be nil, and *held is nil after a refusal.
func replaceValue(memory *budget.Account, held **encodedValue, next *encodedValue, purpose budget.Purpose) *function.Error {
	if *held != nil {
		memory.Drop(&(*held).memory)
	}
	if *held = nil; next != nil {
		if failure := memory.Retain(&next.memory, purpose); failure != nil {
			return failure
		}
		*held = next
	}
	return nil
}

func (s *subscription) getPurpose() budget.Purpose {
	if s.slotValues == [2]*encodedValue{} {
		return budget.ForSubscription
	}
	return budget.ForUpdate
}

// retainValue precedes the delivery of value, which replaces the slot's unsent one. While memory is
// short, it replaces the sent one too, which costs the client a delta but not its subscription.
func (s *subscription) retainValue(value *encodedValue) *function.Error {
	if value == s.slotValues[0] || value == s.slotValues[1] {
		return nil
	}
	held := &s.slotValues[0]
	if *held != nil && *held == s.sent {
		held = &s.slotValues[1]
	}
	purpose := s.getPurpose()
	failure := replaceValue(s.memory, held, value, budget.ForSubscription)
	if failure == nil || purpose == budget.ForSubscription {
		return failure
	}
	s.latest, s.sent = nil, nil
	s.dropUnusedValues()
	return replaceValue(s.memory, held, value, budget.ForUpdate)
}

// dropUnusedValues follows each change of the slot.
func (s *subscription) dropUnusedValues() {
	for index, value := range s.slotValues {
		if value != nil && value != s.latest && value != s.sent {
			s.memory.Drop(&value.memory)
			s.slotValues[index] = nil
		}
	}
}

func (s *subscription) retainMemberValue(index int, value *encodedValue) *function.Error {
	if s.memberValues == nil {
		s.memberValues = make([]*encodedValue, len(s.calls))
	}
	if s.memberValues[index] == value {
		return nil
	}
	return replaceValue(s.memory, &s.memberValues[index], value, s.getPurpose())
}

func (s *subscription) dropOversizedValue() {
	_ = replaceValue(s.memory, &s.oversizedValue, nil, budget.ForUpdate) // only growth is refused
}

func (s *subscription) dropMemberValues() {
	for _, value := range s.memberValues {
		if value != nil {
			s.memory.Drop(&value.memory)
		}
	}
	s.memberValues = nil
}

// chargeCalls charges memory for s until releaseMemory.
func (s *subscription) chargeCalls(memory *budget.Account) *function.Error {
	byteCount := 0
	for _, call := range s.calls {
		byteCount += estimateCallBytes(call)
	}
	s.memory = memory
	return memory.Resize(&s.charge, byteCount, budget.ForSubscription)
}

// releaseMemory requires that s is unbound. The scheduler may refer to s for long after. While s is in its
// connection's dirty list, it stays charged, and must be released again when it leaves.
func (s *subscription) releaseMemory() {
	s.calls, s.singleCall[0], s.latest, s.sent = nil, protocol.Call{}, nil, nil
	if s.dropUnusedValues(); !s.isDirty {
		s.memory.Release(&s.charge)
	}
}
