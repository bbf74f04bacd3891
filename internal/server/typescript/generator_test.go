package typescript

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// productions is a grammar of JavaScript that uses the rows a and b and the list rows. A nonterminal is @ and a name.
// The first list of a nonterminal ends the recursion, and mostly only copies fields. The second has every other use.
var productions = map[string][2][]string{
	"Field": {strings.Fields(`id group rank text text flag optional mixed nested other`)},
	"Row":   {{`a`, `b`, `(rows[0] ?? a)`, `(rows.at(-1) ?? b)`}},
	"Object": {{`@Row`, `({ @Field: @Row.@Field })`}, {
		`({ @Member, @Member })`, `({ @Member, @Member, @Member })`, `({ @Member })`, `({ ...@Object, @Member })`, `(@Value ? @Object : @Object)`,
		`Object.assign({}, @Object)`, `Object.assign(@Object, @Object)`, `Object.freeze(@Object)`, `Object.seal(@Object)`, `Object.preventExtensions(@Object)`,
		`Object.create(@Object)`, `({ __proto__: @Row, @Member })`, `Object.fromEntries(Object.entries(@Object).slice(2))`, `Object.getOwnPropertyDescriptors(@Object)`,
		`Object.defineProperty(@Object, "@Field", { enumerable: false })`, `Object.setPrototypeOf(@Object, null)`,
		`new Proxy(@Object, {})`, `new Proxy(@Object, { get: (target, name) => typeof target[name] === "string" ? target[name].length : target[name] })`,
		`structuredClone(@Row)`, `JSON.parse(JSON.stringify(@Object))`, `(({ @Field: _, ...rest }) => rest)(@Object)`,
		`(({ text, optional = text }) => ({ text, optional }))(@Object)`, `new (class { first = @Row.@Field; #second = @Row.@Field; third = this.#second; })()`,
		`new (class extends (function (target) { return target; }) { @Field = @Row.@Field; })(@Object)`, `new Map([[1, @Object]]).get(1)`,
	}},
	"Member": {{`@Field: @Row.@Field`, `copy: @Row?.@Field`, `other: @Row.@Field ?? @Row.@Field`, `...@Row`, `@Field: a.@Field, @Field: a.@Field`}, {
		`@Field: b.@Field, @Field: b.@Field, copy: b.@Field`,
		`@Field: @Value`, `@Field: @Object.@Field`, `inner: @Object`, `list: @List`, `...@Object`, `...@Value`, `choice: @Value ? @Row.@Field : @Row.@Field`,
		`both: @Value && @Row.@Field`, `either: @Row.@Field || @Row.@Field`, `deep: rows[3]?.nested?.rank ?? null`, `[@Row.text]: @Row.@Field`, `7: @Row.@Field`,
		`"": @Row.@Field`, `get ["computed"]() { return @Row.@Field; }`, `get ["self"]() { return this.text; }`, `then: @Row.@Field`,
		`toJSON: () => ({ late: @Row.@Field })`, `date: new Date(0)`, `size: @Row.text.length`,
	}},
	"List": {{`rows`, `rows.map((a) => ({ @Member, @Member }))`, `[@Row, @Row]`}, {
		`@List.map((a) => @Object)`, `[@Object, ...@List]`, `@List.filter((a) => @Value)`, `@List.slice(1)`, `@List.toReversed()`,
		`rows.sort((a, b) => String(a.text).localeCompare(b.text))`,
		`rows.toSorted((a, b) => !b.flag - !a.flag)`, `[...new Map(@List.map((a) => [a.@Field, a])).values()]`,
	}},
	"Value": {{`@Row.@Field`, `1`, `null`}, {
		`@Object.@Field`, `@Object["@Field"]`, `@Object`, `@List`, `[@Value]`, `(@Value + @Value)`, `(@Value === @Value)`, `(@Value < @Value)`, `(typeof @Value)`, "`${@Value}`",
		`JSON.stringify(@Object)`, `JSON.stringify(@Object, ["@Field"])`, `Object.keys(@Object)`, `Object.values(@Object)`, `Object.entries(@Object)`,
		`("@Field" in @Object)`, `Object.hasOwn(@Object, "@Field")`, `Reflect.get(@Object, "@Field")`, `Object.getOwnPropertyDescriptor(@Object, "@Field")`,
		`Object.isFrozen(@Object)`, `@List.length`, `@List.findIndex((a) => @Value)`, `@List.reduce((sum, a) => sum + a.@Field, "")`, `@Row.nested.rank`,
		`Array.from({ length: @Row.rank })`, `new Error("", { cause: @Row.@Field }).cause`, `Object.defineProperty({}, "a", { value: @Row.@Field, enumerable: @Row.flag })`,
		`(1234.5).toLocaleString("en", { useGrouping: @Row.flag })`, `({ copy: a.nested }).copy === a.nested`,
	}},
	"Statement": {{``}, {
		`a = @Object;`, `rows = @List;`, `@Row.@Field = @Value;`, `@Row.rank++;`, `@Row.@Field ??= 1;`, `delete @Row.@Field;`, `if (@Value) { @Statement }`,
		`if (@Value) return @Object;`, `if (@Row.flag) throw new RangeError(@Row.text);`, `try { @Statement @Statement } catch (error) { b = { text: error.name }; }`,
		`for (const name in a) if (name < "h") b = { ...b, [name]: a[name] };`, `for (const { @Field: part } of rows) if (part) rows = rows.slice(1);`,
		`{ const copy = { nested: a.nested }; if (Array.isArray(copy.nested)) copy.nested.push(1); }`, `@Statement @Statement`,
	}},
}

var nonterminalPattern = regexp.MustCompile(`@[A-Z][a-z]+`)

// expandTemplate replaces the nonterminals of template, with at most depth recursive productions inside each other.
func expandTemplate(random *rand.Rand, template string, depth int) string {
	return nonterminalPattern.ReplaceAllStringFunc(template, func(nonterminal string) string {
		choices := productions[nonterminal[1:]]
		if depth > 0 && choices[1] != nil && random.IntN(4) > 0 {
			return expandTemplate(random, chooseElement(random, choices[1]...), depth-1)
		}
		return expandTemplate(random, chooseElement(random, choices[0]...), 0)
	})
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func generateFunctionBody(random *rand.Rand) string {
	return expandTemplate(random, `@Statement return `+chooseElement(random, `@Object`, `@List`, `{ @Member, @Member, value: @Value }`)+`;`, random.IntN(4))
}

// The compiler rewrites object literals whether or not a run is traced, so only another engine can check the rewritten code.
func TestGeneratedFunctionsMatchNode(t *testing.T) {
	const rows = `let rows = [{ id: "a", rank: 2, text: "é", flag: true, mixed: null, nested: [1] }, { id: "b", rank: 0, text: "", flag: false, optional: "o", nested: { rank: 1 } }],
		[b, a] = rows;`
	evaluateInNode, evaluate, random := startNode(t), newEvaluator(t), rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		expression := wrapStatements(rows + `return JSON.stringify((() => { "use strict"; ` + generateFunctionBody(random) + ` })());`)
		expected, actual := evaluateInNode(expression), evaluate(expression)
		clonesProxy := expected.Value == "threw DataCloneError" && strings.Contains(expression, "new Proxy") // which only Node.js refuses
		if !strings.Contains(actual.Refusal, "useGrouping") && !clonesProxy {
			require.Equal(t, expected, actual, expression)
		}
	}
}
