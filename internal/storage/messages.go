package storage

import (
	"maps"
	"time"

	"github.com/readset/readset/internal/wire"
)

const (
	// maxEnvelopeBytes starts a new envelope. One message may exceed it.
	maxEnvelopeBytes = 4 << 20
	// callTimeout is how long the node remembers a request of its own.
	callTimeout = 5 * time.Second
)

// outbox holds the messages of one turn of the loop, by destination in order of first use.
type outbox struct {
	addresses []string
	messages  map[string][]*wire.Message
	local     []*wire.Message
}

func (n *Node) send(address string, message *wire.Message) {
	message.ClusterId = n.info.ClusterId
	switch address {
	case "":
	case n.config.Address:
		n.outbox.local = append(n.outbox.local, message)
	default:
		queued, isKnown := n.outbox.messages[address]
		if !isKnown {
			n.outbox.addresses = append(n.outbox.addresses, address)
		}
		if n.outbox.messages == nil {
			n.outbox.messages = map[string][]*wire.Message{}
		}
		n.outbox.messages[address] = append(queued, message)
	}
}

// sendForReport sends report or its acknowledgement. A base shows that the last exchange worked, and the
// system leader is then spared the pings of every store.
func (n *Node) sendForReport(address string, report *wire.StoreReport, message *wire.Message) {
	if report.GetBaseId() == 0 || address == n.config.Address {
		n.send(address, message)
		return
	}
	message.ClusterId = n.info.ClusterId
	n.config.Mesh.SendUnmonitored(address, message)
}

// deliverLocalMessages handles what the node sent to itself, and reports whether there was any.
func (n *Node) deliverLocalMessages() bool {
	messages := n.outbox.local
	n.outbox.local = nil
	for _, message := range messages {
		n.receive(n.config.Address, message)
	}
	return len(messages) > 0
}

func (n *Node) flushOutbox() {
	for _, address := range n.outbox.addresses {
		n.sendEnvelopes(address, n.outbox.messages[address])
	}
	n.outbox.addresses = n.outbox.addresses[:0]
	clear(n.outbox.messages)
}

// sendEnvelopes bypasses the outbox, so tasks may call it.
func (n *Node) sendEnvelopes(address string, messages []*wire.Message) {
	for len(messages) > 0 {
		count := 1
		for size := 0; count < len(messages) && size < maxEnvelopeBytes; count++ {
			size += messages[count-1].SizeVT()
		}
		n.config.Mesh.Send(address, messages[:count]...)
		messages = messages[count:]
	}
}

// requester is where the answer to a request goes. The zero value wants none.
type requester struct {
	address   string
	requestID uint64
}

func (n *Node) reply(to requester, message *wire.Message) {
	if to.requestID != 0 {
		message.RequestId = to.requestID
		n.send(to.address, message)
	}
}

func (n *Node) replyFailure(to requester, failure *wire.Failure) {
	n.reply(to, &wire.Message{Body: &wire.Message_Failure{Failure: failure}})
}

// replyDone answers with value, or with failure if it is not nil.
func (n *Node) replyDone(to requester, value uint64, failure *wire.Failure) {
	if failure != nil {
		n.replyFailure(to, failure)
	} else {
		n.reply(to, &wire.Message{Body: &wire.Message_Done{Done: &wire.Done{Value: value}}})
	}
}

func (n *Node) replyState(to requester, state *wire.TransactionState) {
	n.reply(to, &wire.Message{Body: &wire.Message_TransactionState{TransactionState: state}})
}

// callTable holds the node's own unanswered requests. Callers repeat them as they see fit.
type callTable struct {
	lastID  uint64
	pending map[uint64]call
}

type call struct {
	expiry   time.Duration
	onAnswer func(*wire.Message)
}

func (n *Node) newRequestID() uint64 {
	n.calls.lastID++
	return n.calls.lastID
}

// call sends request to every address, and passes the first answer that is not a failure to onAnswer.
func (n *Node) call(addresses []string, request *wire.Message, onAnswer func(*wire.Message)) {
	request.RequestId = n.newRequestID()
	n.calls.pending[request.RequestId] = call{n.now + callTimeout, onAnswer}
	for _, address := range addresses {
		n.send(address, request)
	}
}

func (n *Node) receiveAnswer(from string, answer *wire.Message) {
	if timestamps := answer.GetTimestamps(); timestamps != nil {
		n.observeOracle(timestamps)
	}
	if n.oracle.Receive(from, answer) || answer.GetFailure() != nil {
		return
	}
	if pending, isPending := n.calls.pending[answer.RequestId]; isPending {
		delete(n.calls.pending, answer.RequestId)
		pending.onAnswer(answer)
	}
}

