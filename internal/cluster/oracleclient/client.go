// Package oracleclient gets timestamps from the oracle, for storage nodes and subscription servers alike.
//
// A request goes to the oracle's leader and to enough other voters for a quorum (witnesses.go) at once. A timestamp of a term is accepted when a
// quorum has reported that term, in answer to a request that was sent after the caller asked. No later leader
// existed then, so the timestamp exceeds every one that was issued before, and it costs one round trip.
//
// In a large cluster a request first goes to a relay (relay.go), for one more round trip. Its retries go to the oracle.
package oracleclient

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// MaxBatchCount is the most timestamps that one request may ask for.
	MaxBatchCount = 1 << 16
	// resendInterval is how long a request may go unanswered before it is sent again. That of a grant doubles
	// up to maxGrantResendInterval, since it may only be waiting for another participant.
	resendInterval         = 100 * time.Millisecond
	maxGrantResendInterval = 800 * time.Millisecond
	// The stores share clusterBatchCount requests in flight, which bounds the packets that the oracle gets in a round
	// trip. Each has at least one, and at most maxInFlightCount.
	clusterBatchCount = 24
	maxInFlightCount  = 4
	// A long round trip would make a caller wait for a whole request before its own. So a further request may overlap one
	// that is minOverlapDelay old, as long as all stores together send at most one for each clusterOverlapInterval.
	// journal/timestamp-requests.md has the figures.
	minOverlapDelay        = 4 * time.Millisecond
	clusterOverlapInterval = 80 * time.Microsecond
)

// Config holds the dependencies of a Client.
type Config struct {
	Clock *Clock
	// Address is that of the local storage node, if there is one.
	Address string
	// Send must not block, or call the Client.
	Send         func(address string, message *wire.Message)
	NewRequestID func() uint64
}

// Client batches the timestamp requests of one process. It is safe for concurrent use. Callbacks run on the task that
// calls Receive, and must not block.
type Client struct {
	config Config

	mutex         sync.Mutex
	info          *wire.ClusterInfo
	leaderAddress string
	leaderTerm    uint64
	next          batch
	inFlight      []*batch
	grants        map[grantKey]*pendingGrant
	// confirmed holds, among others that have ended, the grants whose batch is confirmed.
	confirmed []*pendingGrant

	witnessOffset uint64 // see chooseWitnesses

	relay        relayChoice
	relayTimeout time.Duration // see assessRelay
	windowSize   int           // the number of batches that may be in flight
	overlapDelay time.Duration // the mean time between two batches that exceed windowSize
	overlapTime  time.Duration // from which the next batch may exceed windowSize
	relayAnswers []relayAnswer
}

// batch is one request. A caller never joins one that was already sent.
type batch struct {
	stampCallbacks      []func(kv.Stamp)
	grants              []*pendingGrant
	forwarded           []forwardedRequest
	forwardedStampCount int
	hasSharedGrant      bool   // of a transaction with several participants
	relayAddress        string // empty once the request has gone to the oracle itself
	silentRelayAddress  string // of the relay that had not answered at retryTime
	retryTime           time.Duration
	requestID           uint64
	sendTime            time.Duration
	// spareWitnesses are the voters that have not been asked. They are asked at spareTime, unless that is 0.
	spareWitnesses []string
	spareTime      time.Duration
	witnessOffset  uint64
	answer         *wire.Timestamps   // the leader's
	reports        []*wire.Timestamps // of all replicas
}

func (b *batch) getStampCount() int { return len(b.stampCallbacks) + b.forwardedStampCount }

type grantKey struct {
	id       kv.TransactionID
	regionID uint64
}

func newGrantKey(request *wire.GrantRequest) grantKey {
	return grantKey{request.Id.ToKV(), request.RegionId}
}

type pendingGrant struct {
	request          *wire.GrantRequest
	callback         func(kv.Stamp) // nil if the request is from the process at requesterAddress
	requesterAddress string
	hasEnded         bool
	grant            *wire.Grant
	// grantTerm is that of grant, and confirmedTerm that of the last confirmed batch with the request.
	grantTerm, confirmedTerm uint64
	resendTime, resendDelay  time.Duration
}

