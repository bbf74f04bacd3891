package quickjs

import (
	"reflect"
	"sync"
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

type callFunction = func(tls *libc.TLS, context uintptr, callee, this engine.TJSValue, argumentCount int32, arguments uintptr, flags int32) engine.TJSValue

var (
	// callNativeClosure is the engine's unexported js_c_function_data_call.
	callNativeClosure callFunction
	nativeClosureOnce sync.Once
)

// limitNativeClosureDepth adds the check of Limits.StackDepth that the engine omits for its own closures, such as
// the callbacks of Promise.prototype.finally. A chain of them would overflow the goroutine's stack.
func (vm *VM) limitNativeClosureDepth() {
	runtime := at[engine.TJSRuntime](vm.runtime)
	class := &getSlice[engine.TJSClass](runtime.Fclass_array, int(runtime.Fclass_count))[engine.EJS_CLASS_C_FUNCTION_DATA]
	nativeClosureOnce.Do(func() { callNativeClosure = *(*callFunction)(unsafe.Pointer(&class.Fcall)) })
	class.Fcall = getFunctionPointer(callNativeClosureWithinLimit)
}

func callNativeClosureWithinLimit(
	tls *libc.TLS, context uintptr, callee, this engine.TJSValue, argumentCount int32, arguments uintptr, flags int32,
) engine.TJSValue {
	if vm := getVM(context); tls.StackSlots() >= int(at[engine.TJSRuntime](vm.runtime).Fstack_size) {
		return engine.XJS_ThrowInternalError(tls, context, vm.newCString("stack overflow"), 0)
	}
	result := callNativeClosure(tls, context, callee, this, argumentCount, arguments, flags)
	if generator, isCallback := getAwaitingGenerator(fromEngine(callee)); isCallback {
		drainGeneratorQueue(tls, context, generator)
	}
	return result
}

// stackField is the slice in which a libc.TLS keeps its stack slots. It never shrinks.
var stackField, _ = reflect.TypeFor[libc.TLS]().FieldByName("stack")

// HasReachedDepthLimit reports whether any run has reached Limits.StackDepth. The engine then throws an ordinary exception.
func (vm *VM) HasReachedDepthLimit() bool {
	return reflect.ValueOf(vm.tls).Elem().Field(stackField.Index[0]).Len() >= vm.limits.StackDepth
}
