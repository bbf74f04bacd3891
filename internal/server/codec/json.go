package codec

import (
	"bytes"
	"cmp"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"unsafe"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/readset/readset/internal/server/value"
)

// maxEncodeDepth stops a pointer cycle before it overflows the stack, which would end the process.
const maxEncodeDepth = 1000

// ErrTooLarge ends an encoding that has exceeded value.MaxJSONBytes.
var ErrTooLarge = errors.New("the JSON form of the value is too large")

// libraryOptions is encoding/json, except that names are case-sensitive, nil slices and maps are
// empty, and HTML is not escaped.
var libraryOptions = json.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	json.MatchCaseInsensitiveNames(false),
	json.FormatNilSliceAsNull(false),
	json.FormatNilMapAsNull(false),
	jsontext.EscapeForHTML(false),
	jsontext.EscapeForJS(false),
	// The library knows only its own Number type.
	json.WithMarshalers(json.MarshalToFunc(encodeNumber)),
	json.WithUnmarshalers(json.UnmarshalFunc(func(text []byte, number *stdjson.Number) error { return stdjson.Unmarshal(text, number) })),
)

func encodeNumber(encoder *jsontext.Encoder, number stdjson.Number) error {
	literal, err := stdjson.Marshal(number)
	if err != nil {
		return err
	}
	return jsonv1.Number(literal).MarshalJSONTo(encoder)
}

// sliceHeader is the memory layout of every slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

// Typed is the Codec of T. Its methods are the type-safe entry points of the package.
type Typed[T any] struct{ *Codec }

// For returns the codec of T.
func For[T any]() Typed[T] { return Typed[T]{Compile(reflect.TypeFor[T]())} }

// AppendJSON appends *source.
func (t Typed[T]) AppendJSON(dst []byte, source *T) ([]byte, error) {
	return t.appendJSON(dst, unsafe.Pointer(source), 0)
}

// DecodeArguments is Unmarshal for canonical arguments. *target must be zero.
func (t Typed[T]) DecodeArguments(arguments []byte, target *T) error {
	return t.decodeArguments(arguments, unsafe.Pointer(target))
}

func (c *Codec) decodeArguments(arguments []byte, target unsafe.Pointer) error {
	if c.kind == reflect.Struct && !c.callsDecoder && c.storeFlatObject(string(arguments), target) {
		return nil
	}
	variable := reflect.NewAt(c.goType, target)
	variable.Elem().SetZero()
	return Unmarshal(arguments, variable.Interface())
}

func (c *Codec) storeFlatObject(text string, target unsafe.Pointer) bool {
	members, isFlat := value.ParseFlatObject(make([]value.Member, 0, value.MaxFlatMemberCount), text)
	for _, member := range members {
		declared := c.findField(member.Name)
		if declared == nil {
			return false
		}
		// Only the result of BuildLegacyArgumentValidator accepts a text that its decoder refuses. It is assigned.
		address := unsafe.Add(target, declared.offset)
		isDecoded := declared.codec.callsDecoder && declared.codec.unmarshal(&member.Value, address) == nil
		if !isDecoded && declared.codec.assign(&member.Value, address) != nil {
			return false
		}
	}
	return isFlat
}

// Marshal encodes a value whose type is not known in advance.
func Marshal(source any) ([]byte, error) { return json.Marshal(source, libraryOptions) }

// MarshalStored is Marshal for a value that is stored. It refuses invalid UTF-8, which Marshal replaces, and numbers that would be rounded.
func MarshalStored(source any) ([]byte, error) {
	encoded, err := Marshal(source)
	if err == nil {
		err = cmp.Or(checkUnicode(source, encoded), value.CheckExactNumbers(encoded))
	}
	return encoded, err
}

// checkUnicode returns an error if a replacement character in encoded stands for invalid UTF-8 in source.
func checkUnicode(source any, encoded []byte) error {
	if bytes.Contains(encoded, []byte("\uFFFD")) || bytes.Contains(encoded, []byte(`\ufffd`)) {
		if _, err := json.Marshal(source, libraryOptions, jsontext.AllowInvalidUTF8(false)); err != nil {
			return errors.New("a string is not valid Unicode")
		}
	}
	return nil
}

// Unmarshal decodes JSON into the variable that target points to. The error names the field.
func Unmarshal(text []byte, target any) error {
	err := json.Unmarshal(text, target, libraryOptions)
	if err == nil {
		return nil
	}
	// Only this mode locates the error of an unmarshaler. It also refuses types that encoding/json accepts.
	located := json.Unmarshal(text, target, libraryOptions, jsonv1.ReportErrorsWithLegacySemantics(false))
	if semantic, ok := errors.AsType[*json.SemanticError](located); ok && semantic.JSONPointer != "" {
		return fmt.Errorf("field %.200q: the value does not fit the Go type %v", semantic.JSONPointer[1:], semantic.GoType)
	}
	return err
}

