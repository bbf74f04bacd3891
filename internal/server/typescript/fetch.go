package typescript

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/nlnwa/whatwg-url/url"

	"github.com/readset/readset/internal/server/egress"
)

// This file follows the Fetch standard. http.Client differs from it in how it parses URLs, follows redirects and decodes
// bodies, so fetch uses only the transport of the action's client, its timeout and its policy for redirects.

var (
	redirectStatuses = []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect}
	bodyHeaderNames  = []string{"Content-Encoding", "Content-Language", "Content-Location", "Content-Type"}
)

// fetchHead is the FetchHead of runtime/action/host.ts.
type fetchHead struct {
	messageHead
	Redirect  string `json:"redirect"`
	HasSignal bool   `json:"hasSignal"`
}

// fetchResult is the FetchResult of runtime/action/host.ts. With a Head, Failure is that of the body.
type fetchResult struct {
	Head    *messageHead  `json:"head,omitempty"`
	Failure *fetchFailure `json:"failure,omitempty"`
}

// fetchRequest is the state of a fetch that each redirect changes.
type fetchRequest struct {
	method  string
	target  *url.Url
	header  http.Header
	content []byte
	sent    []*http.Request
}

// fetch reads the whole response into c.content.
func (c *actionCall) fetch(head *fetchHead, content []byte) (result fetchResult) {
	target, err := newURLParser().Parse(head.URL)
	if err != nil {
		return fetchResult{Failure: &fetchFailure{Message: "the URL is invalid"}}
	}
	ctx, client := c.ctx, c.host.NewHTTPClient()
	if !head.HasSignal {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, client.Timeout, fmt.Errorf("the request took more than %v: %w", client.Timeout, context.DeadlineExceeded))
		defer cancel()
	}
	request := newFetchRequest(head, target, content)
	response, err := request.sendWithRedirects(ctx, client, head.Redirect)
	if err == nil {
		defer response.Body.Close()
		var body io.Reader
		if canHaveBody(response) {
			body, err = egress.DecodeBody(response, c.addMemory)
		}
		result.Head = &messageHead{
			URL: request.target.Href(true), IsRedirected: len(request.sent) > 1, Headers: listHeaderPairs(response.Header),
			Status: response.StatusCode, StatusText: strings.TrimSpace(strings.TrimPrefix(response.Status, strconv.Itoa(response.StatusCode))),
		}
		if body != nil {
			if head.HasSignal { // the app may disarm its signal once it has the head
				c.sendHead(result.Head)
			}
			c.content, err = c.readBody(body)
		}
	}
	if err != nil { // the path and the query may hold a token
		result.Failure = describeFetchFailure(fmt.Errorf("%s %s: %w", request.method, request.target.Protocol()+"//"+request.target.Host(), err))
	}
	return result
}

func newFetchRequest(head *fetchHead, target *url.Url, content []byte) *fetchRequest {
	request := &fetchRequest{method: head.Method, target: target, header: head.getHeader(), content: content}
	defaults := map[string]string{"Accept": "*/*", "Accept-Encoding": "gzip, deflate", "User-Agent": "readset"}
	if request.header["Range"] != nil {
		defaults["Accept-Encoding"] = "identity"
	}
	if target.Username() != "" || target.Password() != "" {
		defaults["Authorization"] = formatBasicCredentials(target)
		target.SetUsername("")
		target.SetPassword("")
	}
	for name, value := range defaults {
		if request.header[name] == nil {
			request.header.Set(name, value)
		}
	}
	// net/http sends a request with one of these names again if its connection breaks, whatever its method.
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		if values := request.header[name]; values != nil {
			delete(request.header, name)
			request.header[strings.ToLower(name)] = values
		}
	}
	return request
}

func formatBasicCredentials(target *url.Url) string {
	return "Basic " + base64.StdEncoding.EncodeToString(decodePercentEscapes(target.Username()+":"+target.Password()))
}

// sendWithRedirects takes the option "redirect" of the request as mode.
func (r *fetchRequest) sendWithRedirects(ctx context.Context, client *http.Client, mode string) (*http.Response, error) {
	for {
		request, err := r.newHTTPRequest(ctx)
		if err == nil && len(r.sent) > 0 {
			err = client.CheckRedirect(request, r.sent)
		}
		if err != nil {
			return nil, err
		}
		r.sent = append(r.sent, request)
		response, err := client.Transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(redirectStatuses, response.StatusCode) || mode == "manual" || mode == "follow" && response.Header["Location"] == nil {
			return response, nil
		}
		_ = response.Body.Close() // nothing reads it
		if mode == "error" {
			return nil, errors.New(`a redirect, and the option "redirect" is "error"`)
		}
		if err := r.applyRedirect(response.StatusCode, response.Header.Get("Location")); err != nil {
			return nil, err
		}
	}
}

func (r *fetchRequest) applyRedirect(status int, location string) error {
	if byteCount := measureAuthority(location); byteCount > maxAuthorityBytes {
		return fmt.Errorf("a redirect to a host and credentials of %d bytes; the limit is %d", byteCount, maxAuthorityBytes)
	}
	target, err := r.target.Parse(location)
	if err != nil {
		return errors.New("a redirect to an invalid URL")
	}
	if target.Username() != "" || target.Password() != "" {
		return errors.New("a redirect to a URL with credentials")
	}
	r.target = target
	if status == http.StatusSeeOther && r.method != http.MethodGet && r.method != http.MethodHead || status <= http.StatusFound && r.method == http.MethodPost {
		r.method, r.content = http.MethodGet, nil
		for _, name := range bodyHeaderNames {
			r.header.Del(name)
		}
	}
	return nil
}

func (r *fetchRequest) newHTTPRequest(ctx context.Context) (*http.Request, error) {
	if r.target.Scheme() != "http" && r.target.Scheme() != "https" {
		return nil, errors.New("the scheme of the URL must be http or https")
	}
	request, err := http.NewRequestWithContext(ctx, r.method, r.target.Protocol()+"//"+r.target.Host(), bytes.NewReader(r.content))
	if err != nil {
		return nil, err
	}
	request.Header, request.URL.RawQuery = r.header.Clone(), r.target.Query()
	egress.SetEscapedPath(request, r.target.Pathname())
	return request, nil
}

func canHaveBody(response *http.Response) bool {
	return response.Request.Method != http.MethodHead && response.StatusCode != http.StatusNoContent && response.StatusCode != http.StatusNotModified
}

func (c *actionCall) readBody(body io.Reader) ([]byte, error) {
	content, err := io.ReadAll(chargedBody{body, c})
	if err != nil {
		return nil, err
	}
	return content, nil
}

// chargedBody charges a call for a response as it is read, and for the copy that joins its parts.
type chargedBody struct {
	source io.Reader
	call   *actionCall
}

func (b chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if failure := b.call.addMemory(2 * count); failure != nil {
		return 0, failure
	}
	return count, err
}
