package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// This file adds the calls of the OperandCheck that do not depend on where an operand comes from. They are at each || and ??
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
			right := listRightOperand(code, operator)
			isConstant := right != nil && (isLiteral(right) || output.vm.isConstantCall(right))
			switch {
			case operator.opcode == engine.EOP_is_undefined_or_null:
				if isConstant {
					output.emitOperandCheck(UseInDefault)
				}
			case isConstant:
				output.emitOperandCheck(UseInOrWithLiteral)
			case len(right) == 1 && right[0].getOpcode() == engine.EOP_scope_get_var:
				output.emitVariableCheck(right[0])
			default:
				output.emitOperandCheck(UseInOr)
			}
		}
		output.copyInstruction(current)
	}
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
