package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// This file makes the frames in which functions run. They have the engine's layout and are on its
// chain of frames, so stack traces, closures and the stack limit work as they do in the engine.

const (
	frameStateBytes = int(unsafe.Sizeof(engine.TJSAsyncFunctionState{}))
	// Within this many slots of Limits.StackDepth, calls are left to the engine, which reports the overflow.
	stackMarginSlotCount = 8
)

// canEnterFrame reports whether the interpreter may start or resume a function.
func (vm *VM) canEnterFrame() bool {
	return vm.canInterpret() && vm.tls.StackSlots()+stackMarginSlotCount < int(at[engine.TJSRuntime](vm.runtime).Fstack_size)
}

// callFunction borrows its arguments, and returns a new reference or the exception marker.
func (vm *VM) callFunction(function, this Value, argumentCount int, arguments uintptr) Value {
	if function.tag == engine.EJS_TAG_OBJECT && vm.canEnterFrame() {
		switch at[engine.TJSObject](function.getAddress()).Fclass_id {
		case engine.EJS_CLASS_BYTECODE_FUNCTION:
			return vm.callClosure(function, this, argumentCount, arguments)
		case engine.EJS_CLASS_ASYNC_FUNCTION:
			return fromEngine(callAsyncFunction(vm.tls, vm.context, function.toEngine(), this.toEngine(), int32(argumentCount), arguments, 0))
		case engine.EJS_CLASS_C_FUNCTION:
			if native := function.getNativeFunction(); native.convention == engine.EJS_CFUNC_generic_magic && argumentCount >= int(native.parameterCount) {
				return vm.callNativeFunction(function, this, argumentCount, arguments)
			}
		}
	}
	return fromEngine(engine.XJS_Call(vm.tls, vm.context, function.toEngine(), this.toEngine(), int32(argumentCount), arguments))
}

// getFrameBytes returns the size of a frame of function that holds argumentCount arguments.
func getFrameBytes(code *engine.TJSFunctionBytecode, argumentCount int) int {
	return frameStateBytes + (argumentCount+int(code.Fvar_count)+int(code.Fstack_size))*valueBytes + int(code.Fvar_ref_count)*8
}

// initializeFrame prepares the memory at address to run function from its start. The frame borrows
// function and this, and holds references to the first slotCount arguments.
func initializeFrame(address uintptr, function, this Value, arguments []Value, slotCount int) {
	code := function.getClosure().getCode()
	state := at[engine.TJSAsyncFunctionState](address)
	*state = engine.TJSAsyncFunctionState{}
	state.Fthis_val, state.Fargc = this.toEngine(), int32(len(arguments))
	frame := &state.Fframe
	frame.Fcur_func, frame.Fcur_pc = function.toEngine(), code.Fbyte_code_buf
	frame.Fjs_mode, frame.Farg_count = int32(code.Fjs_mode), int32(slotCount)
	frame.Farg_buf = address + uintptr(frameStateBytes)
	frame.Fvar_buf = frame.Farg_buf + uintptr(slotCount)*slotBytes
	frame.Fcur_sp = frame.Fvar_buf + uintptr(code.Fvar_count)*slotBytes
	frame.Fvar_refs = frame.Fcur_sp + uintptr(code.Fstack_size)*slotBytes
	for index := range slotCount + int(code.Fvar_count) {
		slot := Undefined
		if index < min(slotCount, len(arguments)) {
			slot = arguments[index].retain()
		}
		*getSlot(frame.Farg_buf, index) = slot
	}
	clear(getSlice[uintptr](frame.Fvar_refs, int(code.Fvar_ref_count)))
}

// releaseFrame detaches the closures of a function that has returned, and drops its variables.
func (vm *VM) releaseFrame(frame *engine.TJSStackFrame) {
	if function := fromEngine(frame.Fcur_func).getClosure(); function.getCode().Fvar_ref_count != 0 {
		closeVariableReferences(vm.tls, vm.runtime, function.code, uintptr(unsafe.Pointer(frame)))
	}
	vm.releaseSlots(frame.Farg_buf, frame.Fcur_sp)
}

