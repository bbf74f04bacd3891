package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// findEvalTarget returns the index of the caller's variable to which a var in a direct eval refers: one of the same name,
// or the object that holds what eval declares. It returns -1 if the var is global.
func findEvalTarget(root *engine.TJSFunctionDef, name engine.TJSAtom) int {
	return slices.IndexFunc(getCallerVariables(root), func(variable engine.TJSClosureVar) bool {
		return variable.Fvar_name == name || variable.Fvar_name == engine.EJS_ATOM__var_ || variable.Fvar_name == engine.EJS_ATOM__arg_var_
	})
}

// correctEvalVariables makes a var in a non-strict eval keep the value of one that an earlier eval declared. The engine resets it.
func correctEvalVariables(output *assembler, code []instruction) {
	root, vm := output.function, output.vm
	remaining := getGlobalVariables(root)[:0]
	for _, variable := range getGlobalVariables(root) {
		name := variable.Fvar_name
		target := findEvalTarget(root, name)
		if variable.Fcpool_idx >= 0 || target < 0 || getCallerVariables(root)[target].Fvar_name == name {
			remaining = append(remaining, variable)
			continue
		}
		declared := output.createLabel()
		output.emitWithOperand(engine.EOP_push_atom_value, engine.XJS_DupAtom(vm.tls, vm.context, name))
		output.emitWithOperand(engine.EOP_get_var_ref, uint32(target))
		output.emit(engine.EOP_in)
		output.emitJump(engine.EOP_if_true, declared)
		output.emitWithOperand(engine.EOP_get_var_ref, uint32(target))
		output.emit(engine.EOP_undefined)
		output.emitWithOperand(engine.EOP_define_field, name) // takes over the reference of variable
		output.emit(engine.EOP_drop)
		output.defineLabel(declared)
	}
	root.Fglobal_var_count = int32(len(remaining))
	for _, current := range code {
		output.copyInstruction(current)
	}
}
