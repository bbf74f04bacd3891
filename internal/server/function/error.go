package function

import (
	"errors"
	"fmt"
)

// Code classifies an Error for clients.
type Code string

// The error codes of the client protocol. For a mutation, every code but CodeOutcomeUnknown and
// CodeRequestExpired means that this attempt did not commit any write.
const (
	CodeInvalidRequest   Code = "invalid_request"
	CodeInvalidArguments Code = "invalid_arguments"
	CodeNotFound         Code = "not_found"
	CodeUnauthenticated  Code = "unauthenticated"
	CodeForbidden        Code = "forbidden"
	CodeLimitExceeded    Code = "limit_exceeded"
	CodeFunctionError    Code = "function_error"
	CodeFunctionTimeout  Code = "function_timeout"
	CodeConflict         Code = "conflict"
	CodeOverloaded       Code = "overloaded"
	CodeUnavailable      Code = "unavailable"
	CodeOutcomeUnknown   Code = "outcome_unknown"
	CodeRequestExpired   Code = "request_expired"
	CodeSequenceAborted  Code = "sequence_aborted"
	CodeInternal         Code = "internal"
)

// IsRetryable reports whether the same request may succeed later.
func (c Code) IsRetryable() bool {
	return c == CodeConflict || c == CodeOverloaded || c == CodeUnavailable || c == CodeOutcomeUnknown || c == CodeSequenceAborted
}

// Error is a failure that a client may see.
type Error struct {
	Code    Code
	Message string // safe to send to any client
	Data    []byte // JSON that the function attached for its caller, or nil
	Detail  string // cause and stack, for the log and the admin only
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewUsageError returns the error for a function's incorrect call of the table API or the runtime.
func NewUsageError(format string, arguments ...any) *Error {
	return NewError(CodeFunctionError, format, arguments...)
}

// NewLimitError returns the error for a size or count above its limit.
func NewLimitError(format string, arguments ...any) *Error {
	return NewError(CodeLimitExceeded, format, arguments...)
}

// ToError returns the *Error in err. Any other error was not written for clients, so it becomes the
// Detail of an internal error.
func ToError(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return &Error{Code: CodeInternal, Message: "internal error", Detail: err.Error()}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetMessage returns the text of err, without the code if it is an *Error.
func GetMessage(err error) string {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Message
	}
	return err.Error()
}
