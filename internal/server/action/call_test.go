package action_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/variable"
)

func TestClientCallsAnAction(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		mock, ada := startMockService(f.T), f.connect(f.signToken("ada"))
		go func() {
			mock.receive().status <- http.StatusOK
			mock.receive().status <- http.StatusServiceUnavailable
		}()
		f.requireAction(ada, "app:post", object{"url": mock.url}, `"hello ada"`)
		require.Equal(f, "status 503", f.requireFailure(ada, "app:post", object{"url": mock.url}, errorcode.FunctionError).Message)
		require.Empty(f, mock.requests, "the retry policy is only for jobs")

		f.requireFailure(ada, "app:post", object{"url": 1}, errorcode.InvalidArguments)
		f.requireFailure(ada, "app:postBriefly", object{"url": mock.url}, errorcode.NotFound)
		f.requireFailure(ada, "app:schedulePost", nil, errorcode.InvalidRequest)
		_, err := ada.Mutate(f.Context(), "app:post", object{"url": mock.url})
		require.ErrorContains(f, err, "is an action, not a mutation")
		opaque := f.requireFailure(ada, "app:post", object{"url": "unknown://service/token"}, errorcode.FunctionError)
		require.Equal(f, client.Error{Code: errorcode.FunctionError, Message: "the function failed"}, opaque)
		thrown := f.requireFailure(ada, "app:incrementOnce", object{"id": "refused", "key": "k"}, errorcode.FunctionError)
		require.Equal(f, `refused {"id":"refused"}`, fmt.Sprintf("%s %s", thrown.Message, thrown.Data))

		f.requireFailure(f.admin, "app:postBriefly", object{"url": mock.url}, errorcode.FunctionTimeout)

		f.requireAction(ada, "app:scheduleIncrement", object{"id": "scheduled"}, "true")
		f.waitUntil(func() bool { return len(f.listJobs()) == 0 })
		f.requireAction(ada, "app:incrementOnce", object{"id": "scheduled", "key": ""}, "[2, 2]")
	})
}

func TestIdempotencyKeyCommitsOnceForEachCaller(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		ada := f.connect(f.signToken("ada"))
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				value, err := ada.RunAction(f.Context(), "app:incrementOnce", object{"id": "a", "key": "first"})
				assert.NoError(f, err)
				assert.JSONEq(f, "[1, 1]", string(value))
			})
		}
		calls.Wait()
		f.requireAction(ada, "app:incrementOnce", object{"id": "a", "key": "second"}, "[2, 2]")
		f.requireAction(f.connect(f.signToken("ben")), "app:incrementOnce", object{"id": "a", "key": "first"}, "[3, 3]")
		refusal := f.requireFailure(ada, "app:incrementOnce", object{"id": "other", "key": "first"}, errorcode.FunctionError)
		require.Contains(f, refusal.Message, "under this idempotency key with other args")
		f.requireAction(ada, "app:incrementOnce", object{"id": "other", "key": ""}, "[1, 1]")
		f.requireFailure(ada, "app:incrementOnce", object{"id": "refused", "key": "unused"}, errorcode.FunctionError)
		f.requireAction(ada, "app:incrementOnce", object{"id": "a", "key": "unused"}, "[4, 4]")
	})
}

func TestRepeatedRequestDoesNotRepeatTheAction(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		body := fmt.Sprintf(`{"function": "app:incrementOnce", "args": {"id": "a", "key": ""}, "requestId": %q}`, protocol.NewRequestID())
		require.JSONEq(f, `{"value": [1, 1]}`, f.send(http.MethodPost, protocol.ActionPath, body).body)
		require.Regexp(f, `"code":"outcome_unknown".*"retryable":false`, f.send(http.MethodPost, protocol.ActionPath, body).body)
		require.JSONEq(f, `{"value": [2, 2]}`, f.send(http.MethodPost, protocol.ActionPath, `{"function": "app:incrementOnce", "args": {"id": "a", "key": ""}}`).body)
	})
}

