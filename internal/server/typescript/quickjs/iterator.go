package quickjs

import engine "modernc.org/libquickjs"

// IteratorResult builds what the next methods of async iterators return. The zero value is ready
// for use, until the next Run.
type IteratorResult struct {
	promise, object Value
	shape           Shape
}

// Build returns a fulfilled promise of { value, done }. It takes over the caller's reference to value.
// It reuses the previous two unless JavaScript could tell, as it cannot in a for await loop.
func (r *IteratorResult) Build(vm *VM, value Value, isDone bool) Value {
	if r.shape == (Shape{}) {
		r.shape = vm.NewShape([]Atom{engine.EJS_ATOM_value, engine.EJS_ATOM_done})
	} else if r.promise.isUnobservable(vm.promiseShape, 1) && r.object.isUnobservable(r.shape.address, 2) {
		properties := getSlice[Value](at[engine.TJSObject](r.object.getAddress()).Fprop, 2)
		previous := properties[0]
		properties[0], properties[1] = value, NewBoolean(isDone)
		vm.Recycle(previous)
		return r.promise
	}
	vm.Recycle(r.promise, r.object)
	r.promise, r.object = vm.NewPromise(), vm.NewObject(r.shape, []Value{value, NewBoolean(isDone)})
	vm.Fulfill(r.promise, r.object)
	return r.promise
}

// isUnobservable reports whether the object v still has shape, and no references but the
// ownedCount that its creator knows of.
func (v Value) isUnobservable(shape uintptr, ownedCount int32) bool {
	object := at[engine.TJSObject](v.getAddress())
	return *getReferenceCount(v.getAddress()) == ownedCount && object.Fweakref_count == 0 && object.Fshape == shape
}
