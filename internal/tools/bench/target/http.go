package target

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/history"
)

const (
	// maxHTTPConnections bounds the keep-alive connections of one process to one server.
	maxHTTPConnections = 256
	// attemptTimeout exceeds the server's own limit for one attempt.
	attemptTimeout = 15 * time.Second
	// The backoff is that of the Go client.
	minBackoff, maxBackoff = 50 * time.Millisecond, 3 * time.Second
)

// httpMutator posts each attempt to a random server.
type httpMutator struct {
	system   *readsetSystem
	token    string
	listener Listener
}

func (m *httpMutator) Mutate(ctx context.Context, function string, arguments any, onAnswer func(Answer)) {
	go func() {
		onAnswer(m.sendUntilAnswered(ctx, function, arguments, uuid.Must(uuid.NewV7()).String(), false))
	}()
}

func (m *httpMutator) Resolve(ctx context.Context, function string, arguments any, requestID string) Answer {
	return m.sendUntilAnswered(ctx, function, arguments, requestID, true)
}

func (m *httpMutator) sendUntilAnswered(ctx context.Context, function string, arguments any, requestID string, isInDoubt bool) Answer {
	body, err := json.Marshal(map[string]any{"function": function, "args": arguments, "requestId": requestID})
	if err != nil {
		return makeAnswer(client.Result{}, err)
	}
	answer := makeAnswer(client.Result{}, context.Canceled)
	for backoff := minBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		result, cause := m.postMutation(ctx, body)
		if cause == nil {
			return makeAnswer(result, nil)
		}
		isInDoubt = isInDoubt || cause.Code == "outcome_unknown"
		if !cause.IsRetryable || result.Timestamp != 0 || !isInDoubt && !shouldRetry(m.listener, cause) {
			answer = makeAnswer(result, cause)
			break
		}
		m.system.counters.Retries.Add(1)
		delay := rand.N(backoff)
		if cause.RetryAfterMillis > 0 {
			delay = max(time.Duration(cause.RetryAfterMillis)*time.Millisecond, backoff/2)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	if isInDoubt && answer.Timestamp == 0 {
		answer.Outcome, answer.RequestID = history.Unknown, requestID
	}
	return answer
}

// postMutation reports a missing or malformed response as an unknown outcome.
func (m *httpMutator) postMutation(ctx context.Context, body []byte) (client.Result, *client.Error) {
	var reply struct {
		client.Result
		Error *client.Error
	}
	text, err := m.fetchReply(ctx, body)
	if err == nil {
		err = json.Unmarshal(text, &reply)
	}
	if err != nil {
		return client.Result{}, &client.Error{Code: "outcome_unknown", Message: err.Error(), IsRetryable: true}
	}
	return reply.Result, reply.Error
}

func (m *httpMutator) fetchReply(ctx context.Context, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.system.urls[rand.N(len(m.system.urls))]+"/v1/mutation", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {fmt.Sprint("Bearer ", m.token)}}
	response, err := m.system.httpTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}
