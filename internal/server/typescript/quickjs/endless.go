package quickjs

import (
	"encoding/binary"
	"slices"

	engine "modernc.org/libquickjs"
)

// hasEndlessLoop reports whether a compiled function has an await from which only an exception of a callee leads to its end.
func hasEndlessLoop(function *engine.TJSFunctionBytecode) bool {
	code := getBytes(function.Fbyte_code_buf, int(function.Fbyte_code_len))
	predecessors := map[int][]int{} // by offset
	var awaits, pending []int
	for offset := 0; offset < len(code); {
		opcode, next := code[offset], offset+int(getFinalOpcodeInfo(code[offset]).Fsize)
		if target, isJump := getJumpTarget(code, offset); isJump {
			predecessors[target] = append(predecessors[target], offset)
		}
		switch opcode {
		// The end of a finally block counts, although it may continue a loop, since its successor is not known.
		case engine.EOP_return_async, engine.EOP_throw, engine.EOP_throw_error, engine.EOP_ret:
			pending = append(pending, offset)
		case engine.EOP_goto, engine.EOP_goto8, engine.EOP_goto16:
		case engine.EOP_await:
			awaits = append(awaits, offset)
			fallthrough
		default:
			predecessors[next] = append(predecessors[next], offset)
		}
		offset = next
	}
	leadsToEnd := map[int]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if !leadsToEnd[pending[0]] {
			leadsToEnd[pending[0]], pending = true, append(pending, predecessors[pending[0]]...)
		}
	}
	return slices.ContainsFunc(awaits, func(offset int) bool { return !leadsToEnd[offset] })
}

// getJumpTarget ignores catch and finally blocks. A jump is relative to its operand.
func getJumpTarget(code []byte, offset int) (target int, isJump bool) {
	operand := code[offset+1:]
	switch code[offset] {
	case engine.EOP_goto8, engine.EOP_if_false8, engine.EOP_if_true8:
		return offset + 1 + int(int8(operand[0])), true
	case engine.EOP_goto16:
		return offset + 1 + int(int16(binary.NativeEndian.Uint16(operand))), true
	case engine.EOP_goto, engine.EOP_if_false, engine.EOP_if_true:
		return offset + 1 + int(int32(binary.NativeEndian.Uint32(operand))), true
	}
	return 0, false
}
