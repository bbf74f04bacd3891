package quickjs

import (
	"unsafe"

	engine "modernc.org/libquickjs"
)

// The engine is C translated to Go, in which object literals and callbacks are slow. This file
// interprets the instructions that queries mostly consist of, on the engine's own frames, with the
// same reference counts. At any other instruction or operand, and at an exception, it exits, and the
// engine continues that frame until it returns or awaits.

// interpreterHeapBytes is how far a run's heap may grow before the engine runs everything. The
// memory of the interpreter's objects is not reused within a run, so this is below freeGrowthBytes.
const interpreterHeapBytes = 1 << 20

func (vm *VM) canInterpret() bool { return vm.arena.getHeader().usedBytes < vm.interpreterLimitBytes }

// exitReason is why interpret stopped.
type exitReason uint8

const (
	exitToEngine exitReason = iota // with the frame's throw flag set, if an exception is pending
	exitReturn
	exitAwait
)

// interpret runs a frame from its saved position, and saves the position at which it stops.
func (vm *VM) interpret(state *engine.TJSAsyncFunctionState) (result Value, reason exitReason) {
	frame := &state.Fframe
	function := fromEngine(frame.Fcur_func).getClosure()
	// pc is the address of the instruction, and sp that of the first free slot of the operand stack.
	pc, sp := frame.Fcur_pc, frame.Fcur_sp
	frame.Fprev_frame = at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame
	at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame = uintptr(unsafe.Pointer(frame))

instructions:
	for {
		switch opcode := *at[uint8](pc); opcode {
		// Constants.
		case engine.EOP_undefined:
			pc, sp = pc+1, pushValue(sp, Undefined)
		case engine.EOP_null:
			pc, sp = pc+1, pushValue(sp, Null)
		case engine.EOP_push_false, engine.EOP_push_true:
			pc, sp = pc+1, pushValue(sp, NewBoolean(opcode == engine.EOP_push_true))
		case engine.EOP_push_minus1, engine.EOP_push_0, engine.EOP_push_1, engine.EOP_push_2, engine.EOP_push_3,
			engine.EOP_push_4, engine.EOP_push_5, engine.EOP_push_6, engine.EOP_push_7:
			pc, sp = pc+1, pushValue(sp, newInteger(int32(opcode)-engine.EOP_push_0))
		case engine.EOP_push_i8:
			pc, sp = pc+2, pushValue(sp, newInteger(int32(readOperand[int8](pc))))
		case engine.EOP_push_i16:
			pc, sp = pc+3, pushValue(sp, newInteger(int32(readOperand[int16](pc))))
		case engine.EOP_push_i32:
			pc, sp = pc+5, pushValue(sp, newInteger(int32(readOperand[int32](pc))))
		case engine.EOP_push_const8:
			pc, sp = pc+2, pushValue(sp, getSlot(function.getCode().Fcpool, readOperand[uint8](pc)).retain())
		case engine.EOP_push_empty_string:
			text, _ := vm.getAtomString(engine.EJS_ATOM_empty_string)
			pc, sp = pc+1, pushValue(sp, newReference(engine.EJS_TAG_STRING, text).retain())
		case engine.EOP_push_atom_value:
			name := Atom(readOperand[uint32](pc))
			if name&atomIntegerBit != 0 {
				break instructions
			}
			text, isSymbol := vm.getAtomString(name)
			if isSymbol {
				break instructions
			}
			pc, sp = pc+5, pushValue(sp, newReference(engine.EJS_TAG_STRING, text).retain())
		case engine.EOP_push_this:
			if state.Fthis_val.Ftag != engine.EJS_TAG_OBJECT {
				break instructions
			}
			pc, sp = pc+1, pushValue(sp, fromEngine(state.Fthis_val).retain())
		case engine.EOP_fclosure8:
			code := getSlot(function.getCode().Fcpool, readOperand[uint8](pc)).retain()
			created := createClosure(vm.tls, vm.context, code.toEngine(), function.captures, uintptr(unsafe.Pointer(frame)), 0)
			pc, sp = pc+2, pushValue(sp, fromEngine(created)) // it fails only for lack of memory, which ends the run

		// The operand stack.
		case engine.EOP_drop:
			vm.release(*getSlot(sp, -1))
			pc, sp = pc+1, sp-slotBytes
		case engine.EOP_dup:
			pc, sp = pc+1, pushValue(sp, getSlot(sp, -1).retain())

		// Variables.
		case engine.EOP_get_arg0, engine.EOP_get_arg1, engine.EOP_get_arg2, engine.EOP_get_arg3:
			pc, sp = pc+1, pushValue(sp, getSlot(frame.Farg_buf, int(opcode-engine.EOP_get_arg0)).retain())
		case engine.EOP_get_arg:
			pc, sp = pc+3, pushValue(sp, getSlot(frame.Farg_buf, readOperand[uint16](pc)).retain())
		case engine.EOP_get_loc0, engine.EOP_get_loc1, engine.EOP_get_loc2, engine.EOP_get_loc3:
			pc, sp = pc+1, pushValue(sp, getSlot(frame.Fvar_buf, int(opcode-engine.EOP_get_loc0)).retain())
		case engine.EOP_get_loc8:
			pc, sp = pc+2, pushValue(sp, getSlot(frame.Fvar_buf, readOperand[uint8](pc)).retain())
		case engine.EOP_get_loc_check:
			variable := *getSlot(frame.Fvar_buf, readOperand[uint16](pc))
			if variable.tag == engine.EJS_TAG_UNINITIALIZED {
				break instructions
			}
			pc, sp = pc+3, pushValue(sp, variable.retain())
		case engine.EOP_get_var_ref0, engine.EOP_get_var_ref1, engine.EOP_get_var_ref2, engine.EOP_get_var_ref3:
			pc, sp = pc+1, pushValue(sp, function.getCapture(int(opcode-engine.EOP_get_var_ref0)).retain())
		case engine.EOP_get_var_ref, engine.EOP_get_var_ref_check, engine.EOP_get_var:
			variable := function.getCapture(readOperand[uint16](pc))
			if variable.tag == engine.EJS_TAG_UNINITIALIZED {
				break instructions
			}
			pc, sp = pc+3, pushValue(sp, variable.retain())
		case engine.EOP_set_loc_uninitialized:
			vm.assignSlot(getSlot(frame.Fvar_buf, readOperand[uint16](pc)), Value{tag: engine.EJS_TAG_UNINITIALIZED})
			pc += 3
		case engine.EOP_put_loc0, engine.EOP_put_loc1, engine.EOP_put_loc2, engine.EOP_put_loc3:
			vm.assignSlot(getSlot(frame.Fvar_buf, int(opcode-engine.EOP_put_loc0)), *getSlot(sp, -1))
			pc, sp = pc+1, sp-slotBytes
		case engine.EOP_put_loc8:
			vm.assignSlot(getSlot(frame.Fvar_buf, readOperand[uint8](pc)), *getSlot(sp, -1))
			pc, sp = pc+2, sp-slotBytes
		case engine.EOP_put_loc_check, engine.EOP_set_loc_check:
			variable := getSlot(frame.Fvar_buf, readOperand[uint16](pc))
			if variable.tag == engine.EJS_TAG_UNINITIALIZED {
				break instructions
			}
			if opcode == engine.EOP_set_loc_check {
				sp = pushValue(sp, getSlot(sp, -1).retain())
			}
			vm.assignSlot(variable, *getSlot(sp, -1))
			pc, sp = pc+3, sp-slotBytes
		case engine.EOP_set_loc0, engine.EOP_set_loc1, engine.EOP_set_loc2, engine.EOP_set_loc3:
			vm.assignSlot(getSlot(frame.Fvar_buf, int(opcode-engine.EOP_set_loc0)), getSlot(sp, -1).retain())
			pc++

		// Objects and arrays.
		case engine.EOP_object:
			if !vm.canInterpret() {
				break instructions
			}
			object, _ := vm.allocateObject(vm.emptyShape, engine.EJS_CLASS_OBJECT)
			pc, sp = pc+1, pushValue(sp, object)
		case engine.EOP_define_field:
			if !vm.addProperty(*getSlot(sp, -2), Atom(readOperand[uint32](pc)), *getSlot(sp, -1)) {
				break instructions
			}
			pc, sp = pc+5, sp-slotBytes
		case engine.EOP_array_from:
			if !vm.canInterpret() {
				break instructions
			}
			length := readOperand[uint16](pc)
			array, storage := vm.allocateArray(length)
			sp -= uintptr(length) * slotBytes
			storage.count = uint32(copy(getSlice[Value](storage.values, length), getSlice[Value](sp, length)))
			pc, sp = pc+3, pushValue(sp, array)
		case engine.EOP_to_object:
			if getSlot(sp, -1).tag != engine.EJS_TAG_OBJECT {
				break instructions
			}
			pc++
		case engine.EOP_get_field, engine.EOP_get_field2, engine.EOP_get_length:
			object, name := *getSlot(sp, -1), Atom(engine.EJS_ATOM_length)
			if opcode != engine.EOP_get_length {
				name, pc = Atom(readOperand[uint32](pc)), pc+4
			}
			pc++
			property, isData := object.findDataProperty(name)
			if isData {
				property.retain()
			} else {
				frame.Fcur_pc = pc
				property = fromEngine(engine.XJS_GetPropertyInternal(vm.tls, vm.context, object.toEngine(), uint32(name), object.toEngine(), 0))
				if property.tag == engine.EJS_TAG_EXCEPTION {
					state.Fthrow_flag = 1
					break instructions
				}
			}
			if opcode != engine.EOP_get_field2 {
				vm.release(object)
				sp -= slotBytes
			}
			sp = pushValue(sp, property)
		case engine.EOP_get_array_el:
			elements, _ := getSlot(sp, -2).GetElements()
			index := *getSlot(sp, -1)
			if index.tag != engine.EJS_TAG_INT || int(uint32(index.bits)) >= len(elements) {
				break instructions
			}
			vm.assignSlot(getSlot(sp, -2), elements[uint32(index.bits)].retain())
			pc, sp = pc+1, sp-slotBytes

		// Operators.
		case engine.EOP_is_null, engine.EOP_is_undefined, engine.EOP_is_undefined_or_null:
			operand := getSlot(sp, -1)
			vm.assignSlot(operand, NewBoolean(operand.tag == engine.EJS_TAG_NULL && opcode != engine.EOP_is_undefined ||
				operand.tag == engine.EJS_TAG_UNDEFINED && opcode != engine.EOP_is_null))
			pc++
		case engine.EOP_lnot:
			*getSlot(sp, -1) = NewBoolean(!vm.consumeCondition(*getSlot(sp, -1)))
			pc++
		case engine.EOP_strict_eq, engine.EOP_strict_neq:
			isEqual := engine.XJS_StrictEq(vm.tls, vm.context, getSlot(sp, -2).toEngine(), getSlot(sp, -1).toEngine()) != 0
			vm.releaseSlots(sp-2*slotBytes, sp)
			pc, sp = pc+1, pushValue(sp-2*slotBytes, NewBoolean(isEqual == (opcode == engine.EOP_strict_eq)))
		case engine.EOP_add, engine.EOP_sub, engine.EOP_mul, engine.EOP_div, engine.EOP_lt, engine.EOP_lte, engine.EOP_gt, engine.EOP_gte:
			left, right := *getSlot(sp, -2), *getSlot(sp, -1)
			if left.Kind() != KindNumber || right.Kind() != KindNumber {
				break instructions
			}
			pc, sp = pc+1, pushValue(sp-2*slotBytes, applyOperator(opcode, left.GetNumber(), right.GetNumber()))
		case engine.EOP_inc, engine.EOP_post_inc:
			operand := *getSlot(sp, -1)
			if operand.Kind() != KindNumber {
				break instructions
			}
			if opcode == engine.EOP_inc {
				sp -= slotBytes
			}
			pc, sp = pc+1, pushValue(sp, NewNumber(operand.GetNumber()+1))

		// Iteration. The operand stack holds the iterator, its next method and a marker for exceptions.
		case engine.EOP_for_of_start:
			pc++
			if frame.Fcur_pc = pc; startIteration(vm.tls, vm.context, sp, 0) != 0 {
				state.Fthrow_flag = 1
				break instructions
			}
			sp = pushValue(sp+slotBytes, Value{tag: engine.EJS_TAG_CATCH_OFFSET})
		case engine.EOP_for_of_next:
			iteratorIndex := -3 - readOperand[uint8](pc)
			pc += 2
			if frame.Fcur_pc = pc; advanceIteration(vm.tls, vm.context, sp, int32(iteratorIndex)) != 0 {
				state.Fthrow_flag = 1
				break instructions
			}
			sp += 2 * slotBytes // the element, and whether the iterator is done

		// Jumps. An offset is relative to its own address.
		case engine.EOP_goto8:
			pc += uintptr(1 + readOperand[int8](pc))
		case engine.EOP_goto16:
			pc += uintptr(1 + readOperand[int16](pc))
		case engine.EOP_if_false8, engine.EOP_if_true8:
			offset := 1
			if vm.consumeCondition(*getSlot(sp, -1)) == (opcode == engine.EOP_if_true8) {
				offset = readOperand[int8](pc)
			}
			pc, sp = pc+uintptr(1+offset), sp-slotBytes
		case engine.EOP_if_false, engine.EOP_if_true:
			offset := 4
			if vm.consumeCondition(*getSlot(sp, -1)) == (opcode == engine.EOP_if_true) {
				offset = readOperand[int32](pc)
			}
			pc, sp = pc+uintptr(1+offset), sp-slotBytes

		// Calls.
		case engine.EOP_call0, engine.EOP_call1, engine.EOP_call2, engine.EOP_call3, engine.EOP_call, engine.EOP_tail_call,
			engine.EOP_call_method, engine.EOP_tail_call_method, engine.EOP_call_constructor:
			argumentCount := int(opcode) - engine.EOP_call0
			if opcode < engine.EOP_call0 {
				argumentCount, pc = readOperand[uint16](pc), pc+2
			}
			pc++
			frame.Fcur_pc = pc
			arguments := sp - uintptr(argumentCount)*slotBytes
			operands := arguments - 2*slotBytes
			var returned Value
			switch opcode {
			case engine.EOP_call_constructor:
				returned = fromEngine(engine.XJS_CallConstructor2(vm.tls, vm.context, getSlot(arguments, -2).toEngine(),
					getSlot(arguments, -1).toEngine(), int32(argumentCount), arguments))
			case engine.EOP_call_method, engine.EOP_tail_call_method:
				returned = vm.callFunction(*getSlot(arguments, -1), *getSlot(arguments, -2), argumentCount, arguments)
			default:
				returned, operands = vm.callFunction(*getSlot(arguments, -1), Undefined, argumentCount, arguments), arguments-slotBytes
			}
			if returned.tag == engine.EJS_TAG_EXCEPTION {
				state.Fthrow_flag = 1
				break instructions
			}
			if opcode == engine.EOP_tail_call || opcode == engine.EOP_tail_call_method {
				result, reason = returned, exitReturn
				break instructions
			}
			vm.releaseSlots(operands, sp)
			sp = pushValue(operands, returned)
		case engine.EOP_return, engine.EOP_return_async:
			result, reason, sp = *getSlot(sp, -1), exitReturn, sp-slotBytes
			break instructions
		case engine.EOP_return_undef:
			result, reason = Undefined, exitReturn
			break instructions
		case engine.EOP_await:
			pc, reason = pc+1, exitAwait
			break instructions
		default:
			break instructions
		}
	}
	frame.Fcur_pc, frame.Fcur_sp = pc, sp
	at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame = frame.Fprev_frame
	return result, reason
}

