package typescript

import (
	"encoding/base64"
	"fmt"
	"testing"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// evaluateQuery returns the result of an async query with the body, as JSON.
func evaluateQuery(t *testing.T, body string) string {
	return newTestApp(t, "export const run = query(async () => {"+body+"});").requireValue("app:run", "{}")
}

// checkQueryResult returns an error unless evaluateQuery returns expected.
func checkQueryResult(t *testing.T, expected, body string) error {
	t.Helper()
	if actual := evaluateQuery(t, body); actual != expected {
		return fmt.Errorf("the query returned %s instead of %s", actual, expected)
	}
	return nil
}

func TestAsUintNEqualsABitMask(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `return [0, 1, 31, 32, 33, 63, 64, 65, 128, 200].flatMap((bits) =>
		[0n, -1n, 3000000000n, 2n ** 63n, -(2n ** 70n), 2n ** 130n - 1n]
			.filter((value) => BigInt.asUintN(bits, value) !== (value & (2n ** BigInt(bits) - 1n)))
			.map((value) => bits + ":" + value));`))
}

func TestClosuresKeepTheVariablesOfTheirIteration(t *testing.T) {
	for name, loop := range map[string]string{
		"continue":                   `for (let id = 0; id < 3; id++) { keep(() => id); if (id === 0) continue; }`,
		"continue without increment": `for (let id = -1; id++ < 2;) { keep(() => id); continue; }`,
		"continue without test":      `for (let id = 0; ; id++) { if (id === 3) break; keep(() => id); continue; }`,
		"continue of an outer loop":  `outer: for (let id = 0; id < 3; id++) for (const n of [1, 2]) { keep(() => id); continue outer; }`,
		"closure in the increment":   `for (let id = -1; id < 2; keep(() => id), id++) continue;`,
		"exception":                  `for (const n of [0, 1, 2]) try { const id = n; keep(() => id); throw 0; } catch {}`,
		"exception in a loop":        `for (const n of [0, 1, 2]) try { for (const id of [n]) { keep(() => id); throw 0; } } catch {}`,
		"exception in catch":         `for (const n of [0, 1, 2]) try { try { throw n; } catch (id) { keep(() => id); throw 0; } } catch {}`,
		"return that finally ends":   `for (const n of [0, 1, 2]) try { const id = n; keep(() => id); return; } finally { continue; }`,
		"loop in eval":               `eval("for (let id = 0; id < 3; id++) { keep(() => id); continue; }");`,
		"closure in eval":            `(function () { for (const n of [0, 1, 2]) try { const id = n; keep(eval("() => id")); throw 0; } catch {} })();`,
		"Function constructor":       `new Function("keep", "for (let id = 0; id < 3; id++) { keep(() => id); continue; }")(keep);`,
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "[0,1,2]", evaluateQuery(t, `const closures = [], keep = (closure) => closures.push(closure);`+loop+`return closures.map((get) => get());`))
		})
	}
}

