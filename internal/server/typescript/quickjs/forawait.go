package quickjs

import engine "modernc.org/libquickjs"

// The lengths, in instructions, of two sequences that the parser emits.
const (
	// for_await_of_next, await, iterator_get_value_done, if_false, drop, the label of break, iterator_close
	loopEndLength = 7
	// What follows nip_catch where an async generator returns from a loop: it calls return() and awaits the result.
	generatorCloseLength = 14
)

// openIterator is an iterator on the stack, where it has three slots: itself, its next method and a catch offset.
type openIterator struct {
	outer      *openIterator
	startIndex int // of the instruction that opens it
	isAsync    bool
	nextLabel  label // of the call of an async iterator's next method
}

// correctForAwait makes an early exit from for await call return() and await its result, and the last iteration not
// call it. The engine closes an async iterator like a synchronous one, except on a return from an async generator,
// where it awaits both kinds.
func correctForAwait(output *assembler, code []instruction) {
	code = normalizeGeneratorReturns(code)
	iterators := findOpenIterators(code)
	for index := 0; index < len(code); index++ {
		current, iterator := code[index], iterators[index]
		if iterator == nil || !iterator.isAsync {
			output.copyInstruction(current)
			continue
		}
		switch opcode := current.getOpcode(); {
		case opcode == engine.EOP_for_await_of_start && iterator.startIndex == index:
			iterator.nextLabel = output.createLabel()
			output.emit(engine.EOP_for_await_of_start, engine.EOP_drop)
			output.emitJump(engine.EOP_goto, iterator.nextLabel)
		case opcode == engine.EOP_for_await_of_next:
			emitLoopEnd(output, iterator.nextLabel, code[index+3].getLabel(), code[index+5].getLabel())
			index += loopEndLength - 1
		case opcode == engine.EOP_iterator_close:
			output.emit(engine.EOP_drop, engine.EOP_drop)
			emitAsyncClose(output)
		default:
			output.copyInstruction(current)
		}
	}
}

// returnClose closes the innermost iterator on a return, and keeps the result on the stack.
var returnClose = []instruction{{engine.EOP_nip_catch}, {engine.EOP_rot3r}, {engine.EOP_undefined}, {engine.EOP_iterator_close}}

// normalizeGeneratorReturns makes a generator close every open iterator with returnClose, as other functions do. An async
// generator has its own sequence, and a return at a yield in the binding of a for-of loop omits that loop's iterator.
func normalizeGeneratorReturns(code []instruction) []instruction {
	result := make([]instruction, 0, len(code))
	var bodyLabel label
	isInBinding := false
	for index := 0; index < len(code); index++ {
		opcode := code[index].getOpcode()
		switch {
		case isIteratorStart(opcode) && code[index+1].getOpcode() == engine.EOP_goto:
			bodyLabel, isInBinding = code[index+1].getLabel()+1, true // the parser creates it after the label of continue
		case opcode == engine.EOP_label && code[index].getLabel() == bodyLabel:
			isInBinding = false
		case isInBinding && (opcode == engine.EOP_nip_catch || opcode == engine.EOP_return_async):
			if previous := result[len(result)-1].getOpcode(); previous != engine.EOP_iterator_close && previous != engine.EOP_gosub {
				result = append(result, returnClose...)
			}
		}
		if opcode == engine.EOP_nip_catch && code[index+1].getOpcode() == engine.EOP_nip {
			result = append(result, returnClose...)
			index += generatorCloseLength
		} else {
			result = append(result, code[index])
		}
	}
	return result
}

func isIteratorStart(opcode byte) bool {
	return opcode == engine.EOP_for_of_start || opcode == engine.EOP_for_await_of_start
}

