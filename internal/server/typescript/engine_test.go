package typescript

import (
	"testing"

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
		"loop in eval":               `eval("for (let id = 0; id < 3; id++) { keep(() => id); continue; }");`,
		"closure in eval":            `(function () { for (const n of [0, 1, 2]) try { const id = n; keep(eval("() => id")); throw 0; } catch {} })();`,
		"Function constructor":       `new Function("keep", "for (let id = 0; id < 3; id++) { keep(() => id); continue; }")(keep);`,
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "[0,1,2]", evaluateQuery(t, `const closures = [], keep = (closure) => closures.push(closure);`+loop+`return closures.map((get) => get());`))
		})
	}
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
