package quickjs

import (
	"unsafe"

	engine "modernc.org/libquickjs"
)

// maxMappedCount bounds the arrays of mapArray, whose memory is not reused before the next Run.
const maxMappedCount = 4096

// arrayState holds the built-ins that mapArray stands for, as they were before any JavaScript ran.
type arrayState struct {
	mapFunction   Value
	speciesGetter Value // of Array[Symbol.species]
}

func (vm *VM) findArrayBuiltins() {
	mapFunction, _ := vm.GetProperty(vm.getClassPrototype(engine.EJS_CLASS_ARRAY), vm.NewAtom("map")) // it runs no JavaScript
	vm.arrayState = arrayState{mapFunction, vm.getSpeciesGetter().retain()}
}

// getSpeciesGetter returns the getter of Array[Symbol.species], or undefined if it is no accessor.
func (vm *VM) getSpeciesGetter() Value {
	constructor := at[engine.TJSObject](fromEngine(at[engine.TJSContext](vm.context).Farray_ctor).getAddress())
	index, flags := findShapeProperty(constructor.Fshape, engine.EJS_ATOM_Symbol_species)
	if index < 0 || flags&engine.MJS_PROP_TMASK != engine.MJS_PROP_GETSET {
		return Undefined
	}
	return newReference(engine.EJS_TAG_OBJECT, getSlot(constructor.Fprop, index).getAddress())
}

// NewArray returns an array of the elements.
func (vm *VM) NewArray(elements []Value) Value {
	array, storage := vm.allocateArray(len(elements))
	for index, element := range elements {
		*getSlot(storage.values, index) = element.retain()
	}
	storage.count = storage.capacity
	return array
}

// allocateArray returns an array of length holes, with room to fill them in order.
func (vm *VM) allocateArray(length int) (Value, *fastArray) {
	values := vm.allocate(length * valueBytes)
	array, properties := vm.allocateObject(at[engine.TJSContext](vm.context).Farray_shape, engine.EJS_CLASS_ARRAY)
	properties[0] = newInteger(int32(length))
	object := at[engine.TJSObject](array.getAddress())
	object.F__ccgo16 |= objectExoticBit | objectFastArrayBit
	storage := (*fastArray)(unsafe.Pointer(&object.Fu))
	storage.capacity, storage.values = uint32(length), values
	return array, storage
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

// canMapArray reports whether array.map(callback) calls JavaScript and returns a plain array.
func (vm *VM) canMapArray(array, callback Value) bool {
	elements, isPlain := vm.getPlainElements(array)
	if !isPlain || len(elements) > maxMappedCount || !callback.isClosure() {
		return false
	}
	constructor, _ := array.findDataProperty(engine.EJS_ATOM_constructor)
	return constructor == fromEngine(at[engine.TJSContext](vm.context).Farray_ctor) && vm.getSpeciesGetter() == vm.speciesGetter
}

// mapArray is Array.prototype.map. Unlike the engine's, it runs callback in the interpreter.
func (vm *VM) mapArray(array, callback Value) Value {
	initialElements, _ := array.GetElements()
	results, storage := vm.allocateArray(len(initialElements))
	arguments := []Value{Undefined, Undefined, array}
	address := vm.pushValues(arguments)
	defer vm.popValues(arguments)
	for index := range initialElements {
		// The callback may have changed the array.
		if elements, _ := array.GetElements(); index < len(elements) {
			*at[Value](address) = elements[index].retain()
		} else if status := findElementInEngine(vm.tls, vm.context, array.toEngine(), int64(index), address); status == 0 {
			continue
		} else if status < 0 {
			vm.release(results)
			return exceptionMarker
		}
		*getSlot(address, 1) = newInteger(int32(index))
		result := vm.callFunction(callback, Undefined, len(arguments), address)
		vm.release(*at[Value](address))
		switch {
		case result.tag == engine.EJS_TAG_EXCEPTION:
			vm.release(results)
			return result
		case int(storage.count) == index:
			*getSlot(storage.values, index) = result
			storage.count++
		default: // it follows a hole
			engine.XJS_DefinePropertyValueUint32(vm.tls, vm.context, results.toEngine(), uint32(index), result.toEngine(), engine.MJS_PROP_C_W_E)
		}
	}
	return results
}
