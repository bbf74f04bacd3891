// Package value defines the values that tables store and their three encodings: JSON for clients,
// rows for storage and order-preserving key components for indexes.
package value

import (
	"math"
	"unsafe"
)

// Kind is the type of a Value. Kinds are declared in index order.
type Kind uint8

// The kinds of value.
const (
	Absent Kind = iota // an optional field that is not set
	Null
	Boolean
	Number
	String
	Composite // an array or an object
)

func (k Kind) String() string {
	return [...]string{"no value", "null", "a boolean", "a number", "a string", "an array or object"}[k]
}

// MaxSafeInteger is the largest integer up to which every integer is a distinct Number.
const MaxSafeInteger = 1<<53 - 1

// Value is one field of a row or of a key. The zero Value is Absent.
type Value struct {
	Kind   Kind
	Number float64 // of a Number; 0 or 1 for a Boolean
	Text   string  // of a String; the JSON text of a Composite
}

// NewBoolean returns a Boolean value.
func NewBoolean(isTrue bool) Value {
	if isTrue {
		return Value{Kind: Boolean, Number: 1}
	}
	return Value{Kind: Boolean}
}

// NewNumber returns a Number value.
func NewNumber(number float64) Value { return Value{Kind: Number, Number: number} }

// NewString returns a String value.
func NewString(text string) Value { return Value{Kind: String, Text: text} }

// IsFinite reports whether JSON can represent number.
func IsFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }

// ConvertToSafeInteger returns number as an integer, if it is one within ±MaxSafeInteger.
func ConvertToSafeInteger(number float64) (integer int64, ok bool) {
	integer = int64(number)
	return integer, float64(integer) == number && -MaxSafeInteger <= integer && integer <= MaxSafeInteger
}

// viewAsString returns a string that shares the memory of immutable.
func viewAsString(immutable []byte) string {
	return unsafe.String(unsafe.SliceData(immutable), len(immutable))
}
