package quickjs

import (
	"math"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	engine "modernc.org/libquickjs"
)

// Value is a JavaScript value. Two Values that refer to the same object are equal.
type Value struct {
	bits uint64
	tag  int64
}

// The values that need no VM.
var (
	Undefined = Value{tag: engine.EJS_TAG_UNDEFINED}
	Null      = Value{tag: engine.EJS_TAG_NULL}
)

// Kind is the type of a Value.
type Kind uint8

// The kinds of value. KindObject includes arrays and functions.
const (
	KindUndefined Kind = iota
	KindNull
	KindBoolean
	KindNumber
	KindString
	KindObject
	KindOther // a symbol or a bigint
)

// Exception is a thrown JavaScript value.
type Exception struct{ Value Value }

func (*Exception) Error() string { return "JavaScript exception" }

func fromEngine(value engine.TJSValue) Value { return Value{bits: value.Fu.Fuint641, tag: value.Ftag} }

func (v Value) toEngine() engine.TJSValue {
	return engine.TJSValue{Fu: engine.TJSValueUnion{Fuint641: v.bits}, Ftag: v.tag}
}

func newReference(tag int64, address uintptr) Value { return Value{bits: uint64(address), tag: tag} }

func (v Value) getAddress() uintptr { return uintptr(v.bits) }

// retain adds a reference, for an engine call that consumes one or a value that Go keeps.
func (v Value) retain() Value {
	if v.tag < 0 {
		*getReferenceCount(v.getAddress())++
	}
	return v
}

// GetReferenceCount requires an object.
func (v Value) GetReferenceCount() int { return int(*getReferenceCount(v.getAddress())) }

// Release drops a reference.
func (vm *VM) Release(v Value) {
	if v.tag < 0 {
		count := getReferenceCount(v.getAddress())
		if *count--; *count == 0 {
			freeValue(vm.tls, vm.context, v.toEngine())
		}
	}
}

// check turns the engine's exception marker into an *Exception.
func (vm *VM) check(result engine.TJSValue) (Value, error) {
	if result.Ftag == engine.EJS_TAG_EXCEPTION {
		return Undefined, vm.takeException()
	}
	return fromEngine(result), nil
}

func (vm *VM) takeException() *Exception {
	return &Exception{fromEngine(engine.XJS_GetException(vm.tls, vm.context))}
}

// Kind returns the type of v.
func (v Value) Kind() Kind {
	switch v.tag {
	case engine.EJS_TAG_UNDEFINED:
		return KindUndefined
	case engine.EJS_TAG_NULL:
		return KindNull
	case engine.EJS_TAG_BOOL:
		return KindBoolean
	case engine.EJS_TAG_INT, engine.EJS_TAG_FLOAT64:
		return KindNumber
	case engine.EJS_TAG_STRING, engine.EJS_TAG_STRING_ROPE:
		return KindString
	case engine.EJS_TAG_OBJECT:
		return KindObject
	}
	return KindOther
}

// NewBoolean returns a boolean.
func NewBoolean(boolean bool) Value {
	if boolean {
		return Value{bits: 1, tag: engine.EJS_TAG_BOOL}
	}
	return Value{tag: engine.EJS_TAG_BOOL}
}

// IsTrue reports whether v is the boolean true.
func (v Value) IsTrue() bool { return v.tag == engine.EJS_TAG_BOOL && uint32(v.bits) != 0 }

func newInteger(integer int32) Value {
	return Value{bits: uint64(uint32(integer)), tag: engine.EJS_TAG_INT}
}

// NewNumber returns a number.
func NewNumber(number float64) Value {
	if integer := int32(number); math.Float64bits(float64(integer)) == math.Float64bits(number) {
		return newInteger(integer)
	}
	return Value{bits: math.Float64bits(number), tag: engine.EJS_TAG_FLOAT64}
}

// GetNumber returns the value of a number, and NaN for any other kind.
func (v Value) GetNumber() float64 {
	switch v.tag {
	case engine.EJS_TAG_INT:
		return float64(int32(v.bits))
	case engine.EJS_TAG_FLOAT64:
		return math.Float64frombits(v.bits)
	}
	return math.NaN()
}

