// Package protocol holds what the gateway and the Go client share: the lines of the WebSocket
// protocol, their framing, and deltas. docs/protocol.md is the specification.
package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"time"

	"github.com/readset/readset/internal/protocol/errorcode"
)

// Version is the protocol version that a hello line announces.
const Version = 1

// SyncPath is the path of the WebSocket endpoint.
const SyncPath = "/v1/sync"

// MaxRequestBytes bounds an HTTP request body and a WebSocket message from a client.
const MaxRequestBytes = 16 << 20

// MaxInteger is the largest id or timestamp: every JSON parser represents it exactly.
const MaxInteger = 1<<53 - 1

// The types of a Request.
const (
	TypeAuthenticate = "authenticate"
	TypeSubscribe    = "subscribe"
	TypeUnsubscribe  = "unsubscribe"
	TypeAdvance      = "advance"
	TypeQuery        = "query"
	TypeMutation     = "mutation"
	TypePing         = "ping"
)

// The types of a Response.
const (
	TypeHello         = "hello"
	TypeAuthenticated = "authenticated"
	TypeResult        = "result"
	TypeDelta         = "delta"
	TypeUnchanged     = "unchanged"
	TypeStale         = "stale"
	TypeReply         = "reply"
	TypeError         = "error"
	TypeHeartbeat     = "heartbeat"
	TypeDrain         = "drain"
	TypeServers       = "servers"
	TypeHomes         = "homes"
	TypeMove          = "move"
	TypeClock         = "clock"
)

// Call names a function and its arguments.
type Call struct {
	Function  string          `json:"function,omitempty"`
	Arguments json.RawMessage `json:"args,omitempty"`
}

// Resume describes what a client holds from an earlier subscription.
type Resume struct {
	Timestamp uint64 `json:"timestamp"`
	Hash      string `json:"hash,omitempty"` // see HashValue
}

const (
	// MinIntervalParameter names Request.MinIntervalMillis in the URL of an event stream.
	MinIntervalParameter = "minIntervalMs"
	// MaxMinInterval bounds Request.MinIntervalMillis.
	MaxMinInterval = time.Hour
)

// Request is a line from a client.
type Request struct {
	Type string `json:"type"`
	ID   uint64 `json:"id,omitempty"`
	Call
	Group       []Call  `json:"group,omitempty"`
	Resume      *Resume `json:"resume,omitempty"`
	Timestamp   uint64  `json:"timestamp,omitempty"`
	RequestID   string  `json:"requestId,omitempty"`
	Sequence    *uint64 `json:"sequence,omitempty"`
	Token       string  `json:"token,omitempty"`
	DelayMillis uint64  `json:"delayMs,omitempty"`
	// MinIntervalMillis is the least time between two updates of a subscription, up to MaxMinInterval.
	MinIntervalMillis uint64 `json:"minIntervalMs,omitempty"`
	// IsRequestIDGenerated means that the server made RequestID, for an HTTP request without one.
	IsRequestIDGenerated bool `json:"-"`
}

// Response is a line from a server. The field order is the order on the wire.
type Response struct {
	Type                    string          `json:"type,omitempty"`
	ID                      uint64          `json:"id,omitempty"`
	Timestamp               uint64          `json:"timestamp,omitempty"`
	IsStale                 bool            `json:"stale,omitempty"`
	TimeMillis              uint64          `json:"timeMs,omitempty"`
	LagMillis               uint64          `json:"lagMs,omitempty"`
	Version                 int             `json:"version,omitempty"`
	HeartbeatIntervalMillis int64           `json:"heartbeatIntervalMs,omitempty"`
	WallClockMillis         int64           `json:"wallClockMs,omitempty"`
	DelayMillis             int64           `json:"delayMs,omitempty"`
	IsAvoided               bool            `json:"avoid,omitempty"`
	ServerURLs              []string        `json:"servers,omitempty"`
	Homes                   HomeRules       `json:"homes,omitempty"`
	MaxDelayMillis          int64           `json:"maxDelayMs,omitempty"`
	ExpiresInMillis         int64           `json:"expiresInMs,omitempty"`
	IsEnded                 bool            `json:"ended,omitempty"`
	Error                   *Error          `json:"error,omitempty"`
	Splices                 json.RawMessage `json:"splices,omitempty"`
	Value                   json.RawMessage `json:"value,omitempty"`
}

// Error is a failure as a client sees it.
type Error struct {
	Code             errorcode.Code  `json:"code"`
	Message          string          `json:"message"`
	IsRetryable      bool            `json:"retryable"`
	RetryAfterMillis int64           `json:"retryAfterMs,omitempty"`
	RequestID        string          `json:"requestId,omitempty"`
	Data             json.RawMessage `json:"data,omitempty"`
	// Detail is the cause and stack. A server sends it only to the admin.
	Detail string `json:"detail,omitempty"`
}

// NewError returns an Error with a formatted message.
func NewError(code errorcode.Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), IsRetryable: code.IsRetryable()}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// HashValue returns the Resume.Hash of a value's text. The hash is cryptographic because users
// control the values, and a collision would leave a resumed client with a wrong result.
func HashValue(value []byte) string {
	sum := sha256.Sum256(value)
	return hex.EncodeToString(sum[:16])
}
