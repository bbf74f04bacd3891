package quickjs

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	engine "modernc.org/libquickjs"
)

// A call of the hook costs more than the copy of a property, and a projection of a row has many copies. So one call precedes
// consecutive members of a literal that copy from the same variable, as in { id: row.id, title: row.name }. If it can define them all
// without running JavaScript, it does, and their own code is skipped. Otherwise it has no effect.

// nameTerminator follows each name in the text of a copyGroup.
const nameTerminator = "\x00"

// groupCopies inserts an operationCopyGroup before each sequence of at least two such members.
func groupCopies(output *assembler, code []instruction) {
	for len(code) > 0 {
		names, memberCount, length := output.matchCopyGroup(code)
		if memberCount < 2 || !isLocalVariable(output.function, code[0]) {
			output.copyInstruction(code[0])
			code = code[1:]
			continue
		}
		variable, end := code[0], output.createLabel()
		output.emit(engine.EOP_dup)
		output.copyInstruction(variable)
		engine.XJS_DupAtom(output.vm.tls, output.vm.context, variable.getAtom())
		output.emitHookCall(operationCopyGroup, 2, engine.TJSAtom(output.vm.NewAtom(names)))
		output.emitJump(engine.EOP_if_true, end)
		for _, current := range code[:length] {
			output.copyInstruction(current)
		}
		output.defineLabel(end)
		code = code[length:]
	}
}

// matchCopyGroup returns the text of the group at the start of code, and its number of members and of instructions.
func (a *assembler) matchCopyGroup(code []instruction) (names string, memberCount, length int) {
	next := 0
	takeInstruction := func() instruction {
		for next < len(code)-1 && code[next].getOpcode() == engine.EOP_line_num {
			next++
		}
		next++
		return code[min(next, len(code))-1]
	}
	if code[0].getOpcode() != engine.EOP_scope_get_var {
		return "", 0, 0
	}
	for ; memberCount < maxSharedPropertyCount; memberCount++ {
		variable, read, definition := takeInstruction(), takeInstruction(), takeInstruction()
		if !bytes.Equal(variable, code[0]) || !read.hasNamedField(engine.EOP_get_field) || !definition.hasNamedField(engine.EOP_define_field) {
			break
		}
		sourceName, targetName := a.vm.getASCIIName(Atom(read.getAtom())), a.vm.getASCIIName(Atom(definition.getAtom()))
		if sourceName == "" || targetName == "" {
			break
		}
		names, length = names+sourceName+nameTerminator+targetName+nameTerminator, next
	}
	return names, memberCount, length
}

// isLocalVariable reports whether a scope_get_var reads a parameter or a lexical variable of function or of one that encloses it.
// Another name may be a getter of the global object, which must be called once for each member.
func isLocalVariable(function *engine.TJSFunctionDef, access instruction) bool {
	name, scope := access.getAtom(), int32(binary.NativeEndian.Uint16(access[5:]))
	for {
		if slices.ContainsFunc(getArguments(function), func(argument engine.TJSVarDef) bool { return argument.Fvar_name == name }) {
			return true
		}
		for scopes, variables := getScopes(function), getVariables(function); scope > 0; scope = scopes[scope].Fparent {
			for index := scopes[scope].Ffirst; index >= 0 && variables[index].Fscope_level == scope; index = variables[index].Fscope_next {
				if variables[index].Fvar_name == name {
					return true
				}
			}
		}
		if function.Fparent == 0 {
			return false
		}
		function, scope = at[engine.TJSFunctionDef](function.Fparent), function.Fparent_scope_level
	}
}

// getASCIIName returns "" unless name is a string that the text of a copyGroup can hold.
func (vm *VM) getASCIIName(name Atom) string {
	address, isSymbol := vm.getAtomString(name)
	if text, _ := getCodeUnits(address); !isSymbol && isASCII(text) && !bytes.Contains(text, []byte(nameTerminator)) {
		return string(text)
	}
	return ""
}