func (p *pendingGrant) isForwarded() bool { return p.callback == nil }

// New returns a Client that sends nothing before SetClusterInfo.
func New(config Config) *Client {
	return &Client{config: config, relayTimeout: resendInterval, grants: map[grantKey]*pendingGrant{}}
}

// SetClusterInfo tells the client where the system region is.
func (c *Client) SetClusterInfo(info *wire.ClusterInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNewTerm := info.SystemTerm > c.info.GetSystemTerm()
	requesterCount, relays := len(info.Stores), ListRelays(info)
	if c.config.Address != "" && (c.config.Address == info.SystemLeaderAddress || slices.Contains(relays, c.config.Address)) {
		requesterCount, relays = cmp.Or(len(relays), requesterCount), nil
	}
	c.windowSize = min(max(clusterBatchCount/max(requesterCount, 1), 1), maxInFlightCount)
	c.overlapDelay = max(time.Duration(requesterCount)*clusterOverlapInterval, minOverlapDelay)
	c.relay.setRelays(relays)
	// A leader announces itself once it issues timestamps, which may be after a follower has named it.
	if c.info = info; isNewTerm && info.SystemTerm >= c.leaderTerm {
		c.changeLeader(info.SystemLeaderAddress, info.SystemTerm)
	}
}

func (c *Client) changeLeader(address string, term uint64) {
	c.leaderAddress, c.leaderTerm = address, term
	for _, sent := range c.inFlight {
		sent.relayAddress = ""
		c.sendBatch(sent, false)
	}
	c.repeatGrants(func(*pendingGrant) bool { return true })
}

// GetLeaderAddress returns where the next request goes, which may be newer than the cluster info.
func (c *Client) GetLeaderAddress() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leaderAddress
}

// GetPendingCount returns the number of callbacks that have no stamp yet, for callers to bound.
func (c *Client) GetPendingCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := len(c.grants) + len(c.next.stampCallbacks)
	for _, sent := range c.inFlight {
		count += len(sent.stampCallbacks)
	}
	return count
}

// RequestStamp queues a callback for a stamp of its own.
func (c *Client) RequestStamp(callback func(kv.Stamp)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.next.stampCallbacks = append(c.next.stampCallbacks, callback)
}

// RequestGrant queues a callback for the stamp of a transaction.
func (c *Client) RequestGrant(request *wire.GrantRequest, callback func(kv.Stamp)) {
	pending := &pendingGrant{request: request, callback: callback}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addGrant(pending)
}

func (c *Client) addGrant(pending *pendingGrant) {
	c.grants[newGrantKey(pending.request)] = pending
	c.next.grants = append(c.next.grants, pending)
	c.next.hasSharedGrant = c.next.hasSharedGrant || pending.request.GetParticipantCount() > 1
}

// CancelGrant ends a request, whose callback may be running already.
func (c *Client) CancelGrant(id kv.TransactionID, regionID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.grants[grantKey{id, regionID}]; pending != nil {
		c.endGrant(pending)
	}
}

func (c *Client) endGrant(pending *pendingGrant) {
	pending.hasEnded = true
	delete(c.grants, newGrantKey(pending.request))
}

func hasEnded(pending *pendingGrant) bool { return pending.hasEnded }

// Flush sends the next request, unless too many are in flight. Call it after a request and after Receive.
func (c *Client) Flush(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.askSpareWitnesses(now)
	if len(c.next.stampCallbacks)+len(c.next.grants)+len(c.next.forwarded) == 0 || !c.canSendBatch(now) {
		return
	}
	if len(c.inFlight) < c.windowSize {
		c.overlapTime = now
	}
	c.overlapTime = max(c.overlapTime, now) + c.overlapDelay
	count, sent := min(len(c.next.stampCallbacks), MaxBatchCount-c.next.forwardedStampCount), new(c.next)
	c.next, c.inFlight = batch{stampCallbacks: sent.stampCallbacks[count:]}, append(c.inFlight, sent)
	sent.stampCallbacks, sent.requestID, sent.sendTime = sent.stampCallbacks[:count:count], c.config.NewRequestID(), now
	if len(sent.forwarded) == 0 { // two nodes may each take the other for a relay
		sent.relayAddress = c.relay.getAddress(sent.requestID, now)
	}
	c.sendBatch(sent, false)
}

