package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// A call of an async function is detached while it has not returned, and nothing waits for its result. A catch whose own promise is ignored does not count.

// TrackDetachedCalls must precede the calls that HasDetachedCall reports.
func (vm *VM) TrackDetachedCalls() { vm.tracksDetachedCalls = true }

// HasDetachedCall reports whether the current run has a detached call of a function that was compiled with debug information.
func (vm *VM) HasDetachedCall() bool {
	vm.pruneAsyncCalls()
	return len(vm.asyncCalls) > 0
}

// recordAsyncCall takes the result of a call of function, which its caller has not seen yet.
func (vm *VM) recordAsyncCall(function engine.TJSValue, promise Value) {
	if !promise.IsPending() || !vm.hasDebugInformation(function) {
		return
	}
	if len(vm.asyncCalls) == cap(vm.asyncCalls) {
		vm.pruneAsyncCalls()
		vm.asyncCalls = slices.Grow(vm.asyncCalls, len(vm.asyncCalls)) // so that pruning takes amortized constant time
	}
	vm.asyncCalls = append(vm.asyncCalls, promise.retain())
}

// pruneAsyncCalls releases the promises of the calls that are not detached.
func (vm *VM) pruneAsyncCalls() {
	vm.asyncCalls = slices.DeleteFunc(vm.asyncCalls, func(promise Value) bool {
		if isIgnored(promise) {
			return false
		}
		vm.Release(promise)
		return true
	})
}

// isIgnored reports whether promise is pending, and its fulfillment would only be passed on to promises that are ignored too.
func isIgnored(promise Value) bool {
	if !promise.IsPending() {
		return false
	}
	reactions := &getPromiseState(promise).Fpromise_reactions[0]
	for link := reactions.Fnext; link != getAddress(reactions); link = at[engine.Tlist_head](link).Fnext {
		reaction := at[engine.TJSPromiseReactionData](link)
		resolve := fromEngine(reaction.Fresolving_funcs[0])
		if reaction.Fhandler.Ftag != engine.EJS_TAG_UNDEFINED || !resolve.hasClass(engine.EJS_CLASS_PROMISE_RESOLVE_FUNCTION) {
			return false
		}
		if !isIgnored(fromEngine(at[engine.TJSPromiseFunctionData](at[engine.TJSObject](resolve.getAddress()).Fu.Fopaque).Fpromise)) {
			return false
		}
	}
	return true
}

func (vm *VM) hasDebugInformation(function engine.TJSValue) bool {
	column := vm.tls.Alloc(4)
	defer vm.tls.Free(4)
	return findLineNumber(vm.tls, vm.context, getFunctionBytecode(vm.tls, function), functionStartOffset, column) != 0
}
