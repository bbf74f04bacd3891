// Package schema describes tables, indexes and function arguments, and checks values against
// these descriptions. TypeScript and Go apps both reduce to its Definition and Validator.
package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/server/value"
)

// Type selects what a Validator accepts.
type Type string

// The types of validator.
const (
	TypeAny     Type = "any"
	TypeNull    Type = "null"
	TypeBoolean Type = "boolean"
	TypeNumber  Type = "number"
	TypeInteger Type = "integer" // a whole number within ±value.MaxSafeInteger
	TypeString  Type = "string"
	TypeID      Type = "id" // a string; Table serves only the types inferred in TypeScript
	TypeLiteral Type = "literal"
	TypeArray   Type = "array"
	TypeRecord  Type = "record" // an object with arbitrary names
	TypeObject  Type = "object"
	TypeUnion   Type = "union"
)

// Validator is a set of JSON values: the stored form of `v.*`. It is immutable.
type Validator struct {
	Type    Type         `json:"type"`
	Table   string       `json:"table,omitzero"`   // of an id
	Value   value.Tree   `json:"value,omitzero"`   // of a literal
	Element *Validator   `json:"element,omitzero"` // of an array or record
	Fields  []Field      `json:"fields,omitempty"` // of an object
	Members []*Validator `json:"members,omitempty"`
	Go      GoConstraint `json:"go,omitzero"`

	// Only the declarations of a Go app have the remaining fields.

	// Recursion is the enclosing validator that the values of a TypeAny must match.
	Recursion *Validator `json:"-"`
	// OpaqueName is set for a Go type that releases up to 9c81c87 stored as TypeAny with this Decoder.
	OpaqueName string `json:"-"`
	// CheckGoArguments returns an error unless the Go type of a function's arguments can read them.
	CheckGoArguments func(canonical []byte) error `json:"-"`
}

// Field is a member of an object or of a row.
type Field struct {
	Name       string     `json:"name"`
	Validator  *Validator `json:"validator"`
	IsOptional bool       `json:"optional,omitzero"`
	// CheckGoValue returns an error unless the Go type of a row's field can read the value. Only the
	// definition of a Go app has it.
	CheckGoValue func(value.Value) error `json:"-"`
	// CheckLegacyKey is set for a key or index field whose unmarshaler releases up to 9c81c87 did not call. It returns an
	// error if the unmarshaler changes the stored value, since a lookup by that value would miss its row.
	CheckLegacyKey func(value.Value) error `json:"-"`
	// CheckLegacyValue is set for a field with a type that those releases knew only by name. It returns an error if reading
	// the stored value fails or drops a part of it.
	CheckLegacyValue func(value.Value) error `json:"-"`
	// HasAppDecoder means that another version of the app may accept other values under an equal Validator.
	HasAppDecoder bool `json:"-"`
}

// ParseValidator parses and verifies the JSON form of a validator.
func ParseValidator(text []byte) (*Validator, error) {
	var validator Validator
	if err := json.Unmarshal(text, &validator, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("parse validator: %w", err)
	}
	if err := validator.verify(0); err != nil {
		return nil, err
	}
	return &validator, nil
}

