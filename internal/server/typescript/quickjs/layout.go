package quickjs

import (
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// This file holds what the package knows of the engine beyond its public C API: bit fields,
// flexible array members and unexported functions. Review it, and the instructions of interpreter.go,
// when modernc.org/libquickjs changes.

const (
	engineHeaderBytes = 8 // JSMallocBlockHeader, before every allocation
	stringHeaderBytes = int(unsafe.Sizeof(engine.TJSString{}))
	valueBytes        = int(unsafe.Sizeof(engine.TJSValue{}))
	slotBytes         = uintptr(valueBytes)

	stringWideBit      = 1 << 31 // in JSString.F__ccgo0, above the length
	atomTypeShift      = 30      // in JSString.F__ccgo4
	atomIntegerBit     = 1 << 31
	propertyFlagsShift = 26     // in JSShapeProperty.F__ccgo0
	asyncModeBit       = 1 << 2 // in JSStackFrame.Fjs_mode
	resumeFrameFlag    = 1 << 2 // makes callInEngine continue a JSAsyncFunctionState

	// In JSObject.F__ccgo16.
	objectExtensibleBit = 1 << 1
	objectExoticBit     = 1 << 3
	objectFastArrayBit  = 1 << 4
)

// fastArray is the member of JSObject.Fu that a dense array uses.
type fastArray struct {
	capacity uint32
	values   uintptr
	count    uint32
}

// closure is the member of JSObject.Fu that a JavaScript function uses.
type closure struct {
	code     uintptr // JSFunctionBytecode
	captures uintptr // an array of pointers to JSVarRef
}

// isClosure reports whether v is a JavaScript function other than a generator.
func (v Value) isClosure() bool {
	return v.hasClass(engine.EJS_CLASS_BYTECODE_FUNCTION) || v.hasClass(engine.EJS_CLASS_ASYNC_FUNCTION)
}

func (v Value) getClosure() *closure {
	return (*closure)(unsafe.Pointer(&at[engine.TJSObject](v.getAddress()).Fu))
}

func (c *closure) getCode() *engine.TJSFunctionBytecode {
	return at[engine.TJSFunctionBytecode](c.code)
}

func (c *closure) getCapture(index int) Value {
	return *at[Value](at[engine.TJSVarRef](*at[uintptr](c.captures + 8*uintptr(index))).Fpvalue)
}

// nativeFunction is the member of JSObject.Fu that a function in Go uses.
type nativeFunction struct {
	_              uintptr
	pointer        uintptr
	parameterCount uint8
	convention     uint8
	variant        int16
}

func (v Value) getNativeFunction() *nativeFunction {
	return (*nativeFunction)(unsafe.Pointer(&at[engine.TJSObject](v.getAddress()).Fu))
}

//go:linkname settlePromise modernc.org/libquickjs._fulfill_or_reject_promise
func settlePromise(tls *libc.TLS, context uintptr, promise, result engine.TJSValue, isRejected int32)

//go:linkname callInEngine modernc.org/libquickjs._JS_CallInternal
func callInEngine(tls *libc.TLS, context uintptr, function, this, newTarget engine.TJSValue, argumentCount int32, arguments uintptr, flags int32) engine.TJSValue

//go:linkname createClosure modernc.org/libquickjs._js_closure
func createClosure(tls *libc.TLS, context uintptr, code engine.TJSValue, captures, frame uintptr, isEval int32) engine.TJSValue

//go:linkname closeVariableReferences modernc.org/libquickjs._close_var_refs
func closeVariableReferences(tls *libc.TLS, runtime, code, frame uintptr)

//go:linkname startIteration modernc.org/libquickjs._js_for_of_start
func startIteration(tls *libc.TLS, context, stackEnd uintptr, isAsync int32) int32

//go:linkname advanceIteration modernc.org/libquickjs._js_for_of_next
func advanceIteration(tls *libc.TLS, context, stackEnd uintptr, iteratorIndex int32) int32

//go:linkname findElementInEngine modernc.org/libquickjs._JS_TryGetPropertyInt64
func findElementInEngine(tls *libc.TLS, context uintptr, object engine.TJSValue, index int64, result uintptr) int32

//go:linkname findLineNumber modernc.org/libquickjs._find_line_num
func findLineNumber(tls *libc.TLS, context, bytecode uintptr, offset uint32, column uintptr) int32

//go:linkname freeValue modernc.org/libquickjs.x__JS_FreeValue
func freeValue(tls *libc.TLS, context uintptr, value engine.TJSValue)

//go:linkname resumeAsyncFrame modernc.org/libquickjs._async_func_resume
func resumeAsyncFrame(tls *libc.TLS, context, state uintptr) engine.TJSValue

//go:linkname createResolvingFunctions modernc.org/libquickjs._js_create_resolving_functions
func createResolvingFunctions(tls *libc.TLS, context, functions uintptr, promise engine.TJSValue) int32

//go:linkname callAsyncFunctionInEngine modernc.org/libquickjs._js_async_function_call
func callAsyncFunctionInEngine(tls *libc.TLS, context uintptr, function, this engine.TJSValue, argumentCount int32, arguments uintptr, flags int32) engine.TJSValue

//go:linkname callPromiseResolve modernc.org/libquickjs._js_promise_resolve
func callPromiseResolve(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

//go:linkname callPromiseAllInEngine modernc.org/libquickjs._js_promise_all
func callPromiseAllInEngine(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue

// at interprets an address outside the Go heap.
func at[T any](address uintptr) *T { return (*T)(unsafe.Add(nil, address)) }

func getSlice[T any](address uintptr, length int) []T { return unsafe.Slice(at[T](address), length) }

func getBytes(address uintptr, length int) []byte { return getSlice[byte](address, length) }

// getSlot returns an element of the array of values at address. index may be negative.
func getSlot(address uintptr, index int) *Value {
	return (*Value)(unsafe.Add(nil, address+uintptr(index)*slotBytes))
}

// getFunctionPointer returns the engine's representation of a top-level function.
func getFunctionPointer[F any](function F) uintptr { return *(*uintptr)(unsafe.Pointer(&function)) }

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

// findDataProperty returns v[name] without a new reference. isData is false if v is no object, or
// if the lookup reaches an accessor or an object with its own rules, such as a proxy.
func (v Value) findDataProperty(name Atom) (property Value, isData bool) {
	if v.tag != engine.EJS_TAG_OBJECT {
		return Undefined, false
	}
	for address := v.getAddress(); address != 0; {
		current := at[engine.TJSObject](address)
		if index, flags := findShapeProperty(current.Fshape, name); flags&engine.MJS_PROP_TMASK != 0 {
			return Undefined, false
		} else if index >= 0 {
			return *getSlot(current.Fprop, index), true
		}
		if current.F__ccgo16&objectExoticBit != 0 && (current.Fclass_id != engine.EJS_CLASS_ARRAY || name&atomIntegerBit != 0) {
			return Undefined, false
		}
		address = at[engine.TJSShape](current.Fshape).Fproto
	}
	return Undefined, true
}

// mayHaveProperty reports whether looking name up in an object could find a value or run JavaScript.
func (v Value) mayHaveProperty(name Atom) bool {
	property, isData := v.findDataProperty(name)
	return !isData || property.tag != engine.EJS_TAG_UNDEFINED
}

// findShapeProperty returns the index and the flags of a property, or -1 and 0.
func findShapeProperty(address uintptr, name Atom) (index int, flags uint32) {
	mask := uintptr((*engine.TJSShape)(unsafe.Add(nil, address)).Fprop_hash_mask)
	buckets := unsafe.Add(nil, address+unsafe.Sizeof(engine.TJSShape{}))
	// The properties follow the buckets, and positions count them from 1.
	for position := *(*uint32)(unsafe.Add(buckets, 4*(uintptr(name)&mask))); position != 0; {
		property := (*engine.TJSShapeProperty)(unsafe.Add(buckets, 4*mask-4+8*uintptr(position)))
		if Atom(property.Fatom) == name {
			return int(position) - 1, property.F__ccgo0 >> propertyFlagsShift
		}
		position = property.F__ccgo0 & (1<<propertyFlagsShift - 1)
	}
	return -1, 0
}

func getShapeBuckets(address uintptr) []uint32 {
	return getSlice[uint32](address+unsafe.Sizeof(engine.TJSShape{}), int(at[engine.TJSShape](address).Fprop_hash_mask)+1)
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

// getCodeUnits returns the content of a flat string: Latin-1, or else UTF-16.
func getCodeUnits(address uintptr) (narrow []byte, wide []uint16) {
	word := at[engine.TJSString](address).F__ccgo0
	content, length := address+uintptr(stringHeaderBytes), int(word&^stringWideBit)
	if word&stringWideBit != 0 {
		return nil, getSlice[uint16](content, length)
	}
	return getBytes(content, length), nil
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
