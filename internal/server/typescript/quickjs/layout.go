package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// This file holds what the package knows of the engine beyond its public C API: bit fields,
// flexible array members and unexported functions. Review it when modernc.org/libquickjs changes.

const (
	engineHeaderBytes = 8 // JSMallocBlockHeader, before every allocation
	stringHeaderBytes = int(unsafe.Sizeof(engine.TJSString{}))
	valueBytes        = int(unsafe.Sizeof(engine.TJSValue{}))

	stringWideBit       = 1 << 31 // in JSString.F__ccgo0, above the length
	atomTypeShift       = 30      // in JSString.F__ccgo4
	atomIntegerBit      = 1 << 31
	propertyFlagsShift  = 26     // in JSShapeProperty.F__ccgo0
	objectFastArrayBit  = 1 << 4 // in JSObject.F__ccgo16
	objectExtensibleBit = 1 << 1
)

// fastArray is the member of JSObject.Fu that a dense array uses.
type fastArray struct {
	_      uint32
	values uintptr
	count  uint32
}

//go:linkname settlePromise modernc.org/libquickjs._fulfill_or_reject_promise
func settlePromise(tls *libc.TLS, context uintptr, promise, result engine.TJSValue, isRejected int32)

//go:linkname throwFormattedError modernc.org/libquickjs._JS_ThrowError
func throwFormattedError(tls *libc.TLS, context uintptr, class engine.TJSErrorEnum, format, arguments uintptr) engine.TJSValue

//go:linkname createArray modernc.org/libquickjs._js_create_array
func createArray(tls *libc.TLS, context uintptr, length int32, values uintptr) engine.TJSValue

// allocateArray returns a dense array of undefined values.
//
//go:linkname allocateArray modernc.org/libquickjs._js_allocate_fast_array
func allocateArray(tls *libc.TLS, context uintptr, length int64) engine.TJSValue

// iterateArrayInEngine implements map, filter, forEach, every and some.
//
//go:linkname iterateArrayInEngine modernc.org/libquickjs._js_array_every
func iterateArrayInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

// getElementIfPresent returns 1 if it has stored a reference at result, 0 for a hole and -1 for an exception.
//
//go:linkname getElementIfPresent modernc.org/libquickjs._JS_TryGetPropertyInt64
func getElementIfPresent(tls *libc.TLS, context uintptr, object engine.TJSValue, index int64, result uintptr) int32

// functionStartOffset makes findLineNumber return the position of the function itself.
const functionStartOffset = 1<<32 - 1

//go:linkname findLineAndColumn modernc.org/libquickjs._get_line_col_cached
func findLineAndColumn(tls *libc.TLS, positionCache, column, character uintptr) int32

//go:linkname getFunctionBytecode modernc.org/libquickjs._JS_GetFunctionBytecode
func getFunctionBytecode(tls *libc.TLS, value engine.TJSValue) uintptr

//go:linkname convertFunctionToStringInEngine modernc.org/libquickjs._js_function_toString
func convertFunctionToStringInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue

//go:linkname callFunctionApplyInEngine modernc.org/libquickjs._js_function_apply
func callFunctionApplyInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

//go:linkname callReflectApplyInEngine modernc.org/libquickjs._js_reflect_apply
func callReflectApplyInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue

//go:linkname callReflectConstructInEngine modernc.org/libquickjs._js_reflect_construct
func callReflectConstructInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue

//go:linkname findLineNumber modernc.org/libquickjs._find_line_num
func findLineNumber(tls *libc.TLS, context, bytecode uintptr, offset uint32, column uintptr) int32

//go:linkname freeValue modernc.org/libquickjs.x__JS_FreeValue
func freeValue(tls *libc.TLS, context uintptr, value engine.TJSValue)

//go:linkname createAsyncFrame modernc.org/libquickjs._async_func_init
func createAsyncFrame(tls *libc.TLS, context uintptr, function, this engine.TJSValue, argumentCount int32, arguments uintptr) uintptr

//go:linkname resumeAsyncFrame modernc.org/libquickjs._async_func_resume
func resumeAsyncFrame(tls *libc.TLS, context, state uintptr) engine.TJSValue

