package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// The engine creates two function objects for each async call, two for each await and three for
// each element of Promise.all, which is most of the cost of a join. This file implements the three
// with continuations in Go instead. Jobs run in exactly the order that the language specifies.
//
// Nothing that it allocates is freed before the next Run. So it applies only while the heap is
// small; after that the engine's own implementation takes over, and the two can be mixed freely.

// continuationHeapBytes is how far a run's heap may grow before the engine takes over.
const continuationHeapBytes = 32 << 20

// continuation is what happens when a promise settles: an async function resumes, or an element
// of Promise.all arrives. In a reaction or a job of the engine, its index stands as the handler.
type continuation struct {
	promise Value   // the result of the function or of Promise.all
	state   uintptr // JSAsyncFunctionState, or 0

	results      Value // the array of Promise.all
	elementIndex int32
	pendingCount uintptr // an int32 that all the elements share
}

// job is a continuation that is ready to run.
type job struct {
	continuationIndex int32
	isRejected        bool
	value             Value
}

// asyncState is the part of a VM that this file uses.
type asyncState struct {
	continuationLimitBytes int // of the arena; 0 until Snapshot, since continuations are not in it
	continuations          []continuation
	// jobs[nextJobIndex:] precede every job in the engine's queue: a job is appended here only
	// while that queue is empty.
	jobs         []job
	nextJobIndex int

	tracksPromises  bool
	trackedPromises []trackedPromise // in the order of their tracking; some may be settled
	// trackPromise removes the unneeded trackedPromises at this length, or when the arena exceeds this size.
	releaseCount, releaseHeapBytes int
	followed                       followedOperation
}

func (s *asyncState) reset() {
	s.continuations, s.jobs, s.nextJobIndex, s.trackedPromises = s.continuations[:0], s.jobs[:0], 0, s.trackedPromises[:0]
	s.releaseCount, s.releaseHeapBytes, s.followed = 0, 0, followedOperation{}
}

func (vm *VM) installContinuations() {
	classes := getSlice[engine.TJSClass](at[engine.TJSRuntime](vm.runtime).Fclass_array, engine.EJS_CLASS_INIT_COUNT)
	classes[engine.EJS_CLASS_ASYNC_FUNCTION].Fcall = getFunctionPointer(callAsyncFunction)
	name := vm.newCString("all")
	all := engine.XJS_NewCFunction2(vm.tls, vm.context, getFunctionPointer(callPromiseAll), name, 1, engine.EJS_CFUNC_generic_magic, 0)
	engine.XJS_SetPropertyStr(vm.tls, vm.context, at[engine.TJSContext](vm.context).Fpromise_ctor, name, all)
}

func (vm *VM) canUseContinuations() bool {
	return vm.arena.getHeader().usedBytes < vm.continuationLimitBytes
}

func (vm *VM) addContinuation(next continuation) int32 {
	vm.continuations = append(vm.continuations, next)
	return int32(len(vm.continuations) - 1)
}

func callAsyncFunction(tls *libc.TLS, context uintptr, function, this engine.TJSValue, argumentCount int32, arguments uintptr, flags int32) engine.TJSValue {
	vm := getVM(context)
	var promise Value
	if vm.canUseContinuations() {
		promise = vm.NewPromise()
		state := createAsyncFrame(tls, context, function, this, argumentCount, arguments)
		vm.stepFunction(vm.addContinuation(continuation{promise: promise, state: state}))
		promise.retain()
	} else {
		promise = fromEngine(callAsyncFunctionInEngine(tls, context, function, this, argumentCount, arguments, flags))
	}
	if vm.tracksPromises {
		vm.trackPromise(trackedPromise{promise, fromEngine(function), Undefined})
	}
	return promise.toEngine()
}

// stepFunction runs an async function until its next await or its end.
func (vm *VM) stepFunction(index int32) {
	promise, address := vm.continuations[index].promise, vm.continuations[index].state
	result := fromEngine(resumeAsyncFrame(vm.tls, vm.context, address))
	state := at[engine.TJSAsyncFunctionState](address)
	switch {
	case result.tag == engine.EJS_TAG_EXCEPTION:
		vm.Reject(promise, vm.takeException())
	case state.Fis_completed != 0:
		vm.resolve(promise, result)
	default:
		operand := getTopOfStack(state)
		awaited := *operand
		*operand = Undefined
		vm.await(awaited, index)
	}
}

// await takes over the caller's reference to awaited.
func (vm *VM) await(awaited Value, index int32) {
	promise := awaited
	if !vm.isPlainPromise(awaited) {
		promise = vm.convertToPromise(awaited)
		vm.Release(awaited)
		if promise.tag == engine.EJS_TAG_EXCEPTION {
			vm.Reject(vm.continuations[index].promise, vm.takeException())
			return
		}
	}
	vm.subscribe(promise, index)
	vm.Release(promise)
}

// convertToPromise is Promise.resolve.
func (vm *VM) convertToPromise(v Value) Value {
	arguments := []Value{v}
	address := vm.pushValues(arguments)
	defer vm.popValues(arguments)
	return fromEngine(callPromiseResolve(vm.tls, vm.context, at[engine.TJSContext](vm.context).Fpromise_ctor, 1, address, 0))
}

