package quickjs

import (
	"slices"
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// Bytecode is a compiled module. It is valid only in the process that compiled it.
type Bytecode struct {
	encoded []byte
	source  *moduleSource
	// SupportsBigInt is false if the source has no bigint literal and names no built-in that creates a bigint.
	// Its comparisons are then faster, and must not be given a bigint.
	SupportsBigInt bool
}

// Compile parses an ES module that has no imports. Stack traces show fileName. The module must have passed
// the bundler, which reports the invalid declarations and the assignments to constants that the engine misses.
//
// The engine has no hook between its parser and its code generator, so Compile calls both, and correctProgram in between.
func (vm *VM) Compile(fileName, source string) (Bytecode, error) {
	parser, root, err := vm.parseModule(fileName, source)
	if err != nil {
		return Bytecode{}, err
	}
	supportsBigInt := canCreateBigInt(source, root)
	if !vm.correctProgram(parser, root, supportsBigInt) {
		return Bytecode{}, vm.takeException()
	}
	module, hasAwait := root.Fmodule, root.Fhas_await
	body, err := vm.check(generateCode(vm.tls, vm.context, getAddress(root))) // it frees root
	if err != nil {
		return Bytecode{}, err
	}
	setModuleBody(at[engine.TJSModuleDef](module), body.toEngine(), hasAwait)
	size := vm.allocate(8)
	address := engine.XJS_WriteObject(vm.tls, vm.context, size, newReference(engine.EJS_TAG_MODULE, module).toEngine(), engine.MJS_WRITE_OBJ_BYTECODE)
	if address == 0 {
		return Bytecode{}, vm.takeException()
	}
	encoded := slices.Clone(getBytes(address, int(*at[engine.Tsize_t](size))))
	return Bytecode{encoded, &moduleSource{fileName: fileName, text: source}, supportsBigInt}, nil
}

// parseModule returns the parser at the end of source, and the function that holds the top-level code.
func (vm *VM) parseModule(fileName, source string) (*engine.TJSParseState, *engine.TJSFunctionDef, error) {
	tls, context, name, text := vm.tls, vm.context, vm.newCString(fileName), vm.newCString(source)
	parser := at[engine.TJSParseState](vm.allocate(int(unsafe.Sizeof(engine.TJSParseState{}))))
	initializeParser(tls, context, getAddress(parser), text, engine.Tsize_t(len(source)), name)
	skipShebang(tls, getAddress(&parser.Fbuf_ptr), parser.Fbuf_end)
	parser.Fis_module = 1
	parser.Fcur_func = createFunctionDefinition(tls, context, 0, 1, 0, name, text, getAddress(&parser.Fget_line_col_cache))
	root := at[engine.TJSFunctionDef](parser.Fcur_func)
	root.Fmodule = createModule(tls, context, engine.XJS_NewAtom(tls, context, name))
	declareModuleBody(root)
	root.Fbody_scope = pushScope(tls, getAddress(parser))
	if parseProgram(tls, getAddress(parser)) != 0 {
		return nil, nil, vm.takeException()
	}
	return parser, root, nil
}

// refuseSource implements JSContext.eval_internal, which eval and every Function constructor call. Libraries
// that can do without generated code test for this error, which browsers throw under a content security policy.
func refuseSource(_ *libc.TLS, context uintptr, _ engine.TJSValue, _ uintptr, _ engine.Tsize_t, _ uintptr, _, _ int32) engine.TJSValue {
	return getVM(context).throwError(engine.EJS_EVAL_ERROR, "code generation from strings is not supported: eval and the Function constructors are disabled")
}
