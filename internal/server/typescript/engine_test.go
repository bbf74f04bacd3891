package typescript

import (
	"encoding/base64"
	"testing"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/stretchr/testify/require"
)

// evaluateQuery returns the result of an async query with the body, as JSON.
func evaluateQuery(t *testing.T, body string) string {
	return newTestApp(t, "export const run = query(async () => {"+body+"});").requireValue("app:run", "{}")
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
		"var of the own name":       `(function rate(self = rate) { var rate = 1; return rate + (typeof self === "function"); })()`,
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
			require.Equal(t, "2", evaluateQuery(t, "return "+expression))
			require.Equal(t, evaluation{Value: 2.0}, newEvaluator(t)(expression), "without the bundler, which renames variables")
		})
	}
}

func TestLengthExcludesARestParameter(t *testing.T) {
	require.Equal(t, "[0,1,2,1,1]", evaluateQuery(t, `
		return [(...[a]) => a, (a, ...{ b }) => b, (a, [b], ...[c = 1]) => c, (a, b = 1, ...[c]) => c, (a, ...b) => b].map(({ length }) => length);`))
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

func TestTextOfEveryPowerOfTwoParsesToIt(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `return Array.from({ length: 2098 }, (_, index) => 2 ** (index - 1074)).filter((value) => Number(String(value)) !== value);`))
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

func TestCodeGenerationThrowsAnEvalError(t *testing.T) {
	for _, expression := range []string{
		`eval("1")`, `(0, eval)("1")`, `Function("return this")`, `new Function()`, `(() => {}).constructor("")`,
		`(async () => {}).constructor("")`, `(function* () {}).constructor("")`, `(async function* () {}).constructor("")`,
		`new (class extends Function {})("")`,
	} {
		require.Equal(t, "true", evaluateQuery(t, `try { `+expression+` } catch (error) { return error instanceof EvalError; }`), expression)
	}
}

func TestFunctionsAndClassesKeepTheirNames(t *testing.T) {
	const library = `export class NotFound extends Error { constructor() { super(); Object.setPrototypeOf(this, NotFound.prototype); this.name = new.target.name; } }
		export function find() {} export const load = () => {};`
	app, err := loadApp(t, writeApp(t, map[string]string{"_a.ts": library, "_b.ts": library,
		"app.ts": testImports + `import * as a from "./_a"; import * as b from "./_b";
			class Money { static zero() { return new Money(); } }
			export const run = query(() => [Money.name, ...[a, b].flatMap(({ NotFound, find, load }) => [new NotFound().name, find.name, load.name])].join());`,
	}), defaultLimits)
	require.NoError(t, err)
	require.Equal(t, `"Money,NotFound,find,load,NotFound,find,load"`, app.requireValue("app:run", "{}"))
}

func TestEverySourceOfBigIntsComparesCorrectlyOrFails(t *testing.T) {
	evaluate := newEvaluator(t)
	for _, source := range []string{
		`-500n`, `-5000000000000000000000n`, `(() => () => -500n)()()`, `BigInt(-500)`, `BigInt64Array.of("-500")[0]`, `-BigUint64Array.of("500")[0]`,
		`-new DataView(Uint32Array.of(1, 1).buffer).getBigUint64(0)`,
	} {
		require.Equal(t, evaluation{Value: true}, evaluate(source+` < -99.5`), source)
	}
	for _, source := range []string{`globalThis["Big" + "Int"](-500)`, `globalThis["Big" + "Int64Array"].of("1")`, `new DataView(new ArrayBuffer(8))["getBig" + "Int64"](0)`} {
		require.Contains(t, evaluate(source).Refusal, "not supported under a computed name", source)
	}
}

func TestFieldsMayBeNamedLikeModifiers(t *testing.T) {
	require.Equal(t, `[["async","get","set","static"],["async"],["async","key"],1," async;\n"]`, evaluateQuery(t, `
		class Options { async?: boolean; get?: 1; set?: 1; static?: 1; static async?: boolean; *list() { yield 1; } }
		class Computed { async?: boolean; [String("key")]?: 1; }
		return [Object.keys(new Options()), Object.keys(Options), Object.keys(new Computed()), ...new Options().list(), `+"String.raw` async;\n`];"))
}

func TestUsingDisposesInReverseOrder(t *testing.T) {
	require.Equal(t, `["async","sync","body"]`, evaluateQuery(t, `const events = [];
		try {
			using first = { [Symbol.dispose]() { events.push("sync"); } };
			await using second = { async [Symbol.asyncDispose]() { await 0; events.push("async"); } };
			throw "body";
		} catch (error) { return [...events, error]; }`))
}

func TestArrayFromAsync(t *testing.T) {
	app := newTestApp(t, `export const run = mutation(async (ctx) => {
		await ctx.db.insert("notes", { text: "a" });
		return Promise.all([Array.fromAsync(ctx.db.query("notes"), async ({ text }, index) => text + index),
			Array.fromAsync(new Set([Promise.resolve(1), 2])), Array.fromAsync({ length: 1, 0: Promise.resolve(3) })]);
	});`)
	require.Equal(t, `[["a0"],[1,2],[3]]`, app.requireValue("app:run", "{}"))
}
