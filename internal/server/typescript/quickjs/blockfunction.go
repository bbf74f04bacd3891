package quickjs

import (
	"encoding/binary"
	"slices"

	engine "modernc.org/libquickjs"
)

// findBlockFunctions returns the plain functions that a non-strict function declares in a block,
// by the operand of their fclosure.
func findBlockFunctions(function *engine.TJSFunctionDef) map[uint32]*engine.TJSFunctionDef {
	if isStrict(function) {
		return nil
	}
	children := map[uint32]*engine.TJSFunctionDef{}
	for child := range listChildren(function) {
		if isBlockFunction(child) {
			children[uint32(child.Fparent_cpool_idx)] = child
		}
	}
	return children
}

// correctBlockFunctions corrects the var that a function in a block also declares and assigns outside strict mode.
//
// There must be none if a parameter, or a let, const or class of an enclosing scope, has the name. The parser misses
// the names in patterns, the declarations that follow the block, and those around a direct eval. It also omits the
// assignment to arguments.
func correctBlockFunctions(output *assembler, code []instruction) {
	function, children := output.function, findBlockFunctions(output.function)
	declarations := map[engine.TJSAtom]declaration{}
	if function.Fis_eval == 0 {
		for _, declared := range output.parseDeclarations() {
			declarations[declared.name] = declared
		}
	}
	needsVariable := map[engine.TJSAtom]bool{}
	for index := 0; index < len(code); index++ {
		var child *engine.TJSFunctionDef
		if code[index].getOpcode() == engine.EOP_fclosure {
			child = children[binary.NativeEndian.Uint32(code[index][1:])]
		}
		if child == nil {
			output.copyInstruction(code[index])
			continue
		}
		// The declaration is fclosure, then dup and scope_put_var if the parser declared a var, then drop.
		isAssigned := code[index+1].getOpcode() == engine.EOP_dup
		for code[index].getOpcode() != engine.EOP_drop {
			index++
		}
		name, scope := child.Ffunc_name, child.Fparent_scope_level
		if !hasLexicalConflict(function, child, isAssigned) && !declarations[name].isInPattern && !hasArgument(function, name) {
			if name == engine.EJS_ATOM_arguments && function.Fhas_arguments_binding != 0 && int32(output.findVariable(name)) < 0 {
				function.Farguments_var_idx = int32(output.createNamedVariable(name))
			}
			output.emitVariableAccess(engine.EOP_scope_get_var, name, uint16(scope))
			output.emitVariableAccess(engine.EOP_scope_put_var, name, 0)
			needsVariable[name] = true
		}
	}
	for index, variable := range getVariables(function) {
		declared, isVar := declarations[variable.Fvar_name], variable.Fscope_level == 0 && int32(index) != function.Farguments_var_idx
		if isVar && declared.isImplicit && !declared.isInPattern && !needsVariable[declared.name] {
			getVariables(function)[index].Fvar_name = engine.EJS_ATOM__ret_
		}
	}
	function.Fglobal_var_count = int32(len(slices.DeleteFunc(getGlobalVariables(function), func(variable engine.TJSGlobalVar) bool {
		return variable.Fscope_level == 0 && !needsVariable[variable.Fvar_name]
	})))
}

// hasLexicalConflict reports whether a scope around the block of child has a lexical declaration of its name.
// isAssigned is the parser's decision to assign child to a var, which stands if that declaration is another plain function.
func hasLexicalConflict(function, child *engine.TJSFunctionDef, isAssigned bool) bool {
	if target := findEvalTarget(function, child.Ffunc_name); target >= 0 && getCallerVariables(function)[target].F__ccgo0&closureLexicalBit != 0 {
		return true
	}
	if child.Fparent_scope_level == function.Fbody_scope && function.Fis_eval == 0 {
		return true // a labeled function that findInsertions missed; its own lexical variable covers the body
	}
	outerScope := getScopes(function)[child.Fparent_scope_level].Fparent
	return slices.ContainsFunc(getVariables(function), func(variable engine.TJSVarDef) bool {
		return variable.Fvar_name == child.Ffunc_name && variable.F__ccgo12&variableLexicalBit != 0 &&
			(!isAssigned || !isBlockFunctionVariable(variable)) && isScopeWithin(function, outerScope, variable.Fscope_level)
	})
}

func hasArgument(function *engine.TJSFunctionDef, name engine.TJSAtom) bool {
	return slices.ContainsFunc(getArguments(function), func(argument engine.TJSVarDef) bool { return argument.Fvar_name == name })
}