// findOpenIterators returns the innermost open iterator at each instruction, including one that it opens or closes.
// That is nil for an unreachable instruction.
func findOpenIterators(code []instruction) []*openIterator {
	type branch struct {
		index    int
		iterator *openIterator
	}
	labelIndexes, iterators, isVisited := findLabels(code), make([]*openIterator, len(code)), make([]bool, len(code))
	for pending := []branch{{}}; len(pending) > 0; {
		index, iterator := pending[len(pending)-1].index, pending[len(pending)-1].iterator
		if pending = pending[:len(pending)-1]; isVisited[index] {
			continue
		}
		opcode := code[index].getOpcode()
		// yield* drops the catch offset at once, and never uses iterator_close.
		if isIteratorStart(opcode) && code[index+1].getOpcode() != engine.EOP_drop {
			iterator = &openIterator{outer: iterator, startIndex: index, isAsync: opcode == engine.EOP_for_await_of_start}
		}
		iterators[index], isVisited[index] = iterator, true
		switch opcode {
		case engine.EOP_iterator_close:
			iterator = iterator.outer
		case engine.EOP_goto, engine.EOP_if_true, engine.EOP_if_false, engine.EOP_catch, engine.EOP_gosub:
			pending = append(pending, branch{labelIndexes[code[index].getLabel()], iterator})
		}
		switch opcode {
		case engine.EOP_goto, engine.EOP_ret, engine.EOP_return, engine.EOP_return_undef, engine.EOP_return_async, engine.EOP_throw, engine.EOP_throw_error:
		default:
			pending = append(pending, branch{index + 1, iterator})
		}
	}
	return iterators
}

// emitLoopEnd emits the step to the next value and the exits of a loop. While the body runs, the catch offset is that
// of a handler instead of the engine's, which would close the iterator synchronously. Comments show the stack after a line.
func emitLoopEnd(output *assembler, nextLabel, bodyLabel, breakLabel label) {
	handlerLabel, ignoreLabel, doneLabel, endLabel := output.createLabel(), output.createLabel(), output.createLabel(), output.createLabel()
	temporary := output.createVariable()

	output.emit(engine.EOP_drop)
	output.defineLabel(nextLabel) // iterator next
	output.emit(engine.EOP_undefined, engine.EOP_for_await_of_next, engine.EOP_await, engine.EOP_iterator_get_value_done)
	output.emitJump(engine.EOP_if_true, doneLabel) // iterator next offset value
	output.emitWithOperand(engine.EOP_put_loc, temporary)
	output.emit(engine.EOP_drop)
	output.emitJump(engine.EOP_catch, handlerLabel)
	output.emitWithOperand(engine.EOP_get_loc, temporary)
	output.emitJump(engine.EOP_goto, bodyLabel)

	// The exception of the body takes precedence over one of return().
	output.defineLabel(handlerLabel)             // iterator next exception
	output.emit(engine.EOP_nip, engine.EOP_swap) // exception iterator
	output.emitWithOperand(engine.EOP_put_loc, temporary)
	output.emitJump(engine.EOP_catch, ignoreLabel)
	output.emitWithOperand(engine.EOP_get_loc, temporary) // exception offset iterator
	emitAsyncClose(output)
	output.emit(engine.EOP_drop, engine.EOP_throw)
	output.defineLabel(ignoreLabel) // exception secondException
	output.emit(engine.EOP_drop, engine.EOP_throw)

	output.defineLabel(doneLabel)
	output.emit(engine.EOP_drop, engine.EOP_drop, engine.EOP_drop, engine.EOP_drop)
	output.emitJump(engine.EOP_goto, endLabel)

	output.defineLabel(breakLabel) // iterator next offset
	output.emit(engine.EOP_drop, engine.EOP_drop)
	emitAsyncClose(output)
	output.defineLabel(endLabel)
}

// emitAsyncClose emits AsyncIteratorClose of the language specification, which pops the iterator.
func emitAsyncClose(output *assembler) {
	noMethodLabel, endLabel := output.createLabel(), output.createLabel()
	output.emitWithOperand(engine.EOP_get_field2, engine.EJS_ATOM_return) // iterator method
	output.emit(engine.EOP_dup, engine.EOP_is_undefined_or_null)
	output.emitJump(engine.EOP_if_true, noMethodLabel)
	output.emitWithOperand(engine.EOP_call_method, 0)
	output.emit(engine.EOP_await, engine.EOP_iterator_check_object)
	output.emitJump(engine.EOP_goto, endLabel)
	output.defineLabel(noMethodLabel)
	output.emit(engine.EOP_drop)
	output.defineLabel(endLabel)
	output.emit(engine.EOP_drop)
}