// canSendBatch lets a batch with a shared grant leave one overlapDelay early, which delays the batch after it by as much. Such a grant
// waits for the last request of all participants, and so for nearly a whole overlapDelay.
func (c *Client) canSendBatch(now time.Duration) bool {
	earliestTime := c.overlapTime
	if c.next.hasSharedGrant {
		earliestTime -= c.overlapDelay
	}
	return len(c.inFlight) < c.windowSize || c.info != nil && len(c.inFlight) < maxInFlightCount && now >= earliestTime
}

// Tick repeats what may have been lost. Call it every few tens of milliseconds, before Flush.
func (c *Client) Tick(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, sent := range c.inFlight {
		switch waitTime := now - sent.sendTime; {
		case sent.relayAddress != "" && waitTime >= c.relayTimeout:
			sent.silentRelayAddress, sent.retryTime, sent.relayAddress = sent.relayAddress, now, ""
		case sent.relayAddress != "" || waitTime < resendInterval:
			continue
		}
		sent.sendTime = now
		c.sendBatch(sent, true)
	}
	c.next.grants = slices.DeleteFunc(c.next.grants, hasEnded)
	for _, pending := range c.confirmed {
		if pending.isForwarded() && !pending.hasEnded && now >= pending.resendTime {
			c.endGrant(pending)
		}
	}
	c.repeatGrants(func(pending *pendingGrant) bool { return now >= pending.resendTime })
}

func (c *Client) repeatGrants(isDue func(*pendingGrant) bool) {
	c.confirmed = slices.DeleteFunc(c.confirmed, func(pending *pendingGrant) bool {
		isRepeated := !hasEnded(pending) && isDue(pending)
		if isRepeated {
			c.next.grants = append(c.next.grants, pending)
		}
		return isRepeated || hasEnded(pending)
	})
}

func (c *Client) sendBatch(sent *batch, isRepeated bool) {
	request := &wire.TimestampsRequest{Count: uint32(sent.getStampCount()), IsRelayed: sent.relayAddress != ""}
	sent.grants = slices.DeleteFunc(sent.grants, hasEnded)
	for _, pending := range sent.grants {
		request.Grants = append(request.Grants, pending.request)
	}
	if request.IsRelayed {
		c.sendRequest(sent.relayAddress, sent, request)
		return
	}
	c.sendRequest(c.leaderAddress, sent, request)
	c.askWitnesses(sent, c.chooseWitnesses(sent, isRepeated))
}

func (c *Client) sendRequest(address string, sent *batch, request *wire.TimestampsRequest) {
	c.config.Send(address, &wire.Message{RequestId: sent.requestID, ClusterId: c.info.ClusterId, Body: &wire.Message_TimestampsRequest{TimestampsRequest: request}})
}

// GetVoterAddresses returns the addresses of the system region's voters.
func (c *Client) GetVoterAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appendVoterAddresses(nil)
}

func (c *Client) appendVoterAddresses(addresses []string) []string {
	for _, replica := range c.info.GetSystemRegion().GetReplicas() {
		if store := c.info.FindStore(replica.StoreId); store != nil && !replica.IsLearner {
			addresses = append(addresses, store.Address)
		}
	}
	return addresses
}

