package quickjs

import (
	"encoding/binary"

	engine "modernc.org/libquickjs"
)

// This file compiles the members of object literals that only copy a property, so that they keep a lazy property lazy.
// Each becomes a call of applyLiteralOperation.

type literalOperation = uint32

const (
	// operationCopy takes a target, a source and a name in each, and returns the target: { name: source.other }.
	operationCopy literalOperation = iota
	// operationPeek takes a source and a name, and returns a value that may be lazy. Only operationDefine may consume that.
	operationPeek
	// operationDefine takes a target, a value and a name, and returns the target.
	operationDefine
	// operationSpread takes a target and a source, and returns the target: { ...source }.
	operationSpread
	// operationCopyGroup takes a target, a source and the names of a copyGroup, and returns whether it has copied them.
	operationCopyGroup
)

// spreadOperand is the operand of copy_data_properties in a literal, where null precedes it and two drops follow.
const spreadOperand = 2 | 1<<2

const maxSharedPropertyCount = 32

func (i instruction) getAtom() engine.TJSAtom { return binary.NativeEndian.Uint32(i[1:]) }

// hasNamedField reports whether the instruction has the opcode, and a property that is not an index.
func (i instruction) hasNamedField(opcode byte) bool {
	return i.getOpcode() == opcode && i.getAtom()&atomIntegerBit == 0
}

// rewriteLiterals handles source.name and source?.name as the value of a member, also as the left operand of ?? and as the
// last operand of a conditional or logical expression.
func rewriteLiterals(output *assembler, code []instruction) {
	labelIndexes := findLabels(code)
	isRewritten := make([]bool, len(code))
	for index, current := range code {
		if !current.hasNamedField(engine.EOP_get_field) && !current.hasNamedField(engine.EOP_get_field_opt_chain) {
			continue
		}
		if consumer := findConsumer(code, labelIndexes, index+1); code[consumer].hasNamedField(engine.EOP_define_field) {
			isRewritten[index], isRewritten[consumer] = true, true
		}
	}
	for index := 0; index < len(code); index++ {
		switch current := code[index]; {
		case current.getOpcode() == engine.EOP_null && code[index+1].getOpcode() == engine.EOP_copy_data_properties && code[index+1][1] == spreadOperand:
			output.emitHookCall(operationSpread, 2)
			index += 3
		case !isRewritten[index]:
			output.copyInstruction(current)
		case current.getOpcode() == engine.EOP_define_field:
			output.emitHookCall(operationDefine, 2, current.getAtom())
		case code[index+1].getOpcode() == engine.EOP_define_field:
			output.emitHookCall(operationCopy, 2, current.getAtom(), code[index+1].getAtom())
			index++
		default:
			output.emitHookCall(operationPeek, 1, current.getAtom())
		}
	}
}

// findConsumer returns the index of the first instruction from index on that uses the top of the stack, if that is neither
// null nor undefined. It stops at a backward jump.
func findConsumer(code []instruction, labelIndexes map[label]int, index int) int {
	for {
		next := index
		switch opcode := code[index].getOpcode(); {
		case opcode == engine.EOP_label || opcode == engine.EOP_line_num:
			next++
		case opcode == engine.EOP_goto:
			next = labelIndexes[code[index].getLabel()]
		case opcode == engine.EOP_dup && code[index+1].getOpcode() == engine.EOP_is_undefined_or_null && code[index+2].getOpcode() == engine.EOP_if_false:
			next = labelIndexes[code[index+2].getLabel()]
		}
		if next <= index {
			return index
		}
		index = next
	}
}

// applyLiteralOperation returns a new reference or exceptionMarker.
func (vm *VM) applyLiteralOperation(operation literalOperation, arguments []Value) Value {
	switch operation {
	case operationCopyGroup:
		return NewBoolean(vm.copyMembers(arguments[0], arguments[1], arguments[2]))
	case operationCopy:
		copied := vm.peekMember(arguments[1], vm.findAtom(arguments[2]))
		if copied == exceptionMarker {
			return copied
		}
		return vm.defineMember(arguments[0], vm.findAtom(arguments[3]), copied).retain()
	case operationPeek:
		return vm.peekMember(arguments[0], vm.findAtom(arguments[1]))
	case operationDefine:
		return vm.defineMember(arguments[0], vm.findAtom(arguments[2]), arguments[1].retain()).retain()
	}
	return vm.spreadMembers(arguments[0], arguments[1]).retain()
}

// findAtom is the inverse of push_atom_value.
func (vm *VM) findAtom(name Value) Atom {
	return Atom(getAtomIndex(vm.tls, vm.runtime, name.getAddress()))
}

// peekMember evaluates source[name] to a new reference, a lazy value or exceptionMarker.
func (vm *VM) peekMember(source Value, name Atom) Value {
	if source.hasClass(engine.EJS_CLASS_OBJECT) {
		if index, property := findOwnProperty(source.getShape(), name); index >= 0 {
			if member, isData := vm.peekProperty(source, index, property); isData {
				return member.retain()
			}
		}
	}
	return fromEngine(engine.XJS_GetPropertyInternal(vm.tls, vm.context, source.toEngine(), uint32(name), source.toEngine(), 0))
}

// defineMember is define_field. It takes over the caller's reference to member, and returns target or exceptionMarker.
// The target of a class field can be any object.
func (vm *VM) defineMember(target Value, name Atom, member Value) Value {
	if target.canAppendProperty(name) {
		vm.appendProperty(target, name, member)
		// The engine changes an unshared shape in place, and so would build every shape but the last again for the next object.
		if vm.canRetainShape(target.getShape()) {
			*getReferenceCount(target.getShape()) = max(2, *getReferenceCount(target.getShape()))
		}
		return target
	}
	if member.IsLazy() {
		member = vm.loadIfLazy(member)
	}
	if engine.XJS_DefinePropertyValue(vm.tls, vm.context, target.toEngine(), uint32(name), member.toEngine(), engine.MJS_PROP_C_W_E|engine.MJS_PROP_THROW) < 0 {
		return exceptionMarker
	}
	return target
}

// canRetainShape reports whether the shape at address may get a reference that is never released. The engine then copies it before a change.
func (vm *VM) canRetainShape(address uintptr) bool {
	shape := at[engine.TJSShape](address)
	return shape.Fis_hashed != 0 && shape.Fprop_count <= maxSharedPropertyCount && vm.snapshot != nil && !vm.hasLargeHeap()
}

func (v Value) isExtensibleObject() bool {
	return v.hasClass(engine.EJS_CLASS_OBJECT) && at[engine.TJSObject](v.getAddress()).F__ccgo16&objectExtensibleBit != 0
}

func (v Value) canAppendProperty(name Atom) bool {
	if !v.isExtensibleObject() {
		return false
	}
	index, _ := findOwnProperty(v.getShape(), name)
	return index < 0
}

// spreadMembers returns target, which is a literal under construction, or exceptionMarker.
func (vm *VM) spreadMembers(target, source Value) Value {
	if vm.IsPlainObject(source) {
		for index, property := range getShapeProperties(source.getShape()) {
			if isEnumerable(property) {
				member, _ := vm.peekProperty(source, index, property)
				vm.defineMember(target, Atom(property.Fatom), member.retain())
			}
		}
		return target
	}
	if source.Kind() == KindString { // the engine would ignore its characters
		source = fromEngine(convertToObject(vm.tls, vm.context, source.toEngine()))
	}
	if copyDataProperties(vm.tls, vm.context, target.toEngine(), source.toEngine(), Null.toEngine(), 0) != 0 {
		return exceptionMarker
	}
	return target
}