func (c *Codec) appendJSON(dst []byte, source unsafe.Pointer, depth int) ([]byte, error) {
	if depth > maxEncodeDepth {
		return nil, fmt.Errorf("a value of type %v is cyclic or nested deeper than %d levels", c.goType, maxEncodeDepth)
	}
	switch c.kind {
	case reflect.String:
		return value.AppendString(dst, *(*string)(source)), nil
	case reflect.Bool:
		return strconv.AppendBool(dst, *(*bool)(source)), nil
	case reflect.Int:
		return strconv.AppendInt(dst, int64(*(*int)(source)), 10), nil
	case reflect.Int64:
		return strconv.AppendInt(dst, *(*int64)(source), 10), nil
	case reflect.Float64:
		if !value.IsFinite(*(*float64)(source)) {
			return nil, &pathError{cause: errors.New("JSON cannot represent NaN or an infinity")}
		}
		return value.AppendNumber(dst, *(*float64)(source)), nil
	case reflect.Pointer:
		if target := *(*unsafe.Pointer)(source); target != nil {
			return c.element.appendJSON(dst, target, depth+1)
		}
		return append(dst, "null"...), nil
	case tracedKind:
		return c.appendTraced(dst, source)
	case reflect.Slice:
		return c.appendSlice(dst, (*sliceHeader)(source), depth)
	case reflect.Struct:
		return c.appendStruct(dst, source, depth)
	}
	variable := reflect.NewAt(c.goType, source)
	switch {
	case c.goType == reflect.TypeFor[RawResult]():
		return (*RawResult)(source).appendJSON(dst), nil
	case isInteger(c.kind) && variable.Elem().CanInt():
		return strconv.AppendInt(dst, variable.Elem().Int(), 10), nil
	case isInteger(c.kind):
		return strconv.AppendUint(dst, variable.Elem().Uint(), 10), nil
	}
	encoded, err := Marshal(variable.Interface())
	if err != nil {
		// Only this mode locates the value.
		_, located := json.Marshal(variable.Interface(), libraryOptions, jsonv1.ReportErrorsWithLegacySemantics(false))
		return nil, &pathError{cause: &DataError{cmp.Or(located, err), fmt.Sprintf("the value of the Go type %v cannot be encoded as JSON", c.goType)}}
	}
	return append(dst, encoded...), nil
}

// pathError locates a value that cannot be encoded.
type pathError struct {
	cause error
	path  string // such as .stops[2].rate, as far as structs and slices lead
}

func (e *pathError) Error() string {
	if e.path == "" {
		return e.cause.Error()
	}
	return fmt.Sprintf("field %.200q: %v", strings.TrimPrefix(e.path, "."), e.cause)
}

func (e *pathError) Unwrap() error { return e.cause }

func prependStep(err error, step string) error {
	if located, hasPath := errors.AsType[*pathError](err); hasPath {
		located.path = step + located.path
	}
	return err
}

// DataError is an error whose text may quote a value or a key of a map.
type DataError struct {
	error
	// Redacted replaces that text for a caller.
	Redacted string
}

func (e *DataError) Unwrap() error { return e.error }

func (c *Codec) appendSlice(dst []byte, slice *sliceHeader, depth int) (_ []byte, err error) {
	dst = append(dst, '[')
	for index := range slice.length {
		if len(dst) > value.MaxJSONBytes {
			return nil, ErrTooLarge
		}
		dst = value.GrowLargeBuffer(dst)
		if dst, err = c.element.appendJSON(dst, unsafe.Add(slice.data, uintptr(index)*c.element.size), depth+1); err != nil {
			return nil, prependStep(err, "["+strconv.Itoa(index)+"]")
		}
		dst = append(dst, ',')
	}
	return value.CloseList(dst, ']'), nil
}

func (c *Codec) appendStruct(dst []byte, source unsafe.Pointer, depth int) (_ []byte, err error) {
	dst = append(dst, '{')
	for index := range c.fields {
		member := &c.fields[index]
		address := unsafe.Add(source, member.offset)
		if (member.isOmitEmpty || member.isOmitZero) && member.isOmitted(address) {
			continue
		}
		dst = append(dst, member.label...)
		if member.codec.kind == reflect.String {
			dst = value.AppendString(dst, *(*string)(address))
		} else if dst, err = member.codec.appendJSON(dst, address, depth+1); err != nil {
			return nil, prependStep(err, "."+member.name)
		}
		dst = append(dst, ',')
	}
	return value.CloseList(dst, '}'), nil
}

// isOmitted applies the field's omitempty or omitzero option, one of which must be set.
func (f *field) isOmitted(address unsafe.Pointer) bool {
	switch {
	case f.callsIsZero:
	case f.codec.kind == reflect.String:
		return *(*string)(address) == ""
	case f.codec.kind == reflect.Pointer:
		return *(*unsafe.Pointer)(address) == nil
	}
	variable := reflect.NewAt(f.codec.goType, address).Elem()
	return f.isOmitEmpty && isEmpty(variable) || f.isOmitZero && f.isZero(variable)
}

func isEmpty(variable reflect.Value) bool {
	switch variable.Kind() {
	case reflect.Slice, reflect.Map, reflect.Array:
		return variable.Len() == 0
	default:
		return variable.Kind() != reflect.Struct && variable.IsZero()
	}
}

func (f *field) isZero(variable reflect.Value) bool {
	switch {
	case !f.callsIsZero:
		return variable.IsZero()
	case variable.Kind() == reflect.Interface:
		variable = variable.Elem()
	case variable.Kind() != reflect.Pointer:
		variable = variable.Addr()
	}
	return !reflect.Indirect(variable).IsValid() || variable.Interface().(zeroReporter).IsZero()
}
