package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// rejectInvalidDeclarations throws the SyntaxErrors that the parser misses. It must follow correctBlockFunctions.
func (a *assembler) rejectInvalidDeclarations() {
	function := a.function
	lexicalScopes := findLexicalScopes(function)
	if len(lexicalScopes) == 0 {
		return
	}
	a.rejectHiddenVariables(function)
	hasSharedName := false
	for _, variable := range slices.Concat(getArguments(function), getVariables(function)) {
		if scopes := lexicalScopes[variable.Fvar_name]; variable.Fscope_level == 0 && scopes != nil {
			if hasSharedName = true; slices.Contains(scopes, function.Fbody_scope) { // a parameter in a pattern
				a.throwSyntaxError(redeclarationMessage)
			}
		}
	}
	if hasSharedName && function.Fis_eval == 0 && getFunctionType(function) != engine.EJS_PARSE_FUNC_CLASS_STATIC_INIT {
		a.parseDeclarations() // which calls rejectHiddenVariables
	}

	isHandler, isCatchScope := map[label]bool{}, map[int32]bool{}
	for index, current := range a.input {
		if current.getOpcode() == engine.EOP_catch {
			isHandler[current.getLabel()] = true
		} else if current.getOpcode() == engine.EOP_label && isHandler[current.getLabel()] && a.input[index-1].getOpcode() == engine.EOP_enter_scope {
			isCatchScope[int32(a.input[index-1].getScope())] = true
		}
	}
	for _, scopes := range lexicalScopes {
		for _, scope := range scopes {
			if isCatchScope[scope] && slices.Contains(scopes, scope+2) && isScopeWithin(function, scope+2, scope) { // the pattern of a catch clause, and its block
				a.throwSyntaxError(redeclarationMessage)
			}
		}
	}

	reservedNameScopes := slices.Concat(lexicalScopes[engine.EJS_ATOM_arguments], lexicalScopes[engine.EJS_ATOM_eval])
	for child := range listChildren(function) {
		childType := getFunctionType(child)
		isConstructor := childType == engine.EJS_PARSE_FUNC_CLASS_CONSTRUCTOR || childType == engine.EJS_PARSE_FUNC_DERIVED_CLASS_CONSTRUCTOR
		// The scope around that of a class's members has only the name of the class.
		if isConstructor && slices.Contains(reservedNameScopes, getScopes(function)[child.Fparent_scope_level].Fparent) {
			a.throwSyntaxError("a class cannot be named arguments or eval")
		}
	}
}

const redeclarationMessage = "invalid redefinition of lexical identifier" // as in the engine

// rejectHiddenVariables throws if an element of getGlobalVariables is declared within the scope of a lexical variable of
// the same name. The parser checks only the first var of each name.
func (a *assembler) rejectHiddenVariables(function *engine.TJSFunctionDef) {
	lexicalScopes := findLexicalScopes(function)
	for _, variable := range getGlobalVariables(function) {
		for _, scope := range lexicalScopes[variable.Fvar_name] {
			if isScopeWithin(function, variable.Fscope_level, scope) {
				a.throwSyntaxError(redeclarationMessage)
			}
		}
	}
}

// findLexicalScopes returns the scopes of the lexical variables in the body of function, by name.
func findLexicalScopes(function *engine.TJSFunctionDef) map[engine.TJSAtom][]int32 {
	scopes := map[engine.TJSAtom][]int32{}
	for _, variable := range getVariables(function) {
		if variable.F__ccgo12&variableLexicalBit != 0 && variable.Fscope_level >= function.Fbody_scope {
			scopes[variable.Fvar_name] = append(scopes[variable.Fvar_name], variable.Fscope_level)
		}
	}
	return scopes
}

func (a *assembler) throwSyntaxError(message string) {
	if !a.hasFailed {
		engine.XJS_ThrowSyntaxError(a.vm.tls, a.vm.context, a.vm.newCString(message), 0)
		a.hasFailed = true
	}
}
