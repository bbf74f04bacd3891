// Package admin lets a part of the server declare HTTP endpoints for the admin, without depending on the gateway that serves them.
package admin

import (
	"context"
	"net/http"
	"net/url"
)

// Endpoint is served only to the admin, and must be safe to repeat.
type Endpoint struct {
	Pattern      string // of http.ServeMux
	MaxBodyBytes int64
	// Serve returns a result to send as JSON, or an error to send in the form of the client protocol. It returns neither if it
	// has written the answer itself.
	Serve func(Request) (result any, err error)
}

// Request is a call of an Endpoint.
type Request struct {
	// Context ends when the client disconnects, or the server stops.
	Context    context.Context
	Parameters url.Values
	Body       []byte
	Writer     http.ResponseWriter
}
