package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/server/membership"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/scheduler"
)

const (
	testTimeout    = 20 * time.Second
	testAdminToken = "admin-token-of-the-tests"
	testJWTSecret  = "jwt-secret-of-the-tests-32-bytes-long"
)

// newKeyFunction returns a function over one key of the store, with the argument {"key"}.
func newKeyFunction(kind function.Kind, run func(call *function.Call, key, value []byte) function.Outcome) *functiontest.Function {
	return &functiontest.Function{IsMutation: kind == function.Mutation, Body: func(call *function.Call) (function.Outcome, error) {
		var arguments keyArguments
		if err := json.Unmarshal(call.Arguments, &arguments); err != nil {
			return function.Outcome{}, err
		}
		key := getStorageKey(arguments.Key)
		value, err := call.Snapshot.Get(key)
		if value == nil {
			value = []byte("null")
		}
		return run(call, key, value), err
	}}
}

func getStorageKey(name string) []byte { return append([]byte{kv.TablePrefix}, name...) }

var program = functiontest.Program{
	"keys:get": newKeyFunction(function.Query, func(_ *function.Call, _, value []byte) function.Outcome {
		if string(value) == `"throw"` {
			return function.Outcome{Thrown: &function.Error{Code: errorcode.FunctionError, Message: "thrown", Data: []byte("7"), Detail: "private stack"}}
		}
		return function.Outcome{Value: value}
	}),
	"keys:getLength": newKeyFunction(function.Query, func(_ *function.Call, _, value []byte) function.Outcome {
		return function.Outcome{Value: []byte(strconv.Itoa(len(value)))}
	}),
	"keys:getMany": {Body: func(call *function.Call) (function.Outcome, error) {
		var arguments keyArguments
		err := json.Unmarshal(call.Arguments, &arguments)
		if err != nil {
			return function.Outcome{}, err
		}
		value, err := call.Snapshot.Get(getStorageKey(arguments.Key))
		count, _ := strconv.Atoi(string(value))
		for index := 0; index < count && err == nil; index++ {
			_, err = call.Snapshot.Get(getStorageKey(strings.Repeat("k", 1000) + strconv.Itoa(index)))
		}
		return function.Outcome{Value: []byte("null")}, err
	}},
	"keys:fail": {Body: func(*function.Call) (function.Outcome, error) {
		return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "the query never has a result")
	}},
	// Each run makes its own copy, as a real function does.
	"keys:copy": newKeyFunction(function.Query, func(_ *function.Call, _, value []byte) function.Outcome {
		return function.Outcome{Value: bytes.Clone(value)}
	}),
	"keys:getInMutation": newKeyFunction(function.Mutation, func(_ *function.Call, _, value []byte) function.Outcome {
		return function.Outcome{Value: value}
	}),
	"users:getSubject": newKeyFunction(function.Query, func(call *function.Call, _, value []byte) function.Outcome {
		return function.Outcome{Value: encodeJSON([]string{strings.Trim(call.Identity["sub"], `"`), string(value)}), ClaimsRead: []string{"sub"}}
	}),
	"keys:increment": newKeyFunction(function.Mutation, func(_ *function.Call, key, value []byte) function.Outcome {
		count, _ := strconv.Atoi(string(value))
		value = []byte(strconv.Itoa(count + 1))
		return function.Outcome{Value: value, Writes: []kv.Pair{{Key: key, Value: value}}}
	}),
}

type keyArguments struct {
	Key string `json:"key"`
}

// testServer is a gateway with the production scheduler and executor, on an in-memory store.
type testServer struct {
	*Gateway
	t            testing.TB
	store        *kvtest.Store
	storage      membership.Storage
	catalog      *functiontest.Catalog
	url          string
	dialNetwork  func(ctx context.Context, network, address string) (net.Conn, error) // nil for TCP
	isOverloaded atomic.Bool                                                          // refuses mutations
	// programLoadCount counts the mutations that have loaded their program, which isOverloaded no longer affects.
	programLoadCount atomic.Int64
}

// refusingCatalog fails every mutation with a retryable error while isOverloaded is set.
type refusingCatalog struct {
	function.Catalog
	server *testServer
}

func (c refusingCatalog) GetProgram(at kv.Stamp) (function.Program, error) {
	if c.server.isOverloaded.Load() {
		return nil, function.NewError(errorcode.Overloaded, "the test refuses mutations")
	}
	c.server.programLoadCount.Add(1)
	return c.Catalog.GetProgram(at)
}

func newStore() *kvtest.Store { return kvtest.NewStore(host.NewSystem()) }

func startServer(t testing.TB, store *kvtest.Store, adjustments ...func(*Gateway)) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return startServerOn(t, store, listener, func(s *testServer) {
		s.store = store
		for _, adjust := range adjustments {
			adjust(s.Gateway)
		}
	})
}