func (vm *VM) releaseSlots(start, end uintptr) {
	for ; start < end; start += slotBytes {
		if v := *at[Value](start); v.dropReference() {
			freeValue(vm.tls, vm.context, v.toEngine())
		}
	}
}

// callClosure calls a JavaScript function that is neither async nor a generator.
func (vm *VM) callClosure(function, this Value, argumentCount int, arguments uintptr) Value {
	code := function.getClosure().getCode()
	sizeBytes := getFrameBytes(code, int(code.Farg_count))
	address := vm.tls.Alloc(sizeBytes)
	defer vm.tls.Free(sizeBytes)
	initializeFrame(address, function, this, getSlice[Value](arguments, argumentCount), int(code.Farg_count))
	state := at[engine.TJSAsyncFunctionState](address)
	result, reason := vm.interpret(state)
	if reason == exitReturn {
		vm.releaseFrame(&state.Fframe)
		return result
	}
	// The engine releases the frame.
	return fromEngine(callInEngine(vm.tls, vm.context, newReference(engine.EJS_TAG_INT, address).toEngine(), this.toEngine(),
		Undefined.toEngine(), int32(argumentCount), arguments, resumeFrameFlag))
}

// newAsyncFrame returns a frame that is never freed, and so is not in the list of the cycle collector.
func (vm *VM) newAsyncFrame(function, this Value, arguments []Value) uintptr {
	code := function.getClosure().getCode()
	slotCount := max(len(arguments), int(code.Farg_count))
	address := vm.allocate(getFrameBytes(code, slotCount))
	initializeFrame(address, function.retain(), this.retain(), arguments, slotCount)
	at[engine.TJSAsyncFunctionState](address).Fframe.Fjs_mode |= asyncModeBit
	return address
}

// runAsyncFrame runs an async function until its next await, or until its end, and then returns its
// result or the exception marker.
func (vm *VM) runAsyncFrame(address uintptr) Value {
	state := at[engine.TJSAsyncFunctionState](address)
	if state.Fthrow_flag == 0 && vm.canEnterFrame() {
		switch result, reason := vm.interpretInStackSlot(state); reason {
		case exitAwait:
			return Undefined
		case exitReturn:
			state.Fis_completed = 1
			vm.releaseFrame(&state.Fframe)
			vm.release(fromEngine(state.Fframe.Fcur_func))
			vm.release(fromEngine(state.Fthis_val))
			return result
		case exitToEngine:
		}
	}
	return fromEngine(resumeAsyncFrame(vm.tls, vm.context, address))
}

// interpretInStackSlot counts a frame that is in the heap against Limits.StackDepth.
func (vm *VM) interpretInStackSlot(state *engine.TJSAsyncFunctionState) (Value, exitReason) {
	vm.tls.Alloc(valueBytes)
	defer vm.tls.Free(valueBytes)
	return vm.interpret(state)
}

// callNativeFunction calls a HostFunction, or a built-in with the same calling convention.
func (vm *VM) callNativeFunction(function, this Value, argumentCount int, arguments uintptr) (result Value) {
	const sizeBytes = int(unsafe.Sizeof(engine.TJSStackFrame{}))
	address := vm.tls.Alloc(sizeBytes)
	defer vm.tls.Free(sizeBytes)
	runtime, frame := at[engine.TJSRuntime](vm.runtime), at[engine.TJSStackFrame](address)
	frame.Fprev_frame, frame.Fcur_func, frame.Fjs_mode = runtime.Fcurrent_stack_frame, function.toEngine(), 0
	frame.Farg_buf, frame.Farg_count = arguments, int32(argumentCount)
	runtime.Fcurrent_stack_frame = address
	if function == vm.mapFunction && vm.canMapArray(this, *at[Value](arguments)) && argumentCount == 1 {
		result = vm.mapArray(this, *at[Value](arguments))
	} else {
		native := function.getNativeFunction()
		implementation := *(*func(*libc.TLS, uintptr, engine.TJSValue, int32, uintptr, int32) engine.TJSValue)(unsafe.Pointer(&native.pointer))
		result = fromEngine(implementation(vm.tls, vm.context, this.toEngine(), int32(argumentCount), arguments, int32(native.variant)))
	}
	runtime.Fcurrent_stack_frame = frame.Fprev_frame
	return result
}
