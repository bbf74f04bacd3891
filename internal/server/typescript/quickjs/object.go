package quickjs

import (
	"iter"
	"slices"

	engine "modernc.org/libquickjs"
)

// Atom is an interned property name.
type Atom uint32

// Shape is an ordered set of property names, from which NewObject builds objects without lookups.
type Shape struct{ address uintptr }

// NewAtom interns a property name.
func (vm *VM) NewAtom(name string) Atom {
	return Atom(engine.XJS_NewAtomLen(vm.tls, vm.context, vm.newCString(name), engine.Tsize_t(len(name))))
}

// NewShape returns the shape of plain objects with these distinct properties.
func (vm *VM) NewShape(names []Atom) Shape {
	template := engine.XJS_NewObject(vm.tls, vm.context)
	for _, name := range names {
		engine.XJS_DefinePropertyValue(vm.tls, vm.context, template, uint32(name), Undefined.toEngine(), engine.MJS_PROP_C_W_E)
	}
	// The template keeps its reference, so the engine copies the shape before it changes an object.
	return Shape{fromEngine(template).getShape()}
}

// NewObject returns a plain object with one value for each name of the shape. It takes over the caller's references to values.
func (vm *VM) NewObject(shape Shape, values []Value) Value {
	object, properties := vm.allocateObject(shape.address, engine.EJS_CLASS_OBJECT)
	for index := range properties {
		properties[index] = vm.encodeSlot(values[index])
	}
	return object
}

// NewArray returns an array of the elements.
func (vm *VM) NewArray(elements []Value) Value {
	address := vm.pushValues(elements)
	defer vm.popValues(elements)
	return fromEngine(createArray(vm.tls, vm.context, int32(len(elements)), address))
}

// NewArrayBuffer returns an ArrayBuffer with a copy of content.
func (vm *VM) NewArrayBuffer(content string) (Value, error) {
	source := vm.newCString(content)
	result := engine.XJS_NewArrayBufferCopy(vm.tls, vm.context, source, engine.Tsize_t(len(content)))
	vm.deallocate(source)
	return vm.check(result)
}

// CopyArrayBuffer returns the content of v, or an *Exception if v is not an ArrayBuffer.
func (vm *VM) CopyArrayBuffer(v Value) (content []byte, _ error) {
	size := vm.tls.Alloc(8)
	defer vm.tls.Free(8)
	address := engine.XJS_GetArrayBuffer(vm.tls, vm.context, size, v.toEngine())
	if address == 0 {
		return nil, vm.takeException()
	}
	byteCount := int(*at[engine.Tsize_t](size))
	vm.allocateCopy(byteCount, func() { content = slices.Clone(getBytes(address, byteCount)) })
	return content, nil
}

// pushValues copies values to the engine's stack, until popValues. That must be deferred, because a
// run that ends early unwinds the stack of a VM that is used again.
func (vm *VM) pushValues(values []Value) uintptr {
	address := vm.tls.Alloc((len(values) + 1) * valueBytes)
	copy(getSlice[Value](address, len(values)), values)
	return address
}

func (vm *VM) popValues(values []Value) { vm.tls.Free((len(values) + 1) * valueBytes) }

// GetProperty evaluates object[name].
func (vm *VM) GetProperty(object Value, name Atom) (Value, error) {
	return vm.check(engine.XJS_GetPropertyInternal(vm.tls, vm.context, object.toEngine(), uint32(name), object.toEngine(), 0))
}

// GetElements returns the elements of v, if it is an array without holes or accessors. The result
// is valid only until JavaScript runs again.
func (v Value) GetElements() ([]Value, bool) {
	if !v.hasClass(engine.EJS_CLASS_ARRAY) {
		return nil, false
	}
	return getElements(at[engine.TJSObject](v.getAddress()))
}

// getPlainElements is GetElements for an instance of Array itself, with no named property but length.
func (vm *VM) getPlainElements(v Value) ([]Value, bool) {
	elements, isDense := v.GetElements()
	return elements, isDense && v.getShape() == at[engine.TJSContext](vm.context).Farray_shape
}

func (v Value) hasClass(class uint16) bool {
	return v.tag == engine.EJS_TAG_OBJECT && at[engine.TJSObject](v.getAddress()).Fclass_id == class
}

// isCompiledFunction reports whether v is a function with bytecode, other than a generator.
func (v Value) isCompiledFunction() bool {
	return v.hasClass(engine.EJS_CLASS_BYTECODE_FUNCTION) || v.hasClass(engine.EJS_CLASS_ASYNC_FUNCTION)
}

func (v Value) getShape() uintptr { return at[engine.TJSObject](v.getAddress()).Fshape }

// IsPlainObject reports whether v inherits directly from Object.prototype and has only data properties and lazy
// properties, none of them named toJSON or by an array index. Such an object can be read without
// running JavaScript, and enumerates in insertion order.
func (vm *VM) IsPlainObject(v Value) bool {
	if !v.hasClass(engine.EJS_CLASS_OBJECT) {
		return false
	}
	shape := v.getShape()
	if at[engine.TJSShape](shape).Fproto != vm.getClassPrototype(engine.EJS_CLASS_OBJECT).getAddress() {
		return false
	}
	for index, property := range getShapeProperties(shape) {
		if _, isData := vm.peekProperty(v, index, property); !isData || property.Fatom == engine.EJS_ATOM_toJSON || vm.isIndex(Atom(property.Fatom)) {
			return false
		}
	}
	return true
}

// isIndex reports whether name may be an array index. The engine stores those from 2^31 as strings.
func (vm *VM) isIndex(name Atom) bool {
	if name&atomIntegerBit != 0 {
		return true
	}
	if name == engine.MJS_ATOM_NULL {
		return false
	}
	address, _ := vm.getAtomString(name)
	narrow, wide := getCodeUnits(address)
	const largeIndexDigitCount = 10
	return isDecimal(narrow, largeIndexDigitCount) || isDecimal(wide, largeIndexDigitCount)
}

func isDecimal[Unit byte | uint16](units []Unit, digitCount int) bool {
	if len(units) != digitCount {
		return false
	}
	for _, unit := range units {
		if unit < '0' || unit > '9' {
			return false
		}
	}
	return true
}

// ListProperties yields the names, as strings, and the values of the enumerable properties of an
// object for which IsPlainObject holds. JavaScript must not run during the iteration.
func (vm *VM) ListProperties(v Value) iter.Seq2[Value, Value] {
	return func(yield func(name, value Value) bool) {
		for index, name := range vm.listNames(v) {
			member, _ := vm.peekProperty(v, index, getShapeProperties(v.getShape())[index])
			if member.IsLazy() {
				member = vm.loadIfLazy(member)
			}
			if !yield(name, member) {
				return
			}
		}
	}
}

// listNames is ListProperties, but yields the index and the name of each property.
func (vm *VM) listNames(v Value) iter.Seq2[int, Value] {
	return func(yield func(index int, name Value) bool) {
		for index, property := range getShapeProperties(v.getShape()) {
			if !isEnumerable(property) {
				continue
			}
			name, isSymbol := vm.getAtomString(Atom(property.Fatom))
			if !isSymbol && !yield(index, newReference(engine.EJS_TAG_STRING, name)) {
				return
			}
		}
	}
}
