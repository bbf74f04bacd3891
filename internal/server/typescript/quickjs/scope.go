package quickjs

import engine "modernc.org/libquickjs"

// correctScopes gives each iteration of a loop its own variables.
//
// A closure refers to the stack slot of a variable until leave_scope moves the value to the heap. The parser omits that
// instruction where an exception or a return leaves a scope, and where continue ends an iteration of a for (;;) loop.
// This adds it on entry to a scope, before the slots are reused, and at the target of continue. It generates no code
// for a variable that no closure captures.
func correctScopes(output *assembler, code []instruction) {
	scopeOfLabel := findContinueLabels(code)
	isHandler := map[label]bool{}
	for index, current := range code {
		switch current.getOpcode() {
		case engine.EOP_catch:
			isHandler[current.getLabel()] = true
		case engine.EOP_enter_scope:
			if next := code[index+1]; next.getOpcode() == engine.EOP_label && isHandler[next.getLabel()] {
				scopeOfLabel[next.getLabel()] = current.getScope() // of a catch parameter, which is entered at the label
			} else if int32(current.getScope()) > output.function.Fbody_scope {
				output.emitWithOperand(engine.EOP_leave_scope, current.getScope())
			}
		}
		if output.copyInstruction(current); current.getOpcode() == engine.EOP_label {
			if scope, exists := scopeOfLabel[current.getLabel()]; exists {
				output.emitWithOperand(engine.EOP_leave_scope, scope)
			}
		}
	}
}

// findContinueLabels returns the scope of each for loop by the target of its continue statements. The end of the
// loop's body is the last leave_scope from which control goes straight to a label inside the same scope.
func findContinueLabels(code []instruction) map[label]uint32 {
	firstIndexes, lastIndexes := map[uint32]int{}, map[uint32]int{}
	for index, current := range code {
		switch current.getOpcode() {
		case engine.EOP_enter_scope:
			firstIndexes[current.getScope()] = index
		case engine.EOP_leave_scope:
			lastIndexes[current.getScope()] = index
		}
	}
	labelIndexes, labelOfScope := findLabels(code), map[uint32]label{}
	for index := 1; index < len(code); index++ {
		previous, opcode := code[index-1], code[index].getOpcode()
		if previous.getOpcode() == engine.EOP_leave_scope && (opcode == engine.EOP_label || opcode == engine.EOP_goto) {
			scope, target := previous.getScope(), code[index].getLabel()
			if firstIndexes[scope] < labelIndexes[target] && labelIndexes[target] < lastIndexes[scope] {
				labelOfScope[scope] = target
			}
		}
	}
	scopeOfLabel := map[label]uint32{}
	for scope, target := range labelOfScope {
		scopeOfLabel[target] = scope
	}
	return scopeOfLabel
}
