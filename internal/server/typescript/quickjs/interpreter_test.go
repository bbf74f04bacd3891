package quickjs

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	engine "modernc.org/libquickjs"
	"pgregory.net/rapid"
)

// tracer runs a program with and without the interpreter.
type tracer struct {
	vm             *VM
	trace, collect Value
}

func newTracer(t testing.TB) *tracer {
	vm, trace := loadFunction(t, testLimits, `export default (source, collectGarbage) => {
		const describe = (value, depth) => {
			if (Object(value) !== value) return typeof value + ":" + (Object.is(value, -0) ? "-0" : String(value));
			if (value instanceof Error) return value + value.stack;
			if (typeof value === "function" || depth === 0 || value === globalThis) return typeof value;
			return value.constructor?.name + "{" + Reflect.ownKeys(value).flatMap((key) => {
				const { value: property, ...flags } = Object.getOwnPropertyDescriptor(value, key);
				return [String(key), describe(property, depth - 1), JSON.stringify(flags)];
			}) + "}";
		};
		const events = [], log = (value) => (events.push(describe(value, 4)), value);
		const probe = { a: 1, b: [2] }, text = "te" + "xt".repeat(2);
		const program = Function("log", "probe", "text", "collectGarbage", source)(log, probe, text, collectGarbage);
		return [program, (result) => void Promise.resolve(result).then(log, log), () => events.join("\n"), probe, text];
	}`)
	t.Cleanup(vm.Close)
	result := &tracer{vm: vm, trace: trace}
	require.NoError(t, vm.Run(func() error {
		result.collect = vm.NewFunction("collectGarbage", 0, func([]Value) (Value, error) {
			engine.XJS_RunGC(vm.tls, vm.runtime)
			return Null, nil
		})
		vm.Snapshot()
		return nil
	}))
	return result
}

// record returns what source logs, returns or throws, and the final reference counts of two values
// that it may use. The interpreter runs until source has allocated interpreterBytes.
func (r *tracer) record(t require.TestingT, source string, interpreterBytes int) (history string) {
	vm := r.vm
	vm.interpreterLimitBytes = 0
	require.NoError(t, vm.Run(func() error {
		prepared, err := vm.Call(r.trace, vm.NewString(source), r.collect)
		require.NoError(t, err, source)
		parts, _ := prepared.GetElements()
		vm.interpreterLimitBytes = vm.arena.getHeader().usedBytes + interpreterBytes
		result, err := vm.Call(parts[0])
		if exception, isThrown := errors.AsType[*Exception](err); isThrown {
			result, history = exception.Value, "thrown "
		}
		_, err = vm.Call(parts[1], result)
		require.NoError(t, err)
		require.NoError(t, vm.RunJobs())
		engine.XJS_RunGC(vm.tls, vm.runtime)
		events, err := vm.Call(parts[2])
		text, _ := vm.GetString(events)
		history += fmt.Sprintln(text, *getReferenceCount(parts[3].getAddress()), *getReferenceCount(parts[4].getAddress()))
		return err
	}))
	return history
}

func (r *tracer) compare(t require.TestingT, expression string, switchPointBytes int) {
	for _, mode := range []string{``, `"use strict";`} {
		source := mode + "return () => (" + expression + ")"
		expected := r.record(t, source, 0)
		require.Equal(t, expected, r.record(t, source, interpreterHeapBytes), source)
		require.Equal(t, expected, r.record(t, source, switchPointBytes), source)
	}
}

var programLeaves = []string{
	`probe`, `text`, `undefined`, `null`, `true`, `false`, `0`, `-0`, `-1`, `1`, `7`, `-100`, `30000`, `2147483647`, `-2147483648`, `0.5`, `NaN`,
	`""`, `"a"`, `"7"`, `10n ** 30n`, `Symbol.iterator`, `[probe, text, 3]`, `[]`, `[1, , probe]`, `({})`, `({ a: probe, b: text })`,
	`missing`, `collectGarbage()`, `({ get a() { return log(probe) }, get length() { throw new Error("getter") } })`,
	`Object.create(probe)`, `Object.create(null)`, `new Uint8Array(2)`, `new String("ab")`, `new Proxy([probe], {})`,
	`(class extends Array {}).of(probe)`, `(class {})`, `Math.max`, `log`,
}

