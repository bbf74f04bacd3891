package codec

import (
	"fmt"
	"reflect"
	"strings"
	"unsafe"

	"github.com/readset/readset/internal/server/patch"
)

// Traced is the memory layout of readset.Field: a scalar that remembers the row and column that it was read from.
type Traced[T any] struct {
	origin patch.Origin // is not comparable; a comparison would look at the value without a mark
	value  T
}

// NewTraced returns a value without an origin. For the zero value of T, that is deeply equal to the zero Traced.
func NewTraced[T comparable](scalar T) Traced[T] {
	if scalar == *new(T) {
		return Traced[T]{value: scalar}
	}
	return Traced[T]{patch.Untraced, scalar}
}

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
	if inner.Kind() != reflect.Struct || inner.NumField() != 2 || inner.Field(0).Type != reflect.TypeFor[patch.Origin]() {
		return nil
	}
	return inner.Field(1).Type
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

// CheckTracedOptions returns an error if a struct within the type has a tag option that would treat a readset.Field
// differently from its value.
func (c *Codec) CheckTracedOptions() error {
	visited := map[*Codec]bool{}
	for pending := []*Codec{c}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if current == nil || visited[current] || hasEncoder(current.goType) {
			continue
		}
		visited[current] = true
		pending = append(pending, current.element)
		for _, member := range current.fields {
			if err := member.checkTracedOptions(); err != nil {
				return fmt.Errorf("%v: %w", current.goType, err)
			}
			pending = append(pending, member.codec)
		}
	}
	return nil
}

func (f *field) checkTracedOptions() error {
	switch {
	case f.isOmitEmpty && f.codec.kind == tracedKind || f.isQuoted && f.codec.dereference().kind == tracedKind:
		return fmt.Errorf(`field %q: the tag options "omitempty" and "string" have no effect on a readset.Field; use "omitzero", or a plain type`, f.name)
	case f.isOmitZero && !f.callsIsZero && containsTraced(f.codec.goType):
		return fmt.Errorf(`field %q: the tag option "omitzero" cannot test the readset.Field within %v; make it a pointer, or give the type an IsZero method`, f.name, f.codec.goType)
	}
	return nil
}

// containsTraced reports whether the memory of a value of the type includes a readset.Field.
func containsTraced(goType reflect.Type) bool {
	if goType.Kind() == reflect.Struct {
		for member := range goType.Fields() {
			if containsTraced(member.Type) {
				return true
			}
		}
	}
	return findTracedType(goType) != nil || goType.Kind() == reflect.Array && containsTraced(goType.Elem())
}