func startServerOn(t testing.TB, store kv.Store, listener net.Listener, adjust func(*testServer)) *testServer {
	system, logger, registry := host.NewSystem(), slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	var catalog functiontest.Catalog
	catalog.SetProgram(0, program)
	ranges := cache.New(cache.Config{Host: system, Store: store, Registerer: registry, Logger: logger})
	waitUntil(t, ranges.IsReady) // a subscription that precedes the start of the feed runs again, and gets an extra label
	pool := batch.NewPool(system, runtime.GOMAXPROCS(0), store.Flush)
	memory := budget.New(1 << 30)
	queries := scheduler.New(scheduler.Config{
		Host: system, Store: store, Cache: ranges, Catalog: &catalog, Pool: pool, GetFreeBytes: memory.GetFreeBytes, Registerer: registry, Logger: logger,
	})
	transactor := mutation.NewTransactor(mutation.Config{Host: system, Store: store, Cache: ranges, Registerer: registry})
	authenticator, err := auth.New(t.Context(), auth.Config{AdminToken: testAdminToken, JWTSecret: testJWTSecret}, logger)
	require.NoError(t, err)
	origins, err := auth.NewOriginPolicy([]string{"https://app.example.com"}, true)
	require.NoError(t, err)
	s := &testServer{t: t, catalog: &catalog, url: "http://" + listener.Addr().String()}
	s.storage = membership.Storage{Store: store, Cache: ranges, Transactor: transactor}
	executor := mutation.NewExecutor(transactor, refusingCatalog{&catalog, s}, pool)
	s.Gateway = New(Config{
		Host: system, Pool: pool, Scheduler: queries, Executor: executor, Authenticator: authenticator, OriginPolicy: origins,
		Memory:         memory,
		CheckReadiness: func() error { return nil }, Registerer: registry, Logger: logger,
	})
	s.timeouts.Tick, s.timeouts.Identity, s.timeouts.Unsent = 10*time.Millisecond, testTimeout, time.Hour
	adjust(s)
	if s.config.TLSConfig != nil {
		s.url = strings.Replace(s.url, "http", "https", 1)
	}
	served := make(chan error, 1)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		s.kill()
		require.NoError(t, <-served)
		s.waitForUsage(usage{})
		require.Empty(t, s.limits.identities)
		waitUntil(t, func() bool { return s.config.Memory.GetUsedBytes() == 0 })
		queries.Close()
		ranges.Close()
	})
	return s
}

// kill closes every connection without a drain.
func (s *testServer) kill() {
	if !s.isDraining() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		s.Shutdown(ctx, 0)
	}
}

func (s *testServer) write(key, value string) kv.Timestamp {
	return s.store.Write(kv.Pair{Key: getStorageKey(key), Value: []byte(value)})
}

func (s *testServer) waitForUsage(expected usage) {
	s.t.Helper()
	waitUntil(s.t, func() bool { return s.limits.getServerUsage() == expected })
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func signToken(t testing.TB, subject string, lifetime time.Duration) string {
	claims := jwt.MapClaims{"sub": subject, "exp": time.Now().Add(lifetime).Unix()}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(testJWTSecret))
	require.NoError(t, err)
	return token
}

// httpReply is a finished HTTP response.
type httpReply struct {
	protocol.Response
	status int
	header http.Header
}

