// Package errorcode lists the error codes of the client protocol, for servers and clients alike.
package errorcode

// Code classifies an error for clients.
type Code string

// The codes. For a mutation, every code but OutcomeUnknown and
// RequestExpired means that this attempt did not commit any write.
const (
	InvalidRequest   Code = "invalid_request"
	InvalidArguments Code = "invalid_arguments"
	NotFound         Code = "not_found"
	Unauthenticated  Code = "unauthenticated"
	Forbidden        Code = "forbidden"
	LimitExceeded    Code = "limit_exceeded"
	FunctionError    Code = "function_error"
	FunctionTimeout  Code = "function_timeout"
	Conflict         Code = "conflict"
	Overloaded       Code = "overloaded"
	RateLimited      Code = "rate_limited"
	Unavailable      Code = "unavailable"
	OutcomeUnknown   Code = "outcome_unknown"
	RequestExpired   Code = "request_expired"
	SequenceAborted  Code = "sequence_aborted"
	Internal         Code = "internal"
)

// IsRetryable reports whether the same request may succeed later.
func (c Code) IsRetryable() bool {
	return c == Conflict || c == Overloaded || c == Unavailable || c == OutcomeUnknown || c == SequenceAborted
}
