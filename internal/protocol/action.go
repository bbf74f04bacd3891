package protocol

// ActionPath takes a POST of an ActionCall, and answers with the action's value.
const ActionPath = "/v1/action"

// ActionCall is one call of an action.
type ActionCall struct {
	Call
	// RequestID, unless empty, is a UUIDv7. Of the requests with one id, at most one starts the action.
	RequestID string `json:"requestId,omitempty"`
}