func TestParameterExpressionsShareTheParametersWithTheBody(t *testing.T) {
	for name, expression := range map[string]string{
		"assignment":                `((rate, first = rate++) => rate)(1)`,
		"assignment and var":        `((rate, first = rate++) => { var rate; return rate; })(1)`,
		"closure":                   `((rate, read = () => rate) => { var factor = 2; rate *= factor; return read(); })(1)`,
		"closure that assigns":      `((rate, double = () => (rate *= 2)) => (double(), rate))(1)`,
		"pattern":                   `(({ rate, read = () => rate }) => { rate *= 2; return read(); })({ rate: 1 })`,
		"rest":                      `((read = () => rates[0], ...rates) => { rates = [2]; return read(); })()`,
		"pattern of rest":           `((...[rate, read = () => rate]) => { rate *= 2; return read(); })(1)`,
		"arguments":                 `(function (rate, read = () => rate + arguments[0]) { rate = 2; return read() + arguments[0]; })(0)`,
		"generator":                 `(function* (rate, read = () => rate) { rate *= 2; yield read(); })(1).next().value`,
		"async function":            `(async (rate, read = () => rate) => { rate *= await 2; return read(); })(1)`,
		"computed method name":      `(async () => ({ [await String(0)](rate, read = () => rate) { rate *= 2; return read(); } })[0](1))()`,
		"derived constructor":       `new (class extends Object { #factor = 2; constructor(rate, read = () => rate) { super(); rate *= this.#factor; this.rate = read(); } })(1).rate`,
		"eval in a default value":   `(function (rate, read = eval("() => rate")) { rate *= 2; return read(); })(1)`,
		"eval in the body":          `(function (rate, read = () => rate) { var factor = 2; eval("rate = factor * arguments[0]"); return read(); })(1)`,
		"hoisted function":          `((rate, read = () => rate) => { double(); return read(); function double() { rate *= 2; } })(1)`,
		"var in other code":         `((rate, read = () => /[)}]/.test("}") * rate) => { "var rate"; (() => { var rate; })(); rate *= 2; return read(); })(1)`,
		"var of a parameter":        `((rate, read = () => rate) => { rate += 2; return rate - read(); { var rate; } })(1)`,
		"var of a pattern's name":   `(([rate], read = () => rate) => { var rate = rate + 2; return rate - read(); })([1])`,
		"var copied before a yield": `((keep) => { const generator = (function* (rate, _ = (keep.set = () => rate++)) { var rate; yield rate; })(2); keep.set(); return generator.next().value; })({})`,
		"function of a parameter":   `((rate, read = () => rate) => { function rate() { return 1; } return rate() + read(); })(1)`,
		"var of an outer name":      `((rate) => ((read = () => rate) => { var rate = 3; return read(); })())(2)`,
		"var of a computed key":     `((key) => (({ [key]: rate }) => { var key; return rate; })({ id: 2 }))("id")`,
	} {
		t.Run(name, func(t *testing.T) {
			// The bundler renames variables, but not in the source of the Function constructor.
			require.Equal(t, "[2,2]", evaluateQuery(t, fmt.Sprintf(`return [await %s, await new Function(%q)()];`, expression, `"use strict"; return `+expression)))
		})
	}
}

func TestParameterScopesOutsideStrictMode(t *testing.T) {
	for name, expression := range map[string]string{
		"function in a block":                `(function (rate, read = () => rate) { { function double() { rate *= 2; } } double(); return read(); })(1)`,
		"function in a block before let":     `((rate) => (function (read = () => rate) { { function rate() {} } let rate = 3; return rate - read(); })())(1)`,
		"function in a block before const":   `(function (read = () => 1) { { function rate() {} } const rate = 2; return rate; })()`,
		"labeled function of a parameter":    `(function (rate, read = () => rate) { label: function rate() { return 1; } return rate() + read(); })(1)`,
		"var arguments":                      `(function (rate, read = () => rate) { var arguments; rate += arguments[0]; return read(); })(1)`,
		"var in eval":                        `(function (rate, first = rate++, read = () => rate) { eval("var rate"); return rate === undefined && read(); })(1)`,
		"eval in the body":                   `(function (rate, read = () => rate) { eval(""); rate *= 2; return read(); })(1)`,
		"var in the eval of a default value": `(function (_ = eval("var rate = 1"), read = () => rate) { eval("var rate = 3"); return rate - read(); })()`,
		"block function of a parameter":      `(function (rate, read = () => rate) { { function rate() {} } rate *= 2; return read(); })(1)`,
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "2", evaluateQuery(t, fmt.Sprintf(`return (0, eval)(%q);`, expression)))
		})
	}
}

func TestLengthExcludesARestParameter(t *testing.T) {
	require.Equal(t, "[0,1,2,1,1]", evaluateQuery(t, `
		return [(...[a]) => a, (a, ...{ b }) => b, (a, [b], ...[c = 1]) => c, (a, b = 1, ...[c]) => c, (a, ...b) => b].map(({ length }) => length);`))
}

// formatFunctionCall returns the body of a query that runs source outside strict mode, and returns its result or the name of its error.
func formatFunctionCall(source string) string {
	return fmt.Sprintf(`try { return String(new Function(%q)()); } catch (error) { return error.name; }`, source)
}

