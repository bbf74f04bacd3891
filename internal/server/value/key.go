package value

import (
	"encoding/binary"
	"math"
)

// The first byte of a key component, in index order.
const (
	keyAbsent = iota + 1
	keyNull
	keyFalse
	keyTrue
	keyNumber
	keyString
	keyComposite
)

// AppendKey appends the value as a key component. Components compare bytewise as their values do:
// absent, null, false, true, numbers, then strings by code point. No component is a prefix of
// another, so the keys that start with given components are exactly those with these values.
func (v Value) AppendKey(dst []byte) []byte {
	switch v.Kind {
	case Absent:
		return append(dst, keyAbsent)
	case Null:
		return append(dst, keyNull)
	case Boolean:
		return append(dst, keyFalse+byte(v.Number))
	case Number:
		bits := math.Float64bits(v.Number) | 1<<63 // -0 equals 0
		if v.Number < 0 {
			bits = ^bits
		}
		return binary.BigEndian.AppendUint64(append(dst, keyNumber), bits)
	case String:
		return appendTerminated(append(dst, keyString), v.Text)
	default:
		return appendTerminated(append(dst, keyComposite), v.Text)
	}
}

// appendTerminated appends text and 0x00, with 0x00 escaped as 0x01 0x01 and 0x01 as 0x01 0x02.
func appendTerminated(dst []byte, text string) []byte {
	start := 0
	for index := range len(text) {
		if text[index] <= 1 {
			dst = append(append(dst, text[start:index]...), 1, text[index]+1)
			start = index + 1
		}
	}
	return append(append(dst, text[start:]...), 0)
}
