package quickjs

import engine "modernc.org/libquickjs"

// This file adds the calls of the OperandCheck that do not depend on where an operand comes from. They are at each ||, && and ??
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
			engine.EOP_push_atom_value, engine.EOP_neg, engine.EOP_drop, engine.EOP_line_num:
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

// isLastOfChain reports whether no other operator jumps to the end of operator from its right operand, as in a && b && c. It is false for &&=.
func isLastOfChain(code []instruction, operator logicalOperator) bool {
	for _, current := range code[operator.dropIndex:operator.endIndex] {
		if isJump(current.getOpcode()) && current.getLabel() == code[operator.endIndex].getLabel() {
			return false
		}
	}
	return code[operator.endIndex-1].getOpcode() != engine.EOP_goto
}

func pushesBoolean(opcode byte) bool {
	return engine.EOP_lt <= opcode && opcode <= engine.EOP_strict_neq || opcode == engine.EOP_lnot
}

func insertLogicalChecks(output *assembler, code []instruction) {
	labelIndexes := findLabels(code)
	// The left operand of a checked && stays on the stack until the right one is known.
	isOmitted, endsConjunction := map[int]bool{}, map[int]bool{}
	for index, current := range code {
		if endsConjunction[index] {
			output.emitOperandCheck(UseInAnd)
			output.emit(engine.EOP_nip)
		}
		operator, exists := findLogicalOperator(code, index, labelIndexes)
		if exists && index > 0 && !pushesBoolean(code[index-1].getOpcode()) && !isOnlyTested(code, operator.endIndex, labelIndexes) {
			hasLiteral := isLiteral(code[operator.dropIndex:operator.endIndex])
			switch {
			case operator.opcode == engine.EOP_if_true && hasLiteral:
				output.emitOperandCheck(UseInOrWithLiteral)
			case operator.opcode == engine.EOP_if_true:
				output.emitOperandCheck(UseInOr)
			case operator.opcode == engine.EOP_is_undefined_or_null && hasLiteral:
				output.emitOperandCheck(UseInDefault)
			case operator.opcode == engine.EOP_if_false && isLastOfChain(code, operator) && !pushesBoolean(code[operator.endIndex-1].getOpcode()):
				isOmitted[operator.dropIndex], endsConjunction[operator.endIndex] = true, true
			}
		}
		if !isOmitted[index] {
			output.copyInstruction(current)
		}
	}
}
