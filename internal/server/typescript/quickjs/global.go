package quickjs

import (
	"encoding/binary"
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// WatchUndefinedVariables calls check just before the read of a variable that does not exist throws its ReferenceError.
// An error of check ends the run instead. Feature tests, such as typeof name and globalThis.name, do not call it.
// It must be called before Snapshot.
func (vm *VM) WatchUndefinedVariables(check func(name string) error) {
	vm.checkUndefinedVariable = check
	methods := vm.allocate(int(unsafe.Sizeof(engine.TJSClassExoticMethods{})))
	*at[engine.TJSClassExoticMethods](methods) = engine.TJSClassExoticMethods{Fget_own_property: getFunctionPointer(observeMissingGlobal)}
	prototype := vm.newHookObject("GlobalPrototype", engine.TJSClassDef{Fexotic: methods})
	engine.XJS_SetPrototype(vm.tls, vm.context, at[engine.TJSContext](vm.context).Fglobal_obj, prototype)
}

// observeMissingGlobal is the property lookup of the global object's prototype, which has no properties.
func observeMissingGlobal(_ *libc.TLS, context, _ uintptr, _ engine.TJSValue, name engine.TJSAtom) int32 {
	vm := getVM(context)
	if !vm.isReadingVariable(name) {
		return 0
	}
	address, _ := vm.getAtomString(Atom(name))
	text, _ := decodeCodeUnits(getCodeUnits(address))
	if err := vm.checkUndefinedVariable(text); err != nil {
		panic(abort{err})
	}
	return 0
}

// isReadingVariable reports whether the current instruction is the get_var of name. The operand of typeof is a get_var_undef.
func (vm *VM) isReadingVariable(name engine.TJSAtom) bool {
	const instructionBytes = 3
	frameAddress := at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame
	if frameAddress == 0 {
		return false
	}
	frame := at[engine.TJSStackFrame](frameAddress)
	functionAddress := getFunctionBytecode(vm.tls, frame.Fcur_func)
	function := at[engine.TJSFunctionBytecode](functionAddress)
	if functionAddress == 0 || frame.Fcur_pc-instructionBytes-function.Fbyte_code_buf >= uintptr(function.Fbyte_code_len) {
		return false
	}
	current := getBytes(frame.Fcur_pc-instructionBytes, instructionBytes)
	variables, index := getSlice[engine.TJSClosureVar](function.Fclosure_var, int(function.Fclosure_var_count)), int(binary.NativeEndian.Uint16(current[1:]))
	return current[0] == engine.EOP_get_var && index < len(variables) && variables[index].Fvar_name == name
}
