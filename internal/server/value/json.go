package value

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// MaxDepth limits the nesting of arrays and objects.
const MaxDepth = 64

// maxPointerBytes limits the path in an error message.
const maxPointerBytes = 200

// PointerError is an error whose text has the path of a part of a JSON value.
type PointerError struct {
	prefix  string
	pointer jsontext.Pointer
	suffix  string
}

func (e *PointerError) Error() string { return e.Describe(string(e.pointer)) }

// Describe returns the text of the error with another path.
func (e *PointerError) Describe(path string) string {
	return fmt.Sprintf("%s%.*q%s", e.prefix, maxPointerBytes, path, e.suffix)
}

// A Tree is a parsed JSON value: nil, bool, float64, string, []Tree or map[string]Tree.
type Tree = any

// ParseTree parses JSON. It refuses duplicate names, invalid Unicode, nesting beyond MaxDepth, and
// integers that a float64 would round.
func ParseTree(text []byte) (Tree, error) { return parseTree(text, MaxDepth) }

// ParseRowObject parses a row as ParseTree does, except that MaxDepth applies to each field, as it
// does when a function writes one. It returns the members sorted by name, and expects up to columnCount.
func ParseRowObject(text []byte, columnCount int) ([]Member, error) {
	compareNames := func(a, b Member) int { return strings.Compare(a.Name, b.Name) }
	if members, isFlat := ParseFlatObject(make([]Member, 0, columnCount), string(text)); isFlat {
		slices.SortFunc(members, compareNames)
		if len(slices.CompactFunc(members, func(a, b Member) bool { return a.Name == b.Name })) == len(members) {
			return members, nil
		}
	}
	tree, err := parseTree(text, MaxDepth+1)
	if err != nil {
		return nil, err
	}
	object, isObject := tree.(map[string]Tree)
	if !isObject {
		return nil, errors.New("expected an object")
	}
	members := make([]Member, 0, columnCount)
	for name, member := range object {
		members = append(members, Member{name, ConvertTree(member)})
	}
	slices.SortFunc(members, compareNames)
	return members, nil
}

func parseTree(text []byte, maxDepth int) (Tree, error) {
	var tree Tree
	if err := json.Unmarshal(text, &tree); err != nil {
		return nil, describeParseError(err)
	}
	if exceedsDepth(tree, maxDepth) {
		return nil, fmt.Errorf("arrays and objects are nested deeper than the limit of %d levels", MaxDepth)
	}
	return tree, checkIntegers(text)
}

// maxExactDigitCount is the number of decimal digits that every normal float64 keeps.
const maxExactDigitCount = 15

// hasLongRun reports whether text has over maxExactDigitCount consecutive characters from first to '9'.
func hasLongRun(text []byte, first byte) bool {
	count := 0
	return slices.ContainsFunc(text, func(character byte) bool {
		if count++; character < first || character > '9' {
			count = 0
		}
		return count > maxExactDigitCount
	})
}

// checkIntegers requires valid JSON.
func checkIntegers(text []byte) error {
	if !hasLongRun(text, '0') {
		return nil
	}
	return checkLiterals(text, "the integer in ", IsRoundedInteger)
}

// CheckExactNumbers refuses valid JSON with a number that would read back with another decimal value.
func CheckExactNumbers(text []byte) error {
	if !MayHaveRoundedNumber(text) {
		return nil
	}
	return checkLiterals(text, "the number in ", func(literal string) bool {
		number, err := strconv.ParseFloat(literal, 64)
		return err == nil && !HasSameDigits(literal, number)
	})
}

// MayHaveRoundedNumber is false for most JSON that CheckExactNumbers accepts, and for none that it refuses.
func MayHaveRoundedNumber(text []byte) bool {
	return hasLongRun(text, '.') || bytes.Contains(text, []byte("e-")) || bytes.Contains(text, []byte("E-"))
}

// HasSameDigits reports whether number is written with the significant digits of literal, which may have any separators.
func HasSameDigits(literal string, number float64) bool {
	return getSignificantDigits(literal) == getSignificantDigits(strconv.FormatFloat(number, 'e', -1, 64))
}

func getSignificantDigits(literal string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(literal), "e")
	digits := slices.DeleteFunc([]byte(mantissa), func(character byte) bool { return character < '0' || character > '9' })
	return string(bytes.Trim(digits, "0"))
}

func checkLiterals(text []byte, errorPrefix string, isRounded func(literal string) bool) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		if token.Kind() == '0' && isRounded(token.String()) {
			return &PointerError{errorPrefix, decoder.StackPointer(), " has more digits than a number holds; use a string"}
		}
	}
	return nil
}

// IsRoundedInteger reports whether literal is a whole number that would read back as another one. AppendNumber writes
// the shortest digits that identify a number, so this includes some integers that a float64 holds exactly.
func IsRoundedInteger(literal string) bool {
	number, _ := strconv.ParseFloat(literal, 64)
	return math.Abs(number) > MaxSafeInteger && !strings.ContainsAny(literal, ".eE") &&
		strconv.FormatFloat(number, 'f', -1, 64) != literal
}

