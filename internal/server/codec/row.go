package codec

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// RowCodec converts between the struct T and the fields of one table, which are indexed by column id.
type RowCodec[T any] struct {
	columns []rowColumn
	targets []target // by column id
	// The columns whose fields are a Traced, and the columns of all other fields.
	tracedColumnIDs []int
	plainColumns    patch.Columns
}

// target is where Decode stores a column. Its codec is nil if T has no such field.
type target struct {
	offset uintptr
	kind   reflect.Kind // of codec, which saves a load per field
	codec  *Codec
	// callsDecoder is that of codec, but false for a key field, which is stored as it decodes.
	callsDecoder bool
}

type rowColumn struct {
	field
	id int
}

// BindTable matches the fields of T to columns by name.
func (t Typed[T]) BindTable(table *schema.Table) (*RowCodec[T], error) {
	bound := &RowCodec[T]{targets: make([]target, len(table.Columns))}
	for _, member := range t.fields {
		column := table.FindColumn(member.name)
		if column == nil {
			return nil, fmt.Errorf("table %q has no field %q", table.Name, member.name)
		}
		// An empty generated key asks for a new one.
		member.isOmitEmpty = member.isOmitEmpty || member.name == schema.GeneratedKeyField
		bound.columns = append(bound.columns, rowColumn{field: member, id: column.ID})
		bound.targets[column.ID] = target{member.offset, member.codec.kind, member.codec, member.codec.callsDecoder}
		if member.codec.kind == tracedKind {
			bound.tracedColumnIDs = append(bound.tracedColumnIDs, column.ID)
		} else {
			bound.plainColumns |= patch.NewColumns(column.ID)
		}
	}
	for _, index := range append([]*schema.Index{table.Primary}, table.Indexes...) {
		for _, indexed := range index.Fields {
			if len(indexed.Path) == 0 && !indexed.IsArray {
				bound.targets[indexed.ColumnID].callsDecoder = false
			}
		}
	}
	return bound, nil
}

// Decode sets the fields of *decoded, which must be zero. The error is a value.ErrCorruptRow, or names
// a field that does not fit its Go type.
func (r *RowCodec[T]) Decode(row value.Row, decoded *T) error {
	if err := row.CheckVersion(); err != nil {
		return err
	}
	for id, offset := 0, value.FirstFieldOffset; offset < len(row); id++ {
		if id == len(r.targets) {
			return value.ErrCorruptRow
		}
		column := &r.targets[id]
		address := unsafe.Add(unsafe.Pointer(decoded), column.offset)
		if text, next := row.ReadShortString(offset); next != 0 && column.kind == reflect.String && !column.callsDecoder {
			*(*string)(address), offset = text, next
			continue
		}
		var stored value.Value
		if offset = row.ReadField(offset, &stored); offset == 0 {
			return value.ErrCorruptRow
		}
		if column.codec == nil || stored.Kind == value.Absent {
			continue
		}
		// A text that the decoder refuses is assigned: releases up to 9c81c87 stored and read it without the decoder.
		if column.callsDecoder && column.codec.unmarshal(&stored, address) == nil {
			continue
		}
		if err := column.codec.assign(&stored, address); err != nil {
			index := slices.IndexFunc(r.columns, func(other rowColumn) bool { return other.id == id })
			return fmt.Errorf("field %q: %w", r.columns[index].name, err)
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
			return column.codec.assign(&key, unsafe.Add(unsafe.Pointer(target), column.offset))
		}
	}
	return nil
}

// CheckAssignable returns an error if the field called name could not be read back after being set
// to stored.
func (r *RowCodec[T]) CheckAssignable(name string, stored value.Value) error {
	for _, column := range r.columns {
		if column.name == name && stored.Kind != value.Absent {
			return column.codec.checkReadable(stored)
		}
	}
	return nil
}

// checkReadable decodes stored as a read would.
func (c *Codec) checkReadable(stored value.Value) error {
	return c.catchPanic(func() error { return c.store(&stored, reflect.New(c.goType).UnsafePointer()) })
}

// checkKey also requires that stored decodes to itself, or a query for the decoded value would miss the row.
func (c *Codec) checkKey(stored value.Value) error {
	return c.catchPanic(func() error {
		variable := reflect.New(c.goType).UnsafePointer()
		if err := c.store(&stored, variable); err != nil {
			return err
		}
		if decoded, err := c.load(variable); err != nil || decoded != stored {
			return fmt.Errorf("the Go type %v decodes the value to another one, but %w", c.goType, errKeyChanged)
		}
		return nil
	})
}