func (s *testServer) newRequest(method, path, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	require.NoError(s.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	return request
}

func (s *testServer) sendHTTP(method, path, body string, headers ...string) httpReply {
	response, err := http.DefaultClient.Do(s.newRequest(method, path, body, headers...))
	require.NoError(s.t, err)
	defer response.Body.Close()
	reply := httpReply{status: response.StatusCode, header: response.Header}
	if response.Header.Get("Content-Type") == "application/json" {
		require.NoError(s.t, json.NewDecoder(response.Body).Decode(&reply.Response))
	}
	return reply
}

// rawSocket is a WebSocket without the client's logic.
type rawSocket struct {
	net.Conn
	t      testing.TB
	reader io.ReadWriter
	lines  []string
	// staleIDs is nil unless the socket skips stale notices. It has the subscriptions whose last line was one.
	staleIDs map[uint64]bool
}

// skipStaleNotices is for a test of something other than staleness, whose work can make an update late on a busy machine.
// receive then omits each notice, and the label that ends it.
func (r *rawSocket) skipStaleNotices() *rawSocket {
	r.staleIDs = map[uint64]bool{}
	return r
}

func (r *rawSocket) shouldSkip(response protocol.Response) bool {
	if r.staleIDs == nil || response.Type == protocol.TypeHeartbeat {
		return response.Type == protocol.TypeHeartbeat
	}
	wasStale := r.staleIDs[response.ID]
	r.staleIDs[response.ID] = response.Type == protocol.TypeStale
	return response.Type == protocol.TypeStale || wasStale && response.Type == protocol.TypeUnchanged
}

func (s *testServer) dial() *rawSocket { return s.dialPath(protocol.SyncPath) }

func (s *testServer) dialPath(path string) *rawSocket { return s.dialWithHeader(path, nil) }

func (s *testServer) dialWithHeader(path string, header http.Header) *rawSocket {
	dialer := ws.Dialer{NetDial: s.dialNetwork, Header: ws.HandshakeHeaderHTTP(header), TLSConfig: &tls.Config{InsecureSkipVerify: true}}
	conn, buffered, _, err := dialer.Dial(s.t.Context(), strings.Replace(s.url, "http", "ws", 1)+path)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	if buffered == nil {
		buffered = bufio.NewReader(conn)
	}
	socket := &rawSocket{Conn: conn, t: s.t, reader: struct {
		io.Reader
		io.Writer
	}{buffered, conn}}
	socket.expect(protocol.TypeHello)
	return socket
}

func (r *rawSocket) send(lines ...string) {
	require.NoError(r.t, wsutil.WriteClientText(r, []byte(strings.Join(lines, "\n"))))
}

// receive skips heartbeats.
func (r *rawSocket) receive() (response protocol.Response, err error) {
	require.NoError(r.t, r.SetReadDeadline(time.Now().Add(testTimeout)))
	for response.Type == "" || r.shouldSkip(response) {
		response = protocol.Response{}
		if len(r.lines) == 0 {
			message, err := wsutil.ReadServerText(r.reader)
			if err != nil {
				return response, err
			}
			r.lines = strings.Split(strings.TrimSuffix(string(message), "\n"), "\n")
		}
		require.NoError(r.t, json.Unmarshal([]byte(r.lines[0]), &response))
		r.lines = r.lines[1:]
	}
	return response, nil
}

func (r *rawSocket) expect(responseType string) protocol.Response {
	r.t.Helper()
	response, err := r.receive()
	require.NoError(r.t, err)
	require.Equal(r.t, responseType, response.Type, "%s", encodeJSON(response))
	return response
}

func (r *rawSocket) expectError(code errorcode.Code, text string) protocol.Response {
	r.t.Helper()
	response := r.expect(protocol.TypeError)
	require.Equal(r.t, code, response.Error.Code, response.Error.Message)
	require.Contains(r.t, response.Error.Message, text)
	return response
}

func (r *rawSocket) expectClose(status ws.StatusCode) {
	r.t.Helper()
	_, err := r.receive()
	var closed wsutil.ClosedError
	require.ErrorAs(r.t, err, &closed)
	require.Equal(r.t, status, closed.Code)
}

func formatSubscribe(id int, functionName, key string) string {
	return string(encodeJSON(protocol.Request{
		Type: protocol.TypeSubscribe, ID: uint64(id), Call: protocol.Call{Function: functionName, Arguments: encodeJSON(keyArguments{key})},
	}))
}

func newClient(t testing.TB, options client.Options) *client.Client {
	onChange := options.OnConnectionChange
	options.OnConnectionChange = func(serverURL string, err error) {
		require.NotErrorIs(t, err, client.ErrProtocolViolation)
		if onChange != nil {
			onChange(serverURL, err)
		}
	}
	connection, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// updateLog collects the updates of a client's subscription.
type updateLog struct {
	*client.Subscription
	t       testing.TB
	updates chan client.Update
}

func subscribe(t testing.TB, connection *client.Client, functionName, key string) *updateLog {
	log := &updateLog{t: t, updates: make(chan client.Update, 100_000)}
	var err error
	log.Subscription, err = connection.Subscribe(functionName, keyArguments{key}, func(update client.Update) { log.updates <- update })
	require.NoError(t, err)
	return log
}

func receiveFrom[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case received := <-channel:
		return received
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing was received")
		panic("unreachable")
	}
}

func (l *updateLog) expect(kind client.UpdateKind, value string) client.Update {
	l.t.Helper()
	update := receiveFrom(l.t, l.updates)
	require.Equal(l.t, kind, update.Kind, "%+v", update)
	require.Equal(l.t, value, string(update.Value))
	return update
}

func (l *updateLog) waitForValue(value string) {
	l.t.Helper()
	for update := (client.Update{}); string(update.Value) != value; {
		update = receiveFrom(l.t, l.updates)
	}
}

func (s *testServer) countDisconnections(reason string) int {
	return int(testutil.ToFloat64(s.metrics.disconnections.WithLabelValues(reason)))
}
