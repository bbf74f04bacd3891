package readset

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/value"
)

// Field is a field of a row that queries mostly copy into their results. If a commit changes only fields of this type, on
// which a query has not called Get, the server patches the query's result instead of running the query again.
//
// A Field is stored and encoded as its T, so changing a field of a row between T and Field[T] needs no migration.
// Compare the results of Get: a run that uses reflection on a Field is not patched, and reflect.DeepEqual tells a zero value in a row from a new one.
type Field[T string | bool | int | int64 | float64] struct {
	traced codec.Traced[T]
}

// NewField returns a Field that holds scalar.
func NewField[T string | bool | int | int64 | float64](scalar T) Field[T] {
	return Field[T]{codec.NewTraced(scalar)}
}

// Get returns the value. A query that calls it runs again when the value changes.
func (f Field[T]) Get() T { return f.traced.Get() }

// IsZero reports whether Get returns the zero value, for the tag option omitzero.
func (f Field[T]) IsZero() bool { return f.Get() == *new(T) }

// Format implements fmt.Formatter through Get.
func (f Field[T]) Format(state fmt.State, verb rune) {
	_, _ = fmt.Fprintf(state, fmt.FormatString(state, verb), f.Get()) // state is a buffer
}

// MarshalJSON implements json.Marshaler through Get.
func (f Field[T]) MarshalJSON() ([]byte, error) { return codec.Marshal(f.Get()) }

// MarshalJSONTo is MarshalJSON with the options of encoder, which may refuse invalid UTF-8.
func (f Field[T]) MarshalJSONTo(encoder *jsontext.Encoder) error {
	return json.MarshalEncode(encoder, f.Get())
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Field[T]) UnmarshalJSON(text []byte) error {
	var decoded T
	err := codec.Unmarshal(text, &decoded)
	*f = NewField(decoded)
	return err
}

// convertKeyComponent is codec.ConvertKey, and also accepts a Field. It names each type, since a call through an interface
// would make every key escape to the heap.
func convertKeyComponent(component any) (value.Value, error) {
	switch field := component.(type) {
	case Field[string]:
		return codec.ConvertKey(field.Get())
	case Field[bool]:
		return codec.ConvertKey(field.Get())
	case Field[int]:
		return codec.ConvertKey(field.Get())
	case Field[int64]:
		return codec.ConvertKey(field.Get())
	case Field[float64]:
		return codec.ConvertKey(field.Get())
	}
	return codec.ConvertKey(component)
}
