package action

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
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
	// From clusterversion.ActionRecords, a result follows this byte, with which no JSON starts, and hashes of the arguments and of the job's id.
	hashedResultMarker      = 1
	hashedResultHeaderBytes = 1 + 16 + 16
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

// keyUses records with which arguments one attempt of a job has used its idempotency keys. It is safe for concurrent use.
type keyUses struct {
	argumentHashes sync.Map // by the hash of a key; nil once a key has had different arguments
}

// addUse returns a function that reports whether all uses of key so far have had equal arguments.
func (u *keyUses) addUse(key [16]byte, arguments []byte) (areArgumentsEqual func() bool) {
	hash := hashText(arguments)
	if first, isRepeated := u.argumentHashes.LoadOrStore(key, hash); isRepeated && first != hash {
		u.argumentHashes.Store(key, nil)
	}
	return func() bool {
		current, _ := u.argumentHashes.Load(key)
		return current != nil
	}
}

func hashText(text []byte) [16]byte {
	digest := sha256.Sum256(text)
	return [16]byte(digest[:16])
}

// keyedCall is one call of a mutation with an idempotency key.
type keyedCall struct {
	name    string
	hashes  [][16]byte // see listKeyHashes
	version clusterversion.Version
	jobID   string
	// areArgumentsEqual is from keyUses.addUse, and nil without a job.
	areArgumentsEqual func() bool
}

// newKeyedCall returns nil if key is empty.
func (h *runHost) newKeyedCall(name string, arguments []byte, key string) *keyedCall {
	if key == "" {
		return nil
	}
	call := &keyedCall{name: name, version: h.Store.GetClusterVersion(), jobID: h.request.JobID}
	call.hashes = listKeyHashes(&h.request, name, key, call.version)
	if call.jobID != "" {
		call.areArgumentsEqual = h.tree.keyUses.addUse(hashForCaller(&h.request, name, key), arguments)
	}
	return call
}

// encodeResult returns the stored form of result, which the call with the canonical arguments has returned.
func (c *keyedCall) encodeResult(arguments, result []byte) []byte {
	if c.version < clusterversion.ActionRecords {
		return result
	}
	argumentsHash, jobHash := hashText(arguments), hashText([]byte(c.jobID))
	return slices.Concat([]byte{hashedResultMarker}, argumentsHash[:], jobHash[:], result)
}

// decodeResult returns the outcome of a call with the canonical arguments, whose key has the result stored. Other arguments
// are refused, except in a later attempt of the same job: it repeats the call, but may have got another value from a service.
func (c *keyedCall) decodeResult(arguments, stored []byte) function.Outcome {
	if len(stored) < hashedResultHeaderBytes || stored[0] != hashedResultMarker {
		return function.Outcome{Value: stored}
	}
	argumentsHash, jobHash := hashText(arguments), hashText([]byte(c.jobID))
	isRepeatedByJob := c.jobID != "" && bytes.Equal(stored[17:hashedResultHeaderBytes], jobHash[:]) && c.areArgumentsEqual()
	if !isRepeatedByJob && !bytes.Equal(stored[1:17], argumentsHash[:]) {
		return function.Outcome{Thrown: function.NewUsageError("%s has committed under this idempotency key with other args, and did not run again; "+
			"use one key for each call, and the same args when it is repeated", c.name)}
	}
	return function.Outcome{Value: stored[hashedResultHeaderBytes:]}
}

// runOnce runs the mutation callee, unless the key has a result.
func (c *keyedCall) runOnce(callee function.Function, call *function.Call, at kv.Stamp) (function.Outcome, error) {
	// A concurrent call may have a snapshot in the next period. Each of the two then reads the key that the other writes.
	period := getPeriod(at)
	var keys [][]byte
	for _, hash := range c.hashes {
		keys = append(keys, newResultKey(period, hash[:]), newResultKey(period-1, hash[:]), newResultKey(period+1, hash[:]))
	}
	if err := call.Snapshot.Prefetch(keys); err != nil {
		return function.Outcome{}, err
	}
	for _, key := range keys {
		if result, err := call.Snapshot.Get(key); result != nil || err != nil {
			return c.decodeResult(call.Arguments, result), err
		}
	}
	outcome, err := callee.Run(call)
	switch {
	case err != nil || outcome.Thrown != nil:
	case len(outcome.Value) > maxStoredResultBytes:
		outcome = function.Outcome{Thrown: function.NewLimitError("the result of a mutation with an idempotency key has %d bytes; the limit is %d", len(outcome.Value), maxStoredResultBytes)}
	default:
		outcome.Writes = append(outcome.Writes, kv.Pair{Key: keys[0], Value: c.encodeResult(call.Arguments, outcome.Value)})
	}
	return outcome, err
}