var errKeyChanged = errors.New("a key or index field must be stored as it decodes")

// checkLegacyKey is checkKey, but accepts a value that the decoder refuses: its row is readable, and as an argument it
// causes an error, not a miss.
func (c *Codec) checkLegacyKey(stored value.Value) error {
	if err := c.checkKey(stored); errors.Is(err, errKeyChanged) {
		return err
	}
	return nil
}

// checkLegacyValue returns an error if RowCodec.Decode would refuse stored, or drop a member or an element of it.
func (c *Codec) checkLegacyValue(stored value.Value) error {
	return c.catchPanic(func() error {
		variable := reflect.New(c.goType)
		if stored.Kind == value.Composite {
			return json.Unmarshal([]byte(stored.Text), variable.Interface(), libraryOptions, json.RejectUnknownMembers(true), jsonv1.UnmarshalArrayFromAnyLength(false))
		}
		if c.callsDecoder && c.unmarshal(&stored, variable.UnsafePointer()) == nil {
			return nil
		}
		return c.assign(&stored, variable.UnsafePointer())
	})
}

// catchPanic is for the app's unmarshalers, which also run outside any function.
func (c *Codec) catchPanic(decode func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("decoding the value into the Go type %v panics", c.goType)
		}
	}()
	return decode()
}

func (c *Codec) store(stored *value.Value, target unsafe.Pointer) error {
	if c.callsDecoder {
		return c.unmarshal(stored, target)
	}
	return c.assign(stored, target)
}

func (c *Codec) unmarshal(stored *value.Value, target unsafe.Pointer) error {
	if json.Unmarshal(stored.AppendJSON(nil), reflect.NewAt(c.goType, target).Interface(), libraryOptions) != nil {
		return fmt.Errorf("the value does not fit the Go type %v", c.goType)
	}
	return nil
}

// assign is store, except that it calls no decoder where the kind of the type matches stored.
func (c *Codec) assign(stored *value.Value, target unsafe.Pointer) error {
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
	case c.kind == tracedKind:
		*(*patch.Origin)(target) = patch.Untraced
		return c.element.assign(stored, unsafe.Add(target, tracedValueOffset))
	case c.kind == reflect.Pointer && stored.Kind != value.Null:
		element := reflect.New(c.element.goType).UnsafePointer()
		*(*unsafe.Pointer)(target) = element
		return c.element.assign(stored, element)
	case c.kind == reflect.Slice && c.element.kind == reflect.String && stored.Kind == value.Composite &&
		storePlainStrings(stored.Text, (*[]string)(target)):
	default:
		return c.unmarshal(stored, target)
	}
	return nil
}

// storePlainStrings decodes the usual list of keys, a JSON array of strings without escapes, into
// substrings of text. It reports false for any other text.
func storePlainStrings(text string, target *[]string) bool {
	elements := make([]string, 0, strings.Count(text, ",")+1)
	for separator := byte('['); text != "]" || separator == '['; separator = ',' {
		if len(text) == 0 || text[0] != separator {
			return false
		}
		element, rest, isPlain := value.CutPlainString(text[1:])
		if !isPlain {
			return false
		}
		elements, text = append(elements, element), rest
	}
	*target = elements
	return true
}

func (c *Codec) load(source unsafe.Pointer) (value.Value, error) {
	if c.kind == reflect.Pointer {
		if source = *(*unsafe.Pointer)(source); source == nil {
			return value.Value{}, nil
		}
		c = c.element
	}
	if c.kind == tracedKind {
		c, source = c.element, unsafe.Add(source, tracedValueOffset)
	}
	if isScalar(c.kind) {
		return convertScalar(reflect.NewAt(c.goType, source).Elem())
	}
	encoded, err := c.appendJSON(nil, source, 0)
	if err == nil {
		err = cmp.Or(checkUnicode(reflect.NewAt(c.goType, source).Interface(), encoded), value.CheckExactNumbers(encoded))
	}
	if located, isLocated := errors.AsType[*value.PointerError](err); isLocated {
		err = &DataError{err, located.Describe("*")}
	}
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
