package readset

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
)

// HTTPAction declares an action that answers HTTP requests under /http. pattern is a method and a path, such as
// "POST /telematics", or a method and a prefix, such as "GET /photos/*". A GET route also answers HEAD.
//
// The request's body is as it was sent. The response is sent once handler has returned, or a status of 500 if it fails.
func HTTPAction(app *App, pattern string, handler func(*ActionContext, http.ResponseWriter, *http.Request) error, options ...RouteOption) {
	method, path, _ := strings.Cut(pattern, " ")
	path, isPrefix := strings.CutSuffix(path, "*")
	name, err := function.NewRouteName(method, path, isPrefix)
	if err == nil && app.functions[name] != nil {
		err = errors.New("it is declared twice")
	}
	if app.recordFailure("route", pattern, err); err != nil {
		return
	}
	validator, _ := codec.For[struct{}]().BuildArgumentValidator() // cannot fail
	app.functions[name] = &functionDeclaration{kind: function.HTTPAction, arguments: validator, invokeAction: func(ctx *ActionContext) ([]byte, error) {
		exchange := ctx.call.Action.HTTP
		request := exchange.Request.WithContext(ctx)
		request.Body = io.NopCloser(bytes.NewReader(exchange.RequestBody))
		response := &bufferedResponse{header: http.Header{}}
		if err := cmp.Or(handler(ctx, response, request), response.err); err != nil {
			return nil, err
		}
		exchange.Status, exchange.ResponseHeader, exchange.ResponseBody = cmp.Or(response.status, http.StatusOK), response.header, response.body
		return []byte("null"), nil
	}}
	for _, option := range options {
		option(&app.functions[name].policy)
	}
}

// RouteOption is an option of HTTPAction.
type RouteOption func(*function.ActionPolicy)

// AllowAnonymous lets callers without a token reach a route under --require-identity. The handler must check them, as by a signature.
func AllowAnonymous() RouteOption {
	return func(policy *function.ActionPolicy) { policy.AllowsAnonymous = true }
}

// bufferedResponse implements http.ResponseWriter.
type bufferedResponse struct {
	header http.Header
	status int
	body   []byte
	err    error
}

func (r *bufferedResponse) Header() http.Header { return r.header }

func (r *bufferedResponse) WriteHeader(status int) {
	if status < 200 || status > 999 {
		r.err = function.NewUsageError("the response of an HTTP action must have a status from 200 to 999, got %d", status)
	}
	r.status = cmp.Or(r.status, status)
}

func (r *bufferedResponse) Write(content []byte) (int, error) {
	if len(r.body)+len(content) > function.MaxHTTPBodyBytes {
		r.err = function.NewLimitError("the response body exceeds the limit of %d bytes", function.MaxHTTPBodyBytes)
		return 0, r.err
	}
	r.status, r.body = cmp.Or(r.status, http.StatusOK), append(r.body, content...)
	return len(content), nil
}
