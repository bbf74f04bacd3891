package quickjs

import (
	"slices"

	engine "modernc.org/libquickjs"
)

// The parser declares parameters in parameterScope if their list contains "=". The body then uses copies: the arguments, and
// variables of scope 0 for the names in patterns. Otherwise the parameters exist only there, beside the variables of the body.
// In the language, the body shares the parameters with their expressions, and has its own scope for var and function declarations.
const parameterScope = 1

// correctParameters corrects a function whose parameters are not all plain names.
func (a *assembler) correctParameters() {
	function := a.function
	parameterCode := a.input[:a.findBodyStart()]
	hasDefaults := function.Fhas_parameter_expressions != 0
	hasScopedExpression := hasParameterClosure(function) || !hasDefaults && slices.ContainsFunc(parameterCode, isVariableRead)
	if hasScopedExpression || a.isOwnNameRedeclared() {
		a.rewriteFunction(separateBodyScope)
	} else if hasDefaults {
		a.rewriteFunction(copyParametersLast)
	}
}

func (a *assembler) findBodyStart() int {
	return slices.IndexFunc(a.input, func(current instruction) bool {
		return current.getOpcode() == engine.EOP_enter_scope && int32(current.getScope()) == a.function.Fbody_scope
	})
}

func isVariableRead(current instruction) bool {
	opcode := current.getOpcode()
	return opcode == engine.EOP_scope_get_var || opcode == engine.EOP_scope_get_var_undef || opcode == engine.EOP_scope_make_ref
}

func isParameterScopeExit(current instruction) bool {
	return current.getOpcode() == engine.EOP_leave_scope && current.getScope() == parameterScope
}

func hasParameterClosure(function *engine.TJSFunctionDef) bool {
	for child := range listChildren(function) {
		if child.Fparent_scope_level < function.Fbody_scope {
			return true
		}
	}
	return false
}

// copyParametersLast updates the arguments after the last default value, which may have assigned to them.
// That equals sharing them unless a closure has captured one.
func copyParametersLast(output *assembler, code []instruction) {
	function := output.function
	for _, current := range code {
		if isParameterScopeExit(current) {
			for index, variable := range getVariables(function) {
				if variable.Fscope_level != parameterScope {
					continue
				}
				if slot := output.findVariable(variable.Fvar_name); slot&engine.MARGUMENT_VAR_OFFSET != 0 {
					output.emitWithOperand(engine.EOP_get_loc, uint32(index))
					output.emitWithOperand(engine.EOP_put_arg, slot&^engine.MARGUMENT_VAR_OFFSET)
				}
			}
		}
		output.copyInstruction(current)
	}
}

// separateBodyScope nests the scope of the body in that of the parameters, and moves the declarations of the body into it.
func separateBodyScope(output *assembler, code []instruction) {
	function, bodyStart := output.function, output.findBodyStart()
	hasDefaults, isGenerator := function.Fhas_parameter_expressions != 0, output.hasOpcode[engine.EOP_initial_yield]
	var outerScope uint16
	if hasDefaults {
		outerScope, function.Fhas_parameter_expressions = parameterScope, 0 // the flag hides scope 0 from parameterScope
		getScopes(function)[function.Fbody_scope].Fparent = parameterScope
	}
	for _, current := range code[:bodyStart+1] {
		if current.getOpcode() != engine.EOP_initial_yield && (!hasDefaults || !isParameterScopeExit(current)) {
			output.copyInstruction(current)
		}
	}
	for _, declared := range output.parseDeclarations() {
		output.declareInBody(declared, outerScope)
	}
	if isGenerator {
		output.emit(engine.EOP_initial_yield)
	}
	for _, current := range code[bodyStart+1:] {
		output.copyInstruction(current)
	}
}

// declareInBody gives a declaration a variable in the scope of the body, and emits its initialization.
// outerScope is the scope of the parameters.
func (a *assembler) declareInBody(declared declaration, outerScope uint16) {
	function, slot := a.function, a.findVariable(declared.name)
	original := a.getDefinition(slot)
	hoistedFunction := original.Ffunc_pool_idx
	original.Ffunc_pool_idx = -1
	isRedeclared := declared.isInPattern || slot&engine.MARGUMENT_VAR_OFFSET != 0 || int32(slot) == function.Farguments_var_idx
	if isRedeclared {
		if slot = a.createNamedVariable(declared.name); a.hasFailed {
			return
		}
	}
	getVariables(function)[slot].Fscope_level = function.Fbody_scope
	switch {
	case hoistedFunction >= 0:
		a.emitWithOperand(engine.EOP_fclosure, uint32(hoistedFunction))
	case isRedeclared:
		a.emitVariableAccess(engine.EOP_scope_get_var, declared.name, outerScope)
	default:
		a.emit(engine.EOP_undefined)
	}
	a.emitWithOperand(engine.EOP_put_loc, slot)
}

