package mutation

import (
	"encoding/json"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	recordFormatVersion = 1
	recordHeaderBytes   = 18 // format version (1), fingerprint (16), kind (1); then JSON

	returnedKind = 0
	thrownKind   = 1
	refusedKind  = 2
)

// record is the reply that is stored with a commit, for retries of its request.
type record struct {
	fingerprint [16]byte // of the function name and the canonical arguments
	value       []byte
	failure     *function.Error // thrown, unless isRefusal
	isRefusal   bool
}

// toReply returns a refusal as an error.
func (r *record) toReply(timestamp kv.Timestamp) (Reply, error) {
	if r.isRefusal {
		return Reply{}, r.failure
	}
	return Reply{r.value, r.failure, timestamp}, nil
}

// storedError omits function.Error.Detail, which may be large and is only for the log.
type storedError struct {
	Code               errorcode.Code `json:"code"`
	Message            string         `json:"message"`
	Data               []byte         `json:"data,omitempty"`
	IsApplicationError bool           `json:"application,omitempty"` // matters to an action that repeats the request
}

func (r *record) encode() []byte {
	kind, payload := byte(returnedKind), r.value
	if r.failure != nil {
		failure := r.failure
		if r.isRefusal {
			kind = refusedKind
		} else {
			kind, failure = thrownKind, failure.Redact() // a server that has not read the variable may answer the retry
		}
		payload, _ = json.Marshal(storedError{failure.Code, failure.Message, failure.Data, failure.IsApplicationError}) // cannot fail
	}
	encoded := append(make([]byte, 0, recordHeaderBytes+len(payload)), recordFormatVersion)
	return append(append(append(encoded, r.fingerprint[:]...), kind), payload...)
}

// encodeWithinLimit is encode, or an error if that exceeds MaxReplyBytes.
func (r *record) encodeWithinLimit() ([]byte, error) {
	encoded := r.encode()
	if len(encoded) > MaxReplyBytes {
		return nil, function.NewLimitError("mutation result of %d bytes exceeds the limit of %d bytes", len(encoded), MaxReplyBytes)
	}
	return encoded, nil
}

// decodeRecord fails with errorcode.OutcomeUnknown: the request committed, but its reply is unreadable.
func decodeRecord(encoded []byte) (record, error) {
	newFailure := func(cause string) error {
		return function.NewError(errorcode.OutcomeUnknown, "the stored reply of this requestId is unreadable: %s", cause)
	}
	if len(encoded) > 0 && encoded[0] != recordFormatVersion {
		return record{}, newFailure(fmt.Sprintf("it has format version %d, and this server reads version %d", encoded[0], recordFormatVersion))
	}
	if len(encoded) < recordHeaderBytes {
		return record{}, newFailure("it is truncated")
	}
	decoded := record{fingerprint: [16]byte(encoded[1:17]), isRefusal: encoded[recordHeaderBytes-1] == refusedKind}
	payload := encoded[recordHeaderBytes:]
	if encoded[recordHeaderBytes-1] == returnedKind {
		decoded.value = payload
		return decoded, nil
	}
	var stored storedError
	if err := json.Unmarshal(payload, &stored); err != nil {
		return record{}, newFailure(err.Error())
	}
	decoded.failure = &function.Error{Code: stored.Code, Message: stored.Message, Data: stored.Data, IsApplicationError: stored.IsApplicationError}
	return decoded, nil
}
