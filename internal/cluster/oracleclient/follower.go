package oracleclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// FollowTimeout is a few of the intervals at which an idle oracle answers. A request then goes to all its voters.
const FollowTimeout = 250 * time.Millisecond

// Follower keeps one request for intents in flight until it is answered. The request goes to a relay if the cluster has any,
// and its retries to the oracle. It is not safe for concurrent use.
type Follower struct {
	// IsAnswerQueued reports whether the answer to a request of requestTime may be waiting on a slow link. It may be nil.
	IsAnswerQueued func(requestTime, now time.Duration) bool
	// UnreadIndexes are those whose intents the next request need not return. It must not change while a request is in flight.
	UnreadIndexes kv.IndexSet
	// Terms are those of the frames so far.
	Terms wire.OracleTerms

	client    *Client
	clusterID uint64
	relay     relayChoice

	requestID     uint64 // 0 if no request is in flight
	from          kv.Timestamp
	requestTime   time.Duration
	leaderAddress string // of the oracle at requestTime
	relayAddress  string // empty once the request has gone to the oracle itself
	// A relay whose answer ends below minRelayedEnd lags behind the oracle by more than FollowTimeout.
	minRelayedEnd kv.Timestamp
}

// NewFollower returns a Follower that sends like client, and shares its knowledge of the oracle's leader.
func NewFollower(client *Client) *Follower { return &Follower{client: client} }

// SetClusterInfo tells the Follower which relays there are.
func (f *Follower) SetClusterInfo(info *wire.ClusterInfo) {
	f.clusterID = info.ClusterId
	f.relay.setRelays(listIntentRelays(info))
}

// IsWaiting reports whether a request is in flight.
func (f *Follower) IsWaiting() bool { return f.requestID != 0 }

// Request asks for the intents above from.
func (f *Follower) Request(from kv.Timestamp, now time.Duration) {
	f.requestID, f.from = f.client.config.NewRequestID(), from
	f.relayAddress, f.minRelayedEnd = f.relay.getAddress(f.requestID, now), f.client.config.Clock.GetTimestampBefore(FollowTimeout)
	if f.relayAddress == "" {
		f.sendRequest(now, f.client.GetLeaderAddress())
	} else {
		f.sendRequest(now, f.relayAddress)
	}
}

func (f *Follower) sendRequest(now time.Duration, addresses ...string) {
	f.leaderAddress, f.requestTime = f.client.GetLeaderAddress(), now
	body := &wire.Message_FollowIntents{FollowIntents: &wire.FollowIntents{
		From: f.from, IsRelayed: f.relayAddress != "", UnreadIndexes: f.UnreadIndexes.Encode(), OracleTermId: f.Terms.GetLastID(),
	}}
	for _, address := range addresses {
		f.client.config.Send(address, &wire.Message{RequestId: f.requestID, ClusterId: f.clusterID, Body: body})
	}
}

func (f *Follower) retryAtOracle(now time.Duration, voterAddresses ...string) {
	f.relayAddress = ""
	f.sendRequest(now, voterAddresses...)
}

// Tick repeats the request if the oracle has changed, or if no answer has arrived.
func (f *Follower) Tick(now time.Duration) {
	switch {
	case !f.IsWaiting():
	case f.leaderAddress != f.client.GetLeaderAddress():
		f.retryAtOracle(now, f.client.GetLeaderAddress())
	case now >= f.requestTime+FollowTimeout:
		f.relay.avoid(f.relayAddress, now)
		isQueued := func(address string) bool {
			return address == f.leaderAddress && f.IsAnswerQueued != nil && f.IsAnswerQueued(f.requestTime, now)
		}
		f.retryAtOracle(now, slices.DeleteFunc(f.client.GetVoterAddresses(), isQueued)...)
	}
}

// Receive reports whether frame answers the request in flight, which then ends.
func (f *Follower) Receive(requestID uint64, frame *wire.IntentFrame, now time.Duration) bool {
	if !f.IsWaiting() || requestID != f.requestID {
		return false
	}
	end := frame.GetTo().GetTimestamp()
	if end <= f.from {
		if f.relayAddress != "" { // the relay's copy starts too late
			f.retryAtOracle(now, f.client.GetLeaderAddress())
		}
		return false
	}
	if end < f.minRelayedEnd {
		f.relay.avoid(f.relayAddress, now)
	}
	f.requestID, f.Terms = 0, f.Terms.SelectNewer(frame.OracleTerms)
	return true
}
