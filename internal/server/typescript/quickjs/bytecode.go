package quickjs

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	engine "modernc.org/libquickjs"
)

// The engine compiles some constructs wrongly. Each pass in correctFunction corrects the output of the parser,
// in which jumps name labels and source positions are instructions, so insertions invalidate neither.
// The engine then optimizes the result and verifies its use of the stack.

// instruction is an opcode followed by its operands.
type instruction []byte

// label is an index in JSFunctionDef.label_slots.
type label uint32

func (i instruction) getOpcode() byte { return i[0] }

// getLabel returns the operand of a jump, or of the definition of a label.
func (i instruction) getLabel() label { return label(binary.NativeEndian.Uint32(i[1:])) }

// getScope returns the operand of enter_scope or leave_scope.
func (i instruction) getScope() uint32 { return uint32(binary.NativeEndian.Uint16(i[1:])) }

// findLabels returns the index of the definition of each label in code.
func findLabels(code []instruction) map[label]int {
	indexes := map[label]int{}
	for index, current := range code {
		if current.getOpcode() == engine.EOP_label {
			indexes[current.getLabel()] = index
		}
	}
	return indexes
}

// correctProgram rewrites the parsed functions of one source. If it returns false, an exception is pending.
func (vm *VM) correctProgram(parser *engine.TJSParseState, root *engine.TJSFunctionDef, supportsBigInt bool) bool {
	output := assembler{vm: vm, parser: parser, supportsBigInt: supportsBigInt, operands: vm.analyzeOperands(root)}
	if output.operands != nil {
		output.operandUses = output.operands.findUses()
	}
	output.correctFunction(root)
	engine.Xjs_free(vm.tls, vm.context, output.sourceCopy)
	return !output.hasFailed
}

// assembler rewrites the functions of one source, and reuses its buffers for them.
type assembler struct {
	vm        *VM
	parser    *engine.TJSParseState // has reached the end of the source
	function  *engine.TJSFunctionDef
	input     []instruction // views of the code of function
	hasOpcode [256]bool     // in input
	code      []byte        // the output
	hasFailed bool          // with a pending exception

	supportsBigInt bool
	operands       *operandAnalysis // nil without an OperandCheck
	operandUses    map[*engine.TJSFunctionDef]map[int]OperandUse
	parsedBodies   []parsedBody // not yet erased, in the order of their parses
	sourceCopy     uintptr      // the input of parser once eraseNestedBodies has changed it, or 0
}

// correctFunction rewrites a parsed function and those nested in it.
func (a *assembler) correctFunction(function *engine.TJSFunctionDef) {
	for child := range listChildren(function) {
		a.correctFunction(child)
	}
	a.function = function
	a.decodeFunction()
	if a.operandUses[function] != nil {
		a.rewriteFunction(insertOperandChecks)
	}
	// The pattern of a rest parameter is not counted as an argument, but the parser adds it to the function's length.
	function.Fdefined_arg_count = min(function.Fdefined_arg_count, function.Farg_count)
	if function.Farg_count > 0 && function.Fhas_simple_parameter_list == 0 || a.hasOpcode[engine.EOP_rest] {
		a.correctParameters()
	}
	if a.hasOpcode[engine.EOP_for_await_of_start] || a.hasOpcode[engine.EOP_initial_yield] {
		a.rewriteFunction(correctForAwait)
	}
	if a.hasOpcode[engine.EOP_async_yield_star] {
		a.rewriteFunction(correctDelegatedReturn)
	}
	if !isListEmpty(&function.Fchild_list) {
		a.rewriteFunction(correctScopes)
	}
	if a.hasOpcode[engine.EOP_define_field] || a.hasOpcode[engine.EOP_copy_data_properties] {
		a.rewriteFunction(groupCopies)
		a.rewriteFunction(rewriteLiterals)
	}
	if a.operands != nil && a.hasOpcode[engine.EOP_dup] {
		a.rewriteFunction(insertLogicalChecks) // after rewriteLiterals, whose patterns it would divide
	}
	if a.supportsBigInt && slices.Contains(a.hasOpcode[engine.EOP_lt:engine.EOP_gte+1], true) {
		a.rewriteFunction(correctComparisons)
	}
	if a.operands != nil && a.hasOpcode[engine.EOP_catch] {
		a.rewriteFunction(insertCatchHooks)
	}
	if a.hasOpcode[engine.EOP_apply] {
		a.rewriteFunction(insertSpreadChecks)
	}
}

// isOwnNameRedeclared reports whether a function expression has an argument or a variable of scope 0 with its own name.
func (a *assembler) isOwnNameRedeclared() bool {
	name := a.function.Ffunc_name
	return a.function.Fis_func_expr != 0 && name != engine.MJS_ATOM_NULL && int32(a.findVariable(name)) >= 0
}

func listChildren(function *engine.TJSFunctionDef) iter.Seq[*engine.TJSFunctionDef] {
	return func(yield func(*engine.TJSFunctionDef) bool) {
		for link := function.Fchild_list.Fnext; link != getAddress(&function.Fchild_list); link = at[engine.Tlist_head](link).Fnext {
			if !yield(at[engine.TJSFunctionDef](link - unsafe.Offsetof(function.Flink))) {
				return
			}
		}
	}
}

// listDescendants yields the functions nested in root at any depth, in preorder.
func listDescendants(root *engine.TJSFunctionDef) iter.Seq[*engine.TJSFunctionDef] {
	return func(yield func(*engine.TJSFunctionDef) bool) {
		for child := range listChildren(root) {
			if !yield(child) {
				return
			}
			for descendant := range listDescendants(child) {
				if !yield(descendant) {
					return
				}
			}
		}
	}
}