// Receive takes an answer of the oracle, and runs the callbacks that it completes.
func (c *Client) Receive(from string, requestID uint64, answer *wire.Timestamps, now time.Duration) {
	c.config.Clock.ObserveAnswer(answer.Newest)
	var buffer [16]completion
	completions := buffer[:0]
	c.mutex.Lock()
	isFromLeader := len(answer.VoterReplicaIds) > 0
	if answer.Term > c.leaderTerm && isFromLeader {
		c.changeLeader(from, answer.Term)
	} else if answer.Term > c.leaderTerm && answer.LeaderAddress != "" {
		c.changeLeader(answer.LeaderAddress, answer.Term)
	}
	for _, grant := range answer.Grants {
		switch pending := c.grants[grantKey{grant.Id.ToKV(), grant.RegionId}]; {
		case pending == nil:
		case answer.IsRelayed: // a transaction locks only once in a region, so the grant is valid whichever request it answers
			pending.grant = grant
			completions = c.acceptGrant(pending, completions)
		case answer.Term >= pending.grantTerm:
			pending.grant, pending.grantTerm = grant, answer.Term
			completions = c.completeGrant(pending, completions)
		}
	}
	if index := slices.IndexFunc(c.inFlight, func(sent *batch) bool { return sent.requestID == requestID }); index >= 0 {
		if sent := c.inFlight[index]; sent.addAnswer(answer, isFromLeader) {
			c.inFlight = slices.Delete(c.inFlight, index, index+1)
			completions = c.completeBatch(sent, now, completions)
		} else if isFromLeader {
			sent.scheduleSpareWitnesses(now)
		}
	}
	c.sendRelayAnswers()
	c.mutex.Unlock()
	for _, done := range completions {
		done.callback(done.stamp)
	}
}

type completion struct {
	callback func(kv.Stamp)
	stamp    kv.Stamp
}

// addAnswer reports whether the batch is confirmed. An answer to any copy of the request will do, since every copy
// was sent after its callers asked.
func (b *batch) addAnswer(answer *wire.Timestamps, isFromLeader bool) bool {
	if answer.IsRelayed {
		b.answer = answer
		return true
	}
	// A leader that was asked as a witness issues nothing.
	if isFromLeader && answer.Term >= b.answer.GetTerm() && (answer.FirstTimestamp != 0 || b.getStampCount() == 0) {
		b.answer = answer
	}
	b.reports = append(slices.DeleteFunc(b.reports, func(old *wire.Timestamps) bool { return old.ReplicaId == answer.ReplicaId }), answer)
	count := 0
	for _, report := range b.reports {
		if report.Term == b.answer.GetTerm() && slices.Contains(b.answer.GetVoterReplicaIds(), report.ReplicaId) {
			count++
		}
	}
	return count > len(b.answer.GetVoterReplicaIds())/2
}

func (c *Client) completeBatch(sent *batch, now time.Duration, completions []completion) []completion {
	for index, callback := range sent.stampCallbacks {
		stamp := kv.Stamp{Timestamp: sent.answer.FirstTimestamp + kv.Timestamp(index), CatalogVersion: sent.answer.Newest.GetCatalogVersion()}
		completions = append(completions, completion{callback, stamp})
	}
	c.assessRelay(sent, now)
	c.answerForwarded(sent)
	for _, pending := range sent.grants {
		pending.confirmedTerm = sent.answer.Term
		if completions = c.completeGrant(pending, completions); !hasEnded(pending) {
			pending.resendDelay = min(max(2*pending.resendDelay, resendInterval), maxGrantResendInterval)
			if pending.isForwarded() {
				pending.resendDelay = forwardedGrantRetention // after which Tick ends it
			}
			pending.resendTime, c.confirmed = now+pending.resendDelay, append(c.confirmed, pending)
		}
	}
	return completions
}

func (c *Client) completeGrant(pending *pendingGrant, completions []completion) []completion {
	if hasEnded(pending) || pending.grant == nil || pending.grantTerm != pending.confirmedTerm {
		return completions
	}
	return c.acceptGrant(pending, completions)
}

func (c *Client) acceptGrant(pending *pendingGrant, completions []completion) []completion {
	c.endGrant(pending)
	if pending.isForwarded() {
		c.forwardGrant(pending)
		return completions
	}
	return append(completions, completion{pending.callback, kv.Stamp{Timestamp: pending.grant.Timestamp, CatalogVersion: pending.grant.CatalogVersion}})
}