func TestScopesOfDeclarationsOutsideStrictMode(t *testing.T) {
	for _, test := range []struct{ name, source, expected string }{
		{"block before let", `{ { function rate() {} } let rate; } return rate;`, "ReferenceError"},
		{"block before let and var", `{ { function rate() {} } let rate; } var rate; return rate;`, "undefined"},
		{"block before let in an arrow function", `var rate = 1; return (factor => { { { function rate() {} } let rate; } return rate * factor; })(2);`, "2"},
		{"block before let in eval", `eval("{ { function rate() {} } let rate; }"); return rate;`, "ReferenceError"},
		{"block in eval inside let", `let rate = 1; eval("{ function rate() {} }"); return rate;`, "1"},
		{"block function arguments", `const before = typeof arguments; { function arguments() {} } return [before, typeof arguments];`, "object,function"},
		{"identity of a block function", `let inner; { inner = rate; function rate() {} } return inner === rate;`, "true"},
		{"name of a pattern parameter", `return (function ({ rate }) { { function rate() {} } return rate; })({ rate: 1 });`, "1"},
		{"let of a pattern parameter", `return (function ({ rate }) { let rate; })({});`, "SyntaxError"},
		{"let and function in eval", `eval("let rate; function rate() {}");`, "SyntaxError"},
		{"let after a second var", `var rate; { var rate; let rate; }`, "SyntaxError"},
		{"let after a second var and a nested function", `var rate; function inner(id) { { let id; } } { var rate; let rate; }`, "SyntaxError"},
		{"nested functions in a repeated eval", `const source = "(function (id) { { let id; } return (function (id) { { let id; } return id; })(id); })(1)"; return [eval(source), eval(source)];`, "1,1"},
		{"let of a catch pattern", `try {} catch ([rate]) { let rate; }`, "SyntaxError"},
		{"let after an empty catch block", `try {} catch ([rate]) {} { let rate = 1; return rate; }`, "1"},
		{"class named arguments", `class arguments {}`, "SyntaxError"},
		{"label before var", `label: function rate() {} var rate = 1; return rate;`, "1"},
		{"label after var of parameter", `return (function (rate, read = () => rate) { var rate; label: function rate() {} return typeof rate; })(1);`, "function"},
		{"label and comments", "return rate(); var rate; first: second: /* a */ // b\n function /**/ rate() { return 1; }", "1"},
		{"label after a URL", "var rate, url = 'http://'; label: function rate() {}\nfunction other() {} return typeof rate;", "function"},
		{"label after a misleading comment", "// type: function\nvar other; label: function rate() {} return typeof rate;", "function"},
		{"receiver of a function from eval", `return (function (rate = 1) { eval("function rate() { return this; }"); return rate() === globalThis; })();`, "true"},
		{"label in a block", `const before = typeof rate; { label: function rate() {} } return [before, typeof rate];`, "undefined,function"},
		{"label in strict mode", `"use strict"; eval("label: function rate() {}");`, "SyntaxError"},
		{"label and other colons", `label: function rate() {} var rate; return ["a: function b", { a: function b() {} }.a.name, (0 ? 0 : function c() {}).name];`, "a: function b,b,c"},
		{"var in the other branch", `if (0) function rate() {} else { var rate; } return typeof rate;`, "undefined"},
		{"read in the else branch", `if (0) function rate() {} else return typeof rate;`, "undefined"},
		{"read in the first branch", `if (1) return typeof rate; else function rate() {}`, "undefined"},
		{"functions in both branches", `if (1) function rate() { return 1; } else function rate() { return 2; } return rate();`, "1"},
		{"branch after a misleading comment", "// an (async) function\nvar other; if (0) function rate() {} else return typeof rate;", "undefined"},
		{"call before a block function", "{ const before = String(typeof rate)\nfunction rate() {} return before; }", "function"},
		{"comment before the function of a case", "switch (1) { case 0: // ()\nfunction rate() {} case 1: return typeof rate; }", "function"},
		{"text with a label and a branch", `return () => { a: function b() {} if (b) function c() {} };`, "() => { a: function b() {} if (b) function c() {} }"},
		{"var in two evals", `eval("var rate = 1"); eval("var rate"); return [rate, delete rate, typeof rate];`, "1,true,undefined"},
		{"parameter arguments and eval", `return (function (arguments) { eval(""); return arguments; })(1);`, "1"},
		{"parameter of the own name and eval", `return (function rate(rate) { eval(""); return rate; })(1);`, "1"},
		{"var of the own name", `return (function rate() { eval("var rate = 1"); return typeof rate; })();`, "number"},
		{"assignment to the own name", `"use strict"; (function rate() { (() => { eval(""); rate = 1; })(); })();`, "TypeError"},
		{"computed key of a parameter", `var key = "id"; return (function ({ [key]: rate }) { eval(""); var key; return rate; })({ id: 1 });`, "1"},
		{"own name after delete", `return (function rate() { eval("var rate = 1"); return [delete rate, typeof rate]; })();`, "true,function"},
		{"ignored assignment to the own name", `return (function rate() { (() => eval("rate = 1"))(); return typeof rate; })();`, "function"},
		{"own name of each closure", `const all = []; while (all.length < 2) all.push(function rate() { return eval("rate"); }); return all.map((get) => get() === get);`, "true,true"},
		{"var of the own name and a default value", `return (function rate(self = rate) { var rate = 1; return [typeof self, rate]; })();`, "function,1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, `"`+test.expected+`"`, evaluateQuery(t, formatFunctionCall(test.source)))
		})
	}
}

