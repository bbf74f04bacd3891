package action

import (
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/sweep"
)

// A mutation with an idempotency key stores its result with its writes, at (period, hash of the key). A request record cannot
// serve here: it expires by the time in its id, and the id of a webhook's event has no time. The period makes old results one range.

const (
	// idempotencyPeriod is the least time for which a result is kept. The longest is twice that.
	idempotencyPeriod    = 7 * 24 * time.Hour
	maxStoredResultBytes = 1 << 20
)

// ExpiredResults selects the results that runOnce no longer reads.
var ExpiredResults = sweep.Rule{
	GetSpan: func(at kv.Stamp) kv.Span {
		return kv.Span{Start: newResultKey(0, nil), End: newResultKey(max(getPeriod(at), 2)-1, nil)}
	},
	IsExpired: func(kv.Pair, kv.Stamp) bool { return true },
}

func getPeriod(at kv.Stamp) uint32 {
	return uint32(at.Timestamp / uint64(idempotencyPeriod.Microseconds()))
}

func newResultKey(period uint32, hash []byte) []byte {
	return append(binary.BigEndian.AppendUint32(keyspace.IdempotentResults.NewKey(), period), hash...)
}

// listKeyHashes returns the hashes under which the idempotency key of the mutation called name may have a result for the caller
// of request. A new result is stored under the first.
func listKeyHashes(request *Request, name, key string, version clusterversion.Version) [][16]byte {
	sharedHash := hashForCaller(request, "mutation "+name, key)
	callerKind := "anonymous"
	switch {
	case request.Principal.Identity != nil:
		return [][16]byte{sharedHash}
	case request.Principal.IsAdmin:
		callerKind = "admin"
	case request.JobID != "":
		callerKind = "job"
	}
	// Servers below CallerKinds know only the hash that all callers without a subject share.
	ownHash := hashForCaller(request, callerKind+" mutation "+name, key)
	if version < clusterversion.CallerKinds {
		return [][16]byte{sharedHash, ownHash}
	}
	return [][16]byte{ownHash, sharedHash}
}

// runOnce runs the mutation callee, unless one of hashes, which are from listKeyHashes, has a result.
func runOnce(hashes [][16]byte, callee function.Function, call *function.Call, at kv.Stamp) (function.Outcome, error) {
	// A concurrent call may have a snapshot in the next period. Each of the two then reads the key that the other writes.
	period := getPeriod(at)
	var keys [][]byte
	for _, hash := range hashes {
		keys = append(keys, newResultKey(period, hash[:]), newResultKey(period-1, hash[:]), newResultKey(period+1, hash[:]))
	}
	if err := call.Snapshot.Prefetch(keys); err != nil {
		return function.Outcome{}, err
	}
	for _, key := range keys {
		if result, err := call.Snapshot.Get(key); result != nil || err != nil {
			return function.Outcome{Value: result}, err
		}
	}
	outcome, err := callee.Run(call)
	switch {
	case err != nil || outcome.Thrown != nil:
	case len(outcome.Value) > maxStoredResultBytes:
		outcome = function.Outcome{Thrown: function.NewLimitError("the result of a mutation with an idempotency key has %d bytes; the limit is %d", len(outcome.Value), maxStoredResultBytes)}
	default:
		outcome.Writes = append(outcome.Writes, kv.Pair{Key: keys[0], Value: outcome.Value})
	}
	return outcome, err
}
