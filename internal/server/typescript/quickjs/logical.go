package quickjs

import (
	"cmp"
	"slices"

	engine "modernc.org/libquickjs"
)

// This file adds the calls of the OperandCheck that do not depend on where the left operand comes from. They are at each || and ??
// whose result is kept as a value, since such an operator drops one of two builders' results wherever they were stored.

// logicalOperator is one short circuit in the parser's code: dup, a conditional jump to the end, drop, and the right operand.
type logicalOperator struct {
	opcode    byte // if_true for ||, if_false for &&, and is_undefined_or_null for ??
	dropIndex int
	endIndex  int // of the label
}

// findLogicalOperator returns the operator whose dup is code[index].
func findLogicalOperator(code []instruction, index int, labelIndexes map[label]int) (operator logicalOperator, exists bool) {
	if code[index].getOpcode() != engine.EOP_dup || index+3 >= len(code) {
		return operator, false
	}
	opcode, jumpIndex := code[index+1].getOpcode(), index+1
	if opcode == engine.EOP_is_undefined_or_null {
		jumpIndex++
	}
	if !isConditionalJump(code[jumpIndex].getOpcode()) || code[jumpIndex+1].getOpcode() != engine.EOP_drop {
		return operator, false
	}
	operator = logicalOperator{opcode, jumpIndex + 1, labelIndexes[code[jumpIndex].getLabel()]}
	return operator, operator.endIndex > operator.dropIndex
}

func isConditionalJump(opcode byte) bool {
	return opcode == engine.EOP_if_true || opcode == engine.EOP_if_false
}

// isLiteral reports whether code only pushes a constant that is no object.
func isLiteral(code []instruction) bool {
	for _, current := range code {
		switch current.getOpcode() {
		case engine.EOP_push_true, engine.EOP_push_false, engine.EOP_null, engine.EOP_undefined, engine.EOP_push_i32, engine.EOP_push_const,
			engine.EOP_push_atom_value, engine.EOP_neg, engine.EOP_drop:
		default:
			return false
		}
	}
	return true
}

// isOnlyTested reports whether an object that is on top of the stack at code[index] is tested and then dropped.
func isOnlyTested(code []instruction, index int, labelIndexes map[label]int) bool {
	for index < len(code) {
		operator, isOperand := findLogicalOperator(code, index, labelIndexes)
		switch opcode := code[index].getOpcode(); {
		case isOperand && operator.opcode == engine.EOP_if_false:
			return true
		case isOperand:
			index = operator.endIndex
		case opcode == engine.EOP_label || opcode == engine.EOP_line_num:
			index++
		default:
			return isConditionalJump(opcode) || opcode == engine.EOP_lnot
		}
	}
	return false
}

// isComparedWithNull reports whether the value on top of the stack at code[index] is the left operand of == null or the like.
func isComparedWithNull(code []instruction, index int) bool {
	if index = skipLineNumbers(code, index); index == len(code) || code[index].getOpcode() != engine.EOP_null {
		return false
	}
	index = skipLineNumbers(code, index+1)
	return index < len(code) && engine.EOP_eq <= code[index].getOpcode() && code[index].getOpcode() <= engine.EOP_strict_neq
}

func skipLineNumbers(code []instruction, index int) int {
	for index < len(code) && code[index].getOpcode() == engine.EOP_line_num {
		index++
	}
	return index
}

// resolveConstant follows variables that always have their single assignment, and calls of functions with a single result.
// It returns nil for a call that never returns.
func (a *operandAnalysis) resolveConstant(node *flowNode) *flowNode {
	const maxStepCount = 16 // ends a cycle
	for range maxStepCount {
		if node.nodeType == unionNode && len(node.sources) == 1 && !node.mayBeUnassigned {
			node = node.sources[0]
			continue
		}
		if node.nodeType != callNode || a.resolveNode(node.subject).function == nil {
			return node
		}
		if node = a.resolveNode(node.subject).function.results; len(node.sources) == 0 {
			return nil
		}
	}
	return a.unknown
}

// isConstantCondition reports whether node is a builder's result for literals, such as q.eq(1, 1). A named constant may be a flag.
// A string may be meant as a path, and a method with one number, such as amount.gt(1), reads its receiver.
func isConstantCondition(node *flowNode) bool {
	isVariable := func(argument *flowNode) bool {
		return argument.nodeType != booleanNode && (argument.nodeType != integerNode || len(node.arguments) == 1)
	}
	return isBuilderCall(node) && !node.hasSpread && !slices.ContainsFunc(node.arguments, isVariable)
}

