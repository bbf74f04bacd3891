package quickjs

import (
	"errors"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// HostFunction is a Go function that JavaScript calls. An *Exception is thrown to the caller; any
// other error ends the run. The arguments are valid only during the call; see Retain.
type HostFunction func(arguments []Value) (Value, error)

// NewFunction returns a function that passes exactly parameterCount arguments to implementation.
// It must be called before Snapshot.
func (vm *VM) NewFunction(name string, parameterCount int, implementation HostFunction) Value {
	index := len(vm.hostFunctions)
	vm.hostFunctions = append(vm.hostFunctions, hostFunction{implementation, parameterCount})
	return fromEngine(engine.XJS_NewCFunction2(vm.tls, vm.context, getFunctionPointer(callHostFunction),
		vm.newCString(name), int32(parameterCount), engine.EJS_CFUNC_generic_magic, int32(index)))
}

type hostFunction struct {
	implementation HostFunction
	parameterCount int
}

func callHostFunction(tls *libc.TLS, context uintptr, _ engine.TJSValue, _ int32, arguments uintptr, index int32) engine.TJSValue {
	function := getVM(context).hostFunctions[index]
	// The engine pads the arguments with undefined up to the declared count.
	result, err := function.implementation(getSlice[Value](arguments, function.parameterCount))
	return convertHostResult(tls, context, result, err)
}

// convertHostResult returns, throws or ends the run, as the results of a HostFunction ask.
func convertHostResult(tls *libc.TLS, context uintptr, result Value, err error) engine.TJSValue {
	if err == nil {
		return result.retain().toEngine()
	}
	exception, isException := errors.AsType[*Exception](err)
	if !isException {
		panic(abort{err})
	}
	return engine.XJS_Throw(tls, context, exception.Value.retain().toEngine())
}

// Retain keeps an argument of a HostFunction, or a value inside one, valid until the next Run.
func (v Value) Retain() Value { return v.retain() }

// Disown gives up the reference of Go to a new value, so that its memory is reused once JavaScript drops it.
// A HostFunction must return the result at once.
func (v Value) Disown() Value {
	if v.tag < 0 {
		*getReferenceCount(v.getAddress())--
	}
	return v
}

// Recycle releases values once the heap has grown. Until then, freeing them would cost more than their memory.
func (vm *VM) Recycle(values ...Value) {
	if vm.hasLargeHeap() {
		for _, v := range values {
			vm.Release(v)
		}
	}
}

func (vm *VM) hasLargeHeap() bool {
	const maxSmallGrowthBytes = 512 << 10
	return vm.arena.getHeader().usedBytes-len(vm.snapshot) > maxSmallGrowthBytes
}

// Call calls function with this set to undefined.
func (vm *VM) Call(function Value, arguments ...Value) (Value, error) {
	address := vm.pushValues(arguments)
	defer vm.popValues(arguments)
	return vm.check(engine.XJS_Call(vm.tls, vm.context, function.toEngine(), Undefined.toEngine(), int32(len(arguments)), address))
}

// OmitDebugInformation makes later calls of Compile leave out positions and the names of variables, which
// every run would copy. Stack traces then show only the names of the functions.
func (vm *VM) OmitDebugInformation() {
	engine.XJS_SetStripInfo(vm.tls, vm.runtime, engine.MJS_STRIP_DEBUG)
}

// Evaluate runs a module to completion and returns its namespace object. The modules of a VM must have distinct file names.
func (vm *VM) Evaluate(compiled Bytecode) (Value, error) {
	return vm.evaluateModule(compiled, func(completion Value) (Value, error) {
		if err := vm.RunJobs(); err != nil {
			return Undefined, err
		}
		return vm.GetResult(completion)
	})
}

// EvaluateSynchronously is Evaluate for a module without top-level await. It runs no jobs, so a HostFunction may call it.
func (vm *VM) EvaluateSynchronously(compiled Bytecode) (Value, error) {
	return vm.evaluateModule(compiled, getOutcome)
}

func (vm *VM) evaluateModule(compiled Bytecode, await func(completion Value) (Value, error)) (Value, error) {
	bytecode := compiled.encoded
	vm.moduleSources[vm.NewAtom(compiled.source.fileName)] = compiled.source
	// The copy is on the engine's stack, so that it is not part of a snapshot.
	address := vm.tls.Alloc(len(bytecode))
	defer vm.tls.Free(len(bytecode))
	copy(getBytes(address, len(bytecode)), bytecode)
	module, err := vm.check(engine.XJS_ReadObject(vm.tls, vm.context, address, engine.Tsize_t(len(bytecode)), engine.MJS_READ_OBJ_BYTECODE))
	if err != nil {
		return Undefined, err
	}
	if engine.XJS_ResolveModule(vm.tls, vm.context, module.toEngine()) < 0 {
		return Undefined, vm.takeException()
	}
	completion, err := vm.check(engine.XJS_EvalFunction(vm.tls, vm.context, module.retain().toEngine()))
	if err == nil {
		_, err = await(completion)
	}
	if err != nil {
		return Undefined, err
	}
	return vm.check(engine.XJS_GetModuleNamespace(vm.tls, vm.context, module.getAddress()))
}