//go:linkname createResolvingFunctions modernc.org/libquickjs._js_create_resolving_functions
func createResolvingFunctions(tls *libc.TLS, context, functions uintptr, promise engine.TJSValue) int32

//go:linkname callAsyncFunctionInEngine modernc.org/libquickjs._js_async_function_call
func callAsyncFunctionInEngine(tls *libc.TLS, context uintptr, function, this engine.TJSValue, argumentCount int32, arguments uintptr, flags int32) engine.TJSValue

//go:linkname callPromiseResolve modernc.org/libquickjs._js_promise_resolve
func callPromiseResolve(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

//go:linkname callPromiseThenInEngine modernc.org/libquickjs._js_promise_then
func callPromiseThenInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue

//go:linkname callPromiseAllInEngine modernc.org/libquickjs._js_promise_all
func callPromiseAllInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

//go:linkname enqueueGeneratorRequest modernc.org/libquickjs._js_async_generator_next
func enqueueGeneratorRequest(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

//go:linkname resumeGenerator modernc.org/libquickjs._js_async_generator_resume_next
func resumeGenerator(tls *libc.TLS, context, state uintptr)

//go:linkname resumeGeneratorAfterAwait modernc.org/libquickjs._js_async_generator_resolve_function
func resumeGeneratorAfterAwait(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32, captured uintptr) engine.TJSValue

//go:linkname initializeParser modernc.org/libquickjs._js_parse_init
func initializeParser(tls *libc.TLS, context, parser, source uintptr, sourceBytes engine.Tsize_t, fileName uintptr)

//go:linkname skipShebang modernc.org/libquickjs._skip_shebang
func skipShebang(tls *libc.TLS, position, end uintptr)

//go:linkname pushScope modernc.org/libquickjs._push_scope
func pushScope(tls *libc.TLS, parser uintptr) int32

//go:linkname parseProgram modernc.org/libquickjs._js_parse_program
func parseProgram(tls *libc.TLS, parser uintptr) int32

//go:linkname readToken modernc.org/libquickjs._next_token
func readToken(tls *libc.TLS, parser uintptr) int32

//go:linkname parseSourceElement modernc.org/libquickjs._js_parse_source_element
func parseSourceElement(tls *libc.TLS, parser uintptr) int32

//go:linkname parseAssignment modernc.org/libquickjs._js_parse_assign_expr
func parseAssignment(tls *libc.TLS, parser uintptr) int32

//go:linkname parsePattern modernc.org/libquickjs._js_parse_destructuring_element
func parsePattern(tls *libc.TLS, parser uintptr, keyword, isParameter, hasValue, hasEllipsis, allowsInitializer, isExported int32) int32

//go:linkname freeToken modernc.org/libquickjs._free_token
func freeToken(tls *libc.TLS, parser, token uintptr)

//go:linkname createModule modernc.org/libquickjs._js_new_module_def
func createModule(tls *libc.TLS, context uintptr, name engine.TJSAtom) uintptr

//go:linkname createFunctionDefinition modernc.org/libquickjs._js_new_function_def
func createFunctionDefinition(tls *libc.TLS, context, parent uintptr, isEval, isExpression int32, fileName, source, positionCache uintptr) uintptr

//go:linkname freeFunctionDefinition modernc.org/libquickjs._js_free_function_def
func freeFunctionDefinition(tls *libc.TLS, context, definition uintptr)

//go:linkname addVariable modernc.org/libquickjs._add_var
func addVariable(tls *libc.TLS, context, definition uintptr, name engine.TJSAtom) int32

//go:linkname findVariable modernc.org/libquickjs._find_var
func findVariable(tls *libc.TLS, context, definition uintptr, name engine.TJSAtom) int32

//go:linkname createLabel modernc.org/libquickjs._new_label_fd
func createLabel(tls *libc.TLS, definition uintptr) int32

//go:linkname generateCode modernc.org/libquickjs._js_create_function
func generateCode(tls *libc.TLS, context, definition uintptr) engine.TJSValue

//go:linkname convertToPrimitive modernc.org/libquickjs._JS_ToPrimitive
func convertToPrimitive(tls *libc.TLS, context uintptr, value engine.TJSValue, hint int32) engine.TJSValue

// compareOperands replaces the two values below stackTop with the result of the opcode.
//
//go:linkname compareOperands modernc.org/libquickjs._js_relational_slow
func compareOperands(tls *libc.TLS, context, stackTop uintptr, opcode engine.TOPCodeEnum) int32

// applyUnaryOperator replaces the value below stackTop with the result of the opcode.
//
//go:linkname applyUnaryOperator modernc.org/libquickjs._js_unary_arith_slow
func applyUnaryOperator(tls *libc.TLS, context, stackTop uintptr, opcode engine.TOPCodeEnum) int32

//go:linkname addProperty modernc.org/libquickjs._add_property
func addProperty(tls *libc.TLS, context, object uintptr, name engine.TJSAtom, flags int32) uintptr

//go:linkname copyDataProperties modernc.org/libquickjs._JS_CopyDataProperties
func copyDataProperties(tls *libc.TLS, context uintptr, target, source, excluded engine.TJSValue, isAssignment int32) int32

//go:linkname convertToObject modernc.org/libquickjs._JS_ToObject
func convertToObject(tls *libc.TLS, context uintptr, value engine.TJSValue) engine.TJSValue

//go:linkname getAtomIndex modernc.org/libquickjs._js_get_atom_index
func getAtomIndex(tls *libc.TLS, runtime, text uintptr) engine.TJSAtom

//go:linkname createFunctionPrototype modernc.org/libquickjs._js_instantiate_prototype
func createFunctionPrototype(tls *libc.TLS, context, function uintptr, name engine.TJSAtom, opaque uintptr) engine.TJSValue

// autoInitFunctions is indexed by the low bits of the context in the slot of an auto-init property.
//
//go:linkname autoInitFunctions modernc.org/libquickjs._js_autoinit_func_table
var autoInitFunctions [3]uintptr

// opcodeTable is indexed by the opcodes of the parser.
//
//go:linkname opcodeTable modernc.org/libquickjs._opcode_info
var opcodeTable [263]engine.TJSOpCode

// The data of the callbacks that Promise.all and allSettled, and Promise.prototype.finally, pass to then.
const (
	combinatorDataCount, combinatorResolveIndex = 5, 3
	finallyDataCount, finallyCallbackIndex      = 2, 1
)

// getOpaque returns the first word of JSObject.Fu.
func getOpaque(object Value) uintptr { return at[engine.TJSObject](object.getAddress()).Fu.Fopaque }

// getBytecode requires a compiled function.
func getBytecode(function Value) *engine.TJSFunctionBytecode {
	return at[engine.TJSFunctionBytecode](getOpaque(function))
}

// getClosureVariables requires a compiled function.
func getClosureVariables(function Value) []*engine.TJSVarRef {
	closure := at[struct{ _, variables uintptr }](getAddress(&at[engine.TJSObject](function.getAddress()).Fu))
	return getSlice[*engine.TJSVarRef](closure.variables, int(getBytecode(function).Fclosure_var_count))
}

// getFunctionData returns the values that a native function has captured, or nil for another value.
func getFunctionData(function Value) []Value {
	if !function.hasClass(engine.EJS_CLASS_C_FUNCTION_DATA) {
		return nil
	}
	record := getOpaque(function)
	return getSlice[Value](record+unsafe.Sizeof(engine.TJSCFunctionDataRecord{}), int(at[engine.TJSCFunctionDataRecord](record).Fdata_len))
}

// exceptionMarker is the result of an engine function that has thrown.
var exceptionMarker = Value{tag: engine.EJS_TAG_EXCEPTION}

// nativeFunction is the start of the member of JSObject.Fu that a built-in function uses.
type nativeFunction struct{ _, implementation uintptr }

func getNativeFunction(function Value) *nativeFunction {
	return at[nativeFunction](getAddress(&at[engine.TJSObject](function.getAddress()).Fu))
}

// declareModuleBody marks the root function of a module, which is strict and may await.
func declareModuleBody(root *engine.TJSFunctionDef) {
	root.Feval_type, root.Ffunc_name = engine.MJS_EVAL_TYPE_MODULE, engine.EJS_ATOM__eval_
	root.Fhas_this_binding, root.Farguments_allowed = 1, 1
	root.Fjs_mode, root.Fin_function_body = engine.MJS_MODE_STRICT, 1
	root.F__ccgo128 |= engine.EJS_FUNC_ASYNC // func_kind
}

func setModuleBody(module *engine.TJSModuleDef, body engine.TJSValue, hasAwait int32) {
	module.Ffunc_obj = body
	module.F__ccgo144 |= uint32(hasAwait) // has_tla
}

// copySyntaxRules makes the parser accept in target what it accepts in the body of source.
func copySyntaxRules(target, source *engine.TJSFunctionDef) {
	target.Fjs_mode, target.F__ccgo128, target.Fin_function_body = source.Fjs_mode, source.F__ccgo128, 1 // func_kind and func_type
	target.Fnew_target_allowed, target.Fsuper_call_allowed = source.Fnew_target_allowed, source.Fsuper_call_allowed
	target.Fsuper_allowed, target.Farguments_allowed = source.Fsuper_allowed, source.Farguments_allowed
	target.Fhas_arguments_binding = source.Fhas_arguments_binding
}

// getAddress is the inverse of at.
func getAddress[T any](pointer *T) uintptr { return uintptr(unsafe.Pointer(pointer)) }

// at interprets an address outside the Go heap.
func at[T any](address uintptr) *T { return (*T)(unsafe.Add(nil, address)) }

func getSlice[T any](address uintptr, length int) []T { return unsafe.Slice(at[T](address), length) }

func getBytes(address uintptr, length int) []byte { return getSlice[byte](address, length) }

// getFunctionPointer returns the engine's representation of a top-level function.
func getFunctionPointer[F any](function F) uintptr { return *(*uintptr)(unsafe.Pointer(&function)) }

// isSameFunction compares two function pointers by their entry addresses. A go:linkname declaration has a pointer of its own.
func isSameFunction(left, right uintptr) bool { return *at[uintptr](left) == *at[uintptr](right) }

func getReferenceCount(address uintptr) *int32 {
	return &at[engine.TJSMallocBlockHeader](address - engineHeaderBytes).Fref_count
}

func isListEmpty(list *engine.Tlist_head) bool { return list.Fnext == uintptr(unsafe.Pointer(list)) }

func appendToList(list *engine.Tlist_head, element uintptr) {
	*at[engine.Tlist_head](element) = engine.Tlist_head{Fprev: list.Fprev, Fnext: uintptr(unsafe.Pointer(list))}
	at[engine.Tlist_head](list.Fprev).Fnext = element
	list.Fprev = element
}

func getJobArguments(entry *engine.TJSJobEntry) []Value {
	return getSlice[Value](uintptr(unsafe.Pointer(entry))+unsafe.Sizeof(*entry), int(entry.Fargc))
}

// getTopOfStack returns the operand of the await at which an async function is suspended.
func getTopOfStack(state *engine.TJSAsyncFunctionState) *Value {
	return at[Value](state.Fframe.Fcur_sp - uintptr(valueBytes))
}

// mayHaveProperty reports whether looking name up could find a property or run JavaScript. v
// must be an ordinary object or an array, and name must not be an index.
func (v Value) mayHaveProperty(name Atom) bool {
	for address := v.getAddress(); address != 0; {
		current := at[engine.TJSObject](address)
		if current.Fclass_id != engine.EJS_CLASS_OBJECT && current.Fclass_id != engine.EJS_CLASS_ARRAY {
			return true
		}
		if index, _ := findOwnProperty(current.Fshape, name); index >= 0 {
			return true
		}
		address = at[engine.TJSShape](current.Fshape).Fproto
	}
	return false
}

// findOwnProperty returns the index of name in the shape at address, or -1.
func findOwnProperty(address uintptr, name Atom) (int, engine.TJSShapeProperty) {
	shape, properties := at[engine.TJSShape](address), getShapeProperties(address)
	buckets := getSlice[uint32](address+unsafe.Sizeof(*shape), int(shape.Fprop_hash_mask)+1)
	for number := buckets[uint32(name)&shape.Fprop_hash_mask]; number != 0; {
		property := properties[number-1]
		if Atom(property.Fatom) == name {
			return int(number - 1), property
		}
		number = property.F__ccgo0 & (1<<propertyFlagsShift - 1)
	}
	return -1, engine.TJSShapeProperty{}
}

// findOwnGetter returns the address of the getter of an own property, or 0.
func findOwnGetter(object Value, name Atom) uintptr {
	index, property := findOwnProperty(object.getShape(), name)
	if index < 0 || property.F__ccgo0>>propertyFlagsShift&engine.MJS_PROP_TMASK != engine.MJS_PROP_GETSET {
		return 0
	}
	return *at[uintptr](at[engine.TJSObject](object.getAddress()).Fprop + uintptr(index*valueBytes))
}

// isEnumerable is false for a deleted property, which has no flags.
func isEnumerable(property engine.TJSShapeProperty) bool {
	return property.F__ccgo0>>propertyFlagsShift&engine.MJS_PROP_ENUMERABLE != 0
}

func isDataProperty(property engine.TJSShapeProperty) bool {
	return property.F__ccgo0>>propertyFlagsShift&engine.MJS_PROP_TMASK == engine.MJS_PROP_NORMAL
}

func getShapeProperties(address uintptr) []engine.TJSShapeProperty {
	shape := at[engine.TJSShape](address)
	hashTableBytes := 4 * uintptr(shape.Fprop_hash_mask+1)
	return getSlice[engine.TJSShapeProperty](address+unsafe.Sizeof(*shape)+hashTableBytes, int(shape.Fprop_count))
}

// getElements returns the elements of an array, unless it has holes or accessors.
func getElements(array *engine.TJSObject) ([]Value, bool) {
	storage := (*fastArray)(unsafe.Pointer(&array.Fu))
	length := *at[Value](array.Fprop)
	if array.F__ccgo16&objectFastArrayBit == 0 || length != newInteger(int32(storage.count)) {
		return nil, false
	}
	return getSlice[Value](storage.values, int(storage.count)), true
}

// getFastElements returns the elements of an array that are not in its shape. Holes may follow them.
func getFastElements(array *engine.TJSObject) []Value {
	if array.F__ccgo16&objectFastArrayBit == 0 {
		return nil
	}
	storage := (*fastArray)(unsafe.Pointer(&array.Fu))
	return getSlice[Value](storage.values, int(storage.count))
}

// getCodeUnits returns the content of a flat string: Latin-1, or else UTF-16.
func getCodeUnits(address uintptr) (narrow []byte, wide []uint16) {
	word := at[engine.TJSString](address).F__ccgo0
	content, length := address+uintptr(stringHeaderBytes), int(word&^stringWideBit)
	if word&stringWideBit != 0 {
		return nil, getSlice[uint16](content, length)
	}
	return getBytes(content, length), nil
}

// IsInterned reports whether v is a string that a literal or the name of a property has produced, and not data or a concatenation.
func (v Value) IsInterned() bool {
	return v.tag == engine.EJS_TAG_STRING && at[engine.TJSString](v.getAddress()).F__ccgo4>>atomTypeShift != 0
}

// getAtomString returns the address of the string of an atom that is not an integer.
func (vm *VM) getAtomString(atom Atom) (address uintptr, isSymbol bool) {
	address = getSlice[uintptr](at[engine.TJSRuntime](vm.runtime).Fatom_array, int(atom)+1)[atom]
	return address, at[engine.TJSString](address).F__ccgo4>>atomTypeShift != engine.EJS_ATOM_TYPE_STRING
}

func (vm *VM) getClassPrototype(class int) Value {
	return getSlice[Value](at[engine.TJSContext](vm.context).Fclass_proto, class+1)[class]
}

// allocateObject returns an object of the shape, whose properties the caller must initialize
// before the engine runs again.
func (vm *VM) allocateObject(shape uintptr, class uint16) (Value, []Value) {
	layout := at[engine.TJSShape](shape)
	*getReferenceCount(shape)++
	address := vm.allocate(int(unsafe.Sizeof(engine.TJSObject{})))
	properties := vm.allocate(int(layout.Fprop_size) * valueBytes)

	// The zero type in the block header marks an object. Append it to the collector's list.
	*at[engine.TJSObject](address) = engine.TJSObject{F__ccgo16: objectExtensibleBit, Fclass_id: class, Fshape: shape, Fprop: properties}
	appendToList(&at[engine.TJSRuntime](vm.runtime).Fgc_obj_list, address)
	return newReference(engine.EJS_TAG_OBJECT, address), getSlice[Value](properties, int(layout.Fprop_count))
}