func TestAssignmentBeforeConstThrowsAReferenceError(t *testing.T) {
	// The bundler rejects an assignment to a constant, but does not parse the source of eval or the Function constructor.
	for _, assignment := range []string{`rate = 2`, `[rate] = [2]`, `for (rate of [2]);`, `(() => { rate = 2; })()`, `eval("rate = 2")`} {
		statement := `try { ` + assignment + ` } catch (error) { names.push(error.name); }`
		require.Equal(t, `"ReferenceError,TypeError"`,
			evaluateQuery(t, formatFunctionCall(`const names = [];`+statement+`const rate = 1;`+statement+`return names;`)), assignment)
	}
	require.Equal(t, `"ReferenceError"`, evaluateQuery(t, `try { eval("rate = 2"); const rate = 1; return rate; } catch (error) { return error.name; }`))
}

func TestKnownIssueAssignmentBeforeConstThrowsATypeError(t *testing.T) {
	knownissue.ExpectFailure(t, checkQueryResult(t, `"ReferenceError"`, formatFunctionCall(`with ({}) rate = 2; const rate = 1;`)))
}

func TestBundledFunctionCompilesFromItsText(t *testing.T) {
	require.Equal(t, `[4,3,true]`, evaluateQuery(t, `const copyFunction = (original) => new Function("return " + original)();
		return [copyFunction((rate: number) => rate * 2)(2), new (copyFunction(class { rate = 3; }))().rate, String(Date.now).includes("[native code]")];`))
}

func TestKnownIssueFunctionToStringOmitsALargeSource(t *testing.T) {
	knownissue.ExpectFailure(t, checkQueryResult(t, `"() => 1"`, `return String((0, eval)("() => 1" + " ".repeat(256 << 10)));`))
}

func TestKnownIssueEvalUsesTheWrongVariable(t *testing.T) {
	for _, test := range []struct{ name, source, expected string }{
		{"var of a parameter with a computed key", `var key = "id"; return (function ({ [key]: rate }) { eval("var rate"); return rate; })({ id: 1 });`, "undefined"},
		{"function of a catch parameter", `try { throw 1; } catch (rate) { eval("function rate() {}"); return typeof rate; }`, "number"},
	} {
		t.Run(test.name, func(t *testing.T) {
			knownissue.ExpectFailure(t, checkQueryResult(t, `"`+test.expected+`"`, formatFunctionCall(test.source)))
		})
	}
}

func TestFunctionOfOneCaseIsInitializedInTheOthers(t *testing.T) {
	for _, test := range []struct{ statements, expected string }{
		{`function check() { return kind; }`, `1`},
		{`function first() { return 2; } function check() { return first(); }`, `2`},
		{`function check(a = function () {}, b = function () { return 3; }) { return b(); }`, `3`},
		{`function check(a: string): 4; /* @__NO_SIDE_EFFECTS__ */ function check<T>(a?: T) { return 4; }`, `4`},
		{"function check() { return `:\nlet a = function(${kind}`; }", `":\nlet a = function(1"`},
		{`function é𠮷() { return 5; } function check() { return é𠮷(); }`, `5`},
		{`let check = function () { return 1; };`, `"ReferenceError"`},
	} {
		require.Equal(t, test.expected, evaluateQuery(t, `for (const kind of [1])
			try { switch (kind) { case 0: `+test.statements+` case 1: return check(); } } catch (error) { return error.name; }`), test.statements)
	}
}

