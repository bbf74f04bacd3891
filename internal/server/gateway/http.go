package gateway

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/rs/cors"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

const (
	requestIDHeader = "Readset-Request-Id"
	// bodyTimeout bounds the upload of a request body.
	bodyTimeout = time.Minute
	// maxHTTPHeaderBytes holds a token, and the largest arguments of a subscription in percent-encoding.
	maxHTTPHeaderBytes = 256 << 10
)

// crossOrigin allows every origin, because the origin policy has refused the others before it runs.
var crossOrigin = cors.New(cors.Options{
	AllowOriginFunc: func(string) bool { return true },
	AllowedHeaders:  []string{"Authorization", "Content-Type", "Last-Event-ID", "Cache-Control"},
	ExposedHeaders:  []string{requestIDHeader, "Retry-After"},
	MaxAge:          3600,
})

// newHandler returns the routes behind the origin policy.
func (g *Gateway) newHandler() http.Handler {
	g.addClientRoute(http.MethodGet, protocol.SyncPath, g.serveSync)
	g.addClientRoute(http.MethodGet, "/healthz", writeOK)
	g.addClientRoute(http.MethodGet, "/readyz", g.serveReadiness)
	// The health check of HAProxy has the method OPTIONS and the path / by default.
	g.routes.Handle("OPTIONS /healthz", crossOrigin.Handler(http.HandlerFunc(writeOK)))
	g.routes.Handle("OPTIONS /readyz", crossOrigin.Handler(http.HandlerFunc(g.serveReadiness)))
	g.routes.HandleFunc("OPTIONS /{$}", g.serveReadiness)
	g.HandleCaller(http.MethodGet, eventsPath, g.serveEvents)
	g.HandleCaller(http.MethodPost, "/v1/query", g.serveQuery)
	g.HandleCaller(http.MethodPost, "/v1/mutation", g.serveMutation)
	g.routes.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if g.files != nil && request.Method == http.MethodGet && !strings.HasPrefix(request.URL.Path, "/v1/") {
			g.files.ServeHTTP(writer, request)
			return
		}
		WriteError(writer, function.NewError(errorcode.NotFound, "no endpoint at %s %.100q", request.Method, request.URL.Path), false)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if g.descriptors.checkPersistentSocket() != nil {
			writer.Header().Set("Connection", "close")
		}
		if request.ContentLength != 0 { // net/http reads the rest of the body before it answers, within the timeout of that write
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(g.timeouts.Write / 2)) // the read reports a closed socket
		}
		if err := cmp.Or(checkHeaderSize(request), g.config.OriginPolicy.Check(request)); err != nil {
			WriteError(writer, err, false)
			return
		}
		request.RemoteAddr = g.config.Proxies.FindClientAddress(request)
		// ServeMux decodes the escaped slashes of a path that also has a character such as "|", and redirects to its clean form.
		if g.routeHandler != nil && strings.HasPrefix(request.URL.RawPath, function.RoutePrefix+"/") {
			g.routeHandler.ServeHTTP(writer, request)
			return
		}
		g.routes.ServeHTTP(writer, request)
	})
}

// HandlePublic adds a route that needs no credential. pattern is one of http.ServeMux.
func (g *Gateway) HandlePublic(pattern string, handler http.Handler) {
	g.routes.Handle(pattern, handler)
}

// HandleFiles serves files at the paths that match no route.
func (g *Gateway) HandleFiles(files fs.FS) { g.files = http.FileServerFS(files) }

// HandleAdmin adds a route that needs the admin credential. pattern is one of http.ServeMux.
func (g *Gateway) HandleAdmin(pattern string, handler http.Handler) {
	g.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := g.config.Authenticator.CheckAdmin(request); err != nil {
			WriteError(writer, err, false)
			return
		}
		g.serveWithinMemory(handler, writer, request)
	})
}

func (g *Gateway) addClientRoute(method, path string, handler http.HandlerFunc) {
	g.routes.Handle(path, crossOrigin.Handler(requireMethod(method, handler)))
}

func requireMethod(method string, handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == method || request.Method == http.MethodHead && method == http.MethodGet {
			handler.ServeHTTP(writer, request)
			return
		}
		writeMethodError(writer, request, method)
	}
}

