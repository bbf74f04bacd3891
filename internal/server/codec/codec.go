// Package codec converts between Go types and JSON, row fields and validators. It reads the struct
// tags of encoding/json, and compiles each type once into field offsets, so that converting a row
// needs neither reflection nor allocation.
//
// Every unsafe.Pointer here points to a variable of the type that its Codec was compiled for.
package codec

import (
	"encoding"
	stdjson "encoding/json"
	"reflect"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
)

// Codec is a compiled Go type. It is immutable.
type Codec struct {
	goType reflect.Type
	// kind is reflect.Invalid for a type with its own JSON form, or with struct features that only
	// the JSON library implements.
	kind    reflect.Kind
	size    uintptr
	element *Codec  // of a pointer, slice, array or map
	fields  []field // of a struct, with embedded structs flattened
	// callsDecoder means that a method decodes the value, or its elements, although kind allows an assignment.
	callsDecoder bool
	// declarationErr is why the struct cannot be read or written as encoding/json would.
	declarationErr error
}

var codecs sync.Map // reflect.Type to *Codec

// Compile returns the codec of a type.
func Compile(goType reflect.Type) *Codec {
	compiled, exists := codecs.Load(goType)
	if !exists {
		compiled, _ = codecs.LoadOrStore(goType, compiler{}.compile(goType))
	}
	return compiled.(*Codec)
}

// compiler remembers unfinished codecs, so that recursive types terminate.
type compiler map[reflect.Type]*Codec

func (c compiler) compile(goType reflect.Type) *Codec {
	if compiled := c[goType]; compiled != nil {
		return compiled
	}
	compiled := &Codec{goType: goType, kind: goType.Kind(), size: goType.Size()}
	c[goType] = compiled
	if scalar := findTracedType(goType); scalar != nil {
		compiled.kind, compiled.element = tracedKind, c.compile(scalar)
		return compiled
	}
	isFlat := true
	if compiled.kind == reflect.Struct {
		isFlat = c.resolveFields(compiled)
	} else if slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, compiled.kind) {
		compiled.element = c.compile(goType.Elem())
	}
	if !isFlat || hasOwnForm(goType) {
		compiled.kind = reflect.Invalid
	}
	compiled.callsDecoder = implements[json.UnmarshalerFrom](goType) || compiled.kind == reflect.String && hasDecoder(goType) ||
		compiled.element != nil && compiled.element.callsDecoder
	return compiled
}

// hasOwnForm reports whether the stored form of the type does not follow from its kind.
func hasOwnForm(goType reflect.Type) bool {
	return hasEncoder(goType) || implements[stdjson.Unmarshaler](goType) || isByteSlice(goType) || goType == reflect.TypeFor[stdjson.Number]()
}

func hasJSONEncoder(goType reflect.Type) bool {
	return implements[stdjson.Marshaler](goType) || implements[json.MarshalerTo](goType)
}

func hasJSONDecoder(goType reflect.Type) bool {
	return implements[stdjson.Unmarshaler](goType) || implements[json.UnmarshalerFrom](goType)
}

func hasEncoder(goType reflect.Type) bool {
	return hasJSONEncoder(goType) || implements[encoding.TextMarshaler](goType)
}

func hasDecoder(goType reflect.Type) bool {
	return hasJSONDecoder(goType) || implements[encoding.TextUnmarshaler](goType)
}

func implements[Interface any](goType reflect.Type) bool {
	return reflect.PointerTo(goType).Implements(reflect.TypeFor[Interface]())
}

// isByteSlice reports whether the type is written in Base64.
func isByteSlice(goType reflect.Type) bool {
	return goType.Kind() == reflect.Slice && goType.Elem().Kind() == reflect.Uint8 && !hasEncoder(goType.Elem())
}

func isInteger(kind reflect.Kind) bool { return reflect.Int <= kind && kind <= reflect.Uint64 }

func isScalar(kind reflect.Kind) bool {
	return isInteger(kind) || kind == reflect.Bool || kind == reflect.String || kind == reflect.Float64
}
