package quickjs

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	engine "modernc.org/libquickjs"

	"github.com/readset/readset/internal/server/value"
)

// maxPlainDepth bounds the recursion of AppendPlainJSON, and so ends it on a cycle.
const maxPlainDepth = 64

// ParseJSON is JSON.parse.
func (vm *VM) ParseJSON(text string) (Value, error) {
	if parsed, isSimple := vm.parseStrings(text); isSimple {
		return parsed, nil
	}
	source := vm.newCString(text)
	return vm.check(engine.XJS_ParseJSON(vm.tls, vm.context, source, engine.Tsize_t(len(text)), source+uintptr(len(text))))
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
		elements, list = append(elements, vm.NewString(rest[:length])), rest[length+1:]
		switch {
		case list == "" && isArray:
			vm.elements = elements
			return vm.NewArray(elements), true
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
	// plainShape is the last shape found to be plain. Most objects are rows of one array.
	plainShape uintptr
}

func (e *plainEncoder) appendValue(v Value, depth int) bool {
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

func (e *plainEncoder) appendObject(object Value, depth int) bool {
	if !object.hasClass(engine.EJS_CLASS_OBJECT) || object.getShape() != e.plainShape && !e.vm.IsPlainObject(object) {
		return false
	}
	e.plainShape = object.getShape()
	e.buffer = append(e.buffer, '{')
	start := len(e.buffer)
	for name, property := range e.vm.ListProperties(object) {
		if property.tag == engine.EJS_TAG_UNDEFINED {
			continue
		}
		if len(e.buffer) > start {
			e.buffer = append(e.buffer, ',')
		}
		if !e.appendString(name) {
			return false
		}
		e.buffer = append(e.buffer, ':')
		if !e.appendValue(property, depth) {
			return false
		}
	}
	e.buffer = append(e.buffer, '}')
	return true
}

func (e *plainEncoder) appendString(v Value) bool {
	text, isWellFormed := e.vm.viewString(v)
	e.buffer = value.AppendString(e.buffer, text)
	return isWellFormed
}