// declaration is a name that the body of a function declares with var or function.
type declaration struct {
	name        engine.TJSAtom
	isInPattern bool // of a parameter
}

// parsedBody holds the source offsets of a function that parseDeclarations has parsed, and of the statements in its body.
type parsedBody struct{ functionOffset, startOffset, endOffset uintptr }

// eraseNestedBodies replaces with spaces the bodies inside the function that parseDeclarations has already parsed.
// Otherwise it would parse a statement once for each enclosing function.
func (a *assembler) eraseNestedBodies() {
	parser, sourceBytes := a.parser, a.parser.Fbuf_end-a.parser.Fbuf_start
	for index, body := range slices.Backward(a.parsedBodies) {
		if body.functionOffset <= uintptr(a.function.Fsource_pos) {
			break
		}
		if a.sourceCopy == 0 { // the original can be the content of a JavaScript string
			a.sourceCopy = engine.Xjs_strndup(a.vm.tls, a.vm.context, parser.Fbuf_start, engine.Tsize_t(sourceBytes))
			parser.Fbuf_start, parser.Fbuf_end = a.sourceCopy, a.sourceCopy+sourceBytes
		}
		statements := getBytes(a.sourceCopy, int(sourceBytes))[body.startOffset:body.endOffset]
		for offset, character := range statements {
			if character != '\n' {
				statements[offset] = ' '
			}
		}
		a.parsedBodies = a.parsedBodies[:index]
	}
}

// parseDeclarations parses the function again, without declaring its parameters. The first pass leaves no trace of a var
// that has the name of a parameter.
func (a *assembler) parseDeclarations() (declarations []declaration) {
	a.eraseNestedBodies()
	tls, parser, address := a.vm.tls, a.parser, getAddress(a.parser)
	root := parser.Fcur_func
	scratch := at[engine.TJSFunctionDef](createFunctionDefinition(tls, a.vm.context, 0, 0, 0, parser.Ffilename, parser.Fbuf_start, getAddress(&parser.Fget_line_col_cache)))
	parser.Fcur_func, parser.Fbuf_ptr = getAddress(scratch), parser.Fbuf_start+uintptr(a.function.Fsource_pos)
	defer func() {
		freeToken(tls, address, getAddress(&parser.Ftoken))
		parser.Fcur_func, parser.Ftoken.Fval = root, engine.ETOK_EOF
		freeFunctionDefinition(tls, a.vm.context, getAddress(scratch))
	}()
	check := func(status int32) { a.hasFailed = a.hasFailed || status < 0 }
	isBefore := func(token int32) bool { return !a.hasFailed && parser.Ftoken.Fval != token }
	skipToken := func(token int32) bool {
		if a.hasFailed || parser.Ftoken.Fval != token {
			return false
		}
		check(readToken(tls, address))
		return !a.hasFailed
	}

	copySyntaxRules(scratch, at[engine.TJSFunctionDef](a.function.Fparent)) // for the computed name of a method
	for check(readToken(tls, address)); isBefore('(') && isBefore(engine.ETOK_ARROW); {
		if skipToken('[') {
			check(parseAssignment(tls, address))
		} else {
			skipToken(parser.Ftoken.Fval)
		}
	}
	copySyntaxRules(scratch, a.function)
	for hasList := skipToken('('); hasList && isBefore(')'); skipToken(',') {
		if skipToken(engine.ETOK_ELLIPSIS); parser.Ftoken.Fval == '[' || parser.Ftoken.Fval == '{' {
			check(parsePattern(tls, address, engine.ETOK_VAR, 1, 1, -1, 1, 0))
		} else {
			check(parseAssignment(tls, address))
		}
	}
	isInPattern := map[engine.TJSAtom]bool{}
	for index, variable := range getVariables(scratch) {
		if variable.Fscope_level == 0 {
			isInPattern[variable.Fvar_name], getVariables(scratch)[index].Fscope_level = true, -1
		}
	}
	skipToken(')')
	if skipToken(engine.ETOK_ARROW); !skipToken('{') {
		return nil
	}
	scratch.Fis_global_var = 1 // the parser now lists every declaration
	isDeclared, startOffset := map[engine.TJSAtom]bool{}, parser.Ftoken.Fptr-parser.Fbuf_start
	for scratch.Fbody_scope = pushScope(tls, address); isBefore('}'); {
		check(parseSourceElement(tls, address))
	}
	if a.hasFailed {
		return nil
	}
	a.parsedBodies = append(a.parsedBodies, parsedBody{uintptr(a.function.Fsource_pos), startOffset, parser.Ftoken.Fptr - parser.Fbuf_start})
	for _, variable := range getGlobalVariables(scratch) {
		if name := variable.Fvar_name; !isDeclared[name] {
			isDeclared[name] = true
			declarations = append(declarations, declaration{name: name, isInPattern: isInPattern[name]})
		}
	}
	return declarations
}