// NewString returns a string with the UTF-8 text.
func (vm *VM) NewString(text string) Value {
	if isASCII(text) {
		return vm.NewASCIIString(text)
	}
	source := vm.newCString(text)
	result := engine.XJS_NewStringLen(vm.tls, vm.context, source, engine.Tsize_t(len(text)))
	vm.deallocate(source)
	return fromEngine(result)
}

// NewASCIIString is NewString for a text that is known to be ASCII.
func (vm *VM) NewASCIIString(text string) Value {
	address := vm.allocate(stringHeaderBytes + len(text) + 1)
	*at[engine.TJSString](address) = engine.TJSString{F__ccgo0: uint32(len(text))}
	content := getBytes(address+uintptr(stringHeaderBytes), len(text)+1)
	content[copy(content, text)] = 0
	return newReference(engine.EJS_TAG_STRING, address)
}

// GetString returns the UTF-8 text of v, or "" if v is not a string. isWellFormed is false if an
// unpaired surrogate had to be replaced by U+FFFD. Short texts share their memory.
func (vm *VM) GetString(v Value) (text string, isWellFormed bool) {
	const chunkBytes = 2 << 10
	if v.Kind() != KindString {
		return "", false
	}
	text, isWellFormed = vm.viewString(v)
	if vm.textChunk.Cap()-vm.textChunk.Len() < len(text) {
		if len(text) > chunkBytes/8 {
			vm.allocateCopy(len(text), func() { text = strings.Clone(text) })
			return text, isWellFormed
		}
		vm.textChunk.Reset()
		vm.textChunk.Grow(chunkBytes)
	}
	vm.textChunk.WriteString(text)
	return vm.textChunk.String()[vm.textChunk.Len()-len(text):], isWellFormed
}

// GetStringLength returns the number of UTF-16 code units of the string v, without copying it to the Go heap.
func (vm *VM) GetStringLength(v Value) int {
	narrow, wide := getCodeUnits(vm.flattenString(v))
	return len(narrow) + len(wide)
}

// viewString is GetString, but the text may alias the arena and must not leave this package.
func (vm *VM) viewString(v Value) (text string, isWellFormed bool) {
	narrow, wide := getCodeUnits(vm.flattenString(v))
	if wide == nil && isASCII(narrow) {
		return unsafe.String(unsafe.SliceData(narrow), len(narrow)), true
	}
	vm.allocateCopy(2*len(narrow)+3*len(wide), func() { text, isWellFormed = decodeCodeUnits(narrow, wide) })
	return text, isWellFormed
}

// flattenString returns the address of a flat string with the content of v.
func (vm *VM) flattenString(v Value) uintptr {
	if v.tag != engine.EJS_TAG_STRING_ROPE {
		return v.getAddress()
	}
	flat := fromEngine(engine.XJS_ToString(vm.tls, vm.context, v.toEngine()))
	if flat.tag != engine.EJS_TAG_STRING {
		panic(abort{ErrOutOfMemory}) // flattening fails only for a string above the engine's maximum
	}
	if *getReferenceCount(flat.getAddress()) > 1 {
		vm.Release(flat) // the rope now holds it
	}
	return flat.getAddress()
}

func decodeCodeUnits(narrow []byte, wide []uint16) (text string, isWellFormed bool) {
	var builder strings.Builder
	builder.Grow(2 * (len(narrow) + len(wide)))
	for _, unit := range narrow {
		builder.WriteRune(rune(unit))
	}
	isWellFormed = true
	for index := 0; index < len(wide); index++ {
		character := rune(wide[index])
		if utf16.IsSurrogate(character) {
			var low rune
			if index+1 < len(wide) {
				low = rune(wide[index+1])
			}
			if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
				isWellFormed = false
			} else {
				index++
			}
		}
		builder.WriteRune(character)
	}
	return builder.String(), isWellFormed
}

func isASCII[Text string | []byte](text Text) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
			uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
	}
	for index := range len(text) {
		union |= uint64(text[index])
	}
	return union&0x8080808080808080 == 0
}
