package quickjs

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// serializer evaluates an expression and serializes it with both implementations.
type serializer struct {
	vm       *VM
	evaluate Value
	// digitCorrections shortens the 54 powers of two that the engine prints with extra digits.
	digitCorrections *strings.Replacer
}

func newSerializer(t testing.TB) serializer {
	vm, evaluate := loadFunction(t, testLimits, `export default (value) => {
		return [value, () => JSON.stringify(value) ?? "null"];
	}`)
	t.Cleanup(vm.Close)
	return serializer{vm, evaluate, newDigitCorrections(t, vm)}
}

// newDigitCorrections takes the right digits from encoding/json, which formats numbers as ECMAScript specifies.
func newDigitCorrections(t testing.TB, vm *VM) *strings.Replacer {
	var printed string
	require.NoError(t, vm.Run(func() error {
		printed, _ = vm.GetString(compileInRun(t, vm, "export default "+powersOfTwo+".join()"))
		return nil
	}))
	var replacements []string
	for index, text := range strings.Split(printed, ",") {
		shortest, err := json.Marshal(math.Ldexp(1, index-1074))
		require.NoError(t, err)
		if text != string(shortest) {
			require.Greater(t, len(text), len(shortest))
			replacements = append(replacements, text, string(shortest))
		}
	}
	require.Len(t, replacements, 2*54)
	return strings.NewReplacer(replacements...)
}

const powersOfTwo = "Array.from({ length: 2098 }, (_, index) => 2 ** (index - 1074))"

// compare requires that AppendPlainJSON either declines or agrees with JSON.stringify.
func (s serializer) compare(t require.TestingT, source string) (isPlain bool) {
	require.NoError(t, s.vm.Run(func() error {
		pair, err := s.vm.Call(s.evaluate, compileInRun(t, s.vm, "export default ("+source+")"))
		require.NoError(t, err, source)
		elements, _ := pair.GetElements()
		var actual []byte
		if actual, isPlain = s.vm.AppendPlainJSON(nil, elements[0], math.MaxInt); !isPlain {
			return nil
		}
		text, err := s.vm.Call(elements[1])
		require.NoError(t, err, source)
		expected, _ := s.vm.GetString(text)
		require.Equal(t, s.digitCorrections.Replace(expected), string(actual), source)
		return nil
	}))
	return isPlain
}

func drawString(t *rapid.T) string {
	units := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 0x7f), rapid.IntRange(0, 0xff), rapid.IntRange(0x100, 0xd7ff),
		rapid.IntRange(0x2027, 0x202a), rapid.IntRange(0x10000, 0x10ffff)), 0, 20).Draw(t, "code points")
	var source strings.Builder
	for _, unit := range units {
		fmt.Fprintf(&source, `\u{%x}`, unit)
	}
	return `"` + source.String() + `"`
}

func drawExpression(t *rapid.T, depth int, special []string) string {
	switch rapid.IntRange(0, min(6, 3+3*depth)).Draw(t, "kind") {
	case 0:
		return drawString(t)
	case 1:
		return fmt.Sprint(rapid.OneOf(rapid.Float64(), rapid.Float64Range(-1e22, 1e22)).Draw(t, "number"))
	case 2:
		return fmt.Sprint(rapid.Int64().Draw(t, "integer"))
	case 3:
		return rapid.SampledFrom(special).Draw(t, "special")
	case 4:
		var elements []string
		for range rapid.IntRange(0, 4).Draw(t, "length") {
			elements = append(elements, drawExpression(t, depth-1, special))
		}
		return "[" + strings.Join(elements, ",") + "]"
	}
	var properties []string
	for range rapid.IntRange(0, 4).Draw(t, "size") {
		properties = append(properties, fmt.Sprintf("['k' + %s]: %s", drawString(t), drawExpression(t, depth-1, special)))
	}
	return "({" + strings.Join(properties, ",") + "})"
}

var plainExpressions = []string{
	"null", "undefined", "true", "false", "-0", "1e21", "1e-7", "2 ** 31", "0.1 + 0.2",
	`"ab".repeat(600) + "é".repeat(9000) + "😀".repeat(600)`, // a rope
	`((row) => (delete row.b, row))({ a: 1, b: 2, c: 3 })`,
	`Object.freeze({ a: 1 })`, `({ [Symbol("s")]: 1, a: 2 })`, `Object.defineProperty({}, "hidden", { value: 1 })`,
	`[1, 2, 3].map((n) => n).filter((n) => n > 1)`, `JSON.parse('{"__proto__":[1]}')`, `({ "01": 1, "-1": 2 })`,
}

