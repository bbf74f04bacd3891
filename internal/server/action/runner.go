// Package action runs the functions that have effects outside the database.
//
// An action has no snapshot and no transaction. It calls queries and mutations as a client does, and holds only memory while
// it waits. This package never repeats an action; package job repeats a scheduled one.
package action

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/egress"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/scheduler"
)

const storageTimeout = 10 * time.Second

// ErrInterrupted is what an action throws if its server stops before the action has ended.
var ErrInterrupted = function.NewError(errorcode.OutcomeUnknown, "the server stopped while the action was running; it may have had effects")

// Catalog is a function.Catalog that knows which functions this server cannot run.
type Catalog interface {
	function.Catalog
	LacksFunction(at kv.Stamp, name string) bool
	CheckGoCode(at kv.Stamp) error
}

// Config holds the dependencies of a Runner. Registerer may be nil.
type Config struct {
	Store       kv.Store
	Cache       *cache.Cache
	Catalog     Catalog
	Scheduler   *scheduler.Scheduler
	Executor    *mutation.Executor
	Transactor  *mutation.Transactor
	GetTime     func() time.Time
	MemoryBytes int // of all running actions; 0 selects DefaultMemoryBytes
	Monitor     *runlog.Monitor
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
}

// Runner runs the actions of one server. It is safe for concurrent use.
type Runner struct {
	Config
	transport *http.Transport
	admission admission
	// processors has an element for each run that computes. Half of the processors stay free for queries and mutations.
	processors chan struct{}
	// entrance has an element for the one new run that waits for processors. So the runs that hold a VM already come first,
	// and a burst reuses a few VMs instead of creating one for each run.
	entrance  chan struct{}
	jobFlow   batch.Flow
	thrownLog function.ThrownLog

	lifetime  context.Context
	interrupt context.CancelCauseFunc
	runs      sync.WaitGroup // of reservations
	// forwardingLock is held for reading by each call of another server that is in progress, and for good after Shutdown.
	forwardingLock sync.RWMutex
	// sendingLock is the same for the calls that this server has passed to another, whose closing can outlast their runs.
	sendingLock sync.RWMutex
}

// NewRunner returns a Runner. The caller must call Shutdown.
func NewRunner(config Config) *Runner {
	r := &Runner{Config: config, transport: egress.NewTransport(), processors: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))}
	r.entrance = make(chan struct{}, 1)
	r.admission.initialize(config.MemoryBytes)
	r.lifetime, r.interrupt = context.WithCancelCause(context.Background())
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_actions_running", Help: "Actions in progress, including those that wait."},
		func() float64 { return float64(r.admission.getUsage().runCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_action_memory_bytes", Help: "Memory that is charged to the actions in progress."},
		func() float64 { return float64(r.admission.getUsage().byteCount) })
	return r
}

// Shutdown refuses new actions, waits up to gracePeriod for the running actions, and then interrupts them.
func (r *Runner) Shutdown(gracePeriod time.Duration) {
	r.admission.close()
	defer time.AfterFunc(gracePeriod, func() { r.interrupt(ErrInterrupted) }).Stop()
	r.forwardingLock.Lock()
	r.runs.Wait()
	r.interrupt(ErrInterrupted)
	r.sendingLock.Lock()
	r.transport.CloseIdleConnections()
}

// Request is one call of an action.
type Request struct {
	Function  string
	Arguments []byte
	Principal auth.Principal
	// Caller and Flow are zero for a job.
	Caller budget.CallerKey
	Flow   *batch.Flow
	// ID, unless empty, is a UUIDv7. Of the requests of a caller with one ID, at most one starts, on any server.
	ID    string
	JobID string
	HTTP  *function.HTTPExchange // for an HTTP action
	// IdentityErr, if set, is why the server refuses Principal. It does not apply to an HTTP action that AllowsAnonymous.
	IdentityErr error

	parent *runHost // of the action that has called this one, or nil
	depth  int      // the number of actions that have called this one
	logID  logID
}

// logID is the request id in the log lines of an action, and of the mutations and actions that it calls.
type logID string

func (id logID) String() string { return string(id) }

func (r *Request) assignLogID() {
	r.logID = cmp.Or(r.logID, logID(r.JobID), logID(r.ID))
	if r.logID == "" {
		r.logID = logID(protocol.NewRequestID())
	}
}

// Call runs the action that request names. After an error, which is a *function.Error, this call has not started it. Nor has
// any other with its ID, nor will any, unless the code is retryable or errorcode.RequestExpired.
// Every later failure is Outcome.Thrown.
func (r *Runner) Call(request Request) (function.Outcome, error) {
	return r.call(r.lifetime, request, request.Principal.IsAdmin)
}

