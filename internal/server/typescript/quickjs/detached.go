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
	// EndlessWork is an async function with a loop that has no exit, or code that such a function awaits.
	EndlessWork
	// FiniteWork is all other code.
	FiniteWork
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

func (vm *VM) trackPromise(tracked trackedPromise) {
	if !tracked.promise.IsPending() {
		return
	}
	if len(vm.trackedPromises) == cap(vm.trackedPromises) {
		vm.releaseSettledPromises(len(vm.trackedPromises))
		vm.trackedPromises = slices.Grow(vm.trackedPromises, len(vm.trackedPromises)) // so that releasing takes amortized constant time
	}
	vm.trackedPromises = append(vm.trackedPromises, trackedPromise{tracked.promise.retain(), tracked.function.retain(), tracked.source.retain()})
}

// releaseSettledPromises removes the settled promises among the first count, in a time that does not depend on the others.
func (vm *VM) releaseSettledPromises(count int) {
	kept := slices.DeleteFunc(vm.trackedPromises[:count], func(tracked trackedPromise) bool {
		if tracked.promise.IsPending() {
			return false
		}
		vm.Release(tracked.promise)
		vm.Release(tracked.function)
		vm.Release(tracked.source)
		return true
	})
	vm.trackedPromises = vm.trackedPromises[count-len(kept):]
	copy(vm.trackedPromises, kept)
}

// GetPendingWork returns the largest class among the app's code that the current run has still to execute.
func (vm *VM) GetPendingWork() PendingWork {
	classes := map[Value]PendingWork{}
	followsLoser := map[Value]bool{} // as in work().then(resolve, reject).finally(cleanUp)
	largest, count := NoWork, 0
	for ; count < len(vm.trackedPromises) && largest != FiniteWork; count++ {
		switch tracked := vm.trackedPromises[count]; {
		case !tracked.promise.IsPending():
		case followsLoser[tracked.source] || tracked.source.IsPending() && hasLostRace(tracked.function):
			followsLoser[tracked.promise] = true
		case vm.isAppFunction(tracked.function):
			largest = max(largest, min(classifyFunction(tracked.function), vm.classifyPromise(tracked.promise, classes)))
		}
	}
	vm.releaseSettledPromises(count)
	return largest
}

func classifyFunction(function Value) PendingWork {
	if function.isCompiledFunction() && hasEndlessLoop(getBytecode(function)) {
		return EndlessWork
	}
	return FiniteWork
}

// classifyPromise returns the smallest class among what waits for a pending promise, at any distance. classes has earlier results.
func (vm *VM) classifyPromise(promise Value, classes map[Value]PendingWork) PendingWork {
	// A chain can be very long, so this does not recurse. A promise is on top of the stack before and after its dependents.
	for stack := []Value{promise}; len(stack) > 0; {
		current := stack[len(stack)-1]
		dependents, class := vm.listDependents(current)
		if _, isVisited := classes[current]; !isVisited {
			classes[current] = class
			stack = append(stack, slices.DeleteFunc(dependents, func(dependent Value) bool { _, isVisited := classes[dependent]; return isVisited })...)
			continue
		}
		stack = stack[:len(stack)-1]
		for _, dependent := range dependents {
			classes[current] = min(classes[current], classes[dependent])
		}
	}
	return classes[promise]
}

// listDependents returns the pending promises that wait for a pending promise, and the smallest class among its reactions.
func (vm *VM) listDependents(promise Value) (dependents []Value, class PendingWork) {
	class = FiniteWork
	reactions := &getPromiseState(promise).Fpromise_reactions[0]
	for link := reactions.Fnext; link != getAddress(reactions); link = at[engine.Tlist_head](link).Fnext {
		reaction := at[engine.TJSPromiseReactionData](link)
		handler, dependent := fromEngine(reaction.Fhandler), getResolvedPromise(fromEngine(reaction.Fresolving_funcs[0]))
		var awaiter *engine.TJSAsyncFunctionState
		switch data := getFunctionData(handler); {
		case hasLostRace(handler):
			return nil, NoWork
		case handler.tag == engine.EJS_TAG_INT:
			next := vm.continuations[int32(handler.bits)]
			dependent, awaiter = next.promise, at[engine.TJSAsyncFunctionState](next.state)
		case handler.hasClass(engine.EJS_CLASS_ASYNC_FUNCTION_RESOLVE):
			awaiter = at[engine.TJSAsyncFunctionState](getOpaque(handler))
			dependent = getResolvedPromise(fromEngine(awaiter.Fresolving_funcs[0]))
		case handler.hasClass(engine.EJS_CLASS_PROMISE_RESOLVE_FUNCTION):
			dependent = getResolvedPromise(handler)
		case len(data) == combinatorDataCount:
			dependent = getResolvedPromise(data[combinatorResolveIndex])
		}
		if awaiter != nil {
			class = min(class, classifyFunction(fromEngine(awaiter.Fframe.Fcur_func)))
		}
		if dependent.IsPending() {
			dependents = append(dependents, dependent)
		}
	}
	return dependents, class
}

// hasLostRace reports whether callback, which has not been called, is to settle a promise that is settled. Promise.race passes its
// resolve function. A helper for timeouts passes a closure over it, which counts only after a rejection, since it may have other work.
func hasLostRace(callback Value) bool {
	if callback.hasClass(engine.EJS_CLASS_PROMISE_RESOLVE_FUNCTION) {
		return !getResolvedPromise(callback).IsPending()
	}
	return callback.isCompiledFunction() && slices.ContainsFunc(getClosureVariables(callback), func(variable *engine.TJSVarRef) bool {
		return variable != nil && getResolvedPromise(*at[Value](variable.Fpvalue)).IsRejected()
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
