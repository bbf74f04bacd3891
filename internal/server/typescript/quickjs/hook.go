package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// hookKey names the global variable through which compiled code calls Go, since serialized bytecode cannot hold a native
// function. It is a private symbol, which JavaScript can neither list nor change.
const hookKey = engine.EJS_ATOM_Private_brand

// installHook makes callHook the call handler of a new class, which needs no stack frame.
func (vm *VM) installHook() {
	function := vm.newHookObject("Hook", engine.TJSClassDef{Fcall: getFunctionPointer(callHook)})
	engine.XJS_DefinePropertyValue(vm.tls, vm.context, at[engine.TJSContext](vm.context).Fglobal_obj, hookKey, function, 0)
}

// emitHookCall passes the top operandCount values of the stack, 1 or 2, then names, whose references it takes over, and last
// operation: a literalOperation, the opcode of a comparison or of emitInspection, or an OperandUse plus firstOperandOperation.
func (a *assembler) emitHookCall(operation uint32, operandCount int, names ...engine.TJSAtom) {
	a.emitVariableAccess(engine.EOP_scope_get_var, hookKey, 0)
	a.emit([...]byte{1: engine.EOP_swap, 2: engine.EOP_rot3r}[operandCount])
	for _, name := range names {
		a.emitWithOperand(engine.EOP_push_atom_value, name)
	}
	a.emitWithOperand(engine.EOP_push_i32, operation)
	a.emitWithOperand(engine.EOP_call, uint32(operandCount+len(names)+1))
}

// emitInspection passes the top of the stack, which stays there, on behalf of an instruction with opcode.
func (a *assembler) emitInspection(opcode uint32) {
	a.emit(engine.EOP_dup)
	a.emitHookCall(opcode, 1)
	a.emit(engine.EOP_drop)
}

func callHook(tls *libc.TLS, context uintptr, _, _ engine.TJSValue, argumentCount int32, address uintptr, _ int32) engine.TJSValue {
	arguments := getSlice[Value](address, int(argumentCount))
	operation := uint32(arguments[argumentCount-1].bits)
	if operation >= firstOperandOperation {
		result, err := getVM(context).checkOperands(OperandUse(operation-firstOperandOperation), arguments[:2])
		return convertHostResult(tls, context, result, err)
	}
	switch operation {
	case engine.EOP_catch:
		getVM(context).recordCaughtException(arguments[0])
		return Undefined.toEngine()
	case engine.EOP_apply:
		getVM(context).checkSpreadArguments(arguments[0])
		return Undefined.toEngine()
	}
	if operation >= engine.EOP_lt {
		return compareValues(tls, context, arguments, engine.TOPCodeEnum(operation))
	}
	return getVM(context).applyLiteralOperation(operation, arguments).toEngine()
}

// newHookObject returns the only instance of a new class.
func (vm *VM) newHookObject(className string, definition engine.TJSClassDef) engine.TJSValue {
	class, address := engine.EJS_CLASS_INIT_COUNT+vm.hookClassCount, vm.allocate(int(unsafe.Sizeof(definition)))
	vm.hookClassCount++
	definition.Fclass_name = vm.newCString(className)
	*at[engine.TJSClassDef](address) = definition
	engine.XJS_NewClass(vm.tls, vm.runtime, class, address)
	return engine.XJS_NewObjectProtoClass(vm.tls, vm.context, vm.getClassPrototype(engine.EJS_CLASS_OBJECT).toEngine(), class)
}
