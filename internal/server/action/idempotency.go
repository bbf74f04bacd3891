package action

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
)

// A mutation with an idempotency key stores its result with its writes, at (period, hash of the key). A request record cannot
// serve here: it expires by the time in its id, and the id of a webhook's event has no time. The period makes old results one range.

const (
	// idempotencyPeriod is the least time for which a result is kept. The longest is twice that.
	idempotencyPeriod = 7 * 24 * time.Hour
	sweepInterval     = time.Hour
	sweepBatchSize    = 1000
)

func getPeriod(at kv.Stamp) uint32 {
	return uint32(at.Timestamp / uint64(idempotencyPeriod.Microseconds()))
}

func newResultKey(period uint32, hash []byte) []byte {
	return append(binary.BigEndian.AppendUint32(keyspace.IdempotentResults.NewKey(), period), hash...)
}

// newIdempotentRun returns a mutation.Request.Run that runs the mutation called name unless idempotencyKey has a result.
func (h *runHost) newIdempotentRun(name, idempotencyKey string) func(function.Function, *function.Call, kv.Stamp) (function.Outcome, error) {
	hash := hashForCaller(&h.request, "mutation "+name, idempotencyKey)
	return func(callee function.Function, call *function.Call, at kv.Stamp) (function.Outcome, error) {
		// A concurrent call may have a snapshot in the next period. Each of the two then reads the key that the other writes.
		period := getPeriod(at)
		keys := [][]byte{newResultKey(period, hash[:]), newResultKey(period-1, hash[:]), newResultKey(period+1, hash[:])}
		if err := call.Snapshot.Prefetch(keys); err != nil {
			return function.Outcome{}, err
		}
		for _, key := range keys {
			if result, err := call.Snapshot.Get(key); result != nil || err != nil {
				return function.Outcome{Value: result}, err
			}
		}
		outcome, err := callee.Run(call)
		if err == nil && outcome.Thrown == nil {
			if len(outcome.Value) > maxStoredResultBytes {
				return function.Outcome{Thrown: function.NewLimitError("the result of a mutation with an idempotency key has %d bytes; the limit is %d", len(outcome.Value), maxStoredResultBytes)}, nil
			}
			outcome.Writes = append(outcome.Writes, kv.Pair{Key: keys[0], Value: outcome.Value})
		}
		return outcome, err
	}
}

const maxStoredResultBytes = 1 << 20

// MaintainIdempotentResults deletes expired results until ctx ends.
func (r *Runner) MaintainIdempotentResults(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(sweepInterval/2 + rand.N(sweepInterval)):
		}
		if err := r.deleteExpiredResults(ctx); err != nil {
			r.Logger.Warn("could not delete the expired results of idempotency keys, and will retry", "error", err)
		}
	}
}

// deleteExpiredResults reads past the cache, since no transaction reads or writes these keys any more.
func (r *Runner) deleteExpiredResults(ctx context.Context) error {
	for start := newResultKey(0, nil); start != nil && ctx.Err() == nil; {
		at, err := r.Store.GetFreshStamp(storageTimeout)
		if err = errors.Join(err, function.CheckNotRestoring(at)); err != nil {
			return err
		}
		span := kv.Span{Start: start, End: newResultKey(getPeriod(at)-1, nil)}
		results, err := r.Store.Read(at, []kv.ReadRange{{Span: span, Limit: sweepBatchSize}}, storageTimeout)
		if err != nil {
			return err
		}
		var deletions []kv.Pair
		for _, pair := range results[0].Pairs {
			deletions = append(deletions, kv.Pair{Key: pair.Key})
		}
		if len(deletions) > 0 {
			if _, err := r.Transactor.Transact(storageTimeout, func(function.Snapshot, kv.Stamp) ([]kv.Pair, error) { return deletions, nil }); err != nil {
				return err
			}
		}
		start = results[0].ResumeKey
	}
	return nil
}