var unusualExpressions = []string{
	"NaN", "-Infinity", "1n", "Symbol()", "() => 1", "new Date(0)", "new Map()", "new String('s')", `"\ud800"`, `({ "\udc00": 1 })`,
	"[1, , 2]", "new Array(3)", "((list) => (list.length = 4, list))([1])", "({ b: 1, 2: 1, 1: 1 })", "({ b: 1, 4000000000: 1 })",
	"({ get a() { return 1 } })", "({ toJSON: () => 1 })", "Object.assign([1], { toJSON: () => 2 })", "new Proxy({ a: 1 }, {})",
	"new (class { a = 1; toJSON() { return 2 } })", "new (class extends Array { toJSON() { return 2 } })", "new Uint8Array(2)",
	"(Object.prototype.toJSON = () => 1, {})", "(Array.prototype.toJSON = () => 1, [])", "((cycle) => (cycle.push(cycle), cycle))([])",
	"(Object.setPrototypeOf(Array.prototype, null), Object.prototype.toJSON = () => 1, {})",
}

func TestPlainDataSerializesLikeStringify(t *testing.T) {
	s := newSerializer(t)
	assert.True(t, s.compare(t, powersOfTwo))
	for _, source := range plainExpressions {
		assert.True(t, s.compare(t, source), source)
	}
	rapid.Check(t, func(t *rapid.T) { require.True(t, s.compare(t, drawExpression(t, 4, plainExpressions))) })
}

func TestUnusualDataIsLeftToStringify(t *testing.T) {
	s := newSerializer(t)
	for _, source := range unusualExpressions {
		assert.False(t, s.compare(t, source), source)
	}
	rapid.Check(t, func(t *rapid.T) { s.compare(t, drawExpression(t, 3, unusualExpressions)) })
}

// The second object has another shape at the address of the first one's.
func TestNamesDoNotSurviveASerialization(t *testing.T) {
	s := newSerializer(t)
	for _, source := range []string{`{ first: 1 }`, `{ other: 1 }`} {
		assert.True(t, s.compare(t, source))
	}
}

func TestSerializationStopsAtTheLimit(t *testing.T) {
	s := newSerializer(t)
	require.NoError(t, s.vm.Run(func() error {
		pair, err := s.vm.Call(s.evaluate, compileInRun(t, s.vm, `export default Array(60).fill().reduce((shared) => [shared, shared], 0)`))
		require.NoError(t, err)
		elements, _ := pair.GetElements()
		text, isPlain := s.vm.AppendPlainJSON(nil, elements[0], 1000)
		assert.True(t, isPlain)
		assert.InDelta(t, 1010, len(text), 10)
		return nil
	}))
}

func TestLongStringIsCopiedOnlyUpToTheLimit(t *testing.T) {
	const maxBytes = 1 << 20
	s := newSerializer(t)
	for _, character := range []string{`x`, `\u0001`, `\n`, `\u20ac`} {
		require.NoError(t, s.vm.Run(func() error {
			list, err := s.vm.Call(s.evaluate, compileInRun(t, s.vm, `export default ["`+character+`".repeat(1024).repeat(4096)]`))
			require.NoError(t, err)
			elements, _ := list.GetElements()
			text, isPlain := s.vm.AppendPlainJSON(nil, elements[0], maxBytes)
			assert.True(t, isPlain)
			assert.Greater(t, len(text), maxBytes)
			assert.Less(t, cap(text), maxBytes*5/4)
			return nil
		}))
	}
}

func FuzzParseJSON(f *testing.F) {
	for _, seed := range []string{`"a"`, `["a","","b"]`, `["a",]`, `["a"`, `"a","b"`, `["a"]]`, `[]`, `["a\"b"]`, `["é"]`, "\"\t\"", `["a"x"b"]`, `"`, ``} {
		f.Add(seed)
	}
	vm, isSame := loadFunction(f, testLimits, `export default (text, parsed) => JSON.stringify(JSON.parse(text)) === JSON.stringify(parsed)`)
	f.Cleanup(vm.Close)
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, vm.Run(func() error {
			parsed, isSimple := vm.parseStrings(text)
			if !isSimple {
				return nil
			}
			result, err := vm.Call(isSame, vm.NewString(text), parsed)
			require.True(t, result.IsTrue())
			return err
		}))
	})
}
