package generator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/target"
)

// resolveConcurrency is low enough not to overload a cluster again.
const resolveConcurrency = 128

// unknownOutcome is a mutation that may have committed.
type unknownOutcome struct {
	record    *history.Mutation
	sender    target.Mutator // a request id belongs to an identity
	requestID string
}

// settleMutations waits for the outstanding answers. After timeout it ends all retries, so that the load
// ends too, and then repeats each mutation that may have committed under its request id.
func (w *Worker) settleMutations(timeout time.Duration) {
	isSettled := func() bool { return w.pendingCount.Load() == 0 }
	w.waitUntil(time.Now().Add(timeout), isSettled)
	unansweredCount := w.pendingCount.Load()
	w.abandonMutations()
	w.waitUntil(time.Now().Add(w.config.SettleTimeout), isSettled)

	w.mutex.Lock()
	w.findings.UnansweredCount += unansweredCount
	unknownOutcomes := w.unknownOutcomes
	w.unknownOutcomes = nil
	w.mutex.Unlock()
	if w.config.LacksRequestRecords {
		return
	}
	group, groupCtx := errgroup.WithContext(w.ctx)
	group.SetLimit(resolveConcurrency)
	for _, unknown := range unknownOutcomes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupCtx, w.config.SettleTimeout)
			defer cancel()
			mutation := unknown.record.Mutation
			answer := unknown.sender.Resolve(ctx, mutation.Kind.GetFunction(), w.config.Fleet.GetMutationArguments(mutation), unknown.requestID)
			w.recordAnswer(unknown.record, answer)
			return ctx.Err()
		})
	}
	_ = group.Wait() // after one timeout the rest stay unknown, which the checker reports
}
