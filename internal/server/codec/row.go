package codec

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// RowCodec converts between the struct T and the fields of one table, which are indexed by column id.
type RowCodec[T any] struct {
	columns []rowColumn
}

type rowColumn struct {
	field
	id   int
	kind reflect.Kind // of field.codec, which saves a load per field
}

// BindTable matches the fields of T to columns by name.
func (t Typed[T]) BindTable(table *schema.Table) (*RowCodec[T], error) {
	bound := &RowCodec[T]{}
	for _, member := range t.fields {
		column := table.FindColumn(member.name)
		if column == nil {
			return nil, fmt.Errorf("table %q has no field %q", table.Name, member.name)
		}
		// An empty generated key asks for a new one.
		member.isOmitEmpty = member.isOmitEmpty || member.name == schema.GeneratedKeyField
		bound.columns = append(bound.columns, rowColumn{field: member, id: column.ID, kind: member.codec.kind})
	}
	return bound, nil
}

// Decode sets the fields of *target, which must be zero.
func (r *RowCodec[T]) Decode(fields []value.Value, target *T) error {
	for index := range r.columns {
		column := &r.columns[index]
		stored, address := &fields[column.id], unsafe.Add(unsafe.Pointer(target), column.offset)
		switch {
		case column.kind == reflect.String && stored.Kind == value.String:
			*(*string)(address) = stored.Text
		case column.kind == reflect.Float64 && stored.Kind == value.Number:
			*(*float64)(address) = stored.Number
		case stored.Kind != value.Absent:
			if err := column.codec.store(stored, address); err != nil {
				return fmt.Errorf("field %q: %w", column.name, err)
			}
		}
	}
	return nil
}

// Encode sets the fields that *source has.
func (r *RowCodec[T]) Encode(source *T, fields []value.Value) (err error) {
	for index := range r.columns {
		column := &r.columns[index]
		address := unsafe.Add(unsafe.Pointer(source), column.offset)
		if (column.isOmitEmpty || column.isOmitZero) && column.isOmitted(address) {
			continue
		}
		if fields[column.id], err = column.codec.load(address); err != nil {
			return fmt.Errorf("field %q: %w", column.name, err)
		}
	}
	return nil
}

// SetGeneratedKey stores key in the _id field of *target, if T has one.
func (r *RowCodec[T]) SetGeneratedKey(key value.Value, target *T) error {
	for _, column := range r.columns {
		if column.name == schema.GeneratedKeyField {
			return column.codec.store(&key, unsafe.Add(unsafe.Pointer(target), column.offset))
		}
	}
	return nil
}

// CheckAssignable returns an error if the field called name could not be read back after being set
// to stored. The schema alone does not know the range of an int8 or the syntax of a time.Time.
func (r *RowCodec[T]) CheckAssignable(name string, stored value.Value) error {
	for _, column := range r.columns {
		if column.name == name && stored.Kind != value.Absent {
			return column.codec.store(&stored, reflect.New(column.codec.goType).UnsafePointer())
		}
	}
	return nil
}

func (c *Codec) store(stored *value.Value, target unsafe.Pointer) error {
	integer, isInteger := value.ConvertToSafeInteger(stored.Number)
	isInteger = isInteger && stored.Kind == value.Number
	switch {
	case c.kind == reflect.String && stored.Kind == value.String:
		*(*string)(target) = stored.Text
	case c.kind == reflect.Bool && stored.Kind == value.Boolean:
		*(*bool)(target) = stored.Number != 0
	case c.kind == reflect.Float64 && stored.Kind == value.Number:
		*(*float64)(target) = stored.Number
	case c.kind == reflect.Int64 && isInteger:
		*(*int64)(target) = integer
	case c.kind == reflect.Int && isInteger && int64(int(integer)) == integer:
		*(*int)(target) = int(integer)
	case c.kind == reflect.Pointer && stored.Kind != value.Null:
		element := reflect.New(c.element.goType).UnsafePointer()
		*(*unsafe.Pointer)(target) = element
		return c.element.store(stored, element)
	case c.kind == reflect.Slice && c.element.kind == reflect.String && stored.Kind == value.Composite &&
		storePlainStrings(stored.Text, (*[]string)(target)):
	default:
		if Unmarshal(stored.AppendJSON(nil), reflect.NewAt(c.goType, target).Interface()) != nil {
			return fmt.Errorf("the value does not fit the Go type %v", c.goType)
		}
	}
	return nil
}

// storePlainStrings decodes the usual list of keys, a JSON array of strings without escapes, into
// substrings of text. It reports false for any other text.
func storePlainStrings(text string, target *[]string) bool {
	text, hasStart := strings.CutPrefix(text, `["`)
	if !hasStart || strings.IndexByte(text, '\\') >= 0 || !utf8.ValidString(text) {
		return false
	}
	// Without escapes, each quote starts or ends a string.
	elements := make([]string, 0, strings.Count(text, `"`)/2+1)
	for {
		end := strings.IndexByte(text, '"')
		if end < 0 {
			return false
		}
		elements, text = append(elements, text[:end]), text[end+1:]
		if len(text) < 2 || text[:2] != `,"` {
			break
		}
		text = text[2:]
	}
	if text == "]" {
		*target = elements
	}
	return text == "]"
}

func (c *Codec) load(source unsafe.Pointer) (value.Value, error) {
	if c.kind == reflect.Pointer {
		if source = *(*unsafe.Pointer)(source); source == nil {
			return value.Value{}, nil
		}
		c = c.element
	}
	if isScalar(c.kind) {
		return convertScalar(reflect.NewAt(c.goType, source).Elem())
	}
	encoded, err := c.appendJSON(nil, source, 0)
	if err != nil {
		return value.Value{}, err
	}
	if encoded[0] == '[' || encoded[0] == '{' {
		return value.Value{Kind: value.Composite, Text: string(encoded)}, nil
	}
	tree, err := value.ParseTree(encoded)
	return value.ConvertTree(tree), err
}

// ConvertValue returns any Go value as a field. nil and a nil pointer are Absent.
func ConvertValue(source any) (value.Value, error) {
	if source == nil {
		return value.Value{}, nil
	}
	variable := reflect.New(reflect.TypeOf(source))
	variable.Elem().Set(reflect.ValueOf(source))
	return Compile(reflect.TypeOf(source)).load(variable.UnsafePointer())
}

// ConvertKey is ConvertValue for the types that keys can have. It does not allocate, and does not
// make its caller allocate source.
func ConvertKey(source any) (value.Value, error) {
	if text, isString := source.(string); isString {
		return value.NewString(text), nil
	}
	return convertScalar(reflect.Indirect(reflect.ValueOf(source)))
}

func convertScalar(variable reflect.Value) (value.Value, error) {
	var number float64
	switch {
	case !variable.IsValid():
		return value.Value{}, nil
	case variable.Kind() == reflect.String:
		return value.NewString(variable.String()), nil
	case variable.Kind() == reflect.Bool:
		return value.NewBoolean(variable.Bool()), nil
	case variable.CanFloat():
		return value.NewNumber(variable.Float()), nil
	case variable.CanInt():
		number = float64(variable.Int())
	case variable.CanUint():
		number = float64(variable.Uint())
	default:
		return value.Value{}, fmt.Errorf("expected a string, a number or a bool, got a %v", variable.Kind())
	}
	if _, isSafe := value.ConvertToSafeInteger(number); !isSafe {
		return value.Value{}, errors.New("the integer is outside ±(2^53-1), the range that a number holds exactly; use a string")
	}
	return value.NewNumber(number), nil
}
