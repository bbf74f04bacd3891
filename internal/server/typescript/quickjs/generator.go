package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// When an async generator completes, the engine settles at most one of the requests in its queue, and none after an awaited
// return(). It resumes a generator only from a request or from the callback of an await, so both end with drainGeneratorQueue.

// installGeneratorMethods routes next, return and throw of async generators through callGeneratorMethod.
func (vm *VM) installGeneratorMethods() {
	prototype := vm.getClassPrototype(engine.EJS_CLASS_ASYNC_GENERATOR).toEngine()
	for _, name := range []string{"next", "return", "throw"} {
		method := fromEngine(engine.XJS_GetPropertyStr(vm.tls, vm.context, prototype, vm.newCString(name)))
		getNativeFunction(method).implementation = getFunctionPointer(callGeneratorMethod)
	}
}

func callGeneratorMethod(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue {
	promise := enqueueGeneratorRequest(tls, context, this, argumentCount, arguments, variant)
	drainGeneratorQueue(tls, context, this)
	return promise
}

// getAwaitingGenerator returns the async generator that a native closure resumes, if it is the callback of an await.
func getAwaitingGenerator(nativeClosure Value) (generator engine.TJSValue, isCallback bool) {
	record := at[engine.TJSCFunctionDataRecord](at[engine.TJSObject](nativeClosure.getAddress()).Fu.Fopaque)
	if !isSameFunction(record.Ffunc1, getFunctionPointer(resumeGeneratorAfterAwait)) {
		return generator, false
	}
	return *at[engine.TJSValue](getAddress(record) + unsafe.Sizeof(*record)), true
}

// drainGeneratorQueue settles the requests of a completed generator, up to a return(), which awaits its argument.
// It ignores a value that is not an async generator.
func drainGeneratorQueue(tls *libc.TLS, context uintptr, generator engine.TJSValue) {
	address := engine.XJS_GetOpaque(tls, generator, engine.EJS_CLASS_ASYNC_GENERATOR)
	if address == 0 {
		return
	}
	state := at[engine.TJSAsyncGeneratorData](address)
	for state.Fstate == engine.EJS_ASYNC_GENERATOR_STATE_COMPLETED && !isListEmpty(&state.Fqueue) {
		resumeGenerator(tls, context, address)
	}
}
