package storage

import (
	"cmp"

	"github.com/readset/readset/internal/cluster/wire"
)

func (n *Node) receiveMessages(from string, messages []*wire.Message) {
	needsFlush := false
	for _, message := range messages {
		needsFlush = n.receiveMessage(from, message) || needsFlush
	}
	if needsFlush {
		n.Pool.FlushSoon()
	}
}

// receiveMessage passes a message to the component that serves it. It reports whether that may have answered on this task.
// Otherwise a worker will flush.
func (n *Node) receiveMessage(from string, message *wire.Message) (needsFlush bool) {
	to, info := wire.Requester{Address: from, RequestID: message.RequestId}, n.info.Load()
	if n.isStopping.Load() || n.isSilent.Load() {
		return false
	}
	// An initialization proposes a founder, and has to learn that the disk is not empty.
	if n.member.seeds.isUnconfirmed.Load() && message.GetClusterInfoRequest().GetFounderAddress() == "" {
		info = &wire.ClusterInfo{}
	}
	switch message.Body.(type) {
	case *wire.Message_ClusterInfoRequest:
		n.Reply(to, n.answerClusterInfoRequest(message.GetClusterInfoRequest(), info))
	case *wire.Message_AdoptStore:
		n.Reply(to, n.answerAdoptStore(message.GetAdoptStore()))
	case *wire.Message_ClusterInfo, *wire.Message_Bootstrap, *wire.Message_Done:
		n.member.receive(to, message)
	case *wire.Message_Failure:
	default:
		switch info.ClusterId {
		case 0:
			if message.GetPeerBatch() != nil {
				n.member.receive(to, message)
			}
			n.Reply(to, wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s has not joined a cluster yet", n.Address).ToMessage())
		case message.ClusterId:
			return n.receiveClusterMessage(to, message)
		default: // not a final failure: a store of the sender's cluster may serve the request
			n.Reply(to, wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s belongs to cluster %016x, not %016x", n.Address, info.ClusterId, message.ClusterId).ToMessage())
		}
	}
	return true
}

func (n *Node) answerClusterInfoRequest(request *wire.ClusterInfoRequest, info *wire.ClusterInfo) *wire.Message {
	if storeID := request.GetStoreId(); storeID != 0 && storeID != n.Peers.GetStoreID() {
		return wire.NewFailure(wire.Failure_NOT_LEADER, "store %016x is not at %s", storeID, n.Address).ToMessage()
	}
	if info.ClusterId == 0 {
		if request.GetFounderAddress() != "" {
			n.member.founderAddress.CompareAndSwap(nil, &request.FounderAddress)
		}
		info = &wire.ClusterInfo{FounderAddress: *cmp.Or(n.member.founderAddress.Load(), new("")), JoinAddresses: n.config.JoinAddresses, AdvertisedAddress: n.Address}
	} else if request.GetStoreId() != 0 {
		info = info.CloneVT()
		info.IsWaitingCopy = n.copy.isPending.Load()
	}
	return &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: info}}
}

func (n *Node) receiveClusterMessage(to wire.Requester, message *wire.Message) (needsFlush bool) {
	if regionID := getRegionID(message); regionID != 0 {
		return !n.regions.ReceiveRequest(regionID, to, message)
	}
	switch body := message.Body.(type) {
	case *wire.Message_PeerBatch:
		sender, isValid, err := n.Peers.Receive(to.Address, body.PeerBatch)
		if err != nil {
			n.fail(err)
		} else if isValid {
			n.regions.ReceivePeerBatch(sender, body.PeerBatch)
		}
		return !isValid || len(body.PeerBatch.Fragments) > 0 || body.PeerBatch.FragmentAck != 0
	case *wire.Message_TimestampsRequest:
		if body.TimestampsRequest.GetIsRelayed() {
			n.OracleClient.Forward(to, body.TimestampsRequest)
		} else {
			n.OracleServer.ReceiveRequest(to, body.TimestampsRequest)
		}
	case *wire.Message_FollowIntents:
		n.directory.hasHeardServer.Store(true)
		if body.FollowIntents.GetIsRelayed() {
			n.intentRelay.ReceiveFollow(to, body.FollowIntents, n.Host.Now())
		} else {
			n.OracleServer.ReceiveFollow(to, body.FollowIntents)
		}
	case *wire.Message_IntentFrame:
		n.intentRelay.ReceiveFrame(to.RequestID, body.IntentFrame, n.Host.Now())
	case *wire.Message_Timestamps:
		n.OracleClient.Receive(to.Address, to.RequestID, body.Timestamps, n.Host.Now())
	case *wire.Message_WatchRoutes, *wire.Message_ReportAck:
		n.member.receive(to, message)
	case *wire.Message_StoreReport, *wire.Message_StatusRequest:
		n.directory.receive(to, message)
	case *wire.Message_ReadImmutable:
		n.regions.ReceiveImmutableRead(to, body.ReadImmutable)
	case *wire.Message_RemovalNotice:
		n.regions.ReceiveRemovalNotice(body.RemovalNotice)
	case *wire.Message_WatermarksRequest:
		n.outbox.sendUnmonitored(to.Address, newWatermarksMessage(n.regions, body.WatermarksRequest))
	case *wire.Message_Watermarks:
		n.watermarks.observe(body.Watermarks)
		n.regions.DestroyEmptyReplicas(body.Watermarks.GetAbsorbedRegionIds())
	default:
		n.Reply(to, wire.NewFailure(wire.Failure_INVALID, "a storage node does not serve %T for region 0", body).ToMessage())
	}
	return true
}

// getRegionID returns the region that serves a message, or 0.
func getRegionID(message *wire.Message) uint64 {
	switch body := message.Body.(type) {
	case *wire.Message_Prepare:
		return body.Prepare.GetRegionId()
	case *wire.Message_Resolve:
		return body.Resolve.GetRegionId()
	case *wire.Message_Changes:
		return body.Changes.GetRegionId()
	case *wire.Message_Read:
		return body.Read.GetRegionId()
	case *wire.Message_RenewLease:
		return body.RenewLease.GetRegionId()
	case *wire.Message_Reserve:
		return body.Reserve.GetRegionId()
	case *wire.Message_QueryTransaction:
		return body.QueryTransaction.GetRegionId()
	case *wire.Message_RecoveryAnswer:
		return body.RecoveryAnswer.GetQuery().GetAskingRegionId()
	case *wire.Message_FindCommits:
		return body.FindCommits.GetRegionId()
	case *wire.Message_ReadRequests:
		return body.ReadRequests.GetRegionId()
	case *wire.Message_Ingest:
		return body.Ingest.GetRegionId()
	case *wire.Message_ExpireRequests:
		return body.ExpireRequests.GetRegionId()
	case *wire.Message_Split:
		return body.Split.GetRegionId()
	case *wire.Message_Operation:
		return body.Operation.GetRegionId()
	case *wire.Message_MergeStep:
		if body.MergeStep.GetKind() == wire.MergeStep_THAW {
			return body.MergeStep.GetAttempt().GetSourceId()
		}
		return body.MergeStep.GetAttempt().GetTargetId()
	case *wire.Message_SystemRequest:
		return wire.SystemRegionID
	}
	return 0
}