func TestMinifiedSwitchFunctionWithASourceMapLoads(t *testing.T) {
	minified := esbuild.Transform(`export default (kind) => { switch (kind) { case 1: function check() { return rate++; } let rate = kind; return check() + check(); case 2: return 0; } };`,
		esbuild.TransformOptions{MinifySyntax: true, Sourcemap: esbuild.SourceMapInline})
	require.Contains(t, string(minified.Code), "}, rate = kind;")
	app, err := loadApp(t, writeApp(t, map[string]string{
		"_library.js": string(minified.Code),
		"app.ts":      testImports + `import compute from "./_library.js"; export const run = query(async () => compute(1));`,
	}), defaultLimits)
	require.NoError(t, err)
	require.Equal(t, "3", app.requireValue("app:run", "{}"))
}

func TestKnownIssueAssignmentToAFunctionNameIsIgnored(t *testing.T) {
	knownissue.ExpectFailure(t, checkQueryResult(t, `"TypeError"`, formatFunctionCall(`(function rate() { (() => { "use strict"; rate = 1; })(); })();`)))
}

// The source map is that of a minifier which has inlined a variable of an earlier line into the substitution.
func TestTemplateThatResemblesASwitchFunctionKeepsItsText(t *testing.T) {
	const sourceMap = `{"version":3,"names":["formatExample","options","name"],"sources":["source.js"],"mappings":"OAAO,SAASA,cAAcC,GAE5B,MAAO,iBADMA,EAAQC,sBAGvB"}`
	app, err := loadApp(t, writeApp(t, map[string]string{
		"_library.js": "export function formatExample(n){return`Example:\\nlet ${n.name} = function() {}`}\n" +
			"//# sourceMappingURL=data:application/json;base64," + base64.StdEncoding.EncodeToString([]byte(sourceMap)),
		"app.ts": testImports + `import { formatExample } from "./_library.js"; export const run = query(async () => formatExample({ name: "rate" }));`,
	}), defaultLimits)
	require.NoError(t, err)
	require.Equal(t, `"Example:\nlet rate = function() {}"`, app.requireValue("app:run", "{}"))
}

func TestKnownIssuePropertyNamedElseCausesASyntaxError(t *testing.T) {
	const declarations = "\nfunction other() {} label: function rate() {} var rate; return typeof rate;"
	require.NoError(t, checkQueryResult(t, `"function"`, formatFunctionCall("Math.else"+declarations)))
	knownissue.ExpectFailure(t, checkQueryResult(t, `"function"`, formatFunctionCall("Math. else"+declarations)))
}

func TestKnownIssueBundlerCausesAReferenceError(t *testing.T) {
	for _, statements := range []string{
		`let get; class Item { [(get = () => Item, "key")] = 1; } return get() === Item;`,
		`return ((rate, copy = eval("rate")) => { var rate; return copy; })(true);`,
	} {
		knownissue.ExpectFailure(t, checkQueryResult(t, "true", `try {`+statements+`} catch (error) { return error.name; }`))
	}
}

func TestKnownIssuePowerOfTwoPrintsAnExtraDigit(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `return Array.from({ length: 2098 }, (_, index) => 2 ** (index - 1074)).filter((value) => Number(String(value)) !== value);`))
	knownissue.ExpectFailure(t, checkQueryResult(t, `"5.960464477539063e-8"`, `return [-24].map((exponent) => String(2 ** exponent))[0];`))
}

