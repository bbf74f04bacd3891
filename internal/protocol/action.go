package protocol

import "time"

const (
	// ActionPath takes a POST of an ActionCall, and answers with the action's value.
	ActionPath = "/v1/action"
	// ActionHeartbeatsParameter is a boolean of the URL. It makes the body of the answer start with a space for each
	// ActionHeartbeatInterval of the call. After a space, an error also has the status 200.
	ActionHeartbeatsParameter = "heartbeats"
	// ActionHeartbeatInterval is well below the 10 s for which a client awaits an answer after a silence.
	ActionHeartbeatInterval = 2 * time.Second
)

// ActionCall is one call of an action.
type ActionCall struct {
	Call
	// RequestID, unless empty, is a UUIDv7. Of the requests with one id, at most one starts the action.
	RequestID string `json:"requestId,omitempty"`
}
