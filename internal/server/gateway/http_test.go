package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

func TestHTTPMutationTakesEffectOncePerRequestID(t *testing.T) {
	s := startServer(t, newStore())
	first := s.sendHTTP(http.MethodPost, "/v1/mutation", `{"function":"keys:increment","args":{"key":"a"}}`)
	require.Equal(t, "1", string(first.Value))
	retry := s.sendHTTP(http.MethodPost, "/v1/mutation", fmt.Sprintf(`{"function":"keys:increment","args":{"key":"a"},"requestId":%q}`, first.header.Get(requestIDHeader)))
	require.Equal(t, first.Response, retry.Response)
	query := s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get","args":{"key":"a"}}`)
	require.Equal(t, "1", string(query.Value))
	require.GreaterOrEqual(t, query.Timestamp, first.Timestamp)
}

func TestFinalErrorOfAnHTTPMutationHasNoGeneratedRequestID(t *testing.T) {
	response := startServer(t, newStore()).sendHTTP(http.MethodPost, "/v1/mutation", `{"function":"keys:missing"}`)
	require.Equal(t, errorcode.NotFound, response.Error.Code)
	require.Empty(t, response.header.Get(requestIDHeader))
	require.Empty(t, response.Error.RequestID)
}

func TestHTTPErrors(t *testing.T) {
	s := startServer(t, newStore())
	s.write("thrower", `"throw"`)
	s.isOverloaded.Store(true)
	for _, test := range []struct {
		method, path, body string
		status             int
		message            string
	}{
		{"POST", "/v1/query", ``, 400, "not valid JSON"},
		{"POST", "/v1/query", `{"function" 1}`, 400, "at byte 12"},
		{"POST", "/v1/query", `{"function":["a"]}`, 400, "function must be a string"},
		{"POST", "/v1/query", `{"function":"keys:get","arguments":{}}`, 400, `unknown field "arguments"`},
		{"POST", "/v1/query", `{"function":"keys:get","args":` + strings.Repeat("[", 20_000), 400, "max depth"},
		{"POST", "/v1/query", `{"function":"keys:missing"}`, 404, "keys:missing"},
		{"POST", "/v1/query", `{"function":"keys:get","args":{"key":"thrower"}}`, 422, "thrown"},
		{"POST", "/v1/query", strings.Repeat(" ", protocol.MaxRequestBytes+1), 413, "16777216 bytes"},
		{"POST", "/v1/mutation", `{"function":"keys:increment","requestId":""}`, 400, "requestId must be a UUIDv7"},
		{"POST", "/v1/mutation", `{"function":"keys:increment","requestId":"` + uuid.NewString() + `"}`, 400, "requestId must be a UUIDv7"},
		{"POST", "/v1/mutation", `{"function":"keys:increment","requestId":"016f5e66-e800-7000-8000-000000000000"}`, 410, "2020-01-01T00:00:00Z"},
		{"POST", "/v1/mutation", `{"function":"keys:increment"}`, 429, "refuses mutations"},
		{"GET", "/v1/mutation", ``, 405, "requires the method POST"},
		{"GET", "/v1/sync", ``, 400, "WebSocket"},
		{"GET", "/v1/subscribe", ``, 400, "function is required"},
		{"GET", "/v1/subscribe?function=keys:missing", ``, 404, "keys:missing"},
		{"GET", "/v1/subscribe?function=keys:get&args=x", ``, 400, "args is not valid JSON"},
		{"GET", "/v1/subscribe?function=keys:get&deltas=1", ``, 400, `deltas must be "true"`},
		{"GET", "/v1/subscribe?function=keys:get&minIntervalMs=0.5", ``, 400, `minIntervalMs must be an integer from 0 to 3600000, got "0.5"`},
		{"GET", "/v1/subscribe?function=keys:get&minIntervalMs=3600001", ``, 400, `minIntervalMs must be an integer from 0 to 3600000`},
		{"GET", "/v1/subscribe?function=keys:get&arguments=1", ``, 400, `unknown parameter "arguments"`},
		{"GET", "/v2/query", ``, 404, "no endpoint"},
	} {
		reply := s.sendHTTP(test.method, test.path, test.body)
		require.Equal(t, test.status, reply.status, "%s %.100s", test.path, test.body)
		require.Contains(t, reply.Error.Message, test.message)
		require.Equal(t, test.status == 429, reply.Error.IsRetryable)
		require.Equal(t, test.status == 429, reply.header.Get("Retry-After") != "")
		require.Empty(t, reply.Error.Detail)
	}
}

func TestOnlyTheAdminSeesErrorDetail(t *testing.T) {
	s := startServer(t, newStore())
	s.write("", `"throw"`)
	for token, detail := range map[string]string{testAdminToken: "private stack", signToken(t, "alice", time.Hour): ""} {
		reply := s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get"}`, "Authorization", "Bearer "+token)
		require.Equal(t, detail, reply.Error.Detail)
		require.NotZero(t, reply.Timestamp)
	}
}

func TestInvalidCredentialIsRefusedOnEveryEndpoint(t *testing.T) {
	s := startServer(t, newStore())
	for path, method := range map[string]string{"/v1/query": "POST", "/v1/mutation": "POST", "/v1/subscribe": "GET", "/v1/sync": "GET"} {
		for _, header := range []string{"Bearer " + signToken(t, "alice", -time.Second), "Bearer x", "Bearer", "Basic YTpi"} {
			require.Equal(t, errorcode.Unauthenticated, s.sendHTTP(method, path, `{"function":"keys:get"}`, "Authorization", header).Error.Code)
		}
	}
}

