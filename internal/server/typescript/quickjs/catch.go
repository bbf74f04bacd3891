package quickjs

import engine "modernc.org/libquickjs"

// insertCatchHooks passes each exception that reaches a catch or finally block to recordCaughtException.
func insertCatchHooks(output *assembler, code []instruction) {
	isHandler := map[label]bool{}
	for _, current := range code {
		if current.getOpcode() == engine.EOP_catch {
			isHandler[current.getLabel()] = true
		}
	}
	for _, current := range code {
		output.copyInstruction(current)
		if current.getOpcode() == engine.EOP_label && isHandler[current.getLabel()] {
			output.emitInspection(engine.EOP_catch)
		}
	}
}

func (vm *VM) recordCaughtException(exception Value) {
	if vm.getErrorMessage(exception, engine.EJS_TYPE_ERROR) == "not a function" {
		vm.caughtCallErrorCount++
	}
}

// GetCaughtCallErrorCount returns how often a catch or finally block has received the error for a call of a value that is
// not a function. It includes earlier runs, so only a difference within one run has a meaning.
func (vm *VM) GetCaughtCallErrorCount() int { return vm.caughtCallErrorCount }

// getErrorMessage returns "" unless exception is a built-in error of class. It runs no JavaScript.
func (vm *VM) getErrorMessage(exception Value, class engine.TJSErrorEnum) string {
	prototype := fromEngine(at[engine.TJSContext](vm.context).Fnative_error_proto[class])
	if !exception.hasClass(engine.EJS_CLASS_ERROR) || at[engine.TJSShape](exception.getShape()).Fproto != prototype.getAddress() {
		return ""
	}
	object := at[engine.TJSObject](exception.getAddress())
	for index, property := range getShapeProperties(object.Fshape) {
		if property.Fatom != engine.EJS_ATOM_message || !isDataProperty(property) {
			continue
		}
		if message := *at[Value](object.Fprop + uintptr(index*valueBytes)); message.tag == engine.EJS_TAG_STRING {
			text, _ := vm.GetString(message)
			return text
		}
	}
	return ""
}