func TestComparisonsFollowTheOrderOfValues(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `
		// The values of one group are equal, and the groups ascend.
		const groups = [[-Infinity], [-(2n ** 70n), -(2 ** 70)], [-(2n ** 40n), -(2 ** 40)], [-(2n ** 31n), -(2 ** 31)], [-500n, -500], [-99.5], [-5n],
			[-1e-300], [0n, 0, -0, null, false], [0.5], [1n, "1", true], [99.5], [2n ** 70n, 2 ** 70], [Infinity]];
		const values = groups.flatMap((group, rank) => group.flatMap((value) => [[value, rank], [{ valueOf: () => value }, rank]]));
		const compare = (left, right) => [left < right, left <= right, left > right, left >= right].join();
		const getExpected = (sign) => [sign === -1, sign === -1 || sign === 0, sign === 1, sign === 1 || sign === 0].join();
		values.push([NaN, NaN], [undefined, NaN]);
		return values.flatMap(([left, leftRank]) => values
			.filter(([right, rightRank]) => compare(left, right) !== getExpected(Math.sign(leftRank - rightRank)))
			.map(([right]) => left?.valueOf() + " and " + right?.valueOf()));`))
}

func TestComparisonConvertsEachOperandOnceFromLeftToRight(t *testing.T) {
	require.Equal(t, `["-500","-99.5",true,"TypeError",true]`, evaluateQuery(t, `
		const events = [], box = (value) => ({ valueOf: () => (events.push(String(value)), value) });
		events.push(box(-500n) < box(-99.5));
		try { events.push(Symbol() < events.length); } catch (error) { events.push(error.name); }
		return [...events, -500n < (events.length ? -99.5 : 1)];`))
}

func TestForAwaitClosesItsIterator(t *testing.T) {
	const prelude = `const events = [];
		const open = (name, close = () => ({})) => ({
			count: 0,
			[Symbol.asyncIterator]() { return this; },
			async next() { if (name === "failing") throw "next"; return { value: {}, done: ++this.count > 2 }; },
			async return() { await 0; await 0; await 0; events.push(name); return close(); },
		});
		function* generate() { try { yield 1; } finally { events.push("sync"); } }
		const fail = () => { throw "close"; };
		const interrupt = async (generator) => { await generator.next(); return (await generator.return("result")).value; };`
	for _, test := range []struct{ name, body, expected string }{
		{"break", `for await (const _ of open("a")) break; return "after";`, "a,after"},
		{"return", `for await (const _ of open("a")) return "result";`, "a,result"},
		{"exception", `for await (const _ of open("a")) throw "body";`, "a,body"},
		{"last iteration", `for await (const _ of open("a")) continue; return "after";`, "after"},
		{"failure of next", `for await (const _ of open("failing"));`, "next"},
		{"failure of return", `for await (const _ of open("a", fail)) break;`, "a,close"},
		{"failure of the body and return", `for await (const _ of open("a", fail)) throw "body";`, "a,body"},
		{"result that is no object", `for await (const _ of open("a", () => 1)) break;`, "a,TypeError"},
		{"nested loops", `outer: for await (const _ of open("a")) for (const _ of generate())
			try { for await (const _ of open("b")) break outer; } finally { events.push("finally"); }
			return "after";`, "b,finally,sync,a,after"},
		{"second execution", `for (const n of [0, 1]) try { for await (const _ of open("a")) if (n === 0) throw "body"; } catch (error) { events.push(error); }
			return "after";`, "a,body,after"},
		{"async generator", `async function* source() { try { yield 1; } finally { await 0; await 0; await 0; events.push("finally"); } }
			for await (const _ of source()) break;
			return "after";`, "finally,after"},
		{"return at yield*", `return interrupt((async function* () { for await (const _ of open("a")) yield* open("b", () => ({ done: true, value: "inner" })); })());`, "b,a,inner"},
		{"return at a yield in the binding", `return interrupt((async function* () { for await (const { id = yield } of open("a")); })());`, "a,result"},
		{"return at a yield in a synchronous binding", `return interrupt((function* () { for (const { id = yield } of generate()); })());`, "sync,result"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, `"`+test.expected+`"`, evaluateQuery(t, prelude+`
				events.push(await (async () => {`+test.body+`})().catch((error) => error.name ?? error));
				for (let n = 0; n < 10; n++) await 0; // for a return() that was not awaited
				return events.join();`))
		})
	}
}

