package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// scopedName identifies a lexical variable.
type scopedName struct {
	function *engine.TJSFunctionDef
	scope    int32
	name     engine.TJSAtom
}

// indexConstants must precede isConstantAssignment for function and for the functions nested in it.
func (a *assembler) indexConstants(function *engine.TJSFunctionDef) {
	for _, variable := range getVariables(function) {
		if variable.F__ccgo12&variableConstantBit != 0 {
			a.isConstant[scopedName{function, variable.Fscope_level, variable.Fvar_name}] = true
		}
	}
}

// correctConstantAssignments reads a constant before an assignment to it. The engine compiles the assignment to a TypeError,
// but it must throw a ReferenceError, as the read does, while the constant is uninitialized.
func correctConstantAssignments(output *assembler, code []instruction) {
	for _, current := range code {
		if output.isConstantAssignment(current) {
			name, scope := current.getVariable()
			output.emitVariableAccess(engine.EOP_scope_get_var, name, scope)
			output.emit(engine.EOP_drop)
		}
		output.copyInstruction(current)
	}
}

// isConstantAssignment may also return true for a variable that hides a constant. Reading that one has no effect.
func (a *assembler) isConstantAssignment(current instruction) bool {
	if current.getOpcode() != engine.EOP_scope_put_var {
		return false
	}
	name, innermostScope := current.getVariable()
	if innermostScope == 0 {
		return false // the parser generated it, for a var or a parameter
	}
	function, scope := a.function, int32(innermostScope)
	for {
		for ; scope >= 0; scope = getScopes(function)[scope].Fparent {
			if a.isConstant[scopedName{function, scope, name}] {
				return true
			}
		}
		if function.Fparent == 0 {
			break
		}
		function, scope = at[engine.TJSFunctionDef](function.Fparent), function.Fparent_scope_level
	}
	return slices.ContainsFunc(getCallerVariables(function), func(variable engine.TJSClosureVar) bool {
		return variable.Fvar_name == name && variable.F__ccgo0&closureConstantBit != 0
	})
}
