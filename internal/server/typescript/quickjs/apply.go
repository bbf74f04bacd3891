package quickjs

import (
	"strings"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// MaxArgumentCount is the engine's limit for one call.
const MaxArgumentCount = engine.MJS_MAX_LOCAL_VARS

// WatchArgumentCounts makes a call with more than MaxArgumentCount arguments end the run with the result of newError,
// instead of throwing a RangeError. It must be called before Snapshot.
func (vm *VM) WatchArgumentCounts(newError func() error) {
	vm.newArgumentCountError = newError
	getMember := func(object engine.TJSValue, name string) engine.TJSValue {
		return engine.XJS_GetPropertyStr(vm.tls, vm.context, object, vm.newCString(name))
	}
	context := at[engine.TJSContext](vm.context)
	reflectObject := getMember(context.Fglobal_obj, "Reflect")
	getNativeFunction(fromEngine(getMember(context.Ffunction_proto, "apply"))).implementation = getFunctionPointer(callFunctionApply)
	getNativeFunction(fromEngine(getMember(reflectObject, "apply"))).implementation = getFunctionPointer(callReflectApply)
	getNativeFunction(fromEngine(getMember(reflectObject, "construct"))).implementation = getFunctionPointer(callReflectConstruct)
}

func callFunctionApply(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue {
	return checkApplyResult(context, callFunctionApplyInEngine(tls, context, this, argumentCount, arguments, variant))
}

func callReflectApply(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue {
	return checkApplyResult(context, callReflectApplyInEngine(tls, context, this, argumentCount, arguments))
}

func callReflectConstruct(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue {
	return checkApplyResult(context, callReflectConstructInEngine(tls, context, this, argumentCount, arguments))
}

// checkApplyResult inspects the exception, since the length of an array-like object may be a getter, which must run only once.
func checkApplyResult(context uintptr, result engine.TJSValue) engine.TJSValue {
	if result.Ftag != engine.EJS_TAG_EXCEPTION {
		return result
	}
	vm := getVM(context)
	exception := fromEngine(at[engine.TJSRuntime](vm.runtime).Fcurrent_exception)
	if strings.HasPrefix(vm.getErrorMessage(exception, engine.EJS_RANGE_ERROR), "too many arguments in function call") {
		_ = vm.takeException()
		panic(abort{vm.newArgumentCountError()})
	}
	return result
}

// insertSpreadChecks passes the array of each call with spread arguments to checkSpreadArguments.
func insertSpreadChecks(output *assembler, code []instruction) {
	for _, current := range code {
		if current.getOpcode() == engine.EOP_apply {
			output.emitInspection(engine.EOP_apply)
		}
		output.copyInstruction(current)
	}
}

func (vm *VM) checkSpreadArguments(array Value) {
	if vm.newArgumentCountError != nil && array.hasClass(engine.EJS_CLASS_ARRAY) &&
		len(getFastElements(at[engine.TJSObject](array.getAddress()))) > MaxArgumentCount {
		panic(abort{vm.newArgumentCountError()})
	}
}
