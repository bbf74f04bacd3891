package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

const parserBytes = int(unsafe.Sizeof(engine.TJSParseState{}))

// installCompiler routes modules, eval and the Function constructor through evaluateSource.
func (vm *VM) installCompiler() {
	at[engine.TJSContext](vm.context).Feval_internal = getFunctionPointer(evaluateSource)
	vm.installComparison()
}

// setParserSource resets all of parser.
func (vm *VM) setParserSource(parser *engine.TJSParseState, source uintptr, sourceBytes engine.Tsize_t, fileName uintptr) {
	initializeParser(vm.tls, vm.context, getAddress(parser), source, sourceBytes, fileName)
	skipShebang(vm.tls, getAddress(&parser.Fbuf_ptr), parser.Fbuf_end)
	parser.Fallow_html_comments = 1
}

// startParser initializes parser, and returns the root function of source, which has no body scope yet.
func (vm *VM) startParser(parser *engine.TJSParseState, source uintptr, sourceBytes engine.Tsize_t, fileName uintptr, evalType int32) *engine.TJSFunctionDef {
	tls, context := vm.tls, vm.context
	vm.setParserSource(parser, source, sourceBytes, fileName)
	parser.Fcur_func = createFunctionDefinition(tls, context, 0, 1, 0, fileName, source, getAddress(&parser.Fget_line_col_cache))
	root := at[engine.TJSFunctionDef](parser.Fcur_func)
	root.Feval_type, root.Ffunc_name = evalType, engine.EJS_ATOM__eval_
	root.Fhas_this_binding, root.Farguments_allowed = 1, 1
	if evalType == engine.MJS_EVAL_TYPE_MODULE {
		root.Fmodule = createModule(tls, context, engine.XJS_NewAtom(tls, context, fileName))
		declareModuleBody(root)
		parser.Fis_module, parser.Fallow_html_comments = 1, 0
	}
	return root
}

// evaluateSource implements JSContext.eval_internal. The engine has no hook between its parser and its code generator,
// so this function calls both, and correctProgram in between. callerScope is the scope of a direct eval.
// A module is only compiled, whatever flags says.
func evaluateSource(
	tls *libc.TLS, context uintptr, this engine.TJSValue, source uintptr, sourceBytes engine.Tsize_t, fileName uintptr, flags, callerScope int32,
) engine.TJSValue {
	vm, parserAddress := getVM(context), tls.Alloc(parserBytes)
	defer tls.Free(parserBytes)
	parser, evalType := at[engine.TJSParseState](parserAddress), flags&engine.MJS_EVAL_TYPE_MASK
	vm.setSourceRetention(evalType != engine.MJS_EVAL_TYPE_MODULE && sourceBytes <= maxRetainedSourceBytes)
	root := vm.startParser(parser, source, sourceBytes, fileName, evalType)

	var callerFrame, callerVariables uintptr
	if evalType == engine.MJS_EVAL_TYPE_DIRECT {
		callerFrame = at[engine.TJSRuntime](vm.runtime).Fcurrent_stack_frame
		caller := getClosure(fromEngine(at[engine.TJSStackFrame](callerFrame).Fcur_func))
		callerVariables = caller.variables
		inheritSyntaxRules(root, at[engine.TJSFunctionBytecode](caller.bytecode))
		if addClosureVariables(tls, context, getAddress(root), caller.bytecode, callerScope) != 0 {
			return exceptionMarker.toEngine()
		}
	}
	var insertions []insertion
	if !isStrict(root) {
		insertions = vm.findInsertions(getBytes(source, int(sourceBytes)), fileName)
	}
	var correctedSource uintptr
	if insertions != nil {
		text := applyInsertions(getBytes(source, int(sourceBytes)), insertions)
		correctedSource = vm.newFreeableCString(string(text))
		vm.setParserSource(parser, correctedSource, engine.Tsize_t(len(text)), fileName)
		parser.Fcur_func = getAddress(root)
	}
	root.Fbody_scope = pushScope(tls, parserAddress)
	if parseProgram(tls, parserAddress) != 0 || !vm.correctProgram(parser, root) {
		freeToken(tls, parserAddress, getAddress(&parser.Ftoken))
		freeFunctionDefinition(tls, context, getAddress(root))
		engine.Xjs_free(tls, context, correctedSource)
		return exceptionMarker.toEngine()
	}

	if insertions != nil {
		removeInsertions(root, insertions)
	}
	module, hasAwait := root.Fmodule, root.Fhas_await
	function := generateCode(tls, context, getAddress(root)) // it frees root
	engine.Xjs_free(tls, context, correctedSource)
	switch {
	case fromEngine(function) == exceptionMarker:
		return function
	case module == 0:
		return evaluateFunction(tls, context, function, this, callerVariables, callerFrame)
	}
	setModuleBody(at[engine.TJSModuleDef](module), function, hasAwait)
	return newReference(engine.EJS_TAG_MODULE, module).retain().toEngine()
}