func TestReturnThroughAsyncYieldStar(t *testing.T) {
	const prelude = `const events = [], start = async (inner) => { const outer = (async function* () { yield* inner; })(); await outer.next(); return outer; };
		const iterate = (methods) => ({ [Symbol.asyncIterator]: () => ({ next: () => ({}), ...methods }) });`
	for _, test := range []struct{ name, body, expected string }{
		{"rejected argument", `const outer = await start((async function* () { try { yield; } finally { events.push("finally"); } })());
			await outer.return(Promise.reject("error")).catch((error) => events.push(error));`, `["finally","error"]`},
		{"last value is a promise", `const outer = await start(iterate({ return: (value) => ({ done: true, value: Promise.resolve(value) }) }));
			const { value } = await outer.return(Promise.resolve(1));
			events.push(value instanceof Promise, await value);`, `[true,1]`},
		{"no return method", `events.push((await (await start(iterate({}))).return(Promise.resolve(1))).value);`, `[1]`},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, evaluateQuery(t, prelude+test.body+`return events;`))
		})
	}
}

func TestAsyncGeneratorSettlesEveryQueuedRequest(t *testing.T) {
	const prelude = `const events = [], request = (...methods) => methods.forEach((method) =>
		generator[method](method).then(({ value, done }) => events.push(done ? value ?? "done" : value), (error) => events.push("rejected " + error)));`
	for _, test := range []struct{ name, body, statements, expected string }{
		{"after the end", `yield 1;`, `request("next", "next", "next", "next", "next");`, "1,done,done,done,done"},
		{"after an exception", `await 0; throw "body";`, `request("next", "throw", "next", "throw");`, "rejected body,rejected throw,done,rejected throw"},
		{"after return at the start", ``, `request("return", "next", "return", "throw", "next");`, "return,done,return,rejected throw,done"},
		{"after return at a yield", `yield 1;`, `request("next", "return", "next", "next", "return");`, "1,return,done,done,return"},
		{"after a rejected return", ``, `generator.return(Promise.reject()).catch(() => {}); request("next", "next");`, "done,done"},
		{"from the body during next", `request("next", "next", "next"); throw "body";`, `request("next");`, "done,done,done,rejected body"},
		{"from the body during throw", `try { yield; } finally { request("next", "next"); }`, `await generator.next(); request("throw");`, "done,done,rejected throw"},
		{"workers", `for (let n = 0; n < 3; n++) yield n;`,
			`await Promise.all([1, 2, 3, 4].map(async () => { for await (const n of generator) events.push(n); }));`, "0,1,2"},
		{"receiver that is no generator", ``, `await generator.next.call(1).catch((error) => events.push(error.name));`, "TypeError"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, `"`+test.expected+`"`, evaluateQuery(t, prelude+`const generator = (async function* () {`+test.body+`})();`+test.statements+`
				for (let n = 0; n < 20; n++) await 0;
				return events.join();`))
		})
	}
}

func TestEvalHasTheContextOfItsCaller(t *testing.T) {
	require.Equal(t, `[1,2,3,true,"undefined","SyntaxError","SyntaxError",true,true]`, evaluateQuery(t, `
		const getErrorName = (source) => { try { (0, eval)(source); } catch (error) { return error.name; } };
		class Base { get inherited() { return 3; } }
		class Derived extends Base {
			constructor(local) {
				eval("super()");
				this.results = eval("[local, arguments[1], super.inherited, new.target === this.constructor]");
			}
		}
		const isStrict = "(function () { return this === undefined; })()";
		return [...new Derived(1, 2).results, (0, eval)("typeof getErrorName"), getErrorName("new.target"), getErrorName("for ("),
			eval(isStrict), !(0, eval)(isStrict)];`))
}

func TestStackHasThePositionsOfCorrectedCode(t *testing.T) {
	app := newTestApp(t, `
export const run = query(async () => {
  for await (const limit of [1]) {
    const operand = { valueOf() { throw new Error("invalid"); } };
    if (operand < limit) continue;
  }
});`)
	require.Regexp(t, `^Error: invalid\n    at valueOf \(app.ts:4:\d+\)\n    at .*app.ts:5:9\)?$`, app.requireThrown("app:run").Detail)
}
