package oracle

import (
	"cmp"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// relayTimeout is how long an IntentRelay waits for a frame from the oracle, and for a request from a follower.
const relayTimeout = 3 * idleInterval

// IntentRelay follows the oracle on behalf of several servers, and answers them from a copy of the intent log. It follows
// only while it has followers. It is safe for concurrent use.
//
// The copy has no gap, and the relay reports none: a gap makes a server query every region, which only the oracle may cause.
type IntentRelay struct {
	// Send must not block, or call the IntentRelay.
	Send             func(address string, message *wire.Message)
	NewRequestID     func() uint64
	GetOracleAddress func() string
	MaxIntentBytes   int // see Settings

	mutex sync.Mutex
	log   *intentLog // nil while the relay is idle
	fence kv.Timestamp
	// The request to the oracle, which is in flight unless the relay is idle:
	requestID     uint64
	oracleAddress string

	requestTime, followerTime time.Duration
}

// ReceiveFollow registers a request for intents, which a later Flush answers.
func (r *IntentRelay) ReceiveFollow(to wire.Requester, request *wire.FollowIntents, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.followerTime = now
	if r.log == nil {
		r.startLog(request.From)
		r.requestFrame(now)
	}
	r.addFollower(newFollower(to, request))
}

func (r *IntentRelay) startLog(floor kv.Timestamp) {
	r.log = &intentLog{floor: floor, last: kv.Stamp{Timestamp: floor}, maxBytes: cmp.Or(r.MaxIntentBytes, defaultMaxIntentBytes)}
}

// addFollower refers f to the oracle if the copy starts too late for it.
func (r *IntentRelay) addFollower(f follower) {
	if f.from < r.log.floor {
		r.Send(f.to.Address, &wire.Message{RequestId: f.to.RequestID, Body: &wire.Message_IntentFrame{IntentFrame: &wire.IntentFrame{}}})
	} else {
		r.log.addFollower(f)
	}
}

func (r *IntentRelay) requestFrame(now time.Duration) {
	r.requestID = r.NewRequestID()
	r.sendRequest(now)
}

func (r *IntentRelay) sendRequest(now time.Duration) {
	r.oracleAddress, r.requestTime = r.GetOracleAddress(), now
	request := &wire.FollowIntents{From: r.log.last.Timestamp, OracleTermId: r.log.terms.GetLastID()}
	r.Send(r.oracleAddress, &wire.Message{RequestId: r.requestID, Body: &wire.Message_FollowIntents{FollowIntents: request}})
}

// ReceiveFrame takes an answer of the oracle.
func (r *IntentRelay) ReceiveFrame(requestID uint64, frame *wire.IntentFrame, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	end := frame.GetTo()
	if r.log == nil || requestID != r.requestID || end.GetTimestamp() <= r.log.last.Timestamp {
		return
	}
	followers, terms := r.log.followers, r.log.terms.SelectNewer(frame.OracleTerms)
	r.log.followers = nil
	if frame.From > r.log.last.Timestamp {
		r.startLog(frame.From)
	}
	for timestamp, spans := range kv.PackedIntents(frame.Intents).All() {
		if timestamp > r.log.last.Timestamp { // the intents of one transaction stay in one chunk, and so in one frame
			r.log.advance(timestamp, end.CatalogVersion)
		}
		r.log.append(spans)
	}
	if end.Timestamp > r.log.last.Timestamp {
		r.log.advance(end.Timestamp, end.CatalogVersion)
	}
	r.fence, r.log.terms = end.Fence, terms
	for _, f := range followers { // the floor may have risen
		r.addFollower(f)
	}
	r.requestFrame(now)
}

// Tick repeats an unanswered request, and makes a relay without followers idle. Call it every few tens of milliseconds.
func (r *IntentRelay) Tick(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch isOverdue := now >= r.requestTime+relayTimeout; {
	case r.log == nil:
	// The first follower may have named a position that the oracle will not reach.
	case now >= r.followerTime+relayTimeout || isOverdue && len(r.log.chunks) == 0:
		r.log = nil
	case isOverdue || r.oracleAddress != r.GetOracleAddress():
		r.sendRequest(now)
	}
}

// Flush sends the frames that are due.
func (r *IntentRelay) Flush() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.log != nil {
		r.log.sendFrames(r.fence, r.Send)
	}
}