func writeMethodError(writer http.ResponseWriter, request *http.Request, allowedMethod string) {
	writer.Header().Set("Allow", allowedMethod)
	writeBody(writer, http.StatusMethodNotAllowed, &protocol.Response{
		Error: protocol.NewError(errorcode.InvalidRequest, "%s requires the method %s", request.URL.Path, allowedMethod),
	})
}

// countHeaderBytes includes the URL.
func countHeaderBytes(request *http.Request) int {
	byteCount := len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}

// checkHeaderSize enforces the limit here, since net/http reports its own in plain text.
func checkHeaderSize(request *http.Request) error {
	if byteCount := countHeaderBytes(request); byteCount > maxHTTPHeaderBytes {
		return function.NewLimitError("the HTTP header, with the URL, has %d bytes; the limit is %d", byteCount, maxHTTPHeaderBytes)
	}
	return nil
}

// HandleCaller adds a route for whoever may call functions.
func (g *Gateway) HandleCaller(method, path string, handler func(http.ResponseWriter, *http.Request, auth.Principal)) {
	authenticated := func(writer http.ResponseWriter, request *http.Request) {
		principal, err := g.config.Authenticator.AuthenticateRequest(request)
		if err == nil {
			err = g.config.Authenticator.CheckCaller(principal)
		}
		if err == nil && g.isRefusing.Load() {
			err = errNotAccepting
		}
		if err == nil && g.refusesHTTPCalls() {
			err = errIsolated
		}
		if err != nil {
			writeRefusal(writer, request, function.ToError(err), false)
			return
		}
		handler(writer, request, principal)
	}
	if method == http.MethodPost {
		authenticated = g.countHTTPCall(authenticated)
	}
	g.addClientRoute(method, path, authenticated)
}

func writeOK(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "ok\n") // the client has gone
}

// CheckReadiness returns why the server cannot answer the admin's calls, or nil.
func (g *Gateway) CheckReadiness() error {
	if g.isDraining() {
		return errDraining
	}
	if err := g.config.CheckReadiness(); err != nil {
		return function.NewError(errorcode.Unavailable, "not ready: %v", err)
	}
	if g.isRefusing.Load() {
		return errNotAccepting
	}
	return nil
}

func (g *Gateway) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	var err error
	switch { // CheckReadiness may wait for storage, so the known causes come first
	case g.isStopping.Load():
		err = errDraining
	case g.isIsolated.Load():
		err = errIsolated
	case g.plan.Load().IsShedding:
		err = errShedding
	default:
		err = cmp.Or(g.CheckReadiness(), g.config.Authenticator.CheckReady())
	}
	if err != nil {
		WriteError(writer, err, false)
		return
	}
	writeOK(writer, request)
}

func (g *Gateway) serveQuery(writer http.ResponseWriter, request *http.Request, principal auth.Principal) {
	var call protocol.Call
	g.serveCall(writer, request, principal, &call, func() *protocol.Request { return &protocol.Request{Type: protocol.TypeQuery, Call: call} })
}

func (g *Gateway) serveMutation(writer http.ResponseWriter, request *http.Request, principal auth.Principal) {
	var body struct {
		protocol.Call
		RequestID *string `json:"requestId"`
	}
	g.serveCall(writer, request, principal, &body, func() *protocol.Request {
		isGenerated := body.RequestID == nil
		if isGenerated {
			body.RequestID = new(protocol.NewRequestID())
			if rules := g.config.Executor.GetHomeRules(); rules != nil {
				*body.RequestID = rules.AddHome(*body.RequestID, body.Call)
			}
			writer.Header().Set(requestIDHeader, *body.RequestID)
		}
		return &protocol.Request{Type: protocol.TypeMutation, Call: body.Call, RequestID: *body.RequestID, IsRequestIDGenerated: isGenerated}
	})
}

