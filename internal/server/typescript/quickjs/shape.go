package quickjs

import (
	"math/bits"
	"unsafe"

	engine "modernc.org/libquickjs"
)

// Shape is an ordered set of property names, from which NewObject builds objects without lookups.
//
// The shapes of this file are permanent: each keeps one reference until the next Run. So the engine
// copies one before it changes an object, and never frees one, and they need no entry in its table
// of shapes or in the list of its cycle collector.
type Shape struct{ address uintptr }

const (
	// An object literal starts with room for this many properties, and doubles it when it is full.
	minLiteralCapacity = 8
	// The engine defines any further ones, since each prefix of a literal takes a whole shape.
	maxLiteralPropertyCount = 32
)

// transition records that adding name to the permanent shape parent gives child.
type transition struct {
	parent, child uintptr
	name          Atom
}

// shapeState is the part of a VM that this file uses.
type shapeState struct {
	emptyShape  uintptr
	transitions [128]transition // a direct-mapped cache, valid for one run
}

// NewShape returns the shape of plain objects with these distinct properties.
func (vm *VM) NewShape(names []Atom) Shape {
	address := vm.allocateShape(max(len(names), 1))
	for _, name := range names {
		appendShapeProperty(address, name)
	}
	return Shape{address}
}

// allocateShape returns a permanent shape with room for capacity properties.
func (vm *VM) allocateShape(capacity int) uintptr {
	bucketCount := 2 << bits.Len(uint(capacity-1))
	address := vm.allocate(int(unsafe.Sizeof(engine.TJSShape{})) + 4*bucketCount + capacity*int(unsafe.Sizeof(engine.TJSShapeProperty{})))
	*at[engine.TJSShape](address) = engine.TJSShape{
		Fis_hashed:      1, // the engine takes any other shape for the property of one object
		Fhash:           uint32(address - vm.arena.getBase()),
		Fprop_hash_mask: uint32(bucketCount - 1),
		Fprop_size:      int32(capacity),
		Fproto:          vm.getClassPrototype(engine.EJS_CLASS_OBJECT).getAddress(),
	}
	clear(getShapeBuckets(address))
	return address
}

func isPermanentShape(address uintptr) bool {
	return at[engine.TJSShape](address).Fheader.Flink.Fnext == 0
}

// appendShapeProperty adds a data property to a shape that no object has yet. It takes over the
// caller's reference to name.
func appendShapeProperty(address uintptr, name Atom) {
	shape := at[engine.TJSShape](address)
	bucket := &getShapeBuckets(address)[uint32(name)&shape.Fprop_hash_mask]
	shape.Fprop_count++
	getShapeProperties(address)[shape.Fprop_count-1] = engine.TJSShapeProperty{
		F__ccgo0: engine.MJS_PROP_C_W_E<<propertyFlagsShift | *bucket, Fatom: uint32(name),
	}
	*bucket = uint32(shape.Fprop_count)
}

// extendShape returns the permanent shape that has the properties of parent and then name. It
// returns 0 if that is left to the engine.
func (vm *VM) extendShape(parent uintptr, name Atom) uintptr {
	properties := getShapeProperties(parent)
	if !isPermanentShape(parent) || len(properties) >= maxLiteralPropertyCount || name&atomIntegerBit != 0 {
		return 0
	}
	if index, _ := findShapeProperty(parent, name); index >= 0 {
		return 0
	}
	capacity := int(at[engine.TJSShape](parent).Fprop_size)
	if len(properties) == capacity {
		capacity *= 2
	}
	child := vm.allocateShape(capacity)
	for _, property := range properties {
		appendShapeProperty(child, Atom(property.Fatom))
	}
	appendShapeProperty(child, Atom(engine.XJS_DupAtom(vm.tls, vm.context, uint32(name))))
	return child
}

// addProperty defines a new data property of target, and takes over the caller's reference to
// property. It returns false, having changed nothing, if that is left to the engine.
func (vm *VM) addProperty(target Value, name Atom, property Value) bool {
	if !target.hasClass(engine.EJS_CLASS_OBJECT) || !vm.canInterpret() {
		return false
	}
	object := at[engine.TJSObject](target.getAddress())
	parent := object.Fshape
	if object.F__ccgo16&objectExtensibleBit == 0 {
		return false
	}
	cached := &vm.transitions[((parent-vm.arena.getBase())>>3+uintptr(name))%uintptr(len(vm.transitions))]
	if cached.parent != parent || cached.name != name {
		child := vm.extendShape(parent, name)
		if child == 0 {
			return false
		}
		*cached = transition{parent, child, name}
	}
	index := int(at[engine.TJSShape](parent).Fprop_count)
	if capacity := at[engine.TJSShape](cached.child).Fprop_size; capacity != at[engine.TJSShape](parent).Fprop_size {
		grown := vm.allocate(int(capacity) * valueBytes)
		copy(getSlice[Value](grown, index), getSlice[Value](object.Fprop, index))
		object.Fprop = grown
	}
	*getSlot(object.Fprop, index) = property
	*getReferenceCount(parent)--
	*getReferenceCount(cached.child)++
	object.Fshape = cached.child
	return true
}
