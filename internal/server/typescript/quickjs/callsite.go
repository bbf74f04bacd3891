package quickjs

import (
	"fmt"

	engine "modernc.org/libquickjs"
)

// CallSite is a position in JavaScript code. It costs a few loads, where an Error's stack costs
// microseconds, so it can be taken for every operation that may fail later.
type CallSite struct {
	bytecode uintptr
	offset   uint32
}

// GetCallSite returns the innermost JavaScript caller of the running HostFunction.
func (vm *VM) GetCallSite() CallSite {
	for address := at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame; address != 0; {
		frame := at[engine.TJSStackFrame](address)
		function := fromEngine(frame.Fcur_func)
		if function.isCompiledFunction() {
			bytecode := at[engine.TJSObject](function.getAddress()).Fu.Fopaque // u.func.function_bytecode
			*getReferenceCount(bytecode)++
			return CallSite{bytecode, uint32(frame.Fcur_pc - at[engine.TJSFunctionBytecode](bytecode).Fbyte_code_buf - 1)}
		}
		address = frame.Fprev_frame
	}
	return CallSite{}
}

// FormatCallSite returns site as a line of a stack trace, or "" for the zero CallSite and for code
// without debug information.
func (vm *VM) FormatCallSite(site CallSite) string {
	if site.bytecode == 0 {
		return ""
	}
	column := vm.allocate(4)
	line := findLineNumber(vm.tls, vm.context, site.bytecode, site.offset, column)
	if line == 0 {
		return "" // the field Fdebug may not be allocated
	}
	fileName, _ := vm.getAtomString(Atom(at[engine.TJSFunctionBytecode](site.bytecode).Fdebug.Ffilename))
	text, _ := decodeCodeUnits(getCodeUnits(fileName))
	return fmt.Sprintf("    at %s:%d:%d\n", text, line, *at[int32](column))
}
