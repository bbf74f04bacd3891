package codec

import (
	"encoding"
	stdjson "encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/server/schema"
)

// BuildArgumentValidator returns the validator of the arguments that decode into the type.
func (c *Codec) BuildArgumentValidator() (*schema.Validator, error) {
	validator, err := c.buildValidator(nil)
	if err == nil && !slices.Contains([]schema.Type{schema.TypeObject, schema.TypeRecord, schema.TypeAny}, validator.Type) {
		err = fmt.Errorf("the argument type %v must be a struct or a map", c.goType)
	}
	return validator.RemoveGoConstraints(), err // decoding checks them before a function runs
}

// BuildRowFields returns the fields of a table whose rows have the type. A nil pointer is stored as
// an absent field, never as null.
func (c *Codec) BuildRowFields() ([]schema.Field, error) {
	if c.kind != reflect.Struct {
		return nil, fmt.Errorf("the row type %v must be a struct with no JSON methods, embedded pointers, "+
			"repeated field names or tag options but omitempty and omitzero", c.goType)
	}
	fields, err := c.buildFields(nil, func(member *Codec) *Codec { return member.dereference() })
	for index := range fields {
		fields[index].CheckGoValue = c.fields[index].codec.checkReadable
	}
	return fields, err
}

// CheckKeyField returns an error unless the order of the stored field is the order of its Go values.
func (c *Codec) CheckKeyField(name string) error {
	switch member := c.findField(name); {
	case member == nil || name == schema.GeneratedKeyField:
		return nil
	case !isScalar(member.codec.dereference().kind):
		return fmt.Errorf("field %q of type %v must be a string, bool, integer or float64", name, member.codec.goType)
	case member.codec.kind != reflect.Pointer && (member.isOmitEmpty || member.isOmitZero):
		return fmt.Errorf("field %q omits its zero value, so a query for that value would find nothing; "+
			"make it a pointer or remove the tag option", name)
	}
	return nil
}

func (c *Codec) dereference() *Codec {
	if c.kind == reflect.Pointer {
		return c.element
	}
	return c
}

func (c *Codec) buildFields(ancestors []*Codec, getStored func(*Codec) *Codec) ([]schema.Field, error) {
	fields := make([]schema.Field, len(c.fields))
	for index, member := range c.fields {
		validator, err := getStored(member.codec).buildValidator(ancestors)
		if err != nil {
			return nil, fmt.Errorf("field %q: %w", member.name, err)
		}
		fields[index] = schema.Field{
			Name:       member.name,
			Validator:  validator,
			IsOptional: member.isOmitEmpty || member.isOmitZero || member.codec.kind == reflect.Pointer,
		}
	}
	return fields, nil
}

func (c *Codec) buildValidator(ancestors []*Codec) (*schema.Validator, error) {
	if slices.Contains(ancestors, c) {
		// A validator cannot be recursive.
		return &schema.Validator{Type: schema.TypeAny, Go: schema.GoConstraint{Decoder: c.goType.String()}}, nil
	}
	ancestors = append(ancestors, c)
	var (
		validator schema.Validator
		err       error
	)
	if c.element != nil {
		validator.Element, err = c.element.buildValidator(ancestors)
	}
	switch kind := c.kind; {
	case kind == reflect.Bool:
		validator.Type = schema.TypeBoolean
	case isInteger(kind):
		validator.Type = schema.TypeInteger
	case kind == reflect.Float32 || kind == reflect.Float64:
		validator.Type = schema.TypeNumber
	case kind == reflect.String || kind == reflect.Invalid && isEncodedAsString(c.goType):
		validator.Type = schema.TypeString
	case kind == reflect.Invalid || kind == reflect.Interface && c.goType.NumMethod() == 0:
		validator.Type = schema.TypeAny
	case kind == reflect.Slice || kind == reflect.Array:
		validator.Type = schema.TypeArray
	case kind == reflect.Map:
		validator.Type = schema.TypeRecord
	case kind == reflect.Pointer:
		validator = schema.Validator{
			Type:    schema.TypeUnion,
			Members: []*schema.Validator{validator.Element, {Type: schema.TypeNull}},
		}
	case kind == reflect.Struct:
		validator.Type = schema.TypeObject
		validator.Fields, err = c.buildFields(ancestors, func(member *Codec) *Codec { return member })
	default:
		err = fmt.Errorf("type %v has no JSON form", c.goType)
	}
	validator.Go = c.buildConstraint()
	return &validator, err
}

// buildConstraint returns what the type requires of a value beyond the Type of its validator.
func (c *Codec) buildConstraint() (constraint schema.GoConstraint) {
	switch kind := c.kind; {
	case c.goType == reflect.TypeFor[time.Time]():
		constraint.Format = schema.FormatTime
	case hasDecoder(c.goType):
		constraint.Decoder = c.goType.String()
	case isByteSlice(c.goType) && isEncodedAsString(c.goType) && reflect.PointerTo(c.goType.Elem()).NumMethod() == 0:
		constraint.Format = schema.FormatBase64
	case kind == reflect.Invalid:
		constraint.Decoder = c.goType.String()
	case kind == reflect.Map && (c.goType.Key().Kind() != reflect.String || hasDecoder(c.goType.Key())):
		constraint.Decoder = c.goType.Key().String()
	case kind == reflect.Array:
		constraint.Length = c.goType.Len()
	case kind == reflect.Float32 || isInteger(kind) && kind != reflect.Int && kind != reflect.Int64:
		constraint.Format = schema.Format(kind.String())
	}
	return constraint
}

func hasDecoder(goType reflect.Type) bool {
	return implements[stdjson.Unmarshaler](goType) || implements[json.UnmarshalerFrom](goType) || implements[encoding.TextUnmarshaler](goType)
}

func isEncodedAsString(goType reflect.Type) bool {
	return goType == reflect.TypeFor[time.Time]() ||
		!implements[stdjson.Marshaler](goType) && (implements[encoding.TextMarshaler](goType) || isByteSlice(goType))
}
