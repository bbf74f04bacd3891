package codec

import (
	"reflect"
	"strings"
	"unsafe"

	"github.com/readset/readset/internal/server/patch"
)

// Traced is the memory layout of readset.Field: a scalar that remembers the row and column that it was read from.
type Traced[T any] struct {
	_      [0]func() // a comparison would look at the value without a mark
	origin patch.Origin
	value  T
}

// NewTraced returns a value without an origin.
func NewTraced[T any](scalar T) Traced[T] { return Traced[T]{value: scalar} }

// Get returns the value, and records that the function has looked at it.
func (t Traced[T]) Get() T {
	t.origin.Mark()
	return t.value
}

const (
	// tracedKind is the kind of the Codec of a struct whose only field is a Traced. Its element is the Codec of the value.
	tracedKind = reflect.UnsafePointer + 1
	// tracedValueOffset is the offset of Traced.value.
	tracedValueOffset = unsafe.Offsetof(Traced[int64]{}.value)
)

// findTracedType returns the T of a readset.Field[T], or nil. A type that is defined by a Field has its own methods.
func findTracedType(goType reflect.Type) reflect.Type {
	if goType.Kind() != reflect.Struct || goType.NumField() != 1 || !strings.HasPrefix(goType.Name(), "Field[") {
		return nil
	}
	inner := goType.Field(0).Type
	if inner.Kind() != reflect.Struct || inner.NumField() != 3 || inner.Field(1).Type != reflect.TypeFor[patch.Origin]() {
		return nil
	}
	return inner.Field(2).Type
}

// appendTraced makes the value a hole. A query uses appendJSON only for its result; every other encoder calls Traced.Get.
func (c *Codec) appendTraced(dst []byte, source unsafe.Pointer) ([]byte, error) {
	extended, err := c.element.appendJSON(dst, unsafe.Add(source, tracedValueOffset), 0)
	if err == nil {
		(*patch.Origin)(source).AddHole(len(dst), len(extended))
	}
	return extended, err
}

// TraceRow follows Decode. It gives the traced fields of *decoded their origins, and marks all of its other fields as looked at.
// It reports whether T has a traced field.
func (r *RowCodec[T]) TraceRow(decoded *T, recorder *patch.Recorder, row patch.RowID) bool {
	recorder.MarkColumns(row, r.plainColumns)
	for _, id := range r.tracedColumnIDs {
		*(*patch.Origin)(unsafe.Add(unsafe.Pointer(decoded), r.targets[id].offset)) = recorder.GetOrigin(row, id)
	}
	return len(r.tracedColumnIDs) > 0
}
