package quickjs

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	engine "modernc.org/libquickjs"

	"github.com/readset/readset/internal/server/value"
)

// maxPlainDepth bounds the recursion of AppendPlainJSON, and so ends it on a cycle.
const maxPlainDepth = 64

// minLargeBufferBytes is the length from which AppendPlainJSON grows its buffer itself.
const minLargeBufferBytes = 64 << 10

// ParseJSON is JSON.parse.
func (vm *VM) ParseJSON(text string) (Value, error) {
	if parsed, isSimple := vm.parseStrings(text); isSimple {
		return parsed, nil
	}
	source := vm.newCString(text)
	result := engine.XJS_ParseJSON(vm.tls, vm.context, source, engine.Tsize_t(len(text)), source+uintptr(len(text)))
	vm.deallocate(source)
	return vm.check(result)
}

// parseStrings handles the commonest documents, a claim and a list of ids: a string or a non-empty
// array of strings, with no escape and no white space between tokens.
func (vm *VM) parseStrings(text string) (Value, bool) {
	list, isArray := strings.CutPrefix(text, "[")
	if isArray {
		if list, isArray = strings.CutSuffix(list, "]"); !isArray {
			return Undefined, false
		}
	}
	elements := vm.elements[:0]
	for {
		rest, isString := strings.CutPrefix(list, `"`)
		length := 0
		for length < len(rest) && rest[length] >= ' ' && rest[length] < utf8.RuneSelf && rest[length] != '"' && rest[length] != '\\' {
			length++
		}
		if !isString || length == len(rest) || rest[length] != '"' {
			return Undefined, false
		}
		elements, list = append(elements, vm.NewASCIIString(rest[:length])), rest[length+1:]
		switch {
		case list == "" && isArray:
			vm.elements = elements
			array := vm.NewArray(elements)
			vm.Recycle(elements...)
			return array, true
		case list == "":
			return elements[0], true
		case !isArray || list[0] != ',':
			return Undefined, false
		}
		list = list[1:]
	}
}

// AppendPlainJSON appends what JSON.stringify returns for v, without running JavaScript. It
// handles finite numbers, well-formed strings, dense arrays and plain objects, and returns false
// for anything else. It stops early, returning true, once buffer is longer than maxBytes.
func (vm *VM) AppendPlainJSON(buffer []byte, v Value, maxBytes int) ([]byte, bool) {
	for _, class := range [...]int{engine.EJS_CLASS_OBJECT, engine.EJS_CLASS_ARRAY} {
		if vm.getClassPrototype(class).mayHaveProperty(engine.EJS_ATOM_toJSON) {
			return buffer, false
		}
	}
	for depth := range vm.layouts {
		vm.layouts[depth].shape = 0 // JavaScript may have changed or freed it
	}
	encoder := plainEncoder{vm: vm, buffer: buffer, maxBytes: maxBytes}
	if !encoder.appendValue(v, 0) && len(encoder.buffer) <= maxBytes {
		return buffer, false
	}
	return encoder.buffer, true
}

type plainEncoder struct {
	vm       *VM
	buffer   []byte
	maxBytes int
}

// reserveGrowth gives a large buffer room for addedBytes and for the next value, so that append does not copy it.
func (e *plainEncoder) reserveGrowth(addedBytes int) {
	if length := len(e.buffer) + addedBytes; length >= minLargeBufferBytes && cap(e.buffer)-length < length/16 {
		e.growBuffer(length)
	}
}

// growBuffer doubles buffer, up to what maxBytes needs, or ends the run if the process has no room for that.
func (e *plainEncoder) growBuffer(minLength int) {
	capacity := max(minLength+minLength/8, min(2*len(e.buffer), e.maxBytes))
	e.vm.allocateCopy(capacity, func() { e.buffer = append(make([]byte, 0, capacity), e.buffer...) })
}

// reserveText returns as much of a long text as takes buffer beyond maxBytes, and reserves the memory of its JSON.
func (e *plainEncoder) reserveText(text string) string {
	const controlEscapeBytes = len(`\u0000`)
	length, encodedBytes := 0, 0
	for ; length < len(text) && len(e.buffer)+encodedBytes <= e.maxBytes; length++ {
		switch text[length] {
		case '"', '\\', '\b', '\f', '\n', '\r', '\t':
			encodedBytes += 2
		default:
			if encodedBytes++; text[length] < ' ' {
				encodedBytes += controlEscapeBytes - 1
			}
		}
	}
	e.reserveGrowth(encodedBytes)
	return text[:length]
}

// objectLayout lists the properties that JSON has for the plain objects of one shape.
type objectLayout struct {
	shape   uintptr
	labels  []byte // `"name":` for each member
	members []layoutMember
}

type layoutMember struct {
	property                            engine.TJSShapeProperty
	propertyIndex, labelStart, labelEnd int
}

