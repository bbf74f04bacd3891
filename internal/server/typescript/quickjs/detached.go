package quickjs

import (
	"slices"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// This file tells which code of the app is still to run: the calls of async functions that have not returned, and the callbacks
// of then and finally that have not been called. The app is the code that was compiled with debug information.

// PendingWork classifies such code. A larger value is a stronger reason to continue the run.
type PendingWork int

// The classes.
const (
	// NoWork also stands for code that has lost a race: a promise that waited for its result was settled without it.
	NoWork PendingWork = iota
	// IdleWork is a callback of then or finally that follows no operation of the runtime, but a timer or nothing at all.
	IdleWork
	// BackgroundWork is any other callback or call. At a timer, it may be a heartbeat or a timeout.
	BackgroundWork
)

// trackedPromise is the result of a call of an async function, or of then. It has a reference to each value.
type trackedPromise struct {
	promise  Value
	function Value // the async function, or the callback for a fulfillment
	source   Value // the receiver of then, or undefined
}

// TrackPendingWork must precede the calls that GetPendingWork reports.
func (vm *VM) TrackPendingWork() {
	vm.tracksPromises = true
	name := vm.newCString("then")
	then := engine.XJS_NewCFunction2(vm.tls, vm.context, getFunctionPointer(callPromiseThen), name, 2, engine.EJS_CFUNC_generic, 0)
	engine.XJS_SetPropertyStr(vm.tls, vm.context, vm.getClassPrototype(engine.EJS_CLASS_PROMISE).toEngine(), name, then)
}

func callPromiseThen(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue {
	promise := callPromiseThenInEngine(tls, context, this, argumentCount, arguments)
	getVM(context).trackPromise(trackedPromise{fromEngine(promise), *at[Value](arguments), fromEngine(this)})
	return promise
}

const minReleaseCount = 16

func (vm *VM) trackPromise(tracked trackedPromise) {
	if !tracked.promise.IsPending() {
		return
	}
	// Releasing takes amortized constant time. A growing heap may be full of the values of a few promises.
	if usedBytes := vm.arena.getHeader().usedBytes; len(vm.trackedPromises) >= vm.releaseCount || usedBytes > vm.releaseHeapBytes {
		vm.releaseSettledPromises(len(vm.trackedPromises))
		vm.releaseUnreachablePromises()
		vm.releaseCount, vm.releaseHeapBytes = 2*len(vm.trackedPromises)+minReleaseCount, usedBytes+usedBytes/8
	}
	vm.trackedPromises = append(vm.trackedPromises, trackedPromise{tracked.promise.retain(), tracked.function.retain(), tracked.source.retain()})
}

// releaseSettledPromises removes the settled promises among the first count, in a time that does not depend on the others.
func (vm *VM) releaseSettledPromises(count int) {
	kept := slices.DeleteFunc(vm.trackedPromises[:count], func(tracked trackedPromise) bool {
		if tracked.promise.IsPending() {
			return false
		}
		vm.releaseTracked(tracked)
		return true
	})
	vm.trackedPromises = vm.trackedPromises[count-len(kept):]
	copy(vm.trackedPromises, kept)
}

func (vm *VM) releaseTracked(tracked trackedPromise) {
	vm.Release(tracked.promise)
	vm.Release(tracked.function)
	vm.Release(tracked.source)
}

// releaseUnreachablePromises removes the promises that nothing can settle, unless GetPendingWork counts them. The loser of a race
// refers to the winner's value, so a loop of races would otherwise keep all of those.
func (vm *VM) releaseUnreachablePromises() {
	trackedCounts := map[Value]int{}
	for _, tracked := range vm.trackedPromises {
		trackedCounts[tracked.promise]++
		trackedCounts[tracked.source]++
	}
	isUnreachable, isLoser, followsLoser := map[Value]bool{}, map[Value]bool{}, map[Value]bool{}
	// Whatever can settle a promise has a reference to it.
	hasNoResolver := func(promise Value) bool {
		return promise.IsPending() && (isUnreachable[promise] || promise.GetReferenceCount() == trackedCounts[promise])
	}
	var removed []trackedPromise // releasing them at once would change the reference counts
	vm.trackedPromises = slices.DeleteFunc(vm.trackedPromises, func(tracked trackedPromise) bool {
		if !hasNoResolver(tracked.source) && !hasNoResolver(tracked.promise) {
			return false
		}
		isUnreachable[tracked.promise], followsLoser[tracked.promise] = true, tracked.isAfterLostRace(followsLoser)
		if !followsLoser[tracked.promise] && vm.isAppFunction(tracked.function) && !vm.leadsToLostRace(tracked.promise, isLoser) {
			return false
		}
		removed = append(removed, tracked)
		return true
	})
	for _, tracked := range removed {
		vm.releaseTracked(tracked)
	}
}

// isAfterLostRace reports whether the callback would settle a race that is decided, or follows one of followsLoser, which would.
func (t trackedPromise) isAfterLostRace(followsLoser map[Value]bool) bool {
	return followsLoser[t.source] || t.source.IsPending() && hasLostRace(t.function)
}

// GetPendingWork returns the largest class among the app's code that the current run has still to execute.
func (vm *VM) GetPendingWork() PendingWork {
	if vm.hasKnownCallback() {
		return BackgroundWork
	}
	isLoser := map[Value]bool{}
	followsLoser := map[Value]bool{} // as in work().then(resolve, reject).finally(cleanUp)
	isCallback := map[Value]bool{}
	var operations []Value
	largest, count := NoWork, 0
	for ; count < len(vm.trackedPromises) && largest != BackgroundWork; count++ {
		switch tracked := vm.trackedPromises[count]; {
		case !tracked.promise.IsPending():
		case tracked.isAfterLostRace(followsLoser):
			followsLoser[tracked.promise] = true
		case !vm.isAppFunction(tracked.function):
			if tracked.source == Undefined {
				operations = append(operations, tracked.promise)
			}
		case vm.leadsToLostRace(tracked.promise, isLoser):
		case tracked.source != Undefined:
			isCallback[tracked.promise], largest = true, max(largest, IdleWork)
		default:
			largest = BackgroundWork
		}
	}
	vm.releaseSettledPromises(count)
	if largest == IdleWork && slices.ContainsFunc(findReachable(operations, vm.listDependents), func(promise Value) bool { return isCallback[promise] }) {
		vm.rememberCallback(operations[len(operations)-1], isCallback) // the newest operation tends to end last
		return BackgroundWork
	}
	return largest
}

// followedOperation is the promise of an operation of the runtime, and that of a callback which follows it. It has a reference to both.
type followedOperation struct{ operation, callback Value }

// rememberCallback spares later calls of GetPendingWork their search, if one of isCallback follows operation.
func (vm *VM) rememberCallback(operation Value, isCallback map[Value]bool) {
	for _, promise := range findReachable([]Value{operation}, vm.listDependents) {
		if isCallback[promise] {
			previous := vm.followed
			vm.followed = followedOperation{operation.retain(), promise.retain()}
			vm.Release(previous.operation)
			vm.Release(previous.callback)
			return
		}
	}
}

// hasKnownCallback reports whether the remembered callback still follows its operation, with no lost race on the way or behind it.
func (vm *VM) hasKnownCallback() bool {
	operation := vm.followed.operation
	return operation.IsPending() && !vm.leadsToLostRace(operation, map[Value]bool{}) &&
		slices.Contains(findReachable([]Value{operation}, vm.listDependents), vm.followed.callback)
}

// leadsToLostRace reports whether a pending promise has lost a race, or one that waits for it has. isLoser has earlier results.
func (vm *VM) leadsToLostRace(promise Value, isLoser map[Value]bool) bool {
	// A chain can be very long, so this does not recurse. A promise is on top of the stack before and after its dependents.
	for stack := []Value{promise}; len(stack) > 0; {
		current := stack[len(stack)-1]
		dependents := vm.listDependents(current)
		if _, isVisited := isLoser[current]; !isVisited {
			isLoser[current] = slices.ContainsFunc(listReactions(current), func(reaction *engine.TJSPromiseReactionData) bool {
				return hasLostRace(fromEngine(reaction.Fhandler))
			})
			stack = append(stack, slices.DeleteFunc(dependents, func(dependent Value) bool { _, isVisited := isLoser[dependent]; return isVisited })...)
			continue
		}
		stack = stack[:len(stack)-1]
		isLoser[current] = isLoser[current] || slices.ContainsFunc(dependents, func(dependent Value) bool { return isLoser[dependent] })
	}
	return isLoser[promise]
}

// listReactions returns the reactions to the fulfillment of a pending promise.
func listReactions(promise Value) (reactions []*engine.TJSPromiseReactionData) {
	list := &getPromiseState(promise).Fpromise_reactions[0]
	for link := list.Fnext; link != getAddress(list); link = at[engine.Tlist_head](link).Fnext {
		reactions = append(reactions, at[engine.TJSPromiseReactionData](link))
	}
	return reactions
}

// listDependents returns the pending promises that wait for a pending promise.
func (vm *VM) listDependents(promise Value) (dependents []Value) {
	for _, reaction := range listReactions(promise) {
		handler, dependent := fromEngine(reaction.Fhandler), getResolvedPromise(fromEngine(reaction.Fresolving_funcs[0]))
		switch data := getFunctionData(handler); {
		case handler.tag == engine.EJS_TAG_INT:
			dependent = vm.continuations[int32(handler.bits)].promise
		case handler.hasClass(engine.EJS_CLASS_ASYNC_FUNCTION_RESOLVE):
			dependent = getResolvedPromise(fromEngine(at[engine.TJSAsyncFunctionState](getOpaque(handler)).Fresolving_funcs[0]))
		case handler.hasClass(engine.EJS_CLASS_PROMISE_RESOLVE_FUNCTION):
			dependent = getResolvedPromise(handler)
		case len(data) == combinatorDataCount:
			dependent = getResolvedPromise(data[combinatorResolveIndex])
		}
		if dependent.IsPending() {
			dependents = append(dependents, dependent)
		}
	}
	return dependents
}

// hasLostRace reports whether callback, which has not been called, is to settle a promise that is settled. Promise.race passes its
// resolve function, and a helper for timeouts a closure over it.
func hasLostRace(callback Value) bool {
	isUsed := func(resolve Value) bool {
		promise := getResolvedPromise(resolve)
		return promise != Undefined && !promise.IsPending()
	}
	return isUsed(callback) || callback.isCompiledFunction() && slices.ContainsFunc(getClosureVariables(callback), func(variable *engine.TJSVarRef) bool {
		return variable != nil && isUsed(*at[Value](variable.Fpvalue))
	})
}

// getResolvedPromise returns the promise of a resolve function, or undefined for another value.
func getResolvedPromise(resolve Value) Value {
	if !resolve.hasClass(engine.EJS_CLASS_PROMISE_RESOLVE_FUNCTION) {
		return Undefined
	}
	return fromEngine(at[engine.TJSPromiseFunctionData](getOpaque(resolve)).Fpromise)
}

// isAppFunction looks through the wrapper that finally passes to then. Any bound function counts, since only the app passes one.
func (vm *VM) isAppFunction(function Value) bool {
	if data := getFunctionData(function); len(data) == finallyDataCount {
		function = data[finallyCallbackIndex]
	}
	if !function.isCompiledFunction() {
		return function.hasClass(engine.EJS_CLASS_BOUND_FUNCTION)
	}
	column := vm.tls.Alloc(4)
	defer vm.tls.Free(4)
	return findLineNumber(vm.tls, vm.context, getOpaque(function), functionStartOffset, column) != 0
}
