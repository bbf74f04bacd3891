package actor

import (
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/mvcc"
)

// ReceiveImmutableRead answers from the engine, without the actor of any region. Every store gets the request, so one that lacks the
// value, or has too many reads waiting, stays silent.
func (t *Table) ReceiveImmutableRead(to wire.Requester, request *wire.ReadImmutable) {
	key := request.GetKey()
	if len(key) == 0 || len(key) > kv.MaxKeyBytes || key[0] != kv.CatalogPrefix {
		t.Reply(to, wire.NewFailure(wire.Failure_INVALID, "key %.100q is not in the catalog", key).ToMessage())
		return
	}
	if t.ReadPool.GetLength(&t.immutableReadFlow) >= maxReadCount {
		return
	}
	t.ReadPool.AddTo(batch.Route{Class: batch.Continuation, Cause: &t.immutableReadFlow}, batch.JobFunc(func(*batch.Worker) {
		results, err := mvcc.ReadAll(t.Engine, request.Timestamp, []kv.ReadRange{{Span: kv.Span{Start: key}}}, maxReadReplyBytes)
		if err != nil {
			t.Fail(err)
		} else if pairs := results[0].Pairs; len(pairs) > 0 {
			reply := &wire.ReadReply{Results: []*wire.ReadResult{{Pairs: kv.PackPairs(pairs)}}}
			t.Reply(to, &wire.Message{Body: &wire.Message_ReadReply{ReadReply: reply}})
		}
	}))
}