func callPromiseAll(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, _ int32) engine.TJSValue {
	vm := getVM(context)
	list := *at[Value](arguments)
	elements, isPlain := vm.getPlainElements(list)
	isPlain = isPlain && len(elements) > 0 && this == at[engine.TJSContext](context).Fpromise_ctor && vm.canUseContinuations()
	for _, element := range elements {
		isPlain = isPlain && vm.isPlainPromise(element)
	}
	if !isPlain {
		return callPromiseAllInEngine(tls, context, this, argumentCount, arguments, 0)
	}
	// Each promise holds the position of its result until that arrives.
	all := continuation{promise: vm.NewPromise(), results: vm.NewArray(elements), pendingCount: vm.allocate(4)}
	*at[int32](all.pendingCount) = int32(len(elements))
	for index, element := range elements {
		all.elementIndex = int32(index)
		vm.subscribe(element, vm.addContinuation(all))
	}
	return all.promise.retain().toEngine()
}

// resolve is the resolve function of a promise: it follows result if that is a thenable.
func (vm *VM) resolve(promise, result Value) {
	isThenable := result.tag == engine.EJS_TAG_OBJECT
	if result.hasClass(engine.EJS_CLASS_OBJECT) || result.hasClass(engine.EJS_CLASS_ARRAY) {
		isThenable = result.mayHaveProperty(engine.EJS_ATOM_then)
	}
	if !isThenable {
		vm.Fulfill(promise, result)
		return
	}
	functions := vm.allocate(2 * valueBytes)
	createResolvingFunctions(vm.tls, vm.context, functions, promise.toEngine())
	_, _ = vm.Call(*at[Value](functions), result) // it rejects the promise instead of throwing
}

// subscribe is PerformPromiseThen for a continuation.
func (vm *VM) subscribe(promise Value, index int32) {
	state := getPromiseState(promise)
	state.Fis_handled = 1
	if state.Fpromise_state != engine.EJS_PROMISE_PENDING {
		vm.enqueue(job{index, state.Fpromise_state == engine.EJS_PROMISE_REJECTED, fromEngine(state.Fpromise_result)})
		return
	}
	for outcome := range state.Fpromise_reactions {
		address := vm.allocate(int(unsafe.Sizeof(engine.TJSPromiseReactionData{})))
		reaction := at[engine.TJSPromiseReactionData](address)
		reaction.Fresolving_funcs[0], reaction.Fresolving_funcs[1] = Undefined.toEngine(), Undefined.toEngine()
		reaction.Fhandler = newInteger(index).toEngine()
		appendToList(&state.Fpromise_reactions[outcome], address)
	}
}

// The engine's reaction job has five arguments: two resolving functions, then these.
const (
	jobHandler = 2 + iota
	jobIsRejected
	jobValue
	jobArgumentCount
)

func (vm *VM) enqueue(ready job) {
	if isListEmpty(&at[engine.TJSRuntime](vm.runtime).Fjob_list) {
		ready.value.retain()
		vm.jobs = append(vm.jobs, ready)
		return
	}
	arguments := []Value{Undefined, Undefined, newInteger(ready.continuationIndex), NewBoolean(ready.isRejected), ready.value}
	address := vm.pushValues(arguments)
	defer vm.popValues(arguments)
	engine.XJS_EnqueueJob(vm.tls, vm.context, getFunctionPointer(runQueuedJob), jobArgumentCount, address)
}

func runQueuedJob(_ *libc.TLS, context uintptr, _ int32, address uintptr) engine.TJSValue {
	arguments := getSlice[Value](address, jobArgumentCount)
	getVM(context).runJob(job{int32(arguments[jobHandler].bits), arguments[jobIsRejected].IsTrue(), arguments[jobValue].retain()})
	return Undefined.toEngine()
}

// runJob takes over the caller's reference to ready.value.
func (vm *VM) runJob(ready job) {
	next := vm.continuations[ready.continuationIndex]
	switch {
	case next.state != 0:
		state := at[engine.TJSAsyncFunctionState](next.state)
		if state.Fthrow_flag = 0; ready.isRejected {
			state.Fthrow_flag = 1
			engine.XJS_Throw(vm.tls, vm.context, ready.value.toEngine())
		} else {
			*getTopOfStack(state) = ready.value
		}
		vm.stepFunction(ready.continuationIndex)
	case ready.isRejected:
		vm.Reject(next.promise, &Exception{ready.value}) // only the first rejection has an effect
	default:
		results, _ := next.results.GetElements()
		results[next.elementIndex] = ready.value
		pendingCount := at[int32](next.pendingCount)
		if *pendingCount--; *pendingCount == 0 {
			vm.resolve(next.promise, next.results)
		}
	}
}

// RunJobs runs promise reactions until none is left.
func (vm *VM) RunJobs() error {
	queue := &at[engine.TJSRuntime](vm.runtime).Fjob_list
	for {
		for vm.nextJobIndex < len(vm.jobs) {
			ready := vm.jobs[vm.nextJobIndex]
			// Compacting keeps the queue as short as the number of waiting jobs.
			if vm.nextJobIndex++; 2*vm.nextJobIndex >= len(vm.jobs) {
				vm.jobs, vm.nextJobIndex = vm.jobs[:copy(vm.jobs, vm.jobs[vm.nextJobIndex:])], 0
			}
			vm.runJob(ready)
		}
		if isListEmpty(queue) {
			return nil
		}
		// When the engine settles a promise, it takes a continuation for an ordinary handler.
		entry := at[engine.TJSJobEntry](queue.Fnext)
		if arguments := getJobArguments(entry); len(arguments) == jobArgumentCount && arguments[jobHandler].tag == engine.EJS_TAG_INT {
			entry.Fjob_func = getFunctionPointer(runQueuedJob)
		}
		if engine.XJS_ExecutePendingJob(vm.tls, vm.runtime, 0) < 0 {
			return vm.takeException()
		}
	}
}