// isConstantCall reports whether code calls a builder method of a variable without arguments, as in q.and().
func (vm *VM) isConstantCall(code []instruction) bool {
	return len(code) == 3 && code[0].getOpcode() == engine.EOP_scope_get_var && code[1].getOpcode() == engine.EOP_get_field2 &&
		vm.builderMethods[code[1].getAtom()] && code[2].getOpcode() == engine.EOP_call_method
}

// listRightOperand returns the code of the right operand without its source positions, or nil if that is long.
func listRightOperand(code []instruction, operator logicalOperator) []instruction {
	const maxInstructionCount = 8
	if operator.endIndex-operator.dropIndex > maxInstructionCount {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(code[operator.dropIndex+1:operator.endIndex]), func(current instruction) bool {
		return current.getOpcode() == engine.EOP_line_num
	})
}

func pushesBoolean(opcode byte) bool {
	return engine.EOP_lt <= opcode && opcode <= engine.EOP_strict_neq || opcode == engine.EOP_lnot
}

func insertLogicalChecks(output *assembler, code []instruction) {
	labelIndexes := findLabels(code)
	for index, current := range code {
		operator, exists := findLogicalOperator(code, index, labelIndexes)
		if exists && operator.opcode != engine.EOP_if_false && !pushesBoolean(code[max(index-1, 0)].getOpcode()) && !isOnlyTested(code, operator.endIndex, labelIndexes) {
			output.emitLogicalChecks(code, operator, labelIndexes)
		}
		output.copyInstruction(current)
	}
}

// emitLogicalChecks precedes a || or ?? whose result is not tested at once.
func (a *assembler) emitLogicalChecks(code []instruction, operator logicalOperator, labelIndexes map[label]int) {
	end := cmp.Or(a.operands.labels[labelKey{a.function, code[operator.endIndex].getLabel()}], &flowLabel{})
	if end.isConverted || end.variable != nil && end.variable.isTested && !end.variable.isKept {
		return
	}
	variables, last := splitVariables(code, operator, labelIndexes)
	right := listRightOperand(code, last)
	isConstant := right != nil && (isLiteral(right) || a.vm.isConstantCall(right))
	if operator.opcode == engine.EOP_is_undefined_or_null {
		if isConstant {
			a.emitOperandCheck(UseInDefault)
		}
		return
	}
	lastOperand := a.operands.unknown
	if end.lastOperand != nil && !hasLaterOperand(code, last, labelIndexes) {
		lastOperand = a.operands.resolveConstant(end.lastOperand)
	}
	switch {
	case lastOperand == nil:
	case isConstant || isConstantCondition(lastOperand):
		a.emitOperandCheck(UseInOrWithLiteral)
	case len(right) == 1 && right[0].getOpcode() == engine.EOP_scope_get_var:
		variables = append(variables, right[0])
	default:
		a.emitOperandCheck(UseInOr)
		return
	}
	for _, read := range variables {
		a.emitVariableCheck(read)
	}
}

// splitVariables returns the reads of b and c in `a || b || c || rest`, and the operator before rest. All have one label.
func splitVariables(code []instruction, operator logicalOperator, labelIndexes map[label]int) (reads []instruction, last logicalOperator) {
	const maxVariableCount = 4 // each operator of the chain checks all later variables
	for len(reads) < maxVariableCount && operator.opcode == engine.EOP_if_true {
		index := skipLineNumbers(code, operator.dropIndex+1)
		if code[index].getOpcode() != engine.EOP_scope_get_var {
			break
		}
		next, exists := findLogicalOperator(code, skipLineNumbers(code, index+1), labelIndexes)
		if !exists || next.endIndex != operator.endIndex {
			break
		}
		reads, operator = append(reads, code[index]), next
	}
	return reads, operator
}

// hasLaterOperand reports whether the chain of operator continues after its right operand.
func hasLaterOperand(code []instruction, operator logicalOperator, labelIndexes map[label]int) bool {
	for index := operator.dropIndex; index < operator.endIndex; index++ {
		if next, exists := findLogicalOperator(code, index, labelIndexes); exists && next.endIndex == operator.endIndex {
			return true
		}
	}
	return false
}

// emitVariableCheck reads the variable only if the OperandCheck asks for it, since that read may throw.
func (a *assembler) emitVariableCheck(read instruction) {
	end := a.createLabel()
	a.emit(engine.EOP_dup, engine.EOP_undefined)
	a.emitHookCall(firstOperandOperation+uint32(UseBeforeOrWithVariable), 2)
	a.emitJump(engine.EOP_if_false, end)
	a.emit(engine.EOP_dup)
	a.copyInstruction(read)
	engine.XJS_DupAtom(a.vm.tls, a.vm.context, read.getAtom())
	a.emitHookCall(firstOperandOperation+uint32(UseInOrWithVariable), 2)
	a.emit(engine.EOP_drop)
	a.defineLabel(end)
}
