package action

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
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

// Browsers and proxies repeat a POST whose connection breaks before the answer, without telling the client. So a request with an
// id starts its action, or gets a final refusal, only by committing the record of that id. Every later request gets its answer
// from that record.

// maxRefusalTextBytes bounds the stored message and detail, which may quote the request.
const maxRefusalTextBytes = 16 << 10

// startRecord is the reply in the request record of an action. The reply of release 7038974d is empty, and means a start.
type startRecord struct {
	Nonce uint64 `json:"nonce"` // identifies the request that has committed the record
	// The other fields are those of a refusal.
	Code    errorcode.Code `json:"code,omitempty"`
	Message string         `json:"message,omitempty"`
	Detail  string         `json:"detail,omitempty"`
	Data    []byte         `json:"data,omitempty"`
}

var errStartUnavailable = function.NewError(errorcode.Unavailable, "storage is unavailable; this request did not start the action")

// encodeStartRecord records a start if refusal is nil.
func encodeStartRecord(nonce uint64, refusal *function.Error) []byte {
	record := startRecord{Nonce: nonce}
	if refusal != nil {
		truncate := func(text string) string { return text[:min(len(text), maxRefusalTextBytes)] }
		record.Code, record.Message, record.Detail, record.Data = refusal.Code, truncate(refusal.Message), truncate(refusal.Detail), refusal.Data
	}
	encoded, _ := json.Marshal(record) // cannot fail
	return encoded
}

// checkStartRecord returns nil if the request with nonce has committed a start, and else the answer to that request.
func checkStartRecord(encoded []byte, nonce uint64) error {
	var record startRecord
	isOwn := json.Unmarshal(encoded, &record) == nil && record.Nonce == nonce
	switch {
	case record.Code == "" && isOwn:
		return nil
	case record.Code == "":
		return function.NewError(errorcode.OutcomeUnknown, "an earlier request with this requestId may have started the action, which is not repeated")
	case !isOwn:
		record.Message = "this requestId has been refused, and another call needs a new one: " + record.Message
	}
	return &function.Error{Code: record.Code, Message: record.Message, Detail: record.Detail, Data: record.Data}
}

// identifyRequest requires that request has an ID.
func identifyRequest(request *Request) (kv.Request, error) {
	id, _, err := protocol.ParseRequestID(request.ID)
	if err != nil {
		return kv.Request{}, function.NewError(errorcode.InvalidRequest, "%v", err)
	}
	record := kv.Request{Hash: hashForCaller(request, "start", request.ID), TimeMillis: binary.BigEndian.Uint64(id[:]) >> 16}
	created := time.UnixMilli(int64(record.TimeMillis)).UTC()
	switch age := host.GetWallClock().Sub(created); {
	case age > mutation.MaxClockSkew:
		return record, function.NewError(errorcode.RequestExpired, "the time in requestId, %s, is more than %v ago; whether the action started earlier is unknown",
			created.Format(time.RFC3339), mutation.MaxClockSkew)
	case age < -mutation.MaxClockSkew:
		return record, function.NewError(errorcode.InvalidRequest, "the time in requestId, %s, is more than %v ahead of the server", created.Format(time.RFC3339), mutation.MaxClockSkew)
	}
	return record, nil
}

// confirmRefusal returns the answer to a request that this server refuses at the stamp. That is refusal, unless an earlier request
// with the same id has decided otherwise.
func (r *Runner) confirmRefusal(at kv.Stamp, request *Request, refusal *function.Error) error {
	if request.ID == "" {
		return refusal
	}
	if !refusal.Code.IsRetryable() {
		return r.commitRecord(at, request, func(function.Snapshot) ([]kv.Pair, error) { return nil, refusal })
	}
	record, err := identifyRequest(request)
	if err != nil {
		return err
	}
	committed, err := r.Store.FindRequest(record, storageTimeout)
	if err != nil || committed == nil {
		return refusal
	}
	return checkStartRecord(committed.Reply, 0)
}

// commitStart returns nil if request may start its action. It charges the caller's limit, unless that is nil, together with the record.
func (r *Runner) commitStart(at kv.Stamp, request *Request, limit *function.RateLimit) error {
	listCharges := func(snapshot function.Snapshot) ([]kv.Pair, error) {
		if limit == nil {
			return nil, nil
		}
		charge, err := ratelimit.Charge(snapshot, request.Function, limit, request.Caller)
		return []kv.Pair{charge}, err
	}
	if request.ID != "" {
		return r.commitRecord(at, request, listCharges)
	}
	if limit == nil {
		return nil
	}
	_, err := r.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) { return listCharges(snapshot) })
	if _, isRefusal := errors.AsType[*function.Error](err); err != nil && !isRefusal {
		return errStartUnavailable
	}
	return err
}

// commitRecord commits a start with the writes of decide, or the final refusal that decide returns. It returns nil if this request
// has committed a start. decide holds only for the catalog version of at.
func (r *Runner) commitRecord(at kv.Stamp, request *Request, decide func(function.Snapshot) ([]kv.Pair, error)) error {
	record, err := identifyRequest(request)
	if err != nil {
		return err
	}
	nonce := rand.Uint64() | 1 // 0 is no request's
	reply, err := r.Transactor.TransactRequest(record, at, storageTimeout, func(snapshot function.Snapshot, current kv.Stamp) ([]byte, []kv.Pair, error) {
		if current.CatalogVersion != at.CatalogVersion {
			return nil, nil, function.NewError(errorcode.Unavailable, "a deploy has overtaken this request, which did not start the action")
		}
		writes, err := decide(snapshot)
		if refusal, isRefusal := errors.AsType[*function.Error](err); isRefusal && !refusal.Code.IsRetryable() {
			return encodeStartRecord(nonce, refusal), nil, nil
		}
		return encodeStartRecord(nonce, nil), writes, err
	})
	failure, isFailure := errors.AsType[*function.Error](err)
	switch {
	case err == nil:
		return checkStartRecord(reply, nonce)
	case errors.Is(err, kv.ErrRequestExpired):
		return function.NewError(errorcode.RequestExpired, "requestId is older than the retained request records; whether the action started earlier is unknown")
	case isFailure && failure.Code.IsRetryable():
		return failure
	}
	return errStartUnavailable
}

// hashForCaller scopes a name that a caller may choose to that caller, so that nobody can use up or read another's.
func hashForCaller(request *Request, purpose, name string) [16]byte {
	identity := request.Principal.Identity
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", purpose, identity["iss"], identity["sub"], name))
	return [16]byte(digest[:16])
}
