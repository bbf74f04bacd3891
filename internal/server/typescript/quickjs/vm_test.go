package quickjs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testLimits = Limits{MemoryBytes: 64 << 20, Budget: &MemoryBudget{LimitBytes: 1 << 40}, StackDepth: 1000, RunTime: time.Minute}

// loadFunction returns a VM whose snapshot holds the default export of a module.
func loadFunction(t require.TestingT, limits Limits, source string) (*VM, Value) {
	loadLimits := limits
	loadLimits.RunTime = testLimits.RunTime
	vm, err := New(loadLimits)
	require.NoError(t, err)
	var function Value
	require.NoError(t, vm.Run(func() error {
		bytecode, err := vm.Compile("test.js", source)
		require.NoError(t, err)
		module, err := vm.Evaluate(bytecode)
		require.NoError(t, err)
		function, err = vm.GetProperty(module, vm.NewAtom("default"))
		vm.Snapshot()
		return err
	}))
	vm.watchdog = newWatchdog(vm.arena, limits.RunTime) // loading is not what the test times
	return vm, function
}

// compileInRun returns the default export of a module that lasts until the end of the current run.
func compileInRun(t require.TestingT, vm *VM, source string) Value {
	bytecode, err := vm.Compile("generated.js", source)
	require.NoError(t, err, source)
	module, err := vm.EvaluateSynchronously(bytecode)
	require.NoError(t, err, source)
	exported, err := vm.GetProperty(module, vm.NewAtom("default"))
	require.NoError(t, err)
	return exported
}

// callToString runs function and returns its awaited result, which must be a string.
func callToString(vm *VM, function Value, getArguments func() []Value) (text string, err error) {
	err = vm.Run(func() error {
		var arguments []Value
		if getArguments != nil {
			arguments = getArguments()
		}
		result, err := vm.Call(function, arguments...)
		if err == nil {
			err = vm.RunJobs()
		}
		if err == nil {
			result, err = vm.GetResult(result)
		}
		if err == nil {
			text, _ = vm.GetString(result)
		}
		return err
	})
	return text, err
}

func TestNoStateSurvivesARun(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `
		let count = 0;
		const seen = new Map();
		export default () => {
			const state = [count++, seen.size, globalThis.leak, [].leak].join();
			seen.set({}, 1); globalThis.leak = 1; Array.prototype.leak = 1;
			return state;
		}`)
	defer vm.Close()
	for range 3 {
		state, err := callToString(vm, function, nil)
		require.NoError(t, err)
		assert.Equal(t, "0,0,,", state)
	}
}

var runawayBodies = map[string]string{
	"loop":         `for (;;) {}`,
	"catch":        `for (;;) try { for (;;) {} } catch {} finally { continue }`,
	"promises":     `const spin = () => void Promise.resolve().then(spin); spin()`,
	"backtracking": `/^(a+)+$/.test("a".repeat(64) + "b")`,
	"built-in":     `Array.prototype.indexOf.call({ length: 2 ** 53 - 1 }, 1)`,
	"sparse join":  `for (;;) new Array(2 ** 32 - 1).join("")`,
	"bigint":       `for (;;) (7n ** 300000n).toString()`,
	"garbage":      `for (;;) { const cycle = { text: "x".repeat(600) }; cycle.self = cycle }`,
	"recursion":    `const dive = () => { try { dive() } catch { dive() } }; dive()`,
	"sort":         `for (;;) Array.from({ length: 5000 }, (_, index) => index % 97).sort((a, b) => a - b)`,
	"dates":        `for (;;) new Date(1e12).toString()`,
}

func TestRunawayCodeTimesOut(t *testing.T) {
	limits := testLimits
	limits.RunTime = 20 * time.Millisecond
	for name, body := range runawayBodies {
		t.Run(name, func(t *testing.T) {
			vm, function := loadFunction(t, limits, "export default () => {"+body+"}")
			defer vm.Close()
			_, err := callToString(vm, function, nil)
			require.ErrorIs(t, err, ErrTimeout)
			assert.False(t, vm.IsReusable())
		})
	}
}

// The watchdog stops the engine at an arbitrary instruction. That must corrupt neither libc nor
// the VMs that run beside it, and a kill that races with the end of a run must be harmless.
func TestKillStress(t *testing.T) {
	const workerCount, killCount = 4, 150
	bodies := []string{`return "done"`, `for (let index = 0; index < 3000; index++) [index].join(); return "done"`}
	for _, body := range runawayBodies {
		bodies = append(bodies, body)
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			bystander, sum := loadFunction(t, testLimits, `export default () => [1, 2, 3].map((n) => n * 2).join()`)
			defer bystander.Close()
			for range killCount {
				limits := testLimits
				limits.RunTime = time.Duration(random.IntN(400)) * time.Microsecond
				vm, function := loadFunction(t, limits, "export default () => {"+bodies[random.IntN(len(bodies))]+"}")
				for vm.IsReusable() {
					result, err := callToString(vm, function, nil)
					assert.True(t, errors.Is(err, ErrTimeout) || err == nil && result == "done", "result %q, error %v", result, err)
					if random.IntN(4) == 0 {
						break
					}
				}
				vm.Close()
				result, err := callToString(bystander, sum, nil)
				assert.NoError(t, err)
				assert.Equal(t, "2,4,6", result)
			}
		})
	}
	workers.Wait()
}

