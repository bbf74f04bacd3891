package quickjs

import (
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// The engine's Array.prototype.map reads and defines each element as a property of any object, and grows its result several times.
// That is a tenth of a join. For a plain array, no JavaScript can see the result before it is complete, so it is filled in place.

// installArrayMap must precede all JavaScript.
func (vm *VM) installArrayMap() {
	method := fromEngine(engine.XJS_GetPropertyStr(vm.tls, vm.context, vm.getClassPrototype(engine.EJS_CLASS_ARRAY).toEngine(), vm.newCString("map")))
	getNativeFunction(method).implementation = getFunctionPointer(callArrayMap)
	vm.speciesGetter = vm.findSpeciesGetter()
	*getReferenceCount(vm.speciesGetter)++
}

// findSpeciesGetter returns the address of the getter of Array.prototype.constructor[Symbol.species]. It returns 0 if there is
// none, or if that constructor is not Array.
func (vm *VM) findSpeciesGetter() uintptr {
	prototype, constructor := vm.getClassPrototype(engine.EJS_CLASS_ARRAY), fromEngine(at[engine.TJSContext](vm.context).Farray_ctor)
	index, property := findOwnProperty(prototype.getShape(), engine.EJS_ATOM_constructor)
	if index < 0 {
		return 0
	}
	if current, isData := vm.peekProperty(prototype, index, property); !isData || current != constructor {
		return 0
	}
	return findOwnGetter(constructor, engine.EJS_ATOM_Symbol_species)
}

func callArrayMap(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr, variant int32) engine.TJSValue {
	vm, source, callback := getVM(context), fromEngine(this), *at[Value](arguments)
	elements, isPlain := vm.getPlainElements(source)
	if !isPlain || argumentCount > 1 || !callback.isCompiledFunction() || vm.findSpeciesGetter() != vm.speciesGetter {
		return iterateArrayInEngine(tls, context, this, argumentCount, arguments, variant)
	}
	return vm.mapElements(source, len(elements), callback).toEngine()
}

// mapElements returns a new array or exceptionMarker. callback may change source.
func (vm *VM) mapElements(source Value, length int, callback Value) Value {
	const argumentCount = 3
	address := vm.tls.Alloc(argumentCount * valueBytes)
	defer vm.tls.Free(argumentCount * valueBytes)
	arguments := getSlice[Value](address, argumentCount)
	array := fromEngine(allocateArray(vm.tls, vm.context, int64(length)))
	results, _ := array.GetElements()
	var holeIndexes []int
	for index := range results {
		arguments[1], arguments[2] = newInteger(int32(index)), source
		if elements, _ := source.GetElements(); index < len(elements) {
			arguments[0] = elements[index].retain()
		} else if presence := getElementIfPresent(vm.tls, vm.context, source.toEngine(), int64(index), address); presence < 0 {
			vm.Release(array)
			return exceptionMarker
		} else if presence == 0 {
			holeIndexes = append(holeIndexes, index)
			continue
		}
		result := vm.callCompiledFunction(callback, argumentCount, address)
		if vm.Release(arguments[0]); result == exceptionMarker {
			vm.Release(array)
			return exceptionMarker
		}
		results[index] = result
	}
	for _, index := range holeIndexes {
		engine.XJS_DeletePropertyInt64(vm.tls, vm.context, array.toEngine(), int64(index), 0)
	}
	return array
}

// callCompiledFunction bypasses the interpreter's entry for an async function, which would only dispatch by class.
func (vm *VM) callCompiledFunction(function Value, argumentCount int32, arguments uintptr) Value {
	if function.hasClass(engine.EJS_CLASS_ASYNC_FUNCTION) {
		return fromEngine(callAsyncFunction(vm.tls, vm.context, function.toEngine(), Undefined.toEngine(), argumentCount, arguments, engine.MJS_CALL_FLAG_COPY_ARGV))
	}
	return fromEngine(engine.XJS_Call(vm.tls, vm.context, function.toEngine(), Undefined.toEngine(), argumentCount, arguments))
}
