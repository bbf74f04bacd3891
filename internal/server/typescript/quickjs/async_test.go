package quickjs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	engine "modernc.org/libquickjs"
	"pgregory.net/rapid"
)

// asyncLeaves are operands of await and Promise.all, and results of async functions.
var asyncLeaves = []string{
	`1`, `undefined`, `({ plain: 1 })`, `[2]`, `shared`, `late`, `Promise.resolve(3)`, `Promise.reject(4)`, `new Promise(() => {})`,
	`({ then(resolve) { log("then"); resolve(5) } })`, `({ then(_, reject) { reject(6) } })`, `({ then: 7 })`,
	`({ get then() { log("getter"); throw 8 } })`, `Object.create({ then: (resolve) => resolve(9) })`,
	`new Proxy({}, { get: (_, name) => void log(String(name)), has: () => void log("has") })`,
	`(class extends Promise {}).resolve(10)`, `Object.assign(Promise.resolve(11), { then: (resolve) => resolve(12) })`,
	`Object.defineProperty(Promise.resolve(13), "constructor", { get() { throw 14 } })`,
	`(async function* () { yield await 15 })().next()`, `collectGarbage()`,
	`((own) => (own = (async () => (await 0, own))()))()`,
}

// drawAsyncExpression returns an expression that logs the order in which its parts proceed.
func drawAsyncExpression(t *rapid.T, depth int) string {
	if depth == 0 {
		return rapid.SampledFrom(asyncLeaves).Draw(t, "leaf")
	}
	template := rapid.SampledFrom([]string{
		`OPERAND`,
		`(async () => OPERAND)()`,
		`(async () => { log(await OPERAND); log(await OPERAND); return OPERAND })()`,
		`(async () => { try { return await OPERAND } catch (error) { log(error) } finally { log(await OPERAND) } })()`,
		`(async () => { await OPERAND; throw 0 })()`,
		`((promise) => (promise.then(log, log), promise))((async () => await OPERAND)())`,
		`((promise) => Promise.all([promise, promise]))((async () => await OPERAND)())`,
		`Promise.all([OPERAND, OPERAND])`,
		`Promise.all([(async () => await OPERAND)(), (async () => OPERAND)(), Promise.resolve(OPERAND)])`,
		`Promise.race([OPERAND, OPERAND])`,
		`Promise.resolve(OPERAND).then((value) => (log(value), OPERAND))`,
	}).Draw(t, "template")
	for strings.Contains(template, "OPERAND") {
		template = strings.Replace(template, "OPERAND", drawAsyncExpression(t, rapid.IntRange(0, depth-1).Draw(t, "depth")), 1)
	}
	return template
}

// Continuations must be indistinguishable from the engine's implementation, also when a run
// changes from one to the other.
func TestContinuationsMatchTheEngine(t *testing.T) {
	vm, trace := loadFunction(t, testLimits, `export default ([tickCount, evaluate], collectGarbage) => {
		const events = [], log = (value) => void events.push(JSON.stringify(value));
		let ticks = Promise.resolve();
		for (let tick = 0; tick < tickCount; tick++) ticks = ticks.then(() => log("tick"));
		const shared = (async () => await "shared")(), late = ticks.then(() => "late");
		try { Promise.resolve(evaluate(log, shared, late, collectGarbage)).then(log, (error) => log(["rejected", error])) } catch (error) { log(error) }
		return () => events.join();
	}`)
	defer vm.Close()
	var collect Value
	require.NoError(t, vm.Run(func() error {
		collect = vm.NewFunction("collectGarbage", 0, func([]Value) (Value, error) {
			engine.XJS_RunGC(vm.tls, vm.runtime)
			return Null, nil
		})
		vm.Snapshot()
		return nil
	}))
	record := func(t *rapid.T, source string, continuationBytes int) (history string) {
		require.NoError(t, vm.Run(func() error {
			program := compileInRun(t, vm, source)
			clear(vm.arena.getHeader().freeLists[:]) // or the garbage of the compiler would delay the switch
			vm.continuationLimitBytes = vm.arena.getHeader().usedBytes + continuationBytes
			getEvents, err := vm.Call(trace, program, collect)
			require.NoError(t, err)
			require.NoError(t, vm.RunJobs())
			engine.XJS_RunGC(vm.tls, vm.runtime)
			events, err := vm.Call(getEvents)
			history, _ = vm.GetString(events)
			_, unhandled := vm.GetResult(Null)
			history += fmt.Sprint(" unhandled: ", unhandled)
			return err
		}))
		return history
	}
	rapid.Check(t, func(t *rapid.T) {
		// Ticks show the timing of each job. Without them, the engine's queue is often empty.
		source := fmt.Sprintf("export default [%d, (log, shared, late, collectGarbage) => (%s)]",
			rapid.SampledFrom([]int{0, 3, 40}).Draw(t, "tick count"), drawAsyncExpression(t, 5))
		expected := record(t, source, 0)
		require.Equal(t, expected, record(t, source, continuationHeapBytes), source)
		require.Equal(t, expected, record(t, source, rapid.IntRange(0, 1<<17).Draw(t, "switch point")), source)
	})
}

func TestLongAsyncLoopsRunInBoundedMemory(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `export default async () => {
		const allocate = async () => new ArrayBuffer(1e5);
		for (let index = 0; index < 3000; index++) {
			await Promise.all([allocate()]);
			await Promise.resolve(new ArrayBuffer(1e5));
			await new ArrayBuffer(1e5);
		}
		return "done";
	}`)
	defer vm.Close()
	result, err := callToString(vm, function, nil)
	require.NoError(t, err)
	require.Equal(t, "done", result)
}