func TestWaitingIsNotRunTime(t *testing.T) {
	limits := testLimits
	limits.RunTime = 100 * time.Millisecond
	vm, _ := loadFunction(t, limits, "export default 1")
	defer vm.Close()
	require.NoError(t, vm.Run(func() error {
		vm.BeginWait()
		time.Sleep(3 * limits.RunTime)
		vm.EndWait()
		vm.NewString("the heap is still accessible")
		return nil
	}))
	assert.True(t, vm.IsReusable())
}

func TestMemoryLimitCannotBeCaught(t *testing.T) {
	limits := testLimits
	limits.MemoryBytes = 16 << 20
	for _, statement := range []string{`kept.push({})`, `kept.push("x".repeat(1e6))`, `new ArrayBuffer(1e9)`} {
		vm, function := loadFunction(t, limits, `export default () => { const kept = []; for (;;) try { `+statement+` } catch {} }`)
		_, err := callToString(vm, function, nil)
		assert.ErrorIs(t, err, ErrOutOfMemory, statement)
		vm.Close()
	}
}

func TestLargeHeapsShareABudget(t *testing.T) {
	limits := testLimits
	limits.Budget = &MemoryBudget{LimitBytes: 40 << 20}
	allocate := func(sizeBytes int) (*VM, error) {
		vm, function := loadFunction(t, limits, fmt.Sprintf(`export default () => void new ArrayBuffer(%d)`, sizeBytes))
		_, err := callToString(vm, function, nil)
		return vm, err
	}
	holder, err := allocate(30 << 20)
	require.NoError(t, err)
	for sizeBytes, expected := range map[int]error{1 << 20: nil, 30 << 20: ErrBudgetExhausted} {
		vm, err := allocate(sizeBytes)
		assert.Equal(t, expected, err)
		assert.Equal(t, expected == nil, vm.IsReusable())
		vm.Close()
	}
	holder.Close()
	assert.Zero(t, limits.Budget.usedBytes.Load())
}

func TestFirstRunWithoutMemoryWaitsWhileTheOthersEnd(t *testing.T) {
	for waitTime, expectedSecond := range map[time.Duration]error{0: ErrBudgetExhausted, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			limits := testLimits
			limits.Budget = &MemoryBudget{LimitBytes: 40 << 20, WaitTime: waitTime}
			allocate := func(sizeBytes int) (*VM, error) {
				vm, function := loadFunction(t, limits, fmt.Sprintf(`export default () => void new ArrayBuffer(%d)`, sizeBytes))
				_, err := callToString(vm, function, nil)
				return vm, err
			}
			holder, err := allocate(30 << 20)
			require.NoError(t, err)
			var runs sync.WaitGroup
			for _, expected := range []error{nil, expectedSecond} {
				runs.Go(func() {
					vm, err := allocate(10 << 20)
					vm.Close()
					assert.Equal(t, expected, err)
				})
				time.Sleep(100 * time.Millisecond)
			}
			holder.Close()
			runs.Wait()
			assert.Nil(t, limits.Budget.preferred.Load())
			assert.Zero(t, limits.Budget.usedBytes.Load())
		})
	}
}

func TestRunsThatWaitForMemoryEndOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := testLimits
		limits.Budget = &MemoryBudget{LimitBytes: 40 << 20, WaitTime: time.Second}
		var runs sync.WaitGroup
		for range 3 {
			runs.Go(func() {
				vm, function := loadFunction(t, limits, `const kept = []; export default () => kept.push(new ArrayBuffer(12 << 20))`)
				defer vm.Close()
				assert.NoError(t, vm.Run(func() (err error) {
					for range 2 { // the first buffers fill the budget
						_, err = vm.Call(function, Undefined)
						time.Sleep(10 * time.Millisecond)
					}
					return err
				}))
			})
		}
		runs.Wait()
	})
}

func TestSmallHeapsOfWaitingRunsShareABudget(t *testing.T) {
	limits := testLimits
	limits.Budget = &MemoryBudget{LimitBytes: 1 << 30, SmallLimitBytes: 8 << 20}
	// Each run allocates 3 MiB, and starts the next run while it waits.
	var startRun func(depth int) (waitingCount int, err error)
	startRun = func(depth int) (waitingCount int, _ error) {
		vm, function := loadFunction(t, limits, `export default () => new ArrayBuffer(3 << 20)`)
		defer vm.Close()
		err := vm.Run(func() (err error) {
			if _, err = vm.Call(function, Undefined); err == nil && depth < 10 {
				vm.BeginWait()
				defer vm.EndWait()
				waitingCount, err = startRun(depth + 1)
				waitingCount++
			}
			return err
		})
		return waitingCount, err
	}
	waitingCount, err := startRun(0)
	require.ErrorIs(t, err, ErrBudgetExhausted)
	require.Equal(t, 2, waitingCount)
	require.Zero(t, limits.Budget.smallUsedBytes.Load())
}

