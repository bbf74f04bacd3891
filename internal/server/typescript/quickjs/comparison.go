package quickjs

import (
	"slices"
	"strings"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// canCreateBigInt reports whether source, parsed as root, has a bigint literal or names a built-in that creates a bigint.
func canCreateBigInt(source string, root *engine.TJSFunctionDef) bool {
	return strings.Contains(source, "BigInt") || strings.Contains(source, "BigUint64") || hasBigIntLiteral(root)
}

func hasBigIntLiteral(function *engine.TJSFunctionDef) bool {
	for current := range listInstructions(function) {
		if current.getOpcode() == engine.EOP_push_bigint_i32 {
			return true
		}
	}
	return slices.ContainsFunc(getSlice[Value](function.Fcpool, int(function.Fcpool_count)), Value.isBigInt) ||
		slices.ContainsFunc(slices.Collect(listChildren(function)), hasBigIntLiteral)
}

// correctComparisons replaces <, <=, > and >= with calls of compareValues, because the engine can reverse the order of
// a negative bigint and a negative float. A right operand that is a 32-bit integer literal is neither.
func correctComparisons(output *assembler, code []instruction) {
	var previousOpcode byte
	for _, current := range code {
		opcode := current.getOpcode()
		if engine.EOP_lt <= opcode && opcode <= engine.EOP_gte && previousOpcode != engine.EOP_push_i32 {
			output.emitHookCall(uint32(opcode), 2)
		} else {
			output.copyInstruction(current)
		}
		if opcode != engine.EOP_line_num {
			previousOpcode = opcode
		}
	}
}

// compareValues takes the left and the right operand.
func compareValues(tls *libc.TLS, context uintptr, arguments []Value, opcode engine.TOPCodeEnum) engine.TJSValue {
	if arguments[0].Kind() == KindNumber && arguments[1].Kind() == KindNumber {
		return NewBoolean(compareNumbers(arguments[0].GetNumber(), arguments[1].GetNumber(), opcode)).toEngine()
	}
	left := fromEngine(convertToPrimitive(tls, context, arguments[0].toEngine(), engine.MHINT_NUMBER))
	if left == exceptionMarker {
		return left.toEngine()
	}
	right := fromEngine(convertToPrimitive(tls, context, arguments[1].toEngine(), engine.MHINT_NUMBER))
	if right == exceptionMarker {
		getVM(context).Release(left)
		return right.toEngine()
	}
	stack := tls.Alloc(2 * valueBytes)
	defer tls.Free(2 * valueBytes)
	operands, stackTop := getSlice[Value](stack, 2), stack+uintptr(2*valueBytes)
	operands[0], operands[1] = left, right
	if left.isBigInt() && right.isNegativeFloat() || left.isNegativeFloat() && right.isBigInt() {
		// left < right equals -right < -left, in which the float is positive.
		operands[0], operands[1] = right, left
		if applyUnaryOperator(tls, context, stackTop-uintptr(valueBytes), engine.EOP_neg) != 0 || applyUnaryOperator(tls, context, stackTop, engine.EOP_neg) != 0 {
			return exceptionMarker.toEngine()
		}
	}
	if compareOperands(tls, context, stackTop, opcode) != 0 {
		return exceptionMarker.toEngine()
	}
	return operands[0].toEngine()
}

func compareNumbers(left, right float64, opcode engine.TOPCodeEnum) bool {
	switch opcode {
	case engine.EOP_lt:
		return left < right
	case engine.EOP_lte:
		return left <= right
	case engine.EOP_gt:
		return left > right
	}
	return left >= right
}

func (v Value) isBigInt() bool {
	return v.tag == engine.EJS_TAG_BIG_INT || v.tag == engine.EJS_TAG_SHORT_BIG_INT
}

func (v Value) isNegativeFloat() bool { return v.tag == engine.EJS_TAG_FLOAT64 && v.GetNumber() < 0 }
