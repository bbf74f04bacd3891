package quickjs

import (
	"encoding/binary"

	engine "modernc.org/libquickjs"
)

// findNamedEvalFunctions returns the named function expressions directly in the function that contain a direct eval at any depth,
// by the operand of their fclosure.
func (a *assembler) findNamedEvalFunctions() map[uint32]*engine.TJSFunctionDef {
	children := map[uint32]*engine.TJSFunctionDef{}
	for child := range listChildren(a.function) {
		if a.containsEval[child] && child.Fis_func_expr != 0 && child.Ffunc_name != engine.MJS_ATOM_NULL {
			children[uint32(child.Fparent_cpool_idx)] = child
		}
	}
	return children
}

// correctFunctionNames declares the name of each result of findNamedEvalFunctions in a scope around it, as the language does.
// The engine declares it inside, where it hides what eval declares, and lets a nested function that calls eval assign to it.
func correctFunctionNames(output *assembler, code []instruction) {
	children := output.findNamedEvalFunctions()
	for _, current := range code {
		if output.copyInstruction(current); current.getOpcode() != engine.EOP_fclosure {
			continue
		}
		child := children[binary.NativeEndian.Uint32(current[1:])]
		if child == nil {
			continue
		}
		scope, slot := output.createScope(child.Fparent_scope_level), output.createNamedVariable(child.Ffunc_name)
		if output.hasFailed {
			continue
		}
		variable := output.getDefinition(slot)
		variable.Fscope_level, child.Fparent_scope_level, child.Fis_func_expr = scope, scope, 0
		if variable.F__ccgo12 |= engine.EJS_VAR_FUNCTION_NAME << variableKindShift; isStrict(child) {
			variable.F__ccgo12 |= variableConstantBit
		}
		output.emitWithOperand(engine.EOP_set_loc, slot)
		output.emitWithOperand(engine.EOP_leave_scope, uint32(scope))
	}
}