func TestActionContinuesWithoutItsClient(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		mock, failures := startMockService(f.T), make(chan error, 1)
		ctx, cancel := context.WithCancel(f.Context())
		go func() {
			_, err := f.admin.RunAction(ctx, "app:post", object{"url": mock.url})
			failures <- err
		}()
		request := mock.receive()
		cancel()
		require.ErrorContains(f, receive(f.T, failures), "outcome_unknown")
		request.status <- http.StatusTeapot
		if strings.HasSuffix(f.Name(), "typescript") { // a Go error has no stack, and so is not logged
			f.waitUntil(func() bool { return strings.Contains(f.log.String(), "status 418") })
		}
	})
}

func TestOneCallerCannotUseUpTheCapacity(t *testing.T) {
	runInBothLanguages(t, func(config *server.Config) { config.ActionMemoryBytes = 8 << 20 }, func(f *fixture) {
		mock, token := startMockService(f.T), "Bearer "+f.signToken("ada")
		var waiting []*receivedRequest
		answers := make(chan answer, 1000)
		for len(answers) == 0 {
			go func() {
				answers <- f.send(http.MethodPost, protocol.ActionPath, fmt.Sprintf(`{"function": "app:post", "args": {"url": %q}}`, mock.url), "Authorization", token)
			}()
			f.waitUntil(func() bool { return len(answers)+len(mock.requests) > 0 })
			if len(mock.requests) > 0 {
				waiting = append(waiting, mock.receive())
			}
		}
		require.Regexp(f, `"code":"overloaded".*this caller has.*"retryable":true`, (<-answers).body)
		f.requireAction(f.connect(f.signToken("ben")), "app:incrementOnce", object{"id": "a", "key": ""}, "[1, 1]")
		require.NotEmpty(f, waiting)
		for _, request := range waiting {
			request.status <- http.StatusOK
			require.Equal(f, http.StatusOK, receive(f.T, answers).status)
		}
		require.Contains(f, f.send(http.MethodGet, "/metrics", "").body, "\nreadset_action_memory_bytes 0\n")
	})
}

func TestQueryRunsAgainWhenItsVariableChanges(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		f.requireAction(f.admin, "app:incrementOnce", object{"id": "MODE", "key": ""}, "[1, 1]") // a row makes the result patchable
		values := make(chan string, 10)
		_, err := f.admin.Subscribe("app:variable", object{"name": "MODE"}, func(update client.Update) {
			if update.Kind == client.Changed {
				values <- string(update.Value)
			}
		})
		require.NoError(f, err)
		require.Equal(f, `["unset",1]`, receive(f.T, values))
		for _, value := range []string{"fast", "slow", ""} {
			f.setVariable("MODE", value)
			require.Equal(f, `["`+value+`",1]`, receive(f.T, values))
		}
		require.JSONEq(f, `["MODE"]`, f.sendAsAdmin(http.MethodGet, variable.Path, ""))
		require.Equal(f, http.StatusUnauthorized, f.send(http.MethodGet, variable.Path, "").status)
		f.sendAsAdmin(http.MethodDelete, variable.Path+"?name=MODE", "")
		require.Equal(f, `["unset",1]`, receive(f.T, values))
	})
}

func TestValueOfAVariableIsRedacted(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		f.setVariable("KEY", "Zq9 \"first\"\nXk7/"+f.Name())
		failure := f.requireFailure(f.admin, "app:leak", object{"name": "KEY"}, errorcode.FunctionError)
		require.Equal(f, "bad key [redacted]", failure.Message)
		require.JSONEq(f, `{"keys": ["<[redacted]>"]}`, string(failure.Data))
		require.Regexp(f, `the key is.*\[redacted\]`, f.log.String())
		require.NotRegexp(f, "Zq9|Xk7", f.log.String()+failure.Detail)
	})
}
