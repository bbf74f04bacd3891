package quickjs

import (
	"errors"
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// ErrPending reports a promise that nothing is left to settle.
var ErrPending = errors.New("awaited a promise that never settles")

// NewPromise returns a pending promise, which only Fulfill and Reject can settle.
func (vm *VM) NewPromise() Value {
	promise, _ := vm.allocateObject(vm.promiseShape, engine.EJS_CLASS_PROMISE)
	address := vm.allocate(int(unsafe.Sizeof(engine.TJSPromiseData{})))
	state := at[engine.TJSPromiseData](address)
	*state = engine.TJSPromiseData{Fpromise_result: Undefined.toEngine()}
	clearReactions(state)
	at[engine.TJSObject](promise.getAddress()).Fu.Fopaque = address
	return promise
}

func clearReactions(state *engine.TJSPromiseData) {
	for outcome := range state.Fpromise_reactions {
		list := &state.Fpromise_reactions[outcome]
		list.Fprev, list.Fnext = uintptr(unsafe.Pointer(list)), uintptr(unsafe.Pointer(list))
	}
}

// isPlainPromise reports whether v is an instance of Promise itself, with no property of its own.
func (vm *VM) isPlainPromise(v Value) bool {
	return v.hasClass(engine.EJS_CLASS_PROMISE) && v.getShape() == vm.promiseShape
}

// Fulfill settles a promise of NewPromise with a result that is not itself awaited.
func (vm *VM) Fulfill(promise, result Value) {
	state := getPromiseState(promise)
	reactions := &state.Fpromise_reactions[0]
	hasOneReaction := reactions.Fnext == reactions.Fprev && !isListEmpty(reactions)
	if !hasOneReaction || at[engine.TJSPromiseReactionData](reactions.Fnext).Fhandler.Ftag != engine.EJS_TAG_INT {
		settlePromise(vm.tls, vm.context, promise.toEngine(), result.toEngine(), 0)
		return
	}
	handler := fromEngine(at[engine.TJSPromiseReactionData](reactions.Fnext).Fhandler)
	state.Fpromise_state, state.Fpromise_result = engine.EJS_PROMISE_FULFILLED, result.retain().toEngine()
	vm.deallocate(reactions.Fnext)
	vm.deallocate(state.Fpromise_reactions[1].Fnext)
	clearReactions(state)
	vm.enqueue(job{continuationIndex: int32(handler.bits), value: result})
}

// Reject settles a promise of NewPromise with an exception.
func (vm *VM) Reject(promise Value, exception *Exception) {
	settlePromise(vm.tls, vm.context, promise.toEngine(), exception.Value.toEngine(), 1)
}

// GetResult returns the outcome of a promise, which may be ErrPending, or else v itself. If v is
// not rejected but another promise of this run was and has no handler, it returns that exception.
func (vm *VM) GetResult(v Value) (Value, error) {
	result, err := getOutcome(v)
	if _, isRejected := errors.AsType[*Exception](err); isRejected {
		return Undefined, err
	}
	for _, promise := range vm.rejections {
		if getPromiseState(promise).Fis_handled == 0 {
			return getOutcome(promise)
		}
	}
	return result, err
}

// IsPending reports whether v is a promise that is not settled.
func (v Value) IsPending() bool {
	_, err := getOutcome(v)
	return errors.Is(err, ErrPending)
}

// IsRejected reports whether v is a rejected promise.
func (v Value) IsRejected() bool {
	return v.hasClass(engine.EJS_CLASS_PROMISE) && getPromiseState(v).Fpromise_state == engine.EJS_PROMISE_REJECTED
}

func getOutcome(v Value) (Value, error) {
	if !v.hasClass(engine.EJS_CLASS_PROMISE) {
		return v, nil
	}
	state := getPromiseState(v)
	switch result := fromEngine(state.Fpromise_result); state.Fpromise_state {
	case engine.EJS_PROMISE_FULFILLED:
		return result, nil
	case engine.EJS_PROMISE_REJECTED:
		return Undefined, &Exception{result}
	}
	return Undefined, ErrPending
}

func getPromiseState(promise Value) *engine.TJSPromiseData {
	return at[engine.TJSPromiseData](at[engine.TJSObject](promise.getAddress()).Fu.Fopaque)
}

func trackRejection(_ *libc.TLS, context uintptr, promise, _ engine.TJSValue, isHandled int32, _ uintptr) {
	if isHandled == 0 {
		vm := getVM(context)
		// Most rejections are handled before the next one. Older ones are left, so that this takes constant time.
		for last := len(vm.rejections) - 1; last >= 0 && getPromiseState(vm.rejections[last]).Fis_handled != 0; last-- {
			handled := vm.rejections[last]
			vm.rejections = vm.rejections[:last]
			vm.Release(handled)
		}
		vm.rejections = append(vm.rejections, fromEngine(promise).retain())
	}
}
