package shapes

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/protocol"
)

// transport calls the functions of one server. It retries what the server says may be retried.
type transport interface {
	Query(ctx context.Context, functionName string, arguments any) (client.Result, error)
	Mutate(ctx context.Context, functionName string, arguments any) (client.Result, error)
	Close()
	subscribe(ctx context.Context, functionName string, arguments any) (subscription, error)
}

type subscription interface {
	// waitForResult returns the first value whose label is at least timestamp.
	waitForResult(ctx context.Context, timestamp uint64) (json.RawMessage, error)
	Close()
}

// TransportNames lists the values of Options.Transports.
var TransportNames = []string{"websocket", "http"}

// openTransport adds the bytes that it receives to byteCount.
func openTransport(name, serverURL string, byteCount *atomic.Int64) (transport, error) {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return countingConnection{connection, byteCount}, nil
	}
	if name == "http" {
		return httpTransport{serverURL, &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: maxConcurrency}}}, nil
	}
	connection, err := client.New(client.Options{URLs: []string{serverURL}, Dial: dial})
	return socketTransport{connection}, err
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

type socketTransport struct{ *client.Client }

type socketSubscription struct {
	*client.Subscription
	mutex sync.Mutex
	value json.RawMessage
	err   error
}

func (t socketTransport) subscribe(_ context.Context, functionName string, arguments any) (_ subscription, err error) {
	s := &socketSubscription{}
	s.Subscription, err = t.Subscribe(functionName, arguments, func(update client.Update) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if update.Kind == client.Changed {
			s.value = update.Value
		}
		if update.Kind == client.Thrown {
			s.err = update.Err
		}
	})
	return s, err
}

func (s *socketSubscription) waitForResult(ctx context.Context, timestamp uint64) (json.RawMessage, error) {
	if err := s.WaitForTimestamp(ctx, timestamp); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.value, s.err
}

// httpTransport subscribes by server-sent events.
type httpTransport struct {
	serverURL string
	client    *http.Client
}

// httpReply is the body of a response, or the data of an event.
type httpReply struct {
	Value     json.RawMessage `json:"value"`
	Splices   json.RawMessage `json:"splices"`
	Timestamp uint64          `json:"timestamp"`
	Error     *struct {
		Message      string `json:"message"`
		IsRetryable  bool   `json:"retryable"`
		RetryAfterMs int    `json:"retryAfterMs"`
	} `json:"error"`
}

func (t httpTransport) Close() { t.client.CloseIdleConnections() }

func (t httpTransport) Query(ctx context.Context, functionName string, arguments any) (client.Result, error) {
	return t.call(ctx, "/v1/query", map[string]any{"function": functionName, "args": arguments})
}

func (t httpTransport) Mutate(ctx context.Context, functionName string, arguments any) (client.Result, error) {
	return t.call(ctx, "/v1/mutation", map[string]any{"function": functionName, "args": arguments, "requestId": uuid.Must(uuid.NewV7())})
}

func (t httpTransport) call(ctx context.Context, path string, fields map[string]any) (client.Result, error) {
	body, err := json.Marshal(fields)
	if err != nil {
		return client.Result{}, err
	}
	for {
		response, err := t.send(ctx, http.MethodPost, path, body)
		if err != nil {
			return client.Result{}, err
		}
		var reply httpReply
		err = json.NewDecoder(response.Body).Decode(&reply)
		_ = response.Body.Close()
		if err != nil || reply.Error == nil {
			return client.Result{Value: reply.Value, Timestamp: reply.Timestamp}, err
		}
		if !reply.Error.IsRetryable {
			return client.Result{}, fmt.Errorf("%s: %s", response.Status, reply.Error.Message)
		}
		time.Sleep(time.Duration(reply.Error.RetryAfterMs) * time.Millisecond)
	}
}

func (t httpTransport) send(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.serverURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	return t.client.Do(request)
}

type eventStream struct {
	response *http.Response
	reader   *bufio.Reader
	value    json.RawMessage
	label    uint64
}

func (t httpTransport) subscribe(ctx context.Context, functionName string, arguments any) (subscription, error) {
	encoded, err := json.Marshal(arguments)
	if err != nil {
		return nil, err
	}
	parameters := url.Values{"function": {functionName}, "args": {string(encoded)}, "deltas": {"true"}}
	response, err := t.send(ctx, http.MethodGet, "/v1/subscribe?"+parameters.Encode(), nil) //nolint:bodyclose // closed by Close
	if err != nil {
		return nil, err
	}
	stream := &eventStream{response: response, reader: bufio.NewReader(response.Body)}
	if response.StatusCode != http.StatusOK {
		stream.Close()
		return nil, fmt.Errorf("subscribe to %s: %s", functionName, response.Status)
	}
	return stream, nil
}

func (s *eventStream) Close() { _ = s.response.Body.Close() }

// waitForResult ends with the context of subscribe.
func (s *eventStream) waitForResult(_ context.Context, timestamp uint64) (json.RawMessage, error) {
	for s.label < timestamp {
		line, err := s.reader.ReadBytes('\n')
		if data, isData := bytes.CutPrefix(line, []byte("data:")); err == nil && isData {
			err = s.applyEvent(data)
		}
		if err != nil {
			return nil, err
		}
	}
	return s.value, nil
}

func (s *eventStream) applyEvent(data []byte) (err error) {
	var event httpReply
	switch err = json.Unmarshal(data, &event); {
	case event.Error != nil:
		err = fmt.Errorf("error event: %s", event.Error.Message)
	case event.Splices != nil:
		s.value, err = protocol.ApplyDelta(nil, s.value, event.Splices)
	case event.Value != nil:
		s.value = event.Value
	}
	s.label = max(s.label, event.Timestamp)
	return err
}