func describeParseError(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		cause := syntax.Err
		if strings.HasPrefix(cause.Error(), "invalid surrogate pair") { // it quotes the text after it, which may be stored data
			cause = errors.New("a string has an unpaired surrogate")
		}
		if syntax.JSONPointer == "" {
			return fmt.Errorf("invalid JSON at byte %d: %w", syntax.ByteOffset, cause)
		}
		return &PointerError{fmt.Sprintf("invalid JSON at byte %d, in ", syntax.ByteOffset), syntax.JSONPointer, ": " + cause.Error()}
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return &PointerError{"the number in ", semantic.JSONPointer, " is outside the range of a 64-bit float"}
	}
	return err
}

func exceedsDepth(tree Tree, depth int) bool {
	isTooDeep := func(child Tree) bool { return exceedsDepth(child, depth-1) }
	switch node := tree.(type) {
	case []Tree:
		return depth == 0 || slices.ContainsFunc(node, isTooDeep)
	case map[string]Tree:
		for _, child := range node {
			if isTooDeep(child) {
				return true
			}
		}
		return depth == 0
	}
	return false
}

// ConvertTree returns tree as a Value. The text of a Composite is canonical.
func ConvertTree(tree Tree) Value {
	switch node := tree.(type) {
	case nil:
		return Value{Kind: Null}
	case bool:
		return NewBoolean(node)
	case float64:
		return NewNumber(node)
	case string:
		return NewString(node)
	}
	return Value{Kind: Composite, Text: viewAsString(AppendTree(nil, tree))}
}

// AppendTree appends canonical JSON: equal trees give equal bytes. Names are sorted.
func AppendTree(dst []byte, tree Tree) []byte {
	switch node := tree.(type) {
	case []Tree:
		dst = append(dst, '[')
		for _, element := range node {
			dst = append(AppendTree(dst, element), ',')
		}
		return CloseList(dst, ']')
	case map[string]Tree:
		dst = append(dst, '{')
		for _, name := range slices.Sorted(maps.Keys(node)) {
			dst = append(AppendString(dst, name), ':')
			dst = append(AppendTree(dst, node[name]), ',')
		}
		return CloseList(dst, '}')
	}
	return ConvertTree(tree).AppendJSON(dst)
}

// CloseList ends an array or object each of whose members was followed by a comma.
func CloseList(dst []byte, delimiter byte) []byte {
	if last := len(dst) - 1; dst[last] == ',' {
		dst[last] = delimiter
		return dst
	}
	return append(dst, delimiter)
}

// AppendJSON appends the value, or null if it is Absent.
func (v Value) AppendJSON(dst []byte) []byte {
	switch v.Kind {
	case Boolean:
		return strconv.AppendBool(dst, v.Number != 0)
	case Number:
		return AppendNumber(dst, v.Number)
	case String:
		return AppendString(dst, v.Text)
	case Composite:
		return append(dst, v.Text...)
	default:
		return append(dst, "null"...)
	}
}

// AppendNumber appends a finite number as JSON.stringify writes it.
func AppendNumber(dst []byte, number float64) []byte {
	if integer, ok := ConvertToSafeInteger(number); ok {
		return strconv.AppendInt(dst, integer, 10)
	}
	return jsontext.AppendFloat(dst, number, 64)
}

// AppendString appends text as JSON.stringify writes it. Invalid UTF-8 becomes U+FFFD.
func AppendString(dst []byte, text string) []byte {
	if IsPlain(text) {
		return appendPlainString(dst, text)
	}
	dst, _ = jsontext.AppendQuote(dst, text) // the error only reports the replacement
	return dst
}

func appendPlainString(dst []byte, text string) []byte {
	return append(append(append(dst, '"'), text...), '"')
}

// IsPlain reports whether text is ASCII that JSON writes without an escape sequence.
func IsPlain(text string) bool { return countPlain(text) == len(text) }

// countPlain returns the length of the longest prefix of text that is plain.
func countPlain(text string) int {
	if len(text) < 8 {
		for index := range len(text) {
			if character := text[index]; character < ' ' || character > 0x7f || character == '"' || character == '\\' {
				return index
			}
		}
		return len(text)
	}
	// The last word overlaps the one before it.
	for offset, last := 0, len(text)-8; ; offset = min(offset+8, last) {
		// A byte's high bit is set if it is not ASCII, or by the borrow if it is below the space, a
		// quote or a backslash. A borrow can mark later bytes wrongly, but not the first.
		word := loadWord(text[offset:])
		if flags := (word | (word - ones*' ') | (word ^ ones*'"' - ones) | (word ^ ones*'\\' - ones)) & highBits; flags != 0 {
			return offset + bits.TrailingZeros64(flags)/8
		}
		if offset == last {
			return len(text)
		}
	}
}

// Masks of the lowest and the highest bit of each byte of a word.
const ones, highBits = 0x0101010101010101, 0x8080808080808080

func loadWord(text string) uint64 {
	_ = text[7]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}

// MaxJSONBytes is the size of the largest text that a function may produce. Encoders stop soon after it.
const MaxJSONBytes = 64 << 20

// GrowLargeBuffer doubles a large buffer that is nearly full. append would grow it by a quarter, and so copy it five times over.
func GrowLargeBuffer(buffer []byte) []byte {
	const minLargeBytes = 64 << 10
	length := len(buffer)
	if length < minLargeBytes || cap(buffer)-length >= length/8 || cap(buffer) > MaxJSONBytes {
		return buffer
	}
	return append(make([]byte, 0, min(2*length, MaxJSONBytes+minLargeBytes)), buffer...)
}
