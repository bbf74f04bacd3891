package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// Two sequences that the parser emits for yield* in an async generator that is resumed with return().
var (
	// if_true jumps to the call of the inner iterator's throw method. await awaits the argument of return().
	delegatedReturnStart = []byte{engine.EOP_if_true, engine.EOP_await, engine.EOP_iterator_call}
	// get_field reads the inner iterator's last value. The label is reached if that iterator has no return method.
	delegatedReturnEnd = []byte{engine.EOP_get_field, engine.EOP_label, engine.EOP_nip, engine.EOP_nip, engine.EOP_nip, engine.EOP_await}
)

// correctDelegatedReturn passes the error of return(rejectedPromise) to the throw method of the inner iterator, and returns
// that iterator's last value as it is. The engine leaves the iterator open in the first case, and awaits the value in the second.
func correctDelegatedReturn(output *assembler, code []instruction) {
	for len(code) > 0 {
		output.copyInstruction(code[0])
		switch {
		case startsWith(code, delegatedReturnStart):
			temporary := output.createVariable()
			output.emitWithOperand(engine.EOP_put_loc, temporary)
			output.emitJump(engine.EOP_catch, code[0].getLabel())
			output.emitWithOperand(engine.EOP_get_loc, temporary)
			output.emit(engine.EOP_await, engine.EOP_nip_catch)
			code = code[2:]
		case startsWith(code, delegatedReturnEnd):
			endLabel := output.createLabel()
			output.emitJump(engine.EOP_goto, endLabel)
			output.copyInstruction(code[1])
			output.emit(engine.EOP_await)
			output.defineLabel(endLabel)
			output.emit(engine.EOP_nip, engine.EOP_nip, engine.EOP_nip)
			code = code[len(delegatedReturnEnd):]
		default:
			code = code[1:]
		}
	}
}

func startsWith(code []instruction, opcodes []byte) bool {
	return len(code) >= len(opcodes) &&
		slices.EqualFunc(code[:len(opcodes)], opcodes, func(current instruction, opcode byte) bool { return current.getOpcode() == opcode })
}