// getVariables returns a view that is valid until a variable is added.
func getVariables(function *engine.TJSFunctionDef) []engine.TJSVarDef {
	return getSlice[engine.TJSVarDef](function.Fvars, int(function.Fvar_count))
}

func getArguments(function *engine.TJSFunctionDef) []engine.TJSVarDef {
	return getSlice[engine.TJSVarDef](function.Fargs, int(function.Farg_count))
}

// getGlobalVariables returns one element for each var or function declaration if is_global_var is set.
func getGlobalVariables(function *engine.TJSFunctionDef) []engine.TJSGlobalVar {
	return getSlice[engine.TJSGlobalVar](function.Fglobal_vars, int(function.Fglobal_var_count))
}

func getScopes(function *engine.TJSFunctionDef) []engine.TJSVarScope {
	return getSlice[engine.TJSVarScope](function.Fscopes, int(function.Fscope_count))
}

func (a *assembler) decodeFunction() {
	a.input, a.hasOpcode = a.input[:0], [256]bool{}
	for current := range listInstructions(a.function) {
		a.input, a.hasOpcode[current.getOpcode()] = append(a.input, current), true
	}
}

func listInstructions(function *engine.TJSFunctionDef) iter.Seq[instruction] {
	return func(yield func(instruction) bool) {
		for remainder := getBytes(function.Fbyte_code.Fbuf, int(function.Fbyte_code.Fsize)); len(remainder) > 0; {
			size := opcodeTable[remainder[0]].Fsize
			if !yield(remainder[:size]) {
				return
			}
			remainder = remainder[size:]
		}
	}
}

// rewriteFunction replaces the code of the function with what correct emits.
func (a *assembler) rewriteFunction(correct func(output *assembler, code []instruction)) {
	a.code = a.code[:0]
	correct(a, a.input)
	buffer := &a.function.Fbyte_code
	buffer.Fsize = 0
	engine.Xdbuf_claim(a.vm.tls, getAddress(buffer), engine.Tsize_t(len(a.code))) // a failure to allocate ends the run
	buffer.Fsize = engine.Tsize_t(copy(getBytes(buffer.Fbuf, len(a.code)), a.code))
	a.decodeFunction()
}

func (a *assembler) getLabelSlot(target label) *engine.TLabelSlot {
	return &getSlice[engine.TLabelSlot](a.function.Flabel_slots, int(a.function.Flabel_count))[target]
}

func (a *assembler) createLabel() label { return label(createLabel(a.vm.tls, getAddress(a.function))) }

// createVariable returns the index of a new local variable that JavaScript cannot name.
func (a *assembler) createVariable() uint32 { return a.createNamedVariable(engine.EJS_ATOM__ret_) }

func (a *assembler) createNamedVariable(name engine.TJSAtom) uint32 {
	index := addVariable(a.vm.tls, a.vm.context, getAddress(a.function), name)
	a.hasFailed = a.hasFailed || index < 0
	return uint32(index)
}

// findVariable returns the index of a variable of scope 0, or that of an argument plus ARGUMENT_VAR_OFFSET.
// The result is negative as an int32 if none has the name.
func (a *assembler) findVariable(name engine.TJSAtom) uint32 {
	return uint32(findVariable(a.vm.tls, a.vm.context, getAddress(a.function), name))
}

// getDefinition returns the variable or argument for a result of findVariable.
func (a *assembler) getDefinition(slot uint32) *engine.TJSVarDef {
	if slot&engine.MARGUMENT_VAR_OFFSET != 0 {
		return &getArguments(a.function)[slot&^engine.MARGUMENT_VAR_OFFSET]
	}
	return &getVariables(a.function)[slot]
}

// copyInstruction appends an instruction of the old code.
func (a *assembler) copyInstruction(original instruction) {
	if original.getOpcode() == engine.EOP_label {
		a.defineLabel(original.getLabel())
		return
	}
	a.code = append(a.code, original...)
}

// emit appends instructions that have no operands.
func (a *assembler) emit(opcodes ...byte) { a.code = append(a.code, opcodes...) }

// emitWithOperand appends an instruction with one operand of 16 or 32 bits.
func (a *assembler) emitWithOperand(opcode byte, operand uint32) {
	if a.emit(opcode); opcodeTable[opcode].Fsize == 3 {
		a.code = binary.NativeEndian.AppendUint16(a.code, uint16(operand))
	} else {
		a.code = binary.NativeEndian.AppendUint32(a.code, operand)
	}
}

// emitVariableAccess appends scope_get_var or scope_put_var, which look name up from scope outward.
func (a *assembler) emitVariableAccess(opcode byte, name engine.TJSAtom, scope uint16) {
	a.emitWithOperand(opcode, engine.XJS_DupAtom(a.vm.tls, a.vm.context, name))
	a.code = binary.NativeEndian.AppendUint16(a.code, scope)
}

// emitJump counts the reference to target. A jump that is omitted needs no counterpart: a count that is too high
// only keeps unreachable code.
func (a *assembler) emitJump(opcode byte, target label) {
	a.emitWithOperand(opcode, uint32(target))
	a.getLabelSlot(target).Fref_count++
}

func (a *assembler) defineLabel(target label) {
	a.emitWithOperand(engine.EOP_label, uint32(target))
	a.getLabelSlot(target).Fpos = int32(len(a.code))
}
