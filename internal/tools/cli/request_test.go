package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/job"
)

// newScriptedTarget answers each request with the next of handlers, and repeats the last.
func newScriptedTarget(t *testing.T, handlers ...http.HandlerFunc) *serverTarget {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
	}))
	t.Cleanup(server.Close)
	return &serverTarget{url: server.URL, retryTimeout: time.Minute}
}

func writeResponse(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

var (
	writeUnavailable  = writeResponse(http.StatusServiceUnavailable, `{"error":{"code":"unavailable","message":"loading","retryable":true}}`)
	writeBadGateway   = writeResponse(http.StatusBadGateway, "<html>")
	writeMutationKind = writeResponse(http.StatusOK, `{"kind":"mutation"}`)
)

func TestRunRetriesWithOneRequestID(t *testing.T) {
	requestIDs := make(chan string, 2)
	recordID := func(next http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			var line protocol.Request
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&line))
			requestIDs <- line.RequestID
			next(writer, request)
		}
	}
	closeSocket := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	target := newScriptedTarget(t, writeUnavailable, writeBadGateway, writeMutationKind,
		recordID(closeSocket), writeUnavailable, writeBadGateway, recordID(writeResponse(http.StatusOK, `{"value":7,"timestamp":1}`)))
	value, err := runFunction(t.Context(), target, "m:m", []byte("{}"))
	require.NoError(t, err)
	require.Equal(t, "7", string(value))
	firstID := <-requestIDs
	require.NotEmpty(t, firstID)
	require.Equal(t, firstID, <-requestIDs)
}

func TestOnlyAStoredRefusalEndsTheDoubtOfARun(t *testing.T) {
	for body, expected := range map[string]errorcode.Code{
		`{"error":{"code":"unauthenticated"}}`:              errorcode.OutcomeUnknown,
		`{"timestamp":1,"error":{"code":"function_error"}}`: errorcode.FunctionError,
	} {
		target := newScriptedTarget(t, writeMutationKind, writeBadGateway, writeResponse(http.StatusBadRequest, body))
		_, err := runFunction(t.Context(), target, "m:m", []byte("{}"))
		var failure *protocol.Error
		require.ErrorAs(t, err, &failure)
		require.Equal(t, expected, failure.Code)
	}
}

func TestPostIsRepeatedOnlyAfterARefusalWithoutEffect(t *testing.T) {
	target := newScriptedTarget(t, writeUnavailable, writeBadGateway, writeResponse(http.StatusOK, "{}"))
	_, err := changeJobs(t.Context(), target, job.RetryPath, []string{"a"})
	require.ErrorContains(t, err, "outcome_unknown")
}

// A proxy that speaks HTTP/1.0 to the server ends a cut response as if it were whole.
func TestCutListOfJobsIsAnError(t *testing.T) {
	target := newScriptedTarget(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(job.TerminatorHeader, "true")
		fmt.Fprintln(writer, `{"id":"a"}`)
	})
	err := visitJobs(t.Context(), target, job.Filter{}, func(*job.Description) (bool, error) { return true, nil })
	require.ErrorContains(t, err, "incomplete")
}

func TestReplacedDeployIsNotRepeated(t *testing.T) {
	target := newScriptedTarget(t, writeResponse(http.StatusConflict, `{"error":{"code":"conflict","message":"replaced","retryable":true}}`))
	_, err := target.sendRequest(t.Context(), http.MethodPost, "/", nil)
	require.EqualError(t, err, "conflict: replaced")
}
