package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/readset/readset/internal/base/idletimeout"
	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/tools/transfer"
)

const (
	// defaultRetryTimeout is how long a command repeats a request after retryable refusals.
	defaultRetryTimeout = 30 * time.Second
	// largeBodyBytes is the size from which a body is sent only once the receiver has accepted its length.
	largeBodyBytes = 256 << 10

	earlierReleaseAdvice = "the server runs an earlier release, which lacks this feature; finish the upgrade of the cluster first"
)

// refusal is a response with an error status, from a server or from a proxy in front of it.
type refusal struct {
	cause *protocol.Error
	// isStored means that the function has run, and that every retry gets this answer.
	isStored bool
	// exceedsProxyLimit means that a proxy has refused the size of the body.
	exceedsProxyLimit bool
}

func (r *refusal) Error() string { return r.cause.Error() }
func (r *refusal) Unwrap() error { return r.cause }

type responseBody struct {
	io.ReadCloser
	header http.Header
}

// adaptForTransfer returns sendRequest or sendOnce in the form that imports and exports take.
func adaptForTransfer(send func(context.Context, string, string, []byte) (*responseBody, error)) transfer.SendRequest {
	return func(ctx context.Context, method, path string, body io.Reader) (_ io.ReadCloser, err error) {
		var contents []byte
		if body != nil {
			contents, err = io.ReadAll(body)
		}
		if err != nil {
			return nil, err
		}
		return send(ctx, method, path, contents)
	}
}

// sendRequest is sendOnce, but repeats a request whose refusal is retryable and had no effect.
// A conflict is final: the server has retried until its own timeout, or a later deploy has replaced this request.
func (t *serverTarget) sendRequest(ctx context.Context, method, path string, body []byte) (response *responseBody, err error) {
	retries := retry.Policy{Timeout: t.retryTimeout, IsTransient: func(err error) bool {
		refused, isRefused := errors.AsType[*refusal](err)
		return isRefused && refused.cause.IsRetryable && refused.cause.Code != errorcode.OutcomeUnknown && refused.cause.Code != errorcode.Conflict
	}}
	err = retries.Run(ctx, func() error {
		response, err = t.sendOnce(ctx, method, path, body)
		return err
	})
	return response, err
}

// sendOnce returns the body of a successful response, which the caller closes. The error of a
// refusal wraps a *protocol.Error.
func (t *serverTarget) sendOnce(ctx context.Context, method, path string, body []byte) (*responseBody, error) {
	response, err := t.sendEncoded(ctx, method, path, body, "")
	refused, isRefused := errors.AsType[*refusal](err)
	if isRefused && refused.exceedsProxyLimit && strings.HasPrefix(path, "/admin/") {
		return t.sendEncoded(ctx, method, path, zstd.EncodeTo(nil, body), "zstd")
	}
	return response, err
}

func (t *serverTarget) sendEncoded(ctx context.Context, method, path string, body []byte, encoding string) (*responseBody, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	if encoding != "" {
		request.Header.Set("Content-Encoding", encoding)
	}
	if len(body) >= largeBodyBytes {
		request.Header.Set("Expect", "100-continue")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.DisableKeepAlives = t.tlsConfig.Clone(), true
	if t.idleTimeout > 0 {
		idletimeout.Apply(transport, t.idleTimeout)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", t.url, err)
	}
	if response.StatusCode == http.StatusOK {
		return &responseBody{response.Body, response.Header}, nil
	}
	defer response.Body.Close()
	return nil, decodeRefusal(request, response)
}

// decodeRefusal gives the status of a proxy, whose body is not a server's, the error code with the same meaning.
func decodeRefusal(request *http.Request, response *http.Response) *refusal {
	var answer protocol.Response
	if json.NewDecoder(response.Body).Decode(&answer) == nil && answer.Error != nil {
		return &refusal{cause: answer.Error, isStored: answer.Timestamp != 0}
	}
	code, message := errorcode.InvalidRequest, fmt.Sprintf("%s%s: status %s", request.URL.Host, request.URL.Path, response.Status)
	isServerError := response.StatusCode >= http.StatusInternalServerError
	switch {
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		code = errorcode.LimitExceeded
		message += fmt.Sprintf(": a proxy refuses a body of %d bytes; raise its limit, which in nginx is client_max_body_size", request.ContentLength)
	case isServerError && request.Method == http.MethodGet:
		code = errorcode.Unavailable
	case isServerError: // the proxy may have lost the response
		code = errorcode.OutcomeUnknown
	case response.StatusCode == http.StatusNotFound && strings.HasPrefix(request.URL.Path, "/admin/"):
		message += ": either --url does not lead to a server, or " + earlierReleaseAdvice
	case response.Header.Get("Location") != "":
		message += fmt.Sprintf(": it redirects to %s; correct --url", response.Header.Get("Location"))
	}
	return &refusal{cause: protocol.NewError(code, "%s", message), exceedsProxyLimit: code == errorcode.LimitExceeded}
}