// verify checks that the validator itself is well formed.
func (v *Validator) verify(depth int) error {
	if v == nil {
		return errors.New("validator is missing")
	}
	if depth > value.MaxDepth {
		return fmt.Errorf("validators are nested deeper than the limit of %d levels", value.MaxDepth)
	}
	switch v.Type {
	case TypeAny, TypeNull, TypeBoolean, TypeNumber, TypeInteger, TypeString, TypeID:
		return nil
	case TypeLiteral:
		if value.ConvertTree(v.Value).Kind == value.Composite {
			return errors.New("a literal must be a string, a number, a boolean or null")
		}
		return nil
	case TypeArray, TypeRecord:
		return v.Element.verify(depth + 1)
	case TypeObject:
		return verifyFields(v.Fields, depth+1)
	case TypeUnion:
		if len(v.Members) == 0 {
			return errors.New("a union needs at least one member")
		}
		for _, member := range v.Members {
			if err := member.verify(depth + 1); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("unknown validator type %q", v.Type)
}

func verifyFields(fields []Field, depth int) error {
	for index, field := range fields {
		if findField(fields[:index], field.Name) != nil {
			return fmt.Errorf("field %q is declared twice", field.Name)
		}
		if err := field.Validator.verify(depth); err != nil {
			return fmt.Errorf("field %q: %w", field.Name, err)
		}
	}
	return nil
}

func findField(fields []Field, name string) *Field {
	for index := range fields {
		if fields[index].Name == name {
			return &fields[index]
		}
	}
	return nil
}

// GetKinds returns the kinds of the values that the validator accepts.
func (v *Validator) GetKinds() value.KindSet {
	switch v.Type {
	case TypeAny:
		return 1<<value.Null | 1<<value.Boolean | 1<<value.Number | 1<<value.String | 1<<value.Composite
	case TypeNull:
		return 1 << value.Null
	case TypeBoolean:
		return 1 << value.Boolean
	case TypeNumber, TypeInteger:
		return 1 << value.Number
	case TypeString, TypeID:
		return 1 << value.String
	case TypeLiteral:
		return 1 << value.ConvertTree(v.Value).Kind
	case TypeUnion:
		var kinds value.KindSet
		for _, member := range v.Members {
			kinds |= member.GetKinds()
		}
		return kinds
	default:
		return 1 << value.Composite
	}
}

// String describes the accepted values, for error messages.
func (v *Validator) String() string {
	if v.Go.Format != "" {
		return v.Go.Format.describe()
	}
	switch v.Type {
	case TypeAny:
		return "any value"
	case TypeNull:
		return "null"
	case TypeInteger:
		return "an integer between -(2^53-1) and 2^53-1"
	case TypeID:
		return "an id (a string)"
	case TypeLiteral:
		return string(value.AppendTree(nil, v.Value))
	case TypeArray:
		return "an array"
	case TypeRecord, TypeObject:
		return "an object"
	case TypeUnion:
		descriptions := make([]string, len(v.Members))
		for index, member := range v.Members {
			descriptions[index] = member.String()
		}
		return strings.Join(slices.Compact(descriptions), " or ")
	default:
		return "a " + string(v.Type)
	}
}

// Includes reports whether v is known to accept every value that other accepts. A false negative
// costs only a scan of the table.
func (v *Validator) Includes(other *Validator) bool {
	switch {
	case other.Type == TypeUnion:
		return !slices.ContainsFunc(other.Members, func(member *Validator) bool { return !v.Includes(member) })
	case !v.Go.includes(other.Go):
		return false
	case v.Type == TypeAny:
		return true
	case other.Type == TypeLiteral:
		return v.acceptsScalar(value.ConvertTree(other.Value))
	}
	switch v.Type {
	case TypeUnion:
		return slices.ContainsFunc(v.Members, func(member *Validator) bool { return member.Includes(other) })
	case TypeNumber, TypeString, TypeID:
		return v.GetKinds() == other.GetKinds()
	case TypeArray, TypeRecord:
		return other.Type == v.Type && v.Element.Includes(other.Element)
	case TypeObject:
		return other.Type == TypeObject && includesFields(v.Fields, other.Fields)
	default:
		return other.Type == v.Type
	}
}

func includesFields(fields, others []Field) bool {
	for _, other := range others {
		field := findField(fields, other.Name)
		if field == nil || other.IsOptional && !field.IsOptional || !field.Validator.Includes(other.Validator) {
			return false
		}
	}
	return !slices.ContainsFunc(fields, func(field Field) bool {
		return !field.IsOptional && findField(others, field.Name) == nil
	})
}