// copyGroup is a sequence of members. Its text has the name in the source and the name in the target of each.
type copyGroup struct {
	names []Atom // in the order of the text
	// The last copy changed the shape of its target from startShape to endShape, with one bit of lazyMask for each lazy member.
	// The group has a reference to both shapes.
	startShape, endShape uintptr
	lazyMask             uint32
}

// copyGroupCache holds the groups that the current run has executed.
type copyGroupCache struct {
	indexes map[uintptr]int // by the address of the text
	groups  []copyGroup
	names   []Atom // backs copyGroup.names
	members [maxSharedPropertyCount]Value
}

func (c *copyGroupCache) reset() {
	clear(c.indexes)
	c.groups, c.names = c.groups[:0], c.names[:0]
}

// findCopyGroup returns a pointer that is valid until the next call.
func (vm *VM) findCopyGroup(text Value) *copyGroup {
	c := &vm.copyGroups
	if index, exists := c.indexes[text.getAddress()]; exists {
		return &c.groups[index]
	}
	if c.indexes == nil {
		c.indexes = map[uintptr]int{}
	}
	names, _ := vm.viewString(text.retain())
	start := len(c.names)
	for name := range strings.SplitSeq(names[:len(names)-1], nameTerminator) {
		c.names = append(c.names, vm.NewAtom(name))
	}
	c.indexes[text.getAddress()], c.groups = len(c.groups), append(c.groups, copyGroup{names: c.names[start:]})
	return &c.groups[len(c.groups)-1]
}

// copyMembers implements operationCopyGroup.
func (vm *VM) copyMembers(target, source, text Value) bool {
	if !source.hasClass(engine.EJS_CLASS_OBJECT) || !target.isExtensibleObject() {
		return false
	}
	group := vm.findCopyGroup(text)
	members, lazyMask := vm.copyGroups.members[:len(group.names)/2], uint32(0)
	for index := range members {
		propertyIndex, property := findOwnProperty(source.getShape(), group.names[2*index])
		if propertyIndex < 0 {
			return false
		}
		var isData bool
		if members[index], isData = vm.peekProperty(source, propertyIndex, property); !isData {
			return false
		}
		if members[index].IsLazy() {
			lazyMask |= 1 << index
		}
	}
	startShape := target.getShape()
	if startShape == group.startShape && lazyMask == group.lazyMask {
		vm.appendMembers(target, group.endShape, members)
		return true
	}
	return vm.defineGroup(target, group, members, lazyMask)
}

// defineGroup appends the members one at a time, unless one would replace a property. It records the change of the shape in group.
func (vm *VM) defineGroup(target Value, group *copyGroup, members []Value, lazyMask uint32) bool {
	for index := range members {
		if !target.canAppendProperty(group.names[2*index+1]) {
			return false
		}
	}
	startShape, propertyCount := target.getShape(), len(getShapeProperties(target.getShape()))
	isRetained := vm.canRetainShape(startShape)
	if isRetained {
		*getReferenceCount(startShape)++
	}
	for index, member := range members {
		vm.defineMember(target, group.names[2*index+1], member.retain())
	}
	endShape := target.getShape()
	if isRetained && vm.canRetainShape(endShape) && len(getShapeProperties(endShape)) == propertyCount+len(members) {
		*getReferenceCount(endShape)++
		group.startShape, group.endShape, group.lazyMask = startShape, endShape, lazyMask
	}
	return true
}

// appendMembers gives target a shape that extends its own by members. Its own shape must have another reference.
func (vm *VM) appendMembers(target Value, shape uintptr, members []Value) {
	object, layout := at[engine.TJSObject](target.getAddress()), at[engine.TJSShape](shape)
	if layout.Fprop_size != at[engine.TJSShape](object.Fshape).Fprop_size {
		object.Fprop = engine.Xjs_realloc(vm.tls, vm.context, object.Fprop, engine.Tsize_t(int(layout.Fprop_size)*valueBytes))
	}
	slots := getSlice[Value](object.Fprop, int(layout.Fprop_count))[int(layout.Fprop_count)-len(members):]
	for index, member := range members {
		slots[index] = vm.encodeSlot(member.retain())
	}
	*getReferenceCount(object.Fshape)--
	*getReferenceCount(shape)++
	object.Fshape = shape
}
