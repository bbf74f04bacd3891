package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/ratelimit"
)

var statusByCode = map[errorcode.Code]int{
	errorcode.InvalidRequest:   http.StatusBadRequest,
	errorcode.InvalidArguments: http.StatusBadRequest,
	errorcode.NotFound:         http.StatusNotFound,
	errorcode.Unauthenticated:  http.StatusUnauthorized,
	errorcode.Forbidden:        http.StatusForbidden,
	errorcode.LimitExceeded:    http.StatusRequestEntityTooLarge,
	errorcode.FunctionError:    http.StatusUnprocessableEntity,
	errorcode.FunctionTimeout:  http.StatusUnprocessableEntity,
	errorcode.Conflict:         http.StatusConflict,
	errorcode.Overloaded:       http.StatusTooManyRequests,
	errorcode.RateLimited:      http.StatusTooManyRequests,
	errorcode.Unavailable:      http.StatusServiceUnavailable,
	errorcode.OutcomeUnknown:   http.StatusGatewayTimeout,
	errorcode.RequestExpired:   http.StatusGone,
	errorcode.SequenceAborted:  http.StatusFailedDependency,
	errorcode.Internal:         http.StatusInternalServerError,
}

func newInvalidRequest(format string, arguments ...any) *function.Error {
	return function.NewError(errorcode.InvalidRequest, format, arguments...)
}

func toClientError(failure *function.Error, isAdmin bool) *protocol.Error {
	visible := &protocol.Error{Code: failure.Code, Message: failure.Message, IsRetryable: failure.Code.IsRetryable(), Data: normalizeValue(failure.Data)}
	switch failure.Code {
	case errorcode.Overloaded:
		visible.RetryAfterMillis = minRetryDelay.Milliseconds()
	case errorcode.RateLimited:
		visible.RetryAfterMillis = ratelimit.GetRetryAfterMillis(failure)
	}
	if isAdmin {
		visible.Detail = failure.Detail
	}
	return visible
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

// appendBody appends the HTTP form of response, which has no type or id.
func appendBody(buffer []byte, response *protocol.Response) []byte {
	switch {
	case response.Type == protocol.TypeDelta:
		buffer = append(append(buffer, `{"splices":`...), response.Splices...)
	case response.Value != nil:
		buffer = append(append(buffer, `{"value":`...), response.Value...)
	default:
		return append(buffer, encodeJSON(protocol.Response{
			Timestamp: response.Timestamp, IsStale: response.IsStale, TimeMillis: response.TimeMillis, LagMillis: response.LagMillis,
			IsEnded: response.IsEnded, Error: response.Error,
		})...)
	}
	if response.IsStale {
		buffer = append(buffer, `,"stale":true`...)
	}
	return append(strconv.AppendUint(append(buffer, `,"timestamp":`...), response.Timestamp, 10), '}')
}

// WriteError answers an HTTP request with err, in the form of the client protocol.
func WriteError(writer http.ResponseWriter, err error, isAdmin bool) {
	writeResponse(writer, &protocol.Response{Error: DescribeError(err, isAdmin)})
}

// DescribeError returns what a caller may see of err.
func DescribeError(err error, isAdmin bool) *protocol.Error {
	return toClientError(function.ToError(err), isAdmin)
}

// WriteJSON answers an HTTP request with value.
func WriteJSON(writer http.ResponseWriter, value any) {
	writeBytes(writer, http.StatusOK, append(encodeJSON(value), '\n'))
}

func writeResponse(writer http.ResponseWriter, response *protocol.Response) {
	status := http.StatusOK
	if failure := response.Error; failure != nil {
		status = statusByCode[failure.Code]
		if failure.RetryAfterMillis > 0 {
			writer.Header().Set("Retry-After", strconv.FormatInt((failure.RetryAfterMillis+999)/1000, 10))
		}
		if status == http.StatusUnauthorized {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
	}
	writeBody(writer, status, response)
}

func writeBody(writer http.ResponseWriter, status int, response *protocol.Response) {
	body := getBuffer()
	defer putBuffer(body)
	*body = append(appendBody(*body, response), '\n')
	writeBytes(writer, status, *body)
}

// writeBytes sends a body that consists of parts.
func writeBytes(writer http.ResponseWriter, status int, parts ...[]byte) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(byteCount))
	writer.WriteHeader(status)
	_ = writePartsWithTimeout(writer, parts, defaultTimeouts.Write) // the client has gone
}
