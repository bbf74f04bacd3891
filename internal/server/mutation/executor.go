package mutation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/watchdog"
)

// Limits of mutations.
const (
	// MaxReplyBytes bounds the result of a mutation, which is stored with its request record.
	MaxReplyBytes = 2 << 20
	// MaxClockSkew is how far the time in a request id may be from the server's clock.
	MaxClockSkew = 24 * time.Hour
)

// Request is one call of a mutation. Every retry must repeat all its fields but Flow, Caller, IsIDGenerated and Identity, in which
// only the claims "iss" and "sub" must stay the same.
type Request struct {
	Function  string
	Arguments []byte
	Identity  function.Identity
	IsAdmin   bool      // permits internal functions
	ID        uuid.UUID // version 7
	// Home is the rest of the request id, or nil: the key at which the request is recorded.
	Home []byte
	// IsIDGenerated means that this server made ID, and will not tell it to the caller together with a final error. Such an
	// error is then not stored.
	IsIDGenerated bool
	// Flow is the caller's, and holds new work. The callers without one share a flow.
	Flow *batch.Flow
	// Caller pays for the function's rate limit, unless IsAdmin.
	Caller budget.CallerKey
	// Run, if set, replaces callee.Run in each attempt.
	Run func(callee function.Function, call *function.Call, at kv.Stamp) (function.Outcome, error)
}

// Reply is the committed outcome of a request. If the function threw, it wrote nothing.
type Reply struct {
	Value     []byte
	Thrown    *function.Error
	Timestamp kv.Timestamp
}

// Executor runs the mutations of clients. It is safe for concurrent use.
type Executor struct {
	// Monitor may be set before the first request.
	Monitor *runlog.Monitor

	transactor  *Transactor
	catalog     function.Catalog
	pool        *batch.Pool
	sharedFlow  batch.Flow
	classes     sync.Map // of *functionClass, by function name
	predictions sync.Map // of *prediction, by its key
	homes       homeRuleCache
	oversized   oversizedRequests
	cpuMonitor  watchdog.CPUMonitor
	unusedRuns  sync.Pool // of *nativeRun
}

// NewExecutor returns an Executor. The workers of pool must flush the transactor's store.
func NewExecutor(transactor *Transactor, catalog function.Catalog, pool *batch.Pool) *Executor {
	return &Executor{transactor: transactor, catalog: catalog, pool: pool, cpuMonitor: watchdog.ProcessMonitor{}}
}

// functionClass is the state of one function.
type functionClass struct {
	flow  batch.Flow
	meter *runlog.Meter
	// freshUntil is the time until which requests start at a fresh stamp; see preferFreshStarts.
	freshUntil atomic.Int64
	collisions collisionStreak
	abandoned  abandonedRequests
}

func (e *Executor) getClass(name string) *functionClass {
	class, isFound := e.classes.Load(name)
	if !isFound {
		class, _ = e.classes.LoadOrStore(name, &functionClass{meter: e.Monitor.GetMeter(name, function.Mutation)})
	}
	return class.(*functionClass)
}

// getRoute gives a request its function as the cause, once that function is known to exist.
func (e *Executor) getRoute(class batch.Class, request *Request) batch.Route {
	route := batch.Route{Class: class, Caller: request.Flow}
	if known, isFound := e.classes.Load(request.Function); isFound {
		route.Cause = &known.(*functionClass).flow
	}
	return route
}

// Execute runs the mutation at most once across all calls with the same request, on any server, and
// returns the reply of that run. An error is a *function.Error.
func (e *Executor) Execute(request Request, timeout time.Duration) (reply Reply, err error) {
	signal := e.transactor.host.NewSignal()
	e.Start(request, timeout, func(doneReply Reply, doneError error) {
		reply, err = doneReply, doneError
		signal.Notify()
	})
	signal.Wait(host.Forever)
	return reply, err
}

// Start is Execute without blocking. It calls done once, and done must not block.
func (e *Executor) Start(request Request, timeout time.Duration, done func(Reply, error)) {
	t := e.transactor
	if err := t.checkHome(request.Home); err != nil {
		done(Reply{}, t.recordFailure(err))
		return
	}
	request.Flow = cmp.Or(request.Flow, &e.sharedFlow)
	now := t.host.Now()
	e.pool.AddTo(e.getRoute(batch.Mutation, &request), &execution{invocation: invocation{executor: e, request: request}, member: member{functionName: request.Function, deadline: now + timeout, timeout: timeout}, startTime: now, done: done})
}

func newOverloadError(delay time.Duration) error {
	return function.NewError(errorcode.Overloaded, "new work waits %v to start; a mutation is refused after %v", delay.Round(time.Millisecond), batch.MaxWaitTime)
}

