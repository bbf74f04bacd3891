package quickjs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each loop passes four times the limit of the heap through its step.
func TestTrackedPromisesKeepNoValuesThatALoopHasDropped(t *testing.T) {
	for name, test := range map[string]struct{ start, step string }{
		"race":                 {step: `await Promise.race([create(), createPending()])`},
		"loser with callbacks": {step: `await Promise.race([create(), createPending().then(() => { throw 0; }).finally(() => {})])`},
		"async loser":          {step: `await Promise.race([create(), (async () => { await createPending(); })()])`},
		"closure over resolve": {step: `await new Promise((resolve) => { createPending().then(() => resolve()); create().then(resolve); })`},
		"after many promises":  {start: `await Promise.all(Array.from({ length: 5000 }, async () => { await 0; }))`, step: `await create()`},
		"handled rejection":    {step: `try { await (async () => { throw new ArrayBuffer(1 << 20); })(); } catch {}`},
	} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.MemoryBytes = 96 << 20
			vm, function := loadFunction(t, limits, fmt.Sprintf(`export default async () => {
				const create = async () => (await 0, new ArrayBuffer(1 << 20)), createPending = () => new Promise(() => {});
				%s;
				for (let count = 0; count < 384; count++) { %s }
			}`, test.start, test.step))
			defer vm.Close()
			require.NoError(t, vm.Run(func() error {
				vm.TrackPendingWork()
				promise, err := vm.Call(function)
				require.NoError(t, err)
				require.NoError(t, vm.RunJobs())
				require.Equal(t, NoWork, vm.GetPendingWork())
				_, err = vm.GetResult(promise)
				return err
			}))
		})
	}
}

func TestPendingWorkOutlastsTheReleaseOfOtherPromises(t *testing.T) {
	for start, expected := range map[string]PendingWork{
		`createPending().then(() => {})`:                        IdleWork,
		`(async () => { await createPending(); })()`:            BackgroundWork,
		`Promise.race([createPending().then(() => {})])`:        IdleWork,
		`Promise.race([createPending().then(() => {}), never])`: IdleWork,
		`Promise.race([never.then(() => {}), 0])`:               NoWork,
	} {
		vm, function := loadFunction(t, testLimits, `const createPending = () => new Promise(() => {}), never = createPending();
			export default async () => { `+start+`; for (let count = 0; count < 100; count++) await Promise.race([createPending(), 0]); }`)
		require.NoError(t, vm.Run(func() error {
			vm.TrackPendingWork()
			_, err := vm.Call(function)
			require.NoError(t, vm.RunJobs())
			require.Equal(t, expected, vm.GetPendingWork(), start)
			return err
		}))
		vm.Close()
	}
}

// An action asks at each event, so a search of all promises would take quadratic time.
func TestPendingWorkNeedsNoSearchWhileTheNewestOperationLasts(t *testing.T) {
	vm, function := loadFunction(t, testLimits, `export default (call) => {
		for (let count = 0; count < 2000; count++) Promise.race([call().then(() => {}), globalThis.winner ??= new Promise((resolve) => (globalThis.win = resolve))]);
		return win;
	}`)
	defer vm.Close()
	require.NoError(t, vm.Run(func() error {
		vm.TrackPendingWork()
		vm.OmitDebugInformation() // which makes call a part of the runtime
		call := compileInRun(t, vm, `const pending = new Promise(() => {}); export default async () => { await pending; }`)
		win, err := vm.Call(function, call)
		require.NoError(t, err)
		require.Less(t, testing.AllocsPerRun(10, func() { require.Equal(t, BackgroundWork, vm.GetPendingWork()) }), 200.0)
		_, err = vm.Call(win)
		require.NoError(t, vm.RunJobs())
		require.Equal(t, NoWork, vm.GetPendingWork(), "all callbacks have lost their races")
		return err
	}))
}
