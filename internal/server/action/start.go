package action

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/ratelimit"
)

// recordStart commits a request record for request.ID, and fails if an earlier request has done so. Browsers and proxies
// repeat a POST whose connection breaks before the answer, without telling the client.
func (r *Runner) recordStart(at kv.Stamp, request *Request) error {
	if request.ID == "" {
		return nil
	}
	id, _, err := protocol.ParseRequestID(request.ID)
	if err != nil {
		return function.NewError(errorcode.InvalidRequest, "%v", err)
	}
	record := kv.Request{Hash: hashForCaller(request, "start", request.ID), TimeMillis: binary.BigEndian.Uint64(id[:]) >> 16}
	if created := time.UnixMilli(int64(record.TimeMillis)); host.GetWallClock().Sub(created).Abs() > mutation.MaxClockSkew {
		return function.NewError(errorcode.InvalidRequest, "the time in requestId, %s, is more than %v from the server's", created.UTC().Format(time.RFC3339), mutation.MaxClockSkew)
	}
	result, err := r.Store.Commit(&kv.Transaction{Snapshot: at, Priority: kv.Priority{Timestamp: at.Timestamp, Nonce: rand.Uint64()}, Requests: []kv.Request{record}}, storageTimeout)
	switch {
	case errors.Is(err, kv.ErrRequestExpired):
		return function.NewError(errorcode.RequestExpired, "requestId is older than the retained request records; whether the action started earlier is unknown")
	case errors.Is(err, kv.ErrConflict) || len(result.Duplicates) > 0:
		return function.NewError(errorcode.OutcomeUnknown, "an earlier request with this requestId may have started the action, which is not repeated")
	case err != nil:
		return function.NewError(errorcode.Unavailable, "storage is unavailable; this request did not start the action")
	}
	return nil
}

// chargeCaller commits one call against the caller's limit.
func (r *Runner) chargeCaller(limit *function.RateLimit, request *Request) error {
	_, err := r.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		charge, err := ratelimit.Charge(snapshot, request.Function, limit, request.Caller)
		return []kv.Pair{charge}, err
	})
	if _, isRefusal := errors.AsType[*function.Error](err); err != nil && !isRefusal {
		return function.NewError(errorcode.Unavailable, "the rate limit could not be checked; this request did not start the action")
	}
	return err
}

// hashForCaller scopes a name that a caller may choose to that caller, so that nobody can use up or read another's.
func hashForCaller(request *Request, purpose, name string) [16]byte {
	identity := request.Principal.Identity
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", purpose, identity["iss"], identity["sub"], name))
	return [16]byte(digest[:16])
}
