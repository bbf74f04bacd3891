package quickjs

import (
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// A lazy property looks like a data property, but has no value until JavaScript first uses it. It is one of the engine's
// auto-init properties, which every access path of the engine initializes through autoInitFunctions, since the prototypes of
// functions and the built-ins are such properties. Its slot holds only the context and an id, so no path can obtain the value unnoticed.
//
// Object literals copy a lazy property without loading it (literal.go), and so does AppendPlainJSON.

// lazyTag marks a lazy value outside a property. The engine counts no references for it, and no expression yields it.
const lazyTag = engine.EJS_TAG_UNINITIALIZED

// LazyID identifies a lazy value within one run. It is positive.
type LazyID int32

// LazySource supplies the lazy values of a VM. None is null or undefined. Its methods must not run JavaScript.
type LazySource interface {
	// LoadValue returns a reference to the value. Copies of a property have the same id, and must get the same object.
	LoadValue(id LazyID) (Value, error)
	// AppendCopy appends the JSON of the value, or returns false if the value must be loaded for that.
	AppendCopy(buffer []byte, id LazyID) ([]byte, bool)
}

// The table has no free entry. The engine passes no opaque value to this one.
func init() {
	autoInitFunctions[engine.EJS_AUTOINIT_ID_PROTOTYPE] = getFunctionPointer(initializeProperty)
}

func initializeProperty(tls *libc.TLS, context, object uintptr, name engine.TJSAtom, opaque uintptr) engine.TJSValue {
	if opaque == 0 {
		return createFunctionPrototype(tls, context, object, name, opaque)
	}
	return getVM(context).loadIfLazy(NewLazyValue(LazyID(opaque))).toEngine()
}

// SetLazySource must precede the first use of NewLazyValue.
func (vm *VM) SetLazySource(source LazySource) { vm.lazySource = source }

// NewLazyValue returns a placeholder that only NewLazyShape and NewObject accept.
func NewLazyValue(id LazyID) Value { return Value{bits: uint64(id), tag: lazyTag} }

// IsLazy reports whether v is a result of NewLazyValue.
func (v Value) IsLazy() bool { return v.tag == lazyTag }

// loadIfLazy returns a new reference to v, or to the value that v stands for.
func (vm *VM) loadIfLazy(v Value) Value {
	if !v.IsLazy() {
		return v.retain()
	}
	loaded, err := vm.lazySource.LoadValue(LazyID(v.bits))
	if err != nil {
		panic(abort{err})
	}
	return loaded
}

// NewLazyShape is NewShape for the objects that have a lazy value wherever values has one.
func (vm *VM) NewLazyShape(names []Atom, values []Value) Shape {
	template := fromEngine(engine.XJS_NewObject(vm.tls, vm.context))
	for index, name := range names {
		placeholder := Undefined
		if values[index].IsLazy() {
			placeholder = values[index]
		}
		vm.appendProperty(template, name, placeholder)
	}
	return Shape{template.getShape()}
}

// appendProperty adds a data property that the ordinary, extensible object lacks. It takes over the caller's reference to v, which may be lazy.
func (vm *VM) appendProperty(object Value, name Atom, v Value) {
	flags := int32(engine.MJS_PROP_C_W_E)
	if v.IsLazy() {
		flags |= engine.MJS_PROP_AUTOINIT
	}
	*at[Value](addProperty(vm.tls, vm.context, object.getAddress(), engine.TJSAtom(name), flags)) = vm.encodeSlot(v)
}

// encodeSlot returns the JSProperty that holds v.
func (vm *VM) encodeSlot(v Value) Value {
	if !v.IsLazy() {
		return v
	}
	*getReferenceCount(vm.context)++
	return Value{bits: uint64(vm.context) | engine.EJS_AUTOINIT_ID_PROTOTYPE, tag: int64(v.bits)}
}

// peekProperty returns the value of the own property at index, without loading it. It returns false unless that is a
// data property or a lazy property.
func (vm *VM) peekProperty(object Value, index int, property engine.TJSShapeProperty) (Value, bool) {
	slot := *at[Value](at[engine.TJSObject](object.getAddress()).Fprop + uintptr(index*valueBytes))
	switch property.F__ccgo0 >> propertyFlagsShift & engine.MJS_PROP_TMASK {
	case engine.MJS_PROP_NORMAL:
		return slot, true
	case engine.MJS_PROP_AUTOINIT:
		return NewLazyValue(LazyID(slot.tag)), slot.bits == uint64(vm.context)|engine.EJS_AUTOINIT_ID_PROTOTYPE && slot.tag != 0
	}
	return Undefined, false
}
