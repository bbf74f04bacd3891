package quickjs

import (
	"iter"

	engine "modernc.org/libquickjs"
)

// Atom is an interned property name.
type Atom uint32

// NewAtom interns a property name.
func (vm *VM) NewAtom(name string) Atom {
	return Atom(engine.XJS_NewAtomLen(vm.tls, vm.context, vm.newCString(name), engine.Tsize_t(len(name))))
}

// NewObject returns a plain object with one value for each name of the shape.
func (vm *VM) NewObject(shape Shape, values []Value) Value {
	object, properties := vm.allocateObject(shape.address, engine.EJS_CLASS_OBJECT)
	for index := range properties {
		properties[index] = values[index].retain()
	}
	return object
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

func (v Value) hasClass(class uint16) bool {
	return v.tag == engine.EJS_TAG_OBJECT && at[engine.TJSObject](v.getAddress()).Fclass_id == class
}

func (v Value) getShape() uintptr { return at[engine.TJSObject](v.getAddress()).Fshape }

// IsPlainObject reports whether v inherits directly from Object.prototype and has only data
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
	for _, property := range getShapeProperties(shape) {
		if property.F__ccgo0>>propertyFlagsShift&engine.MJS_PROP_TMASK != 0 || property.Fatom == engine.EJS_ATOM_toJSON ||
			vm.isIndex(Atom(property.Fatom)) {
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
			if !yield(name, v.getOwnProperty(index)) {
				return
			}
		}
	}
}

// listNames is ListProperties, but yields the index and the name of each property.
func (vm *VM) listNames(v Value) iter.Seq2[int, Value] {
	return func(yield func(index int, name Value) bool) {
		for index, property := range getShapeProperties(v.getShape()) {
			// A deleted property has no flags.
			if property.F__ccgo0>>propertyFlagsShift&engine.MJS_PROP_ENUMERABLE == 0 {
				continue
			}
			name, isSymbol := vm.getAtomString(Atom(property.Fatom))
			if !isSymbol && !yield(index, newReference(engine.EJS_TAG_STRING, name)) {
				return
			}
		}
	}
}

func (v Value) getOwnProperty(index int) Value {
	return *getSlot(at[engine.TJSObject](v.getAddress()).Fprop, index)
}
