package value

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"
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
	for index := countUnescaped(text); index < len(text); index++ {
		if text[index] <= 1 {
			dst = append(append(dst, text[start:index]...), 1, text[index]+1)
			start = index + 1
		}
	}
	return append(append(dst, text[start:]...), 0)
}

// countUnescaped returns the length of a prefix of text that has no 0x00 or 0x01.
func countUnescaped(text string) int {
	for count := 0; len(text) >= 8; count += 8 {
		// The last word overlaps the one before it.
		if word := loadWord(text[min(count, len(text)-8):]); (word-2*ones)&^word&highBits != 0 {
			return count
		}
		if count+8 >= len(text) {
			return len(text)
		}
	}
	return 0
}

// MeasureKeyComponent returns the length of the component that key starts with, or 0 if key ends within it. A byte that
// starts no component counts as a component.
func MeasureKeyComponent(key []byte) int {
	switch {
	case len(key) == 0 || key[0] == keyNumber && len(key) <= 8:
		return 0
	case key[0] == keyNumber:
		return 9
	case key[0] == keyString || key[0] == keyComposite:
		return bytes.IndexByte(key, 0) + 1
	default:
		return 1
	}
}

// CutKey decodes the first component of key, and reports whether it is complete.
func CutKey(key []byte) (component Value, rest []byte, ok bool) {
	if len(key) == 0 {
		return Value{}, nil, false
	}
	switch tag, body := key[0], key[1:]; tag {
	case keyAbsent:
		return Value{}, body, true
	case keyNull:
		return Value{Kind: Null}, body, true
	case keyFalse, keyTrue:
		return NewBoolean(tag == keyTrue), body, true
	case keyNumber:
		if len(body) < 8 {
			break
		}
		bits := binary.BigEndian.Uint64(body) ^ 1<<63
		if bits>>63 == 1 {
			bits = ^bits | 1<<63
		}
		return NewNumber(math.Float64frombits(bits)), body[8:], IsFinite(math.Float64frombits(bits))
	case keyString, keyComposite:
		escaped, rest, isTerminated := bytes.Cut(body, []byte{0})
		if component = NewString(keyUnescaper.Replace(string(escaped))); tag == keyComposite {
			component.Kind = Composite
		}
		return component, rest, isTerminated
	}
	return Value{}, nil, false
}

var keyUnescaper = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
