package function

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/redact"
)

// Error is a failure that a client may see.
type Error struct {
	Code    errorcode.Code
	Message string // safe to send to any client
	Data    []byte // JSON that the function attached for its caller, or nil
	Detail  string // cause and stack, for the log and the admin only
	// IsApplicationError marks a thrown error whose Message and Data the app has chosen.
	IsApplicationError bool
	// IsUnsupported marks the use of something that the TypeScript runtime lacks, or of more heap or call depth than it allows.
	// A TypeScript parent of the function cannot catch it either.
	IsUnsupported bool
	// BackgroundFailure, unless it is nil, replaces this retryable error for a subscription, a job, or a mutation that keeps getting it.
	// The run itself caused the refusal, and would otherwise be repeated without end.
	BackgroundFailure *Error
}

// NewError returns an Error with a formatted message.
func NewError(code errorcode.Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewUsageError returns the error for a function's incorrect call of the table API or the runtime.
func NewUsageError(format string, arguments ...any) *Error {
	return NewError(errorcode.FunctionError, format, arguments...)
}

// NewLimitError returns the error for a size or count above its limit.
func NewLimitError(format string, arguments ...any) *Error {
	return NewError(errorcode.LimitExceeded, format, arguments...)
}

// ToError returns the *Error in err. Any other error was not written for clients, so it becomes the
// Detail of an internal error.
func ToError(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return &Error{Code: errorcode.Internal, Message: "internal error", Detail: err.Error()}
}

// ToStorageError is ToError for an operation whose other errors are those of storage, and so are retryable.
func ToStorageError(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return NewError(errorcode.Unavailable, "%v", err)
}

// Redact returns e without the values of variables, or e itself if it is nil or contains none. It is for a thrown error that
// leaves the server, in a reply, a push or a stored record, and not for one that a function can catch.
func (e *Error) Redact() *Error {
	if e == nil {
		return nil
	}
	redacted := *e
	redacted.Message, redacted.Detail, redacted.Data = redact.Text(e.Message), redact.Text(e.Detail), redact.JSON(e.Data)
	if redacted.Message == e.Message && redacted.Detail == e.Detail && bytes.Equal(redacted.Data, e.Data) {
		return e
	}
	return &redacted
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetMessage returns the text of err, without the code if it is an *Error.
func GetMessage(err error) string {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Message
	}
	return err.Error()
}

// NewLoadError returns the error for a deployed function whose code fails to load. It is retryable, so that queued and
// scheduled mutations wait for the deploy that repairs it.
func NewLoadError(name string, cause error) *Error {
	return &Error{Code: errorcode.Unavailable, Message: fmt.Sprintf("the code of function %.200q does not load on this server", name), Detail: cause.Error()}
}
