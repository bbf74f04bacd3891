package action_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/server/typescript"
	"github.com/readset/readset/internal/server/variable"
)

const testTimeout = time.Minute

type object = map[string]any

// lockedBuffer is a log that is safe for concurrent use.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(text []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(text)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// fixture is a server with an app, and a client of the admin.
type fixture struct {
	*testing.T
	config server.Config
	server *server.Server
	stop   func()
	admin  *client.Client
	log    *lockedBuffer
}

// startServer starts a server without deploying.
func startServer(t *testing.T, config server.Config) *fixture {
	f := startServerWithoutWaiting(t, config)
	require.NoError(t, f.server.WaitUntilReady(t.Context()))
	f.admin = f.connect(servertest.AdminToken)
	return f
}

// startServerWithoutWaiting returns a fixture without a client of the admin.
func startServerWithoutWaiting(t *testing.T, config server.Config) *fixture {
	f := &fixture{T: t, config: config, log: &lockedBuffer{}}
	config.Logger, config.Registry = slog.New(slog.NewTextHandler(f.log, nil)), servertest.NewConfig().Registry
	ctx, cancel := context.WithCancel(t.Context())
	var err error
	f.server, err = server.New(ctx, config)
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- f.server.Run(ctx) }()
	f.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-stopped)
	})
	t.Cleanup(f.stop)
	return f
}

// runInBothLanguages runs test on a server with the Go app, and on another with the TypeScript app. adjust may be nil.
func runInBothLanguages(t *testing.T, adjust func(*server.Config), test func(*fixture)) {
	t.Parallel()
	for _, language := range []string{"go", "typescript"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			config := servertest.NewConfig()
			if adjust != nil {
				adjust(&config)
			}
			if language == "go" {
				var err error
				config.GoApp, err = newGoApp().Build()
				require.NoError(t, err)
			}
			f := startServer(t, config)
			if language == "typescript" {
				require.NoError(t, f.deploy("testdata/app"))
			}
			test(f)
		})
	}
}

func (f *fixture) deploy(directory string) error {
	bundle, err := typescript.Build(directory)
	require.NoError(f, err)
	return f.server.Deploy(f.Context(), bundle, catalog.DeployOptions{AllowsBreakingChanges: true}, func(string) {})
}

// deployModule replaces the app with one module, whose source follows the imports.
func (f *fixture) deployModule(name, source string) error {
	directory := f.TempDir()
	for file, text := range map[string]string{
		"schema.ts":  `import { defineSchema } from "readset/server"; export default defineSchema({});`,
		name + ".ts": `import { action, ApplicationError, cronJobs, httpAction, httpRouter, mutation, query, v } from "readset/server";` + source,
	} {
		require.NoError(f, os.WriteFile(filepath.Join(directory, file), []byte(text), 0o600))
	}
	return f.deploy(directory)
}

func (f *fixture) signToken(subject string) string {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": subject, "exp": time.Now().Add(time.Hour).Unix()}).SignedString([]byte(servertest.JWTSecret))
	require.NoError(f, err)
	return token
}

func (f *fixture) connect(token string) *client.Client {
	connection, err := client.New(client.Options{URLs: []string{f.server.GetURL()}, GetToken: func(context.Context) (string, error) { return token, nil }})
	require.NoError(f, err)
	f.Cleanup(connection.Close)
	return connection
}

func (f *fixture) requireAction(caller *client.Client, name string, arguments object, expected string) {
	f.Helper()
	value, err := caller.RunAction(f.Context(), name, arguments)
	require.NoError(f, err, f.log)
	require.JSONEq(f, expected, string(value))
}

func (f *fixture) requireFailure(caller *client.Client, name string, arguments object, expectedCode errorcode.Code) client.Error {
	f.Helper()
	_, err := caller.RunAction(f.Context(), name, arguments)
	failure, isFailure := errors.AsType[*client.Error](err)
	require.True(f, isFailure, "error: %v", err)
	require.Equal(f, expectedCode, failure.Code, failure)
	require.False(f, failure.IsRetryable)
	return *failure
}

// schedulePost returns the id of the job.
func (f *fixture) schedulePost(url string) (id string) {
	result, err := f.admin.Mutate(f.Context(), "app:schedulePost", object{"url": url, "fails": false})
	require.NoError(f, err)
	require.NoError(f, json.Unmarshal(result.Value, &id))
	return id
}

type answer struct {
	status int
	header http.Header
	body   string
}

// send takes the names and the values of headers in turns.
func (f *fixture) send(method, path, body string, headers ...string) answer {
	request, err := http.NewRequestWithContext(f.Context(), method, f.server.GetURL()+path, strings.NewReader(body))
	require.NoError(f, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return answer{response.StatusCode, response.Header, string(text)}
}

func (f *fixture) sendAsAdmin(method, path, body string) string {
	answered := f.send(method, path, body, "Authorization", "Bearer "+servertest.AdminToken)
	require.Equal(f, http.StatusOK, answered.status, answered.body)
	return answered.body
}

func (f *fixture) setVariable(name, value string) {
	f.sendAsAdmin(http.MethodPut, variable.Path+"?name="+name, value)
}

func (f *fixture) listJobs() (jobs []job.Description) {
	for line := range strings.Lines(strings.TrimSpace(f.sendAsAdmin(http.MethodGet, job.ListPath, ""))) {
		jobs = append(jobs, job.Description{})
		require.NoError(f, json.Unmarshal([]byte(line), &jobs[len(jobs)-1]))
	}
	return jobs
}

func (f *fixture) waitUntil(condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "the condition stays false; the log:\n%v", f.log)
	}
}

// receivedRequest waits in a mock service until it gets a status, or its sender gives up.
type receivedRequest struct {
	path, key, body string
	status          chan int
	abandoned       <-chan struct{}
}

type mockService struct {
	t        *testing.T
	url      string
	requests chan *receivedRequest
}

func startMockService(t *testing.T) *mockService {
	mock := &mockService{t: t, requests: make(chan *receivedRequest, 1000)}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received := &receivedRequest{request.URL.Path, request.Header.Get("Idempotency-Key"), string(body), make(chan int, 1), request.Context().Done()}
		mock.requests <- received
		select {
		case status := <-received.status:
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, "hello "+received.body)
		case <-received.abandoned:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(listener.Close)
	mock.url = listener.URL
	return mock
}

func (m *mockService) receive() *receivedRequest { return receive(m.t, m.requests) }

func receive[Element any](t *testing.T, channel <-chan Element) (element Element) {
	t.Helper()
	select {
	case element = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing was received")
	}
	return element
}