func (n *Node) observeOracle(state *wire.Timestamps) {
	n.observeStamp(state.GetNewest().ToKV())
	n.pacer.schedule.ObserveClock(state.GetClockMicros(), n.now)
	n.pacer.isClusterBusy = state.GetIsClusterBusy()
}

func (n *Node) expireCalls() {
	maps.DeleteFunc(n.calls.pending, func(_ uint64, pending call) bool { return pending.expiry < n.now })
}

// receive dispatches one message.
func (n *Node) receive(from string, message *wire.Message) {
	to := requester{from, message.RequestId}
	switch body := message.Body.(type) {
	case *wire.Message_ClusterInfoRequest:
		n.reply(to, &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: n.info}})
	case *wire.Message_ClusterInfo:
		n.receiveClusterInfo(body.ClusterInfo)
	case *wire.Message_Bootstrap:
		n.replyDone(to, 0, n.bootstrap(body.Bootstrap))
	case *wire.Message_Done, *wire.Message_Failure, *wire.Message_Timestamps, *wire.Message_TransactionState:
		n.receiveAnswer(from, message)
	default:
		switch n.info.ClusterId {
		case 0:
			n.replyFailure(to, wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s has not joined a cluster yet", n.config.Address))
		case message.ClusterId:
			n.receiveRequest(to, message)
		default:
			n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "store at %s belongs to cluster %016x, not %016x",
				n.config.Address, n.info.ClusterId, message.ClusterId))
		}
	}
}

func (n *Node) receiveRequest(to requester, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_PeerBatch:
		n.receivePeerBatch(to.address, body.PeerBatch)
	case *wire.Message_LargeEntryNotice:
		n.receiveLargeEntryNotice(body.LargeEntryNotice)
	case *wire.Message_FollowFeed:
		n.receiveFollowFeed(to.address, body.FollowFeed)
	case *wire.Message_CatchUp:
		n.receiveCatchUp(to, body.CatchUp)
	case *wire.Message_QueryTransaction:
		n.receiveQueryTransaction(to, body.QueryTransaction)
	case *wire.Message_Resolve:
		n.receiveResolve(to, body.Resolve)
	case *wire.Message_Operation:
		n.receiveOperation(to, body.Operation)
	case *wire.Message_ReportAck:
		n.receiveReportAck(body.ReportAck)
	case *wire.Message_RemovalNotice:
		n.receiveRemovalNotice(body.RemovalNotice)
	case *wire.Message_Prepare:
		n.pacer.prepares = append(n.pacer.prepares, waitingPrepare{to, body.Prepare})
	case *wire.Message_Reserve:
		if l := n.findDataLeader(to, body.Reserve.GetRegionId()); l != nil {
			l.receiveReserve(to, body.Reserve)
		}
	case *wire.Message_ExpireRequests:
		if l := n.findDataLeader(to, body.ExpireRequests.GetRegionId()); l != nil {
			l.expireRequests(to, body.ExpireRequests)
		}
	case *wire.Message_Read:
		if l := n.findDataLeader(to, body.Read.GetRegionId()); l != nil {
			l.receiveRead(to, body.Read)
		}
	case *wire.Message_Split:
		if l := n.findDataLeader(to, body.Split.GetRegionId()); l != nil {
			l.startSplit(to, body.Split.Keys)
		}
	case *wire.Message_TimestampsRequest, *wire.Message_SystemRequest, *wire.Message_StoreReport, *wire.Message_StatusRequest:
		if n.findLeader(to, wire.SystemRegionID) != nil {
			n.system.receive(to, message)
		}
	default:
		n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "a storage node does not serve %T", body))
	}
}

// findLeader returns the local leader of a region if it can reach a quorum, and otherwise fails the
// request.
func (n *Node) findLeader(to requester, regionID uint64) *leader {
	r := n.replicas.byRegionID[regionID]
	if r != nil && r.leader != nil && r.hasLiveQuorum() {
		return r.leader
	}
	failure := wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s does not lead region %d with a quorum", n.config.Address, regionID)
	if r != nil && r.leaderPeer != nil {
		failure.LeaderAddress = r.leaderPeer.Address
	}
	n.replyFailure(to, failure)
	return nil
}

func (n *Node) findDataLeader(to requester, regionID uint64) *leader {
	if regionID == wire.SystemRegionID {
		n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "the system region has no keys"))
		return nil
	}
	return n.findLeader(to, regionID)
}