// identifyRequest scopes the request id to its caller, so that nobody can read another's reply.
func identifyRequest(request *Request, now time.Time) (kv.Request, error) {
	if version := request.ID.Version(); version != 7 {
		return kv.Request{}, function.NewError(errorcode.InvalidRequest, "requestId must be a UUID of version 7, not %d", version)
	}
	timeMillis := binary.BigEndian.Uint64(request.ID[:]) >> 16
	if created := time.UnixMilli(int64(timeMillis)); created.Sub(now) > MaxClockSkew {
		return kv.Request{}, function.NewError(errorcode.InvalidRequest, "the time in requestId, %s, is more than %v ahead of the server",
			created.UTC().Format(time.RFC3339), MaxClockSkew)
	}
	subject := request.Identity["sub"]
	if request.IsAdmin {
		subject = "admin" // a claim is JSON, so no user has this subject
	}
	hash := hashFields(request.ID[:], []byte(request.Identity["iss"]), []byte(subject))
	if len(request.Home) > 0 {
		hash = hashFields(hash[:], request.Home)
	}
	return kv.Request{Hash: hash, Home: request.Home, TimeMillis: timeMillis}, nil
}

func hashFields(fields ...[]byte) [16]byte {
	input := make([]byte, 0, 256)
	for _, field := range fields {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(input)
	return [16]byte(digest[:16])
}

// invocation is a request bound to the function of one catalog version.
type invocation struct {
	executor        *Executor
	request         Request
	catalogVersion  uint64
	callee          function.Function // nil until resolved
	arguments       []byte
	seed            [32]byte // of every run, so that a retry draws the keys that it has reserved
	record          record   // of the last run
	claimsRead      []string // by the last run
	hasRun          bool
	isCharged       bool                     // the last run writes the caller's rate limit, even if it has thrown
	skipFailure     *function.Error          // see operation.skipFunction
	runTimeObserver function.RunTimeObserver // of the run in progress, or nil
}

func (i *invocation) resolveFunction(at kv.Stamp) error {
	if i.callee != nil && i.catalogVersion == at.CatalogVersion {
		return nil
	}
	i.callee = nil
	program, err := i.executor.catalog.GetProgram(at)
	if err != nil {
		return err
	}
	callee, err := function.FindCallable(program, i.request.Function, function.Mutation, i.request.IsAdmin)
	if err != nil {
		return err
	}
	if i.arguments, err = callee.CanonicalizeArguments(i.request.Arguments); err != nil {
		return err
	}
	i.callee, i.catalogVersion = callee, at.CatalogVersion
	i.record.fingerprint = hashFields([]byte(i.request.Function), i.arguments)
	return nil
}

// runResolved is operation.runBody after resolveFunction.
func (i *invocation) runResolved(snapshot function.Snapshot, at kv.Stamp, worker *batch.Worker) ([]kv.Pair, []byte, error) {
	t := i.executor.transactor
	call := function.Call{
		Arguments: i.arguments, Identity: i.request.Identity, Snapshot: snapshot, WallClock: t.host.WallClock(), EstimatedTime: t.store.EstimateTime(),
		Seed: i.seed, Coroutine: &worker.Coroutine, RunTimeObserver: i.runTimeObserver,
	}
	i.hasRun = true
	outcome, err := i.runCallee(&call, at)
	if err != nil {
		return nil, nil, err
	}
	i.record.value, i.record.failure, i.record.isRefusal = outcome.Value, outcome.Thrown, false
	i.claimsRead = outcome.ClaimsRead
	reply, err := i.record.encodeWithinLimit()
	if err != nil {
		return nil, nil, err
	}
	return outcome.Writes, reply, nil
}

// recordFailure counts err, and returns toFailure(err).
func (t *Transactor) recordFailure(err error) *function.Error {
	failure := toFailure(err)
	t.metrics.failures.WithLabelValues(string(failure.Code)).Inc()
	return failure
}

// toFailure returns the form of err that a client may see.
func toFailure(err error) *function.Error {
	if failure, ok := errors.AsType[*function.Error](err); ok {
		return failure
	}
	failure := function.ToError(err)
	switch {
	case errors.Is(err, kv.ErrOutcomeUnknown):
		failure.Code, failure.Message = errorcode.OutcomeUnknown, "the mutation may have committed; retry with the same requestId"
	case errors.Is(err, kv.ErrRequestExpired):
		failure.Code, failure.Message = errorcode.RequestExpired, "requestId is older than the retained request records; whether it committed earlier is unknown"
	case errors.Is(err, kv.ErrConflict), errors.Is(err, kv.ErrKeyExists):
		failure.Code, failure.Message = errorcode.Conflict, "the mutation kept conflicting with others until its timeout; this attempt did not commit"
	case errors.Is(err, kv.ErrTooLate):
		failure.Code, failure.Message = errorcode.Conflict, "in every attempt until its timeout, a row that the mutation read expired, or a time that it checked passed, before it could commit"
	case errors.Is(err, kv.ErrTimeUnconfirmed):
		failure.Code, failure.Message = errorcode.Unavailable, "this attempt did not commit: "+kv.ErrTimeUnconfirmed.Error()
	case errors.Is(err, kv.ErrOverloaded):
		failure.Code, failure.Message = errorcode.Overloaded, "storage is overloaded; this attempt did not commit"
	case errors.Is(err, kv.ErrInvalid):
		failure.Code, failure.Message = errorcode.InvalidRequest, err.Error()
	case classifyRetry(err) != "":
		failure.Code, failure.Message = errorcode.Unavailable, "storage is unavailable; this attempt did not commit"
	}
	return failure
}
