// Package ratelimit enforces a function.RateLimit across all servers.
//
// Each function and caller have one key, which holds the timestamp at which the caller's allowance will be full again (the
// generic cell rate algorithm). A mutation writes that key in its own transaction, also if it throws. So a retry of a request is
// charged once, and concurrent calls cannot exceed the limit.
package ratelimit

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
)

// Span contains the keys of all callers. It is immutable.
var Span = kv.Span{Start: keyspace.RateLimits.NewKey(), End: kv.GetPrefixEnd(keyspace.RateLimits.NewKey())}

// IsExpired reports whether a pair of Span says the same as its absence.
func IsExpired(pair kv.Pair, at kv.Stamp) bool { return kv.GetKeyHead(pair.Value) <= at.Timestamp }

// refusalData is the Data of the error of Charge.
type refusalData struct {
	RetryAfterMillis int64 `json:"retryAfterMs"`
}

// GetRetryAfterMillis takes an error with the code errorcode.RateLimited.
func GetRetryAfterMillis(refusal *function.Error) int64 {
	var data refusalData
	_ = json.Unmarshal(refusal.Data, &data) // Charge has encoded it
	return data.RetryAfterMillis
}

// Charge returns the write that counts one call of the function called name, or else a *function.Error with the code
// errorcode.RateLimited, or the error of snapshot.
func Charge(snapshot function.Snapshot, name string, limit *function.RateLimit, caller budget.CallerKey) (kv.Pair, error) {
	// The limit is part of the key, so a deploy that changes it starts every caller with a full allowance.
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %d %q %q", name, limit.Count, limit.Period, caller.Namespace, caller.Name))
	key := keyspace.RateLimits.NewKey(digest[:16]...)
	stored, err := snapshot.Get(key)
	if err != nil {
		return kv.Pair{}, err
	}
	clock, interval := snapshot.GetClock(), kv.Timestamp(limit.Period.Microseconds())/kv.Timestamp(limit.Count)
	fullTime := max(kv.GetKeyHead(stored), clock.GetTime()) + interval
	// A refusal thus commits only before allowedTime, however old its snapshot is.
	allowedTime := fullTime - interval*kv.Timestamp(limit.Count)
	if clock.IsPast(allowedTime) {
		return kv.Pair{Key: key, Value: binary.BigEndian.AppendUint64(nil, fullTime)}, nil
	}
	data := refusalData{int64(allowedTime-clock.GetTime()+999) / 1000}
	refusal := function.NewError(errorcode.RateLimited, "%s allows each caller %d calls in %v; try again in %v",
		name, limit.Count, limit.Period, time.Duration(data.RetryAfterMillis)*time.Millisecond)
	refusal.Data, _ = json.Marshal(data) // cannot fail
	return kv.Pair{}, refusal
}
