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
	"strings"
	"sync"

	"github.com/readset/readset/internal/server/value"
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
}

type field struct {
	name        string
	label       string // "name":
	offset      uintptr
	codec       *Codec
	isOmitEmpty bool
	isOmitZero  bool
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
	switch {
	case implements[stdjson.Marshaler](goType) || implements[stdjson.Unmarshaler](goType) ||
		implements[encoding.TextMarshaler](goType) || isByteSlice(goType) || goType == reflect.TypeFor[stdjson.Number]():
		compiled.kind = reflect.Invalid
	case compiled.kind == reflect.Struct:
		if !c.addFields(compiled, goType, 0) {
			compiled.kind, compiled.fields = reflect.Invalid, nil
		}
	case slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, compiled.kind):
		compiled.element = c.compile(goType.Elem())
	}
	return compiled
}

func implements[Interface any](goType reflect.Type) bool {
	return reflect.PointerTo(goType).Implements(reflect.TypeFor[Interface]())
}

func isByteSlice(goType reflect.Type) bool {
	return goType.Kind() == reflect.Slice && goType.Elem().Kind() == reflect.Uint8
}

// addFields reports false for an embedded pointer, a repeated name or an unknown tag option.
func (c compiler) addFields(target *Codec, structType reflect.Type, offset uintptr) bool {
	for member := range structType.Fields() {
		tag := member.Tag.Get("json")
		parts := strings.Split(tag, ",")
		name := parts[0]
		switch {
		case tag == "-":
			continue
		case member.Anonymous && name == "":
			if member.Type.Kind() != reflect.Struct || !c.addFields(target, member.Type, offset+member.Offset) {
				return false
			}
			continue
		case !member.IsExported():
			continue
		case name == "":
			name = member.Name
		}
		added := field{
			name:   name,
			label:  string(value.AppendString(nil, name)) + ":",
			offset: offset + member.Offset,
			codec:  c.compile(member.Type),
		}
		for _, option := range parts[1:] {
			switch option {
			case "omitempty":
				added.isOmitEmpty = true
			case "omitzero":
				added.isOmitZero = true
			default:
				return false
			}
		}
		if target.findField(name) != nil {
			return false
		}
		target.fields = append(target.fields, added)
	}
	return true
}

func (c *Codec) findField(name string) *field {
	for index := range c.fields {
		if c.fields[index].name == name {
			return &c.fields[index]
		}
	}
	return nil
}

func isInteger(kind reflect.Kind) bool { return reflect.Int <= kind && kind <= reflect.Uint64 }

func isScalar(kind reflect.Kind) bool {
	return isInteger(kind) || kind == reflect.Bool || kind == reflect.String || kind == reflect.Float64
}