// In programTemplates, each $ stands for an expression.
var programTemplates = []string{
	`log($)`, `(() => ($))()`, `(($), ($))`, `!($)`, `($) && ($)`, `($) || ($)`, `($) ?? ($)`, `($) ? ($) : ($)`,
	`($) + ($)`, `($) - ($)`, `($) * ($)`, `($) / ($)`, `($) < ($)`, `($) <= ($)`, `($) > ($)`, `($) >= ($)`,
	`($) === ($)`, `($) !== ($)`, `($) === null`, `($) === undefined`, `($).a`, `($)?.b`, `($).length`, `($).toString`, `($)[$]`, `[$, $][1]`,
	`[$, $, $]`, `({ a: $, b: $ })`, `({ b: $, a: $, b: $ })`, `({ a: $, 1: $, 0: $, c: $ })`, `({ a: $, ...($), c: $ })`,
	`({ a: $, __proto__: $, b: $ })`, `({ a: $, get b() { return 1 }, c: $ })`,
	`({ a: $, b: 2, c: 3, d: 4, e: 5, f: 6, g: 7, h: 8, i: $, j: 10, k: 11, l: 12, m: 13, n: 14, o: 15, p: 16, q: $, r: 18, s: 19, t: 20,
		u: 21, v: 22, w: 23, x: 24, y: 25, z: 26, A: 27, B: 28, C: 29, D: 30, E: 31, F: 32, G: $, H: 34 })`,
	`((make, change) => [make(), change(make()), make()])(() => ({ a: $, b: 2 }), (row) => (delete row.a, row.c = $, Object.freeze(row)))`,
	`((make, change) => [change(make()), make()])(() => ({ a: $ }), (row) => Object.assign(Object.setPrototypeOf(row, probe), { d: row }))`,
	`((list) => (list.push($, 2, 3), list.shift(), list))([$])`, `((list) => (list.push($), list))([])`,
	`($)($)`, `($).a($)`, `new ($)($)`, `((a, b, c, d, e) => [e, d, c, b, a])($, 2, 3, 4, $, $)`, `((a, b) => [b, a])($)`,
	`(({ a, b }) => [a, b])($)`, `((a, b = $, ...rest) => [a, b, rest])($, undefined, $)`,
	`(function (a) { a = $; return [a, arguments[0], arguments.length] })($, $)`,
	`({ a: $, method(b) { return [this.a, b] } }).method($)`, `(function () { return this })()`,
	`new (class { a = $; constructor(b) { this.b = b } })($)`,
	`new (class extends (function () { return Object.preventExtensions({ a: 1 }) }) { b = $ })`,
	`(() => { const a = $, b = $, c = 3, d = 4, e = a; let f = b; f = $; return [a, b, c, d, e, f] })()`,
	`(() => { var a = $, b, c = a, d = c, e = d; log(b = $); return [e, d, c, b, a] })()`,
	`(() => { log($); log(late); const late = 1 })()`, `(() => { late = $; let late })()`,
	`(() => { const read = () => late; read(); const late = 1 })()`, `(() => { log($) })()`,
	`((a, b) => () => [a, b])($, $)()`, `((a) => { let b = a; const reads = [() => b]; b = $; return reads })($)[0]()`,
	`(() => { let count = 0, last; while (count < 3) { last = [last, $]; count = count + 1 } return last })()`,
	`(() => { try { return (() => ($))() } catch (error) { return log(error) } finally { log($) } })()`,
	`($) ? ($) : [` + strings.Repeat(`0.5, `, 100) + `]`, // long jumps
	`(async () => { delete Array[Symbol.species]; Function.prototype[Symbol.species] = Object; await 0; return [$].map((a) => a) })()`,
	`(() => { let a = $, b = $; return [a++, ++b, a, b, a = $] })()`, `(([a, , b]) => [a, b])($)`,
	`(() => { const list = []; for (const a of ($)) list.push({ a, b: $ }); return list })()`,
	`(async () => { for (const a of [$, $]) if (await a) return [a, $] })()`, `((row) => ([row.a, row.b] = $, row))({})`,
	`(() => { for (const a of (function* () { try { yield 1; yield $ } finally { log(2) } })()) log([a, $]) })()`,
	`((a) => { if (a) throw new Error("thrown"); throw $ })($)`, `[...(function* () { yield $ })()]`,
	`(async (a) => ({ a, b: await ($), c: [$, await a] }))($, $)`, `(async (a) => [() => a, await ($)][0]())($)`,
	`(async () => { try { return await (async () => ($))() } catch (error) { return [error, await ($)] } })()`,
	`(async function () { await 0; return [this, ...arguments] }).call($, $)`, `(async function () { await 0; return [this] }).call($)`,
	`($).map((a, index, list) => [a, index, list.length])`, `[$, $].map($)`, `[$].map()`, `[1, 2].map(() => ($))`,
	`[$].map(function () { return this }, $)`, `Promise.all([$, $].map(async (a) => ({ a: await a })))`,
	`[$, 2, 3].map((a, _, list) => (list.pop(), a))`, `[$, 2].map((a, _, list) => (list.push($, 4, 5), a))`,
	`[$, 2, 3, $].map((a, _, list) => (delete list[1], a))`, `[1, 2].map((a, _, list) => (list[1] = $, a))`,
	`[1, 2].map((a, _, list) => (Object.defineProperty(list, 1, { get: () => ($) }), a))`,
	`(Object.defineProperty(Array, Symbol.species, { get: () => Object }), Promise.resolve().then(async () => [$].map((a) => a)))`,
	`(async () => { Array.prototype.constructor = { [Symbol.species]: Object }; await 0; return [$].map((a) => a) })()`,
}