func TestGarbageIsReclaimedWithinARun(t *testing.T) {
	limits := testLimits
	limits.MemoryBytes = 32 << 20
	vm, function := loadFunction(t, limits, `export default () => {
		for (let index = 0; index < 2000; index++) { const cycle = { bytes: new ArrayBuffer(1e5) }; cycle.self = cycle }
		return "done";
	}`)
	defer vm.Close()
	result, err := callToString(vm, function, nil)
	require.NoError(t, err)
	assert.Equal(t, "done", result)
	assert.False(t, vm.IsReusable(), "a heap that grew is given back")
}

func TestDeepRecursionThrows(t *testing.T) {
	for _, statement := range []string{
		`const dive = () => dive() + 1; dive()`,
		`const dive = () => [0].map(dive); dive()`,
		`JSON.parse("[".repeat(1e6))`,
		`let nested = []; for (let depth = 0; depth < 1e4; depth++) nested = [nested]; JSON.stringify(nested)`,
	} {
		vm, function := loadFunction(t, testLimits, `export default () => { try { `+statement+` } catch (error) { return error.message } }`)
		message, err := callToString(vm, function, nil)
		require.NoError(t, err)
		assert.Equal(t, "stack overflow", message, statement)
		vm.Close()
	}
}

func TestChainOfNativeClosuresStopsAtTheDepthLimit(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `export default () => {
		let { proxy, revoke: chain } = Proxy.revocable({ state: "the end of the chain did not run" }, {});
		const thenable = { then(callback) { chain = callback } };
		for (let depth = 0; depth < 2000; depth++) Promise.prototype.finally.call(thenable, chain);
		try { chain() } catch (error) { return error.message + ", " + proxy.state }
	}`)
	defer vm.Close()
	message, err := callToString(vm, function, nil)
	require.NoError(t, err)
	require.Equal(t, "stack overflow, the end of the chain did not run", message)
}

// Objects, strings and promises that Go lays out by hand must behave like the engine's own, also
// when they grow, serve as keys and are visited by the cycle collector.
func TestHostValuesAreOrdinary(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `export default async (first, second, promise) => {
		for (let index = 0; index < 40; index++) first["extra" + index] = index;
		first.self = first; first.name += "!"; delete second.name; Object.freeze(second);
		for (let index = 0; index < 200; index++) { const cycle = [new ArrayBuffer(1e5)]; cycle.push(cycle) }
		const keyed = { [await promise]: first.extra39 };
		return JSON.stringify([first.name, Object.keys(first).length, second, keyed, first.constructor === Object]);
	}`)
	defer vm.Close()
	result, err := callToString(vm, function, func() []Value {
		shape := vm.NewShape([]Atom{vm.NewAtom("name"), vm.NewAtom("size")})
		promise := vm.NewPromise()
		vm.Fulfill(promise, vm.NewString("key"))
		return []Value{
			vm.NewObject(shape, []Value{vm.NewString("né😀"), NewNumber(1.5)}),
			vm.NewObject(shape, []Value{vm.NewString("b"), vm.NewArray([]Value{NewBoolean(true), Null})}),
			promise,
		}
	})
	require.NoError(t, err)
	assert.JSONEq(t, `["né😀!",43,{"size":[true,null]},{"key":39},true]`, result)
}

func TestPromiseOutcomes(t *testing.T) {
	for body, expected := range map[string]string{
		`await new Promise(() => {})`:            ErrPending.Error(),
		`Promise.reject(1); return "ignored"`:    (&Exception{}).Error(),
		`await Promise.reject(1).catch(() => 0)`: "<nil>",
	} {
		vm, function := loadFunction(t, testLimits, `export default async () => {`+body+`; return "" }`)
		_, err := callToString(vm, function, nil)
		assert.Equal(t, expected, fmt.Sprint(err), body)
		vm.Close()
	}
}

func TestCollectorClosesAnAbandonedVM(t *testing.T) {
	isCollected := make(chan struct{})
	vm, _ := loadFunction(t, testLimits, "export default 1")
	runtime.AddCleanup(vm, func(signal chan struct{}) { close(signal) }, isCollected)
	require.Eventually(t, func() bool {
		runtime.GC()
		select {
		case <-isCollected:
			return true
		default:
			return false
		}
	}, 10*time.Second, time.Millisecond)
}

func TestSizeClassesCoverEverySize(t *testing.T) {
	capacityOfClass := map[int]int{}
	for size := 0; size < 1<<32; size += size/50 + 1 {
		class, capacity := findSizeClass(size)
		require.Less(t, class, sizeClassCount)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, size+max(8, size/4))
		if known, exists := capacityOfClass[class]; exists {
			require.Equal(t, known, capacity)
		}
		capacityOfClass[class] = capacity
	}
}