func (e *plainEncoder) appendValue(v Value, depth int) bool {
	e.reserveGrowth(0)
	switch v.tag {
	case engine.EJS_TAG_STRING, engine.EJS_TAG_STRING_ROPE:
		return e.appendString(v) && len(e.buffer) <= e.maxBytes
	case engine.EJS_TAG_INT:
		e.buffer = strconv.AppendInt(e.buffer, int64(int32(v.bits)), 10)
	case engine.EJS_TAG_FLOAT64:
		number := v.GetNumber()
		if math.IsNaN(number) || math.IsInf(number, 0) {
			return false
		}
		e.buffer = value.AppendNumber(e.buffer, number)
	case engine.EJS_TAG_BOOL:
		e.buffer = strconv.AppendBool(e.buffer, v.IsTrue())
	case engine.EJS_TAG_NULL, engine.EJS_TAG_UNDEFINED:
		e.buffer = append(e.buffer, "null"...)
	case lazyTag:
		extended, isCopied := e.vm.lazySource.AppendCopy(e.buffer, LazyID(v.bits))
		if !isCopied {
			return e.appendValue(e.vm.loadIfLazy(v), depth)
		}
		e.buffer = extended
	case engine.EJS_TAG_OBJECT:
		if depth == maxPlainDepth || len(e.buffer) > e.maxBytes {
			return false
		}
		if v.hasClass(engine.EJS_CLASS_ARRAY) {
			return e.appendArray(v, depth+1)
		}
		return e.appendObject(v, depth+1)
	default:
		return false
	}
	return true
}

func (e *plainEncoder) appendArray(array Value, depth int) bool {
	elements, isPlain := e.vm.getPlainElements(array)
	if !isPlain {
		return false
	}
	e.buffer = append(e.buffer, '[')
	for index, element := range elements {
		if index > 0 {
			e.buffer = append(e.buffer, ',')
		}
		if !e.appendValue(element, depth) {
			return false
		}
	}
	e.buffer = append(e.buffer, ']')
	return true
}

// areShapesEqual also compares the content, since the engine gives an object its own copy when it loads a lazy property. right may be 0.
func areShapesEqual(left, right uintptr) bool {
	return left == right ||
		right != 0 && at[engine.TJSShape](left).Fproto == at[engine.TJSShape](right).Fproto && slices.Equal(getShapeProperties(left), getShapeProperties(right))
}

// findLayout returns nil if object is not plain. Most objects have the shape of the last one at their depth.
func (e *plainEncoder) findLayout(object Value, depth int) *objectLayout {
	for len(e.vm.layouts) <= depth {
		e.vm.layouts = append(e.vm.layouts, new(objectLayout))
	}
	layout := e.vm.layouts[depth]
	if object.hasClass(engine.EJS_CLASS_OBJECT) && areShapesEqual(object.getShape(), layout.shape) {
		return layout
	}
	if !e.vm.IsPlainObject(object) {
		return nil
	}
	*layout = objectLayout{shape: object.getShape(), labels: layout.labels[:0], members: layout.members[:0]}
	for index, name := range e.vm.listNames(object) {
		text, isWellFormed := e.vm.viewString(name)
		start := len(layout.labels)
		if !isWellFormed || start+len(text) > e.maxBytes {
			return nil
		}
		layout.labels = append(value.AppendString(layout.labels, text), ':')
		layout.members = append(layout.members, layoutMember{getShapeProperties(layout.shape)[index], index, start, len(layout.labels)})
	}
	return layout
}

func (e *plainEncoder) appendObject(object Value, depth int) bool {
	layout := e.findLayout(object, depth)
	if layout == nil {
		return false
	}
	e.buffer = append(e.buffer, '{')
	start := len(e.buffer)
	for _, member := range layout.members {
		property, isData := e.vm.peekProperty(object, member.propertyIndex, member.property)
		if !isData {
			return false
		}
		if property.tag == engine.EJS_TAG_UNDEFINED {
			continue
		}
		if len(e.buffer) > start {
			e.buffer = append(e.buffer, ',')
		}
		e.buffer = append(e.buffer, layout.labels[member.labelStart:member.labelEnd]...)
		if len(e.buffer) > e.maxBytes || !e.appendValue(property, depth) {
			return false
		}
	}
	e.buffer = append(e.buffer, '}')
	return true
}

func (e *plainEncoder) appendString(v Value) bool {
	if v.tag == engine.EJS_TAG_STRING {
		narrow, wide := getCodeUnits(v.getAddress())
		if wide == nil && value.IsPlain(unsafe.String(unsafe.SliceData(narrow), len(narrow))) {
			narrow = narrow[:min(len(narrow), e.maxBytes)] // the quotes exceed the limit
			e.reserveGrowth(len(narrow))
			e.buffer = append(append(append(e.buffer, '"'), narrow...), '"')
			return true
		}
	}
	text, isWellFormed := e.vm.viewString(v)
	if len(text) > maxUnreservedCopyBytes {
		text = e.reserveText(text)
	}
	e.buffer = value.AppendString(e.buffer, text)
	return isWellFormed
}
