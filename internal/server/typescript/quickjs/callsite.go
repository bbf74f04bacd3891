package quickjs

import (
	"fmt"
	"strings"
	"unicode/utf8"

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

// GetSourceAtCall returns the source of the module fileName from the opening parenthesis of its innermost running call on,
// or "" if no function of that module is running.
func (vm *VM) GetSourceAtCall(fileName string) string {
	column := vm.tls.Alloc(4)
	defer vm.tls.Free(4)
	for address := at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame; address != 0; address = at[engine.TJSStackFrame](address).Fprev_frame {
		frame := at[engine.TJSStackFrame](address)
		bytecode := getFunctionBytecode(vm.tls, frame.Fcur_func)
		if bytecode == 0 {
			continue
		}
		function := at[engine.TJSFunctionBytecode](bytecode)
		line := findLineNumber(vm.tls, vm.context, bytecode, uint32(frame.Fcur_pc-function.Fbyte_code_buf-1), column)
		if line == 0 {
			continue // the field Fdebug may not be allocated
		}
		source := vm.moduleSources[Atom(function.Fdebug.Ffilename)]
		if source != nil && source.fileName == fileName {
			return skipToPosition(source.text, sourcePosition{line - 1, *at[int32](column) - 1})
		}
	}
	return ""
}

func skipToPosition(text string, position sourcePosition) string {
	for range position.line {
		_, text, _ = strings.Cut(text, "\n")
	}
	for range position.column {
		_, size := utf8.DecodeRuneInString(text)
		text = text[size:]
	}
	return text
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
