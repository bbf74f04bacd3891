package typescript

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func assertStatementsMatchNode(t *testing.T, bodies ...string) {
	evaluateInNode, evaluate := startNode(t), newEvaluator(t)
	for _, body := range bodies {
		expression := wrapStatements(`return (() => { "use strict"; ` + body + ` })();`)
		assert.Equal(t, evaluateInNode(expression), evaluate(expression), body)
	}
}

func TestGroupsOfCopiesMatchNode(t *testing.T) {
	const project = `const project = (row, first) => JSON.stringify({ ...first, a: row.x, b: row.y, c: row.x });`
	assertStatementsMatchNode(t,
		project+`return [{ x: 1, y: 2 }, { y: 3, z: 0, x: 4 }, { x: 5 }, Object.create({ x: 6, y: 7 }), "text", { x: 8, y: 9 }].map((row) => project(row));`,
		project+`return [{}, {}, { d: 0 }, { d: 0 }, { b: 0 }, { b: 0 }, {}, { 1: 0 }, { 1: 0 }].map((first) => project({ x: 1, y: 2 }, first));`,
		project+`project({ x: 1, y: 2 }); return project(null);`,
		project+`const names = []; project(new Proxy({ x: 1, y: 2 }, { get: (_, name) => names.push(name) })); return names;`,
		`let row = { get x() { row = { y: "second" }; return 1; }, y: "first" }; return { a: row.x, b: row.y };`,
		`let readCount = 0; Object.defineProperty(globalThis, "counted", { configurable: true, get: () => ({ x: ++readCount }) });
			{ let counted; } return { a: counted.x, b: counted.x };`,
		`const copy = { a: row.x, b: row.y }; const row = {}; return copy;`,
		`return [1, 2, 3].map((x) => { const row = { x, y: -x }; return JSON.stringify({ a: row.x, b: row.x, a: row.y }); });`,
		`return [1, 2, 3].map((x) => { const row = { x, é: -x }; return JSON.stringify({ "a\0b": row.x, "": row.x, é: row.é, c: row.x, d: row.x }); });`,
		`return [1, 2, 3].map((x) => { const row = { x }; return { __proto__: x > 2 ? { z: x } : null, a: row.x, b: row.x }.z ?? null; });`,
		`const copies = [1, 2, 3].map((x) => { const row = { x }, copy = { a: row.x, b: row.x }; x > 1 ? delete copy.a : Object.freeze(copy); return copy; });
			return JSON.stringify(copies.map(Object.getOwnPropertyDescriptors));`,
		`const row = { x: [1] }; let sum = 0; for (let n = 0; n < 3e5; n++) { const cycle = { [n % 3]: 0, a: row.x, b: row.x }; cycle.self = cycle; sum += cycle.b[0]; } return sum;`,
	)
}

func TestArrayMapMatchesNode(t *testing.T) {
	const mapChangedList = `const list = [1, 2, 3, 4];
		const mapList = (change) => { const result = list.map((element, index, source) => (index === 1 && change(), [element, index, source === list])); return [result.length, Object.entries(result)]; };`
	assertStatementsMatchNode(t,
		mapChangedList+`return mapList(() => {});`,
		mapChangedList+`return mapList(() => list.push(5, 6, 7, 8, 9));`,
		mapChangedList+`return mapList(() => list.length = 0);`,
		mapChangedList+`return mapList(() => delete list[2]);`,
		mapChangedList+`return mapList(() => list.reverse());`,
		mapChangedList+`return mapList(() => { list.length = 2; Object.setPrototypeOf(list, { 3: "inherited" }); });`,
		mapChangedList+`return mapList(() => Object.defineProperty(list, 2, { get() { throw new RangeError(); } }));`,
		mapChangedList+`return mapList(() => null.x);`,
		`return [[].map((x) => x), Object.keys([1, , 3].map((x) => x)), ["1"].map(Number), [1].map(function () { return this; }, 2), [1].map(function () { return typeof this; })];`,
		`return [1].map(class {});`,
		`return [1, 2].map((x, index, source) => { x = index = source = 0; return x; });`,
		`class List extends Array {} return List.of(1).map((x) => x) instanceof List;`,
		`class List extends Array {} Array.prototype.constructor = List; try { return [1].map((x) => x) instanceof List; } finally { Array.prototype.constructor = Array; }`,
		`class List extends Array {} const original = Object.getOwnPropertyDescriptor(Array, Symbol.species);
			Object.defineProperty(Array, Symbol.species, { get: () => List });
			try { return [1].map((x) => x) instanceof List; } finally { Object.defineProperty(Array, Symbol.species, original); }`,
		`return [Array.prototype.map.name, Array.prototype.map.length];`,
	)
}

func TestRecursionThroughAnAsyncMapStopsAtTheDepthLimit(t *testing.T) {
	result := newEvaluator(t)(`(() => { const dive = async () => Promise.all([0].map(dive)); return dive(); })()`)
	assert.Contains(t, result.Refusal, "stack")
}
