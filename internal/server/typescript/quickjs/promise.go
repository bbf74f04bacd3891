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
	promise := fromEngine(engine.XJS_NewObjectClass(vm.tls, vm.context, engine.EJS_CLASS_PROMISE))
	address := vm.allocate(int(unsafe.Sizeof(engine.TJSPromiseData{})))
	state := at[engine.TJSPromiseData](address)
	*state = engine.TJSPromiseData{Fpromise_result: Undefined.toEngine()}
	for index := range state.Fpromise_reactions {
		list := &state.Fpromise_reactions[index]
		list.Fprev, list.Fnext = uintptr(unsafe.Pointer(list)), uintptr(unsafe.Pointer(list))
	}
	at[engine.TJSObject](promise.getAddress()).Fu.Fopaque = address
	return promise
}

// Fulfill settles a promise of NewPromise with a result that is not itself awaited.
func (vm *VM) Fulfill(promise, result Value) {
	settlePromise(vm.tls, vm.context, promise.toEngine(), result.toEngine(), 0)
}

// Reject settles a promise of NewPromise with an exception.
func (vm *VM) Reject(promise Value, exception *Exception) {
	settlePromise(vm.tls, vm.context, promise.toEngine(), exception.Value.toEngine(), 1)
}

// RunJobs runs promise reactions until none is left.
func (vm *VM) RunJobs() error {
	for {
		switch status := engine.XJS_ExecutePendingJob(vm.tls, vm.runtime, 0); {
		case status < 0:
			return vm.takeException()
		case status == 0:
			return nil
		}
	}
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
		vm.rejections = append(vm.rejections, fromEngine(promise).retain())
	}
}
