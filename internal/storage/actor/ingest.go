package actor

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

// receiveIngest proposes the pairs of a restore. The comment of wire.Ingest says why they need no locks.
func (l *leader) receiveIngest(to wire.Requester, request *wire.Ingest) {
	var failure *wire.Failure
	switch stamp := request.GetStamp(); {
	case stamp.GetCatalogVersion()&kv.RestoringFlag == 0:
		failure = wire.NewFailure(wire.Failure_INVALID, "only a restore can ingest pairs, and catalog version %d is not that of a restore", stamp.GetCatalogVersion())
	case stamp.Timestamp < l.state.Applied.MaxCommitTimestamp || l.transactions.GetTransactionCount() > 0:
		failure = wire.NewFailure(wire.Failure_CONFLICT, "region %d may have a write above timestamp %d of an ingestion", l.regionID, stamp.Timestamp)
	default:
		failure = l.state.CheckIngest(request.CompressedPairs)
	}
	if failure == nil && !l.transactions.HasRaisedFence() {
		l.transactions.RaiseFence(l.Uint64())
		failure = wire.NewFailure(wire.Failure_CONFLICT, "the leader of region %d has yet to raise the oracle's fence", l.regionID)
	}
	if failure != nil {
		l.Reply(to, failure.ToMessage())
		return
	}
	ingest := &format.Ingest{Timestamp: request.Stamp.Timestamp, CompressedPairs: request.CompressedPairs}
	l.Propose(&format.Command{Body: &format.Command_Ingest{Ingest: ingest}}, true, func(failure *wire.Failure) { l.Reply(to, wire.NewDone(0, failure)) })
}