func TestOriginPolicyCoversEveryEndpoint(t *testing.T) {
	s := startServer(t, newStore())
	for _, path := range []string{"/v1/query", "/v1/mutation", "/v1/subscribe", "/v1/sync", "/healthz"} {
		require.Equal(t, http.StatusForbidden, s.sendHTTP(http.MethodPost, path, "", "Origin", "https://other.example.com").status)
		require.Equal(t, http.StatusForbidden, s.sendHTTP(http.MethodGet, path, "", "Host", "rebound.example.com").status)
	}
	for _, origin := range []string{"https://app.example.com", "http://localhost:5173"} {
		preflight := s.sendHTTP(http.MethodOptions, "/v1/query", "",
			"Origin", origin, "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization,content-type")
		require.Equal(t, origin, preflight.header.Get("Access-Control-Allow-Origin"))
		reply := s.sendHTTP(http.MethodPost, "/v1/query", `{"function":"keys:get"}`, "Origin", origin)
		require.Equal(t, origin, reply.header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, "null", string(reply.Value))
	}
}

type event struct {
	protocol.Response
	id string
}

// openEvents returns a function that reads the next event, or a zero event at the stream's end.
func (s *testServer) openEvents(key string, headers ...string) (readEvent func() event) {
	return s.openEventsAt("/v1/subscribe?function=keys:get&args="+url.QueryEscape(string(encodeJSON(keyArguments{key}))), headers...)
}

func (s *testServer) openEventsAt(path string, headers ...string) (readEvent func() event) {
	response, err := (&http.Client{Timeout: testTimeout}).Do(s.newRequest(http.MethodGet, path, "", headers...))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(s.t, "text/event-stream", response.Header.Get("Content-Type"))
	scanner := bufio.NewScanner(response.Body)
	return func() (next event) {
		for scanner.Scan() && (scanner.Text() != "" || next.Type == "") {
			switch name, value, _ := strings.Cut(scanner.Text(), ": "); name {
			case "id":
				next.id = value
			case "event":
				next.Type = value
			case "data":
				require.NoError(s.t, json.Unmarshal([]byte(value), &next.Response))
			}
		}
		require.NoError(s.t, scanner.Err())
		return next
	}
}

func TestEventsAndTheirResumeTokens(t *testing.T) {
	store := newStore()
	s, other := startServer(t, store), startServer(t, store)
	readEvent := s.openEvents("a")
	require.Equal(t, "null", string(readEvent().Value))
	s.write("a", `"throw"`)
	thrown := readEvent()
	require.Equal(t, "thrown", thrown.Error.Message)
	require.NotZero(t, thrown.Timestamp)
	s.write("a", formatLongValue("1"))
	require.Equal(t, formatLongValue("1"), string(readEvent().Value))
	s.write("a", formatLongValue("2"))
	require.Equal(t, formatLongValue("2"), string(readEvent().Value))
	s.write("a", formatLongValue("2"))
	last := readEvent()
	require.Equal(t, protocol.TypeUnchanged, last.Type)

	resumed := other.openEvents("a", "Last-Event-ID", last.id)()
	require.Equal(t, protocol.TypeUnchanged, resumed.Type)
	require.Greater(t, resumed.Timestamp, last.Timestamp)
	for _, token := range []string{thrown.id, "garbage", "9" + last.id[1:], last.id[:len(last.id)-1]} {
		resumed = other.openEvents("a", "Last-Event-ID", token)()
		require.Equal(t, formatLongValue("2"), string(resumed.Value), token)
		require.Greater(t, resumed.Timestamp, last.Timestamp)
	}
	s.write("b", formatLongValue("2"))
	require.Equal(t, protocol.TypeResult, other.openEvents("b", "Last-Event-ID", last.id)().Type, "the token of another query")
}

func TestEventsCarryDeltasOnRequest(t *testing.T) {
	s := startServer(t, newStore())
	s.write("a", formatLongValue("1"))
	readEvent := s.openEventsAt("/v1/subscribe?function=keys:get&deltas=true&args=" + url.QueryEscape(string(encodeJSON(keyArguments{"a"}))))
	first := readEvent()
	s.write("a", formatLongValue("2"))
	delta := readEvent()
	require.Equal(t, protocol.TypeDelta, delta.Type)
	value, err := protocol.ApplyDelta(nil, first.Value, delta.Splices)
	require.NoError(t, err)
	require.Equal(t, formatLongValue("2"), string(value))
	require.Equal(t, protocol.TypeUnchanged, s.openEvents("a", "Last-Event-ID", delta.id)().Type)
}

func TestExpiredTokenEndsEvents(t *testing.T) {
	t.Parallel()
	readEvent := startServer(t, newStore()).openEvents("a", "Authorization", "Bearer "+signToken(t, "alice", 2*time.Second))
	require.Equal(t, protocol.TypeResult, readEvent().Type)
	last := readEvent()
	require.Equal(t, errorcode.Unauthenticated, last.Error.Code)
	require.True(t, last.IsEnded)
	require.Zero(t, readEvent())
}

func FuzzParseResumeToken(f *testing.F) {
	call := protocol.Call{Function: "keys:get", Arguments: emptyArguments}
	f.Add(formatResumeToken(protocol.Resume{Timestamp: 5, Hash: "ab"}, call))
	f.Fuzz(func(t *testing.T, token string) {
		if resume := parseResumeToken(token, call); resume != nil {
			require.Equal(t, token, formatResumeToken(*resume, call))
			require.Nil(t, parseResumeToken(token, protocol.Call{Function: "keys:put", Arguments: emptyArguments}))
		}
	})
}