func (r *Runner) call(ctx context.Context, request Request, allowsInternal bool) (function.Outcome, error) {
	at, err := r.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return function.Outcome{}, errStartUnavailable
	}
	callee, err := r.findCallee(at, &request, allowsInternal)
	if err != nil {
		return function.Outcome{}, r.confirmRefusal(at, &request, function.ToStorageError(err))
	}
	var reservation *Reservation
	if request.parent == nil {
		reservation, err = r.reserve(request.Function, callee, request.Caller)
	} else {
		reservation, err = request.parent.reserveNested(ctx, request.Function, callee)
	}
	if err != nil {
		return function.Outcome{}, r.confirmRefusal(at, &request, function.ToError(err))
	}
	defer reservation.Release()
	var limit *function.RateLimit
	if !allowsInternal {
		limit = function.GetRateLimit(callee)
	}
	if err := r.commitStart(at, &request, limit); err != nil {
		return function.Outcome{}, err
	}
	request.assignLogID()
	outcome := reservation.Run(ctx, callee, at, request)
	logged := outcome.Thrown
	if logged != nil && request.HTTP != nil { // the sender of an HTTP request learns nothing of the error
		logged = &function.Error{Detail: strings.TrimSpace(fmt.Sprintf("%s %s\n%s", logged.Message, logged.Data, logged.Detail))}
	}
	r.thrownLog.Write(r.Logger, request.Function, logged, "request_id", request.logID)
	return outcome, nil
}

// findCallee sets the canonical arguments of request, or the function of an HTTP request.
func (r *Runner) findCallee(at kv.Stamp, request *Request, allowsInternal bool) (function.Function, error) {
	program, err := r.Catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	if request.HTTP != nil {
		return findRouteHandler(program, request)
	}
	callee, err := function.FindCallable(program, request.Function, function.Action, allowsInternal)
	if err != nil {
		return nil, err
	}
	request.Arguments, err = callee.CanonicalizeArguments(request.Arguments)
	return callee, err
}

func findRouteHandler(program function.Program, request *Request) (callee function.Function, err error) {
	if request.Function, err = function.FindRoute(program, request.HTTP); err != nil {
		return nil, err
	}
	callee, err = function.FindCallable(program, request.Function, function.HTTPAction, true)
	if err != nil || request.IdentityErr == nil || function.GetActionPolicy(callee).AllowsAnonymous {
		return callee, err
	}
	refusal := *function.ToError(request.IdentityErr)
	refusal.Message += "; a route that checks its senders itself must declare allowAnonymous"
	return nil, &refusal
}

// Run runs callee, a function at the stamp whose arguments are canonical, until it ends or ctx does. Call it at most once.
func (s *Reservation) Run(ctx context.Context, callee function.Function, at kv.Stamp, request Request) function.Outcome {
	timeout := function.GetActionPolicy(callee).Timeout
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errEnded)
	defer context.AfterFunc(s.runner.lifetime, func() { cancel(ErrInterrupted) })()
	defer time.AfterFunc(timeout, func() {
		cancel(function.NewError(errorcode.FunctionTimeout, "%s ran for more than its timeout of %v; it may have had effects", request.Function, timeout))
	}).Stop()
	request.assignLogID()
	if request.Flow == nil {
		request.Flow = &s.runner.jobFlow
	}
	host := &runHost{Runner: s.runner, Reservation: s, ctx: ctx, request: request, tree: &runTree{cancel: cancel}}
	if request.parent != nil {
		host.tree = request.parent.tree
	}
	call := &function.Call{
		Arguments: request.Arguments, Identity: request.Principal.Identity, Snapshot: recentSnapshot{s.runner.Cache, at},
		Origin: function.Origin{Logger: s.runner.Logger, Function: request.Function, RequestID: request.logID},
		Action: &function.ActionCall{Context: ctx, Host: host, JobID: request.JobID, HTTP: request.HTTP},
	}
	rand.Read(call.Seed[:])
	startTime := time.Now()
	outcome, err := callee.Run(call)
	if errors.Is(context.Cause(ctx), errReplaced) { // even if the handler has caught the error of its call
		err = errReplaced
	}
	if err != nil {
		outcome = function.Outcome{Thrown: function.ToError(err)}
	}
	if thrown := outcome.Thrown; thrown != nil {
		outcome.Thrown = finalizeError(thrown, cmp.Or(context.Cause(ctx), context.Cause(s.runner.lifetime)))
	}
	s.runner.Monitor.GetMeter(request.Function, callee.Kind()).Record(call, &outcome, nil, time.Since(startTime))
	return outcome
}

var errEnded = function.NewUsageError("the action has ended")

// finalizeError returns the error of an action that has started, and whose context has ended with cause unless that is nil.
// Its code is never that of a refusal, which a callee may have thrown. Only an interruption by the server has errorcode.OutcomeUnknown.
func finalizeError(thrown *function.Error, cause error) *function.Error {
	if failure, isFailure := errors.AsType[*function.Error](cause); isFailure {
		return failure
	}
	switch thrown.Code {
	case errorcode.FunctionError, errorcode.FunctionTimeout, errorcode.LimitExceeded:
		return thrown
	default:
		return &function.Error{Code: errorcode.FunctionError, Message: "the action failed: " + thrown.Message, Detail: thrown.Detail}
	}
}

// IsInterruption reports whether thrown, which may be nil, means that the server could not finish the run, though another may.
func IsInterruption(thrown *function.Error) bool {
	return thrown != nil && thrown.Code == errorcode.OutcomeUnknown
}
