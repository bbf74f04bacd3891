package value

import (
	"strconv"
	"strings"
)

// MaxFlatMemberCount is a capacity for ParseFlatObject that fits on the stack.
const MaxFlatMemberCount = 16

// Member is a name and a value of a JSON object.
type Member struct {
	Name  string
	Value Value
}

// ParseFlatObject is a fast path for the usual arguments of a function: an object with no white
// space whose members are booleans, canonical numbers and ASCII strings without escapes. It appends
// the members, which share the memory of text and may repeat a name, to dst. It reports false for
// any other text, valid or not, and if dst lacks capacity.
func ParseFlatObject(dst []Member, text string) (_ []Member, ok bool) {
	if text == "{}" {
		return dst, true
	}
	for separator := "{"; text != "}" || separator == "{"; separator = "," {
		var member Member
		if text, ok = strings.CutPrefix(text, separator); !ok || len(dst) == cap(dst) {
			return nil, false
		}
		if member.Name, text, ok = CutPlainString(text); !ok || !strings.HasPrefix(text, ":") {
			return nil, false
		}
		if member.Value, text, ok = cutScalar(text[1:]); !ok {
			return nil, false
		}
		dst = append(dst, member)
	}
	return dst, true
}

// CutPlainString removes a leading JSON string from text, if it is ASCII without escapes.
func CutPlainString(text string) (content, rest string, ok bool) {
	if len(text) == 0 || text[0] != '"' {
		return "", "", false
	}
	end := 1 + countPlain(text[1:])
	if end == len(text) || text[end] != '"' {
		return "", "", false
	}
	return text[1:end], text[end+1:], true
}

func cutScalar(text string) (scalar Value, rest string, ok bool) {
	if content, rest, ok := CutPlainString(text); ok {
		return NewString(content), rest, true
	}
	end := 0
	for end < len(text) && text[end] != ',' && text[end] != '}' {
		end++
	}
	literal, rest := text[:end], text[end:]
	if literal == "true" || literal == "false" {
		return NewBoolean(literal == "true"), rest, true
	}
	// ParseFloat accepts more than JSON does, but nothing more survives the round trip.
	number, err := strconv.ParseFloat(literal, 64)
	var buffer [32]byte
	return NewNumber(number), rest, err == nil && IsFinite(number) && string(AppendNumber(buffer[:0], number)) == literal
}
