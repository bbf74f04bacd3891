package oracleclient

import (
	"slices"

	"github.com/readset/readset/internal/cluster/wire"
)

// A Client on a storage node can be a relay: it adds the requests of other processes to its own next batch. That batch is
// sent after their callers asked, so whatever the relay accepts for it, they may accept without witnesses of their own.
// Requesters repeat what stays unanswered, so a relay may forget anything.

const (
	// maxForwardedCount bounds each of the requests, the stamps and the grants of other processes in one batch.
	maxForwardedCount = MaxBatchCount / 2
	// forwardedGrantRetention is how long a relay waits for the grant of another process. By then that has asked again.
	forwardedGrantRetention = maxGrantResendInterval + resendInterval
)

// forwardedRequest is the request of another process, without its grants.
type forwardedRequest struct {
	from       wire.Requester
	stampCount int
}

// relayAnswer is an answer that a relay is about to send.
type relayAnswer struct {
	to wire.Requester
	*wire.Timestamps
}

// Forward queues the request of another process. It drops the request if the next batch is full.
func (c *Client) Forward(from wire.Requester, request *wire.TimestampsRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := &c.next
	if max(len(next.forwarded), next.forwardedStampCount+int(request.Count), len(next.grants)) >= maxForwardedCount {
		return
	}
	next.forwarded = append(next.forwarded, forwardedRequest{from, int(request.Count)})
	next.forwardedStampCount += int(request.Count)
	for _, grant := range request.Grants {
		if earlier := c.grants[newGrantKey(grant)]; earlier != nil {
			if !earlier.isForwarded() {
				continue
			}
			earlier.hasEnded = true
		}
		c.addGrant(&pendingGrant{request: grant, requesterAddress: from.Address})
	}
}

// answerForwarded follows the confirmation of a batch. The stamps of other processes come after the relay's own.
func (c *Client) answerForwarded(sent *batch) {
	firstTimestamp := sent.answer.FirstTimestamp + uint64(len(sent.stampCallbacks))
	for _, request := range sent.forwarded {
		answer := &wire.Timestamps{IsRelayed: true, Newest: sent.answer.Newest}
		if request.stampCount > 0 {
			answer.FirstTimestamp = firstTimestamp
			firstTimestamp += uint64(request.stampCount)
		}
		c.relayAnswers = append(c.relayAnswers, relayAnswer{request.from, answer})
	}
}

// forwardGrant adds an accepted grant to an answer for its requester.
func (c *Client) forwardGrant(pending *pendingGrant) {
	index := slices.IndexFunc(c.relayAnswers, func(answer relayAnswer) bool { return answer.to.Address == pending.requesterAddress })
	if index < 0 {
		index = len(c.relayAnswers)
		c.relayAnswers = append(c.relayAnswers, relayAnswer{wire.Requester{Address: pending.requesterAddress}, &wire.Timestamps{IsRelayed: true, Newest: c.config.Clock.GetStamp()}})
	}
	c.relayAnswers[index].Grants = append(c.relayAnswers[index].Grants, pending.grant)
}

func (c *Client) sendRelayAnswers() {
	for _, answer := range c.relayAnswers {
		c.config.Send(answer.to.Address, &wire.Message{RequestId: answer.to.RequestID, ClusterId: c.info.ClusterId, Body: &wire.Message_Timestamps{Timestamps: answer.Timestamps}})
	}
	clear(c.relayAnswers)
	c.relayAnswers = c.relayAnswers[:0]
}
