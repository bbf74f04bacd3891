package typescript

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// instance is a VM that holds the runtime and one module. It runs one function at a time.
type instance struct {
	vm        *quickjs.VM
	code      *Code
	module    *module
	idleShare *idleShare // nil until its first run has ended

	// These values are part of the VM's snapshot.
	runtime                       quickjs.Value // the exports of runtime/index.ts
	host                          quickjs.Value // the Host of runtime/host.ts
	queryContext, mutationContext quickjs.Value
	actionRuntime, actionContext  quickjs.Value   // of runtime/action/index.ts, in a VM for actions
	handlers                      []quickjs.Value // parallel to module.functions

	run
	// Later runs reuse the memory of these.
	operations operationQueue
	rows       rowBuilder
	trace      fieldTrace
	resultText []byte
}

// run is the state of the current run. It has no function and no session while a module loads.
type run struct {
	function        *boundFunction
	call            function.Call
	snapshot        waitingSnapshot
	session         *table.Session
	action          *actionRun // nil unless the function has effects
	cursors         []*cursor  // nil where closed
	random          *rand.Rand
	iteratorResult  quickjs.IteratorResult
	lastScanPromise quickjs.Value // the next scan recycles it
	lastTableName   quickjs.Value // retained, so that no other string gets its address
	lastTable       *schema.Table
	// hostErrors maps each Error that Go made to its cause, which the caller may see.
	hostErrors   map[quickjs.Value]*function.Error
	logLineCount int
}

// newInstance installs the runtime in a new VM and then calls load, under the limits of a run.
func newInstance(code *Code, loaded *module, isForActions bool, load func(*instance) error) (*instance, error) {
	runtimeModules, err := getRuntimeModules()
	if err != nil {
		return nil, fmt.Errorf("compile the TypeScript runtime: %w", err)
	}
	limits := code.limits
	if isForActions {
		limits.Budget, limits.MapsSnapshot = actionHeapBudget, true
	}
	vm, err := quickjs.New(limits)
	if err != nil {
		return nil, err
	}
	i := &instance{vm: vm, code: code, module: loaded}
	err = vm.Run(func() error {
		if err := i.installRuntime(runtimeModules[mainRuntimeModule]); err != nil {
			return err
		}
		if isForActions {
			if err := i.installActionRuntime(runtimeModules[actionRuntimeModule]); err != nil {
				return err
			}
		}
		if err := i.explainLoadError(load(i)); err != nil || !vm.HasReachedDepthLimit() {
			return err
		}
		return &refusal{newCaughtOverflowError()}
	})
	if err != nil {
		vm.Close()
		if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
			err = i.newLoadError(refused.cause.Detail)
		}
		if _, isExplained := errors.AsType[loadError](err); !isExplained {
			err = fmt.Errorf("load module %q: %w", loaded.name, err)
		}
		return nil, err
	}
	return i, nil
}

func (i *instance) installRuntime(bytecode quickjs.Bytecode) (err error) {
	if i.runtime, err = i.vm.Evaluate(bytecode); err != nil {
		return err
	}
	i.vm.SetLazySource(i)
	i.vm.WatchUndefinedVariables(i.checkUndefinedVariable)
	i.vm.WatchArgumentCounts(i.refuseArgumentCount)
	i.vm.WatchBuilders(builderMethods, rangeSelectingMethods, i.checkOperand)
	i.host = i.newHost()
	contexts, err := i.callRuntime("install", i.host)
	if err != nil {
		return err
	}
	elements, _ := contexts.GetElements()
	i.queryContext, i.mutationContext = elements[0], elements[1]
	return nil
}

// evaluateModule runs the top-level code and returns the exports. Its clock and random numbers are the same in every VM.
func (i *instance) evaluateModule() (quickjs.Value, error) {
	i.call = function.Call{WallClock: time.UnixMilli(0), Seed: i.module.seed}
	if !i.module.bytecode.SupportsBigInt {
		if _, err := i.callRuntime("refuseBigInts"); err != nil {
			return quickjs.Undefined, err
		}
	}
	return i.vm.Evaluate(i.module.bytecode)
}

// prepareModule evaluates the module, and makes the result the starting state of every run.
func (i *instance) prepareModule() error {
	exports, err := i.evaluateModule()
	if err != nil {
		return err
	}
	if _, err := i.callRuntime("installProcess"); err != nil {
		return err
	}
	routeList, err := i.callRuntime("listRoutes", exports)
	if err != nil {
		return err
	}
	routes, _ := routeList.GetElements()
	for _, declared := range i.module.functions {
		var handler quickjs.Value
		if declared.Kind == function.HTTPAction {
			handler, routes = routes[0], routes[1:]
		} else {
			handler, err = i.getProperty(exports, declared.Name)
		}
		if err == nil {
			handler, err = i.getProperty(handler, "handler")
		}
		if err != nil {
			return err
		}
		i.handlers = append(i.handlers, handler)
	}
	i.vm.Snapshot()
	return nil
}

func (i *instance) getProperty(object quickjs.Value, name string) (quickjs.Value, error) {
	return i.vm.GetProperty(object, i.vm.NewAtom(name))
}

// callRuntime calls an export of runtime/index.ts.
func (i *instance) callRuntime(name string, arguments ...quickjs.Value) (quickjs.Value, error) {
	return i.callExport(i.runtime, name, arguments...)
}

