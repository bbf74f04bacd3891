package typescript

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// messageHead is a RequestHead or a ResponseHead of runtime/action/host.ts.
type messageHead struct {
	Method       string      `json:"method,omitempty"`
	URL          string      `json:"url,omitempty"`
	Status       int         `json:"status,omitempty"`
	StatusText   string      `json:"statusText"`
	Headers      [][2]string `json:"headers"`
	IsRedirected bool        `json:"redirected,omitempty"`
}

// fetchHead is the FetchHead of runtime/action/host.ts.
type fetchHead struct {
	messageHead
	Redirect  string `json:"redirect"`
	HasSignal bool   `json:"hasSignal"`
}

func (h *messageHead) getHeader() http.Header {
	header := http.Header{}
	for _, pair := range h.Headers {
		header.Add(pair[0], pair[1])
	}
	return header
}

func listHeaderPairs(header http.Header) [][2]string {
	pairs := [][2]string{}
	for name, values := range header {
		for _, value := range values {
			pairs = append(pairs, [2]string{name, value})
		}
	}
	return pairs
}

// fetch reads the whole response into c.content.
func (c *actionCall) fetch(head *fetchHead, content []byte) (*messageHead, error) {
	request, err := http.NewRequestWithContext(c.ctx, head.Method, head.URL, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header = head.getHeader()
	request.Header.Del("Accept-Encoding") // the transport decompresses only what it has asked for itself
	if request.Header.Get("User-Agent") == "" {
		request.Header.Set("User-Agent", "readset")
	}
	client := c.host.NewHTTPClient()
	if head.HasSignal {
		client.Timeout = 0
	}
	switch head.Redirect {
	case "manual":
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	case "error":
		client.CheckRedirect = func(*http.Request, []*http.Request) error {
			return errors.New(`a redirect, and the option "redirect" is "error"`)
		}
	}
	response, err := client.Do(request)
	if err == nil {
		defer response.Body.Close()
		c.content, err = io.ReadAll(chargedBody{response.Body, c})
	}
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = failure.Err // the path and the query may hold a token
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s://%s: %w", request.Method, request.URL.Scheme, request.URL.Host, err)
	}
	return &messageHead{
		URL: response.Request.URL.String(), IsRedirected: response.Request.Response != nil, Headers: listHeaderPairs(response.Header),
		Status: response.StatusCode, StatusText: strings.TrimSpace(strings.TrimPrefix(response.Status, strconv.Itoa(response.StatusCode))),
	}, nil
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