func drawProgram(t *rapid.T, depth int) string {
	if depth == 0 {
		return rapid.SampledFrom(programLeaves).Draw(t, "leaf")
	}
	// rapid prefers small numbers, which would leave the later templates rare.
	index := rapid.Uint32().Draw(t, "template") * 2654435761 % uint32(len(programTemplates))
	parts := strings.Split(programTemplates[index], "$")
	for position := range parts[1:] {
		parts[position] += drawProgram(t, rapid.IntRange(0, depth-1).Draw(t, "depth"))
	}
	return strings.Join(parts, "")
}

// The interpreter must be indistinguishable from the engine, in values, stack traces and reference
// counts, also when a run changes from one to the other.
func TestInterpreterMatchesTheEngine(t *testing.T) {
	programs := newTracer(t)
	for _, template := range programTemplates {
		for index, leaf := range programLeaves {
			programs.compare(t, strings.ReplaceAll(template, "$", leaf), 64*index)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		programs.compare(t, drawProgram(t, 4), rapid.IntRange(0, 1<<13).Draw(t, "switch point"))
	})
}

func TestAJoinRunsInTheInterpreter(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `
		const requireRow = (row) => { if (row === null) throw new Error("no row"); return row };
		export default () => Promise.all([{ id: 1 }, { id: 2 }].map(async (row) => {
			const other = requireRow(await { size: row.id * 2 });
			return { id: row.id, size: other.size > 2 ? "large" : "small" };
		}))`)
	defer vm.Close()
	require.NoError(t, vm.Run(func() error {
		promise, err := vm.Call(function)
		require.NoError(t, err)
		require.NoError(t, vm.RunJobs())
		result, err := vm.GetResult(promise)
		rows, _ := result.GetElements()
		require.Len(t, rows, 2)
		assert.True(t, isPermanentShape(rows[0].getShape()), "the engine built the result")
		assert.Equal(t, rows[0].getShape(), rows[1].getShape())
		return err
	}))
}

func TestTemporaryObjectsDoNotGrowTheHeap(t *testing.T) {
	for _, expression := range []string{`{}`, `{ a: count }`, `[count]`, `list.map((a) => a)`} {
		vm, function := loadFunction(t, testLimits, `const list = [1, 2, 3]; export default () => {
			let count = 0, last;
			while (count < 100000) { last = `+expression+`; count = count + 1 }
			return "done";
		}`)
		result, err := callToString(vm, function, nil)
		require.NoError(t, err)
		assert.Equal(t, "done", result)
		assert.True(t, vm.IsReusable(), expression)
		vm.Close()
	}
}