// readOperand returns the operand of the instruction at pc.
func readOperand[Operand int8 | uint8 | int16 | uint16 | int32 | uint32](pc uintptr) int {
	return int(*(*Operand)(unsafe.Add(nil, pc+1)))
}

// pushValue takes over the caller's reference to v, and returns the new end of the operand stack.
func pushValue(sp uintptr, v Value) uintptr {
	*at[Value](sp) = v
	return sp + slotBytes
}

// assignSlot takes over the caller's reference to v, and drops the one that slot held.
func (vm *VM) assignSlot(slot *Value, v Value) {
	previous := *slot
	if *slot = v; previous.tag < 0 {
		vm.release(previous)
	}
}

// consumeCondition reports whether v is truthy, and drops the caller's reference to it.
func (vm *VM) consumeCondition(v Value) bool {
	if v.tag == engine.EJS_TAG_BOOL {
		return v.IsTrue()
	}
	isTruthy := engine.XJS_ToBool(vm.tls, vm.context, v.toEngine()) != 0
	vm.release(v)
	return isTruthy
}

func applyOperator(opcode uint8, left, right float64) Value {
	switch opcode {
	case engine.EOP_add:
		return NewNumber(left + right)
	case engine.EOP_sub:
		return NewNumber(left - right)
	case engine.EOP_mul:
		return NewNumber(left * right)
	case engine.EOP_div:
		return NewNumber(left / right)
	case engine.EOP_lt:
		return NewBoolean(left < right)
	case engine.EOP_lte:
		return NewBoolean(left <= right)
	case engine.EOP_gt:
		return NewBoolean(left > right)
	}
	return NewBoolean(left >= right)
}