func (i *instance) callExport(exports quickjs.Value, name string, arguments ...quickjs.Value) (quickjs.Value, error) {
	export, err := i.getProperty(exports, name)
	if err != nil {
		return quickjs.Undefined, err
	}
	return i.vm.Call(export, arguments...)
}

// describe returns the result of callRuntime as JSON.
func (i *instance) describe(name string, arguments ...quickjs.Value) ([]byte, error) {
	description, err := i.callRuntime(name, arguments...)
	if err != nil {
		return nil, err
	}
	return i.appendJSON(nil, description, false)
}

// runFunction implements function.Function.Run, except that it returns the VM's errors as they are.
func (i *instance) runFunction(f *boundFunction, call *function.Call, state *actionRun) (function.Outcome, error) {
	i.run = run{function: f, action: state, call: *call, snapshot: waitingSnapshot{call.Snapshot, i.vm}}
	i.call.Snapshot = &i.snapshot
	i.session = table.Open(&i.call, f.kind)
	defer func() {
		i.run = run{}
		i.operations.reset()
		i.trace.reset()
		clear(i.rows.shapes)
	}()
	var result []byte
	var thrown *function.Error
	err := i.vm.Run(func() (err error) {
		if result, err = i.callHandler(); err != nil {
			thrown, err = i.explainRunError(err)
		}
		return err
	})
	if errors.Is(err, quickjs.ErrOutOfMemory) {
		// Memory use is a function of the data that was read, so this is a result like any other.
		thrown = function.NewLimitError("%s used more than the limit of %d MiB of memory", f.name, i.code.limits.MemoryBytes>>20)
		thrown.IsUnsupported = true
	} else if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
		thrown = refused.cause
	} else if err != nil {
		_ = i.session.Abort(err) // Finish returns it
	}
	if err == nil && i.vm.HasReachedDepthLimit() {
		if thrown == nil || !strings.Contains(thrown.Detail, overflowMessage) {
			thrown = newCaughtOverflowError()
		}
		thrown = new(*thrown) // the error of a subquery is shared with its other parents
		thrown.IsUnsupported = true
	}
	// A run with a large heap might exceed its memory limit with other values.
	if err == nil && thrown == nil && i.vm.IsReusable() {
		call.Recorder.Complete()
	}
	return i.session.Finish(result, thrown)
}

// callHandler runs the function until no work is left, and returns its result as JSON.
func (i *instance) callHandler() ([]byte, error) {
	if i.action != nil {
		return i.callActionHandler()
	}
	context := i.queryContext
	if i.function.kind.Has(function.Writes) {
		context = i.mutationContext
	}
	arguments, err := i.vm.ParseJSON(string(i.call.Arguments))
	if err != nil {
		return nil, err
	}
	result, err := i.vm.Call(i.handlers[i.function.index], context, arguments)
	for err == nil {
		if err = i.vm.RunJobs(); err != nil || i.operations.isEmpty() {
			break
		}
		err = i.flushOperations()
	}
	if err == nil {
		result, err = i.vm.GetResult(result)
	}
	if err != nil {
		return nil, err
	}
	return i.encodeResult(result)
}

func (i *instance) encodeResult(result quickjs.Value) ([]byte, error) {
	const maxReusedBytes = 256 << 10
	validator := i.module.functions[i.function.index].resultValidator
	text, err := i.appendResultJSON(i.resultText[:0], result, validator)
	if err == nil && !i.operations.isEmpty() {
		err = function.NewUsageError("a getter or toJSON method of the result used the database")
	}
	if exception, isThrown := errors.AsType[*quickjs.Exception](err); isThrown && validator != nil {
		// The message may have the path of a field that the validator would have kept from the caller.
		err = &function.Error{Code: errorcode.FunctionError, Message: opaqueMessage, Detail: i.describeException(exception).Detail}
	}
	if err == nil && validator != nil {
		if violation := validator.CheckJSON(text); violation != nil {
			// The name of an undeclared field is as private as the field.
			err = &function.Error{Code: errorcode.FunctionError, Message: opaqueMessage, Detail: `the result does not match "returns": ` + violation.Error()}
		}
	}
	if err != nil || cap(text) > maxReusedBytes {
		return text, err
	}
	i.resultText = text
	return append(make([]byte, 0, len(text)), text...), nil
}

// waitingSnapshot excludes the time spent in storage from the run time.
type waitingSnapshot struct {
	inner function.Snapshot
	vm    *quickjs.VM
}

func (s *waitingSnapshot) Get(key []byte) ([]byte, error) {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.Get(key)
}

func (s *waitingSnapshot) GetBeforeWrite(key []byte) ([]byte, error) {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.GetBeforeWrite(key)
}

func (s *waitingSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.Scan(span, reverse, expectedCount, visit)
}

func (s *waitingSnapshot) Prefetch(keys [][]byte) error {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.Prefetch(keys)
}

func (s *waitingSnapshot) GetClock() *function.Clock { return s.inner.GetClock() }

func (s *waitingSnapshot) PrefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.PrefetchRanges(spans, reverse, expectedCount)
}

func (s *waitingSnapshot) ReserveMemory(byteCount int) error {
	s.vm.BeginWait()
	defer s.vm.EndWait()
	return s.inner.ReserveMemory(byteCount)
}
