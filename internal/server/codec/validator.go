package codec

import (
	"encoding"
	stdjson "encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// standardPackages hold the types whose decoders do not change with the app.
var standardPackages = []string{"encoding/json", "log/slog", "math/big", "net", "net/netip", "regexp", "time"}

// BuildArgumentValidator returns the validator of the arguments that decode into the type.
func (c *Codec) BuildArgumentValidator() (*schema.Validator, error) {
	validator, err := newValidatorBuilder((*Codec).getDecodedKind).build(c)
	if err == nil && !slices.Contains([]schema.Type{schema.TypeObject, schema.TypeRecord, schema.TypeAny}, validator.Type) {
		err = fmt.Errorf("the argument type %v must be a struct or a map", c.goType)
	}
	if validator.NeedsGoCode() {
		validator.CheckGoArguments = func(arguments []byte) error {
			return c.catchPanic(func() error { return Unmarshal(arguments, reflect.New(c.goType).Interface()) })
		}
	}
	return validator, err
}

// BuildLegacyArgumentValidator returns the argument validator of releases up to 9c81c87, or nil if they refused the type.
func (c *Codec) BuildLegacyArgumentValidator() *schema.Validator {
	if validator, err := newValidatorBuilder((*Codec).getStoredKind).build(c); err == nil {
		return validator.MakeOpaque().RemoveGoConstraints()
	}
	return nil
}

// BuildRowFields returns the fields of a table whose rows have the type. A nil pointer is stored as
// an absent field, never as null.
func (c *Codec) BuildRowFields() ([]schema.Field, error) {
	if c.kind != reflect.Struct {
		return nil, fmt.Errorf("the row type %v must be a struct with no JSON methods, embedded pointers, "+
			"repeated field names or tag options but omitempty and omitzero", c.goType)
	}
	fields := make([]schema.Field, len(c.fields))
	for index, member := range c.fields {
		builder := newValidatorBuilder((*Codec).getStoredKind)
		built, err := builder.buildField(&member, member.codec.dereference())
		if err != nil {
			return nil, err
		}
		if built.HasAppDecoder = builder.hasAppDecoder; builder.hasAppDecoder || builder.hasOpaqueType {
			built.CheckLegacyValue = member.codec.checkLegacyValue
		}
		built.CheckGoValue = func(stored value.Value) error {
			// The stored form of the validator lacks its recursion, and may be opaque.
			if err := built.Validator.CheckValue(stored); err != nil {
				return err
			}
			return member.codec.checkReadable(stored)
		}
		fields[index] = built
	}
	return fields, c.declarationErr
}

// DeclareKeyField returns an error unless the order of the stored field is the order of its Go values. It adds what that
// requires of each value to fields, a result of BuildRowFields.
func (c *Codec) DeclareKeyField(name string, fields []schema.Field) error {
	switch member := c.findField(name); {
	case strings.Contains(name, "."):
		return c.checkIndexedPath(name, strings.Split(name, "."))
	case member == nil || name == schema.GeneratedKeyField:
		return nil
	case member.codec.dereference().isList():
		return member.codec.checkIndexedPath(name, nil)
	case !isScalar(member.codec.dereference().kind) && member.codec.kind != tracedKind:
		return fmt.Errorf("field %q of type %v must be a string, bool, integer or float64", name, member.codec.goType)
	case member.codec.kind != reflect.Pointer && (member.isOmitEmpty || member.isOmitZero):
		return fmt.Errorf("field %q omits its zero value, so a query for that value would find nothing; "+
			"make it a pointer or remove the tag option", name)
	case member.codec.callsDecoder:
		for index := range fields {
			if fields[index].Name == name {
				fields[index].CheckGoValue, fields[index].CheckLegacyKey = member.codec.checkKey, member.codec.checkLegacyKey
			}
		}
	}
	return nil
}

// checkIndexedPath is DeclareKeyField for a nested or array field called name, which is at path in the type. It leaves an
// undeclared path to the schema.
func (c *Codec) checkIndexedPath(name string, path []string) error {
	c = c.dereference()
	if len(path) == 0 {
		indexed := c
		if c.isList() {
			indexed = c.element
		}
		if !isScalar(indexed.kind) || indexed.callsDecoder {
			return fmt.Errorf("field %q of type %v must be a string, bool, integer or float64 without an unmarshaler, or a slice of those", name, c.goType)
		}
		return nil
	}
	if c.getStoredKind() == reflect.Map {
		if c.element.goType.Kind() == reflect.Pointer && isScalar(c.element.element.kind) {
			return fmt.Errorf("field %q stores nil as null, so a query for nil would find nothing; give the map the element type %v", name, c.element.element.goType)
		}
		return c.element.checkIndexedPath(name, path[1:])
	}
	member := c.findField(path[0])
	if member == nil {
		return nil
	}
	kind, isOmitted := member.codec.goType.Kind(), member.isOmitEmpty || member.isOmitZero
	switch {
	case member.isQuoted:
		return fmt.Errorf(`field %q has the tag option "string", so it would not sort by its value`, name)
	case isOmitted && isScalar(kind) || member.isOmitZero && kind == reflect.Struct:
		return fmt.Errorf("field %q is omitted with the zero value of %q, so a query for that value would find nothing; "+
			"make it a pointer or remove the tag option", name, member.name)
	case !isOmitted && kind == reflect.Pointer && isScalar(member.codec.element.kind):
		return fmt.Errorf("field %q stores nil as null, so a query for nil would find nothing; add the tag option omitzero", name)
	}
	return member.codec.checkIndexedPath(name, path[1:])
}

func (c *Codec) isList() bool {
	return c.getStoredKind() == reflect.Slice || c.getStoredKind() == reflect.Array
}

func (c *Codec) dereference() *Codec {
	if c.kind == reflect.Pointer {
		return c.element
	}
	return c
}

// getDecodedKind returns the kind whose JSON form decodes into the type, or reflect.Invalid if a method decides.
func (c *Codec) getDecodedKind() reflect.Kind {
	switch {
	case c.goType == reflect.TypeFor[time.Time]():
		return reflect.String
	case hasJSONDecoder(c.goType) || c.goType == reflect.TypeFor[stdjson.Number]():
		return reflect.Invalid
	case hasDecoder(c.goType) || isByteSlice(c.goType):
		return reflect.String
	}
	return c.goType.Kind()
}

// getStoredKind is getDecodedKind for the JSON form that the type is written in.
func (c *Codec) getStoredKind() reflect.Kind {
	switch {
	case !hasOwnForm(c.goType):
		return c.goType.Kind()
	case c.goType == reflect.TypeFor[time.Time]() ||
		!hasJSONEncoder(c.goType) && (implements[encoding.TextMarshaler](c.goType) || isByteSlice(c.goType)):
		return reflect.String
	}
	return reflect.Invalid
}

type validatorBuilder struct {
	getKind       func(*Codec) reflect.Kind
	ancestors     map[*Codec]*schema.Validator
	hasAppDecoder bool // of any type so far
	hasOpaqueType bool // a type so far is recursive, or has an OpaqueName
}

func newValidatorBuilder(getKind func(*Codec) reflect.Kind) *validatorBuilder {
	return &validatorBuilder{getKind: getKind, ancestors: map[*Codec]*schema.Validator{}}
}

// buildField describes member, whose values have the type of stored.
func (b *validatorBuilder) buildField(member *field, stored *Codec) (schema.Field, error) {
	validator, err := b.build(stored)
	if err != nil {
		return schema.Field{}, fmt.Errorf("field %q: %w", member.name, err)
	}
	if quoted := member.codec.dereference(); member.isQuoted && (isScalar(quoted.goType.Kind()) || quoted.goType.Kind() == reflect.Float32) {
		validator = &schema.Validator{Type: schema.TypeString, Go: schema.GoConstraint{Decoder: quoted.kind.String() + ",string"}}
		if quoted.kind == reflect.String && quoted.callsDecoder {
			return schema.Field{}, fmt.Errorf(`field %q: the decoder of %v cannot read what the tag option "string" writes; remove the option`, member.name, quoted.goType)
		}
		if hasOwnForm(quoted.goType) || hasDecoder(quoted.goType) {
			validator.Type, validator.Go.Decoder = schema.TypeAny, quoted.goType.String()+",string"
		}
		if stored != quoted {
			validator = new(makeNullable(validator))
		}
	}
	if err := member.checkTracedOptions(); err != nil {
		return schema.Field{}, err
	}
	isOptional := member.isOmitEmpty || member.isOmitZero || member.mayBeAbsent || member.codec.kind == reflect.Pointer
	return schema.Field{Name: member.name, Validator: validator, IsOptional: isOptional}, nil
}

func makeNullable(element *schema.Validator) schema.Validator {
	return schema.Validator{Type: schema.TypeUnion, Members: []*schema.Validator{element, {Type: schema.TypeNull}}}
}

func (b *validatorBuilder) build(c *Codec) (_ *schema.Validator, err error) {
	if c.kind == tracedKind {
		return b.build(c.element)
	}
	if ancestor := b.ancestors[c]; ancestor != nil {
		b.hasOpaqueType = true
		return &schema.Validator{Type: schema.TypeAny, Go: schema.GoConstraint{Decoder: c.goType.String()}, Recursion: ancestor}, nil
	}
	var validator schema.Validator
	b.ancestors[c] = &validator
	defer delete(b.ancestors, c)
	kind := b.getKind(c)
	if kind == c.goType.Kind() && c.element != nil {
		validator.Element, err = b.build(c.element)
	}
	switch {
	case kind == reflect.Bool:
		validator.Type = schema.TypeBoolean
	case isInteger(kind):
		validator.Type = schema.TypeInteger
	case kind == reflect.Float32 || kind == reflect.Float64:
		validator.Type = schema.TypeNumber
	case kind == reflect.String:
		validator.Type = schema.TypeString
	case kind == reflect.Invalid || kind == reflect.Interface && c.goType.NumMethod() == 0:
		validator.Type = schema.TypeAny
	case kind == reflect.Slice || kind == reflect.Array:
		validator.Type = schema.TypeArray
	case kind == reflect.Map:
		validator.Type = schema.TypeRecord
	case kind == reflect.Pointer:
		validator = makeNullable(validator.Element)
	case kind == reflect.Struct:
		validator.Type = schema.TypeObject
		validator.Fields, err = b.buildFields(c)
	default:
		err = fmt.Errorf("type %v has no JSON form", c.goType)
	}
	validator.Go = b.buildConstraint(c.goType, kind)
	if c.kind == reflect.Invalid && kind != reflect.Invalid && (kind != reflect.String || c.getStoredKind() != reflect.String) {
		validator.OpaqueName, b.hasOpaqueType = c.goType.String(), true
	}
	return &validator, err
}

func (b *validatorBuilder) buildFields(c *Codec) (fields []schema.Field, err error) {
	fields = make([]schema.Field, len(c.fields))
	for index, member := range c.fields {
		if fields[index], err = b.buildField(&member, member.codec); err != nil {
			return nil, err
		}
	}
	return fields, c.declarationErr
}

// buildConstraint returns what the type requires of a value beyond the JSON form of kind.
func (b *validatorBuilder) buildConstraint(goType reflect.Type, kind reflect.Kind) (constraint schema.GoConstraint) {
	switch {
	case goType == reflect.TypeFor[time.Time]():
		constraint.Format = schema.FormatTime
	case !hasDecoder(goType) && isByteSlice(goType) && kind == reflect.String && reflect.PointerTo(goType.Elem()).NumMethod() == 0:
		constraint.Format = schema.FormatBase64
	case hasDecoder(goType) || kind != goType.Kind() || kind == reflect.String && hasEncoder(goType):
		constraint.Decoder = b.registerDecoder(goType)
	case kind == reflect.Map && hasDecoder(goType.Key()):
		constraint.Decoder = b.registerDecoder(goType.Key())
	case kind == reflect.Map && goType.Key().Kind() != reflect.String:
		constraint.Decoder = goType.Key().String()
		b.hasAppDecoder = b.hasAppDecoder || goType.Key().PkgPath() != "" // its range may change
	case kind == reflect.Array:
		constraint.Length = goType.Len()
	case kind == reflect.Float32 || isInteger(kind) && kind != reflect.Int && kind != reflect.Int64:
		constraint.Format = schema.Format(kind.String())
	}
	return constraint
}

func (b *validatorBuilder) registerDecoder(goType reflect.Type) (name string) {
	b.hasAppDecoder = b.hasAppDecoder || !slices.Contains(standardPackages, goType.PkgPath())
	return goType.String()
}
