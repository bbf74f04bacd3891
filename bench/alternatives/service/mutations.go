package service

import (
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// maxQueuedCallCount bounds the mutations that wait for a round. Beyond it, sockets are not read.
const maxQueuedCallCount = 1 << 16

// call is a mutation that awaits its reply.
type call struct {
	app.Mutation
	connection *connection
	id         uint64
}

// submitCall commits a mutation that cannot be batched at once, on the goroutine that reads its socket.
func (s *service) submitCall(pending *call) {
	if !s.Store.CanBatch(pending.Function) {
		s.commitCalls([]*call{pending})
		return
	}
	select {
	case s.calls <- pending:
	case <-s.ctx.Done():
	}
}

func (s *service) newCommitRound() func() error {
	var commits errgroup.Group
	commits.SetLimit(s.Concurrency)
	return func() error {
		for remaining := len(s.calls); remaining > 0; {
			calls := make([]*call, min(remaining, s.BatchSize, app.MaxBatchSize))
			for index := range calls {
				calls[index] = <-s.calls
			}
			remaining -= len(calls)
			commits.Go(func() error {
				s.commitCalls(calls)
				return nil
			})
		}
		return nil
	}
}

func (s *service) commitCalls(calls []*call) {
	mutations := make([]*app.Mutation, len(calls))
	for index, pending := range calls {
		mutations[index] = &pending.Mutation
	}
	err := s.Store.Commit(s.ctx, mutations)
	for _, pending := range calls {
		response := protocol.Response{Type: protocol.TypeReply, ID: pending.id, Timestamp: pending.Timestamp, Value: pending.Reply}
		if err != nil {
			response = protocol.Response{Type: protocol.TypeError, ID: pending.id, Error: protocol.NewError(errorcode.Internal, "%v", err)}
		}
		pending.connection.send(&response)
	}
}