// serveCall decodes the request's body into body, and then runs the call that makeCall returns.
func (g *Gateway) serveCall(writer http.ResponseWriter, request *http.Request, principal auth.Principal, body any, makeCall func() *protocol.Request) {
	var memory budget.Account
	memory.Open(g.config.Memory, getCallerKey(principal, request.RemoteAddr))
	defer memory.Close()
	if err := readJSONBody(writer, request, &memory, body); err != nil {
		WriteError(writer, err, false)
		return
	}
	call, holder := makeCall(), account{key: getIdentityKey(principal)}
	var response protocol.Response
	if charge, failure := g.acquireRequest(&holder, &memory, call.Call); failure != nil {
		response.Error = toClientError(failure, false)
		g.recordOutcome(call.Type, response.Error)
	} else {
		defer g.releaseRequest(&holder, &memory, charge)
		responses := make(chan protocol.Response, 1)
		g.startRequest(call, principal, &memory, func(finished protocol.Response) { responses <- finished })
		select {
		case response = <-responses:
		case <-g.callEvictions:
			writeEviction(writer, call)
			<-responses // the call uses memory until then
			return
		}
	}
	var outputCharge budget.Charge
	defer memory.Release(&outputCharge)
	if failure := reserveOutput(&memory, &outputCharge, 0, getPayloadBytes(&response)); failure != nil {
		if call.Type == protocol.TypeMutation { // any other code would say that it did not commit
			failure = function.NewError(errorcode.OutcomeUnknown, "the reply cannot be sent now, because %s", failure.Message)
		}
		response = protocol.Response{Error: toClientError(failure, false)}
	}
	if response.Error != nil && response.Error.IsRetryable {
		response.Error.RequestID = call.RequestID
	} else if response.Error != nil {
		writer.Header().Del(requestIDHeader) // the error is not stored under a generated id
	}
	writeResponse(writer, &response)
}

// writeEviction answers a call that is in progress on an isolated server, so that its caller can retry on another.
func writeEviction(writer http.ResponseWriter, call *protocol.Request) {
	failure := errIsolated
	if call.Type == protocol.TypeMutation {
		failure = function.NewError(errorcode.OutcomeUnknown, "the mutation may have committed, but %s", errIsolated.Message)
	}
	response := protocol.Response{Error: toClientError(failure, false)}
	response.Error.RequestID = call.RequestID
	writer.Header().Set("Connection", "close") // a further request would wait for this handler
	writeResponse(writer, &response)
}

// ReadBody returns a request's body of at most maxBytes. The error is a *function.Error.
func ReadBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	if request.Header.Get("Content-Encoding") != "zstd" { // a command compresses a body that a proxy has refused
		return readAll(writer, request.Body, maxBytes)
	}
	const maxWindowBytes = 32 << 20
	decoder, err := zstd.NewReader(request.Body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return readAll(writer, decoder, maxBytes)
}

func readAll(writer http.ResponseWriter, source io.Reader, maxBytes int64) ([]byte, error) {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // the read reports a closed socket
	body, err := io.ReadAll(http.MaxBytesReader(writer, io.NopCloser(source), maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, function.NewError(errorcode.LimitExceeded, "the request body exceeds the limit of %d bytes", maxBytes)
	}
	if failure, isRefusal := errors.AsType[*function.Error](err); isRefusal {
		return nil, failure
	}
	if err != nil {
		return nil, newInvalidRequest("cannot read the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

// readJSONBody decodes a request's body into target. The error is a *function.Error.
func readJSONBody(writer http.ResponseWriter, request *http.Request, memory *budget.Account, target any) error {
	upload := &chargedReader{source: request.Body, memory: memory, byteCount: countHeaderBytes(request)}
	defer memory.Release(&upload.charge)
	body, err := readAll(writer, upload, protocol.MaxRequestBytes)
	if err != nil {
		return err
	}
	if failure := decodeWithinBudget(memory, &upload.charge, body, target); failure != nil {
		return failure
	}
	return nil
}

// writeWithTimeout writes and flushes data, and fails if the client stops accepting it.
func writeWithTimeout(writer http.ResponseWriter, data []byte, timeout time.Duration) error {
	return writePartsWithTimeout(writer, [][]byte{data}, timeout)
}

func writePartsWithTimeout(writer http.ResponseWriter, parts [][]byte, timeout time.Duration) error {
	controller := http.NewResponseController(writer)
	for _, part := range parts {
		for chunk := range slices.Chunk(part, maxUnsentBytes) {
			_ = controller.SetWriteDeadline(time.Now().Add(timeout)) // the write reports a closed socket
			if _, err := writer.Write(chunk); err != nil {
				return err
			}
		}
	}
	return errors.Join(controller.Flush(), controller.SetWriteDeadline(time.Time{}))
}
