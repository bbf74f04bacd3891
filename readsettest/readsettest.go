// Package readsettest runs an app inside a Go test, on the real server with its storage in memory.
//
//	func TestOfferExpires(t *testing.T) {
//		server := readsettest.Start(t, app)
//		driver := server.WithIdentity(readsettest.Identity{"sub": "driver-1"})
//		id, err := readsettest.Mutate[string](driver, "offers:make", nil)
//		...
//		server.AdvanceTime(time.Minute)
//	}
//
// The clock stands still until AdvanceTime, and jobs run only during that call.
package readsettest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/variable"
	"github.com/readset/readset/internal/tools/sandbox"
)

// Server is an app with an empty database. As a Caller it is anonymous. Its methods fail the test on an error.
type Server struct {
	*caller
	// URL is the base URL of the server. HTTP actions are under URL + "/http".
	URL string

	sandbox *sandbox.Sandbox
}

// Start runs app until the test ends. The server's log goes to the test's output.
func Start(t testing.TB, app *readset.App) *Server {
	t.Helper()
	goApp, err := app.Build()
	requireNoError(t, err)
	running, err := sandbox.Start(t.Context(), sandbox.Options{GoApp: goApp, Logger: slog.New(slog.NewTextHandler(newTestOutput(t), nil))})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, running.Stop()) })
	return &Server{caller: connect(t, running.URL, ""), URL: running.URL, sandbox: running}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal("readsettest:", err)
	}
}

// Identity is the claims of a caller's token. It needs "sub".
type Identity map[string]any

// WithIdentity returns a signed-in caller.
func (s *Server) WithIdentity(identity Identity) Caller {
	s.t.Helper()
	if subject, _ := identity["sub"].(string); subject == "" {
		s.t.Fatal(`readsettest: an Identity needs the claim "sub", as a string`)
	}
	claims := jwt.MapClaims{"exp": time.Now().Add(24 * time.Hour).Unix()}
	maps.Copy(claims, identity)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(s.sandbox.JWTSecret))
	requireNoError(s.t, err)
	return connect(s.t, s.URL, token)
}

// AsAdmin returns a caller that may call internal functions, and gets the Detail of errors.
func (s *Server) AsAdmin() Caller { return connect(s.t, s.URL, s.sandbox.AdminToken) }

// Now returns the time of the database, which starts at the time of Start.
func (s *Server) Now() time.Time { return s.sandbox.GetTime() }

// AdvanceTime moves the clock forward. On the way it runs each job at its due time, and waits for it. AdvanceTime(0) runs the
// jobs that are due now.
func (s *Server) AdvanceTime(duration time.Duration) {
	s.t.Helper()
	requireNoError(s.t, s.sandbox.AdvanceTime(duration))
}

// SetVariable does what `readset env set` does.
func (s *Server) SetVariable(name, value string) {
	s.t.Helper()
	s.sendAsAdmin(http.MethodPut, variable.Path+"?name="+url.QueryEscape(name), value)
}

// Job is a line of `readset job list --json`.
type Job = job.Description

// ListJobs returns the jobs that are pending, retrying, failed or recurring.
func (s *Server) ListJobs() (jobs []Job) {
	s.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(s.sendAsAdmin(http.MethodGet, job.ListPath, ""))) {
		jobs = append(jobs, Job{})
		requireNoError(s.t, json.Unmarshal([]byte(line), &jobs[len(jobs)-1]))
	}
	return jobs
}

func (s *Server) sendAsAdmin(method, path, body string) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.URL+path, strings.NewReader(body))
	requireNoError(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.sandbox.AdminToken)
	response, err := http.DefaultClient.Do(request)
	requireNoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, path, text)
	}
	requireNoError(s.t, err)
	return string(text)
}

// Caller is a Server, or a result of WithIdentity or AsAdmin.
type Caller interface {
	// GetClient returns the caller's client, as for subscriptions.
	GetClient() *client.Client
	// GetToken returns the caller's bearer token, as for HTTP actions.
	GetToken() string

	getContext() context.Context
}

type caller struct {
	t      testing.TB
	token  string
	client *client.Client
}

func connect(t testing.TB, serverURL, token string) *caller {
	connection, err := client.New(client.Options{URLs: []string{serverURL}, GetToken: func(context.Context) (string, error) { return token, nil }})
	requireNoError(t, err)
	t.Cleanup(connection.Close)
	return &caller{t, token, connection}
}

func (c *caller) GetClient() *client.Client   { return c.client }
func (c *caller) GetToken() string            { return c.token }
func (c *caller) getContext() context.Context { return c.t.Context() }

// Query runs a query and decodes its result. What the function returns as an error is a *client.Error.
func Query[Result any](caller Caller, name string, arguments any) (Result, error) {
	reply, err := caller.GetClient().Query(caller.getContext(), name, arguments)
	return decodeResult[Result](reply.Value, err)
}

// Mutate is Query for a mutation.
func Mutate[Result any](caller Caller, name string, arguments any) (Result, error) {
	reply, err := caller.GetClient().Mutate(caller.getContext(), name, arguments)
	return decodeResult[Result](reply.Value, err)
}

// RunAction is Query for an action.
func RunAction[Result any](caller Caller, name string, arguments any) (Result, error) {
	return decodeResult[Result](caller.GetClient().RunAction(caller.getContext(), name, arguments))
}

func decodeResult[Result any](value []byte, err error) (result Result, _ error) {
	if err == nil {
		err = json.Unmarshal(value, &result)
	}
	return result, err
}
