// Package quickjs runs JavaScript on the QuickJS engine, and holds all the unsafe code that this needs.
//
// A VM keeps its whole heap in one arena. Snapshot saves the arena and every later Run starts from
// that copy, so no state survives a run and nothing has to be freed: the Values that Go obtains
// stay valid until the next Run. Go releases only those that a long run would accumulate.
//
// Except for New, Run, Close, IsReusable, HasReachedDepthLimit and GetResidentBytes, the methods of VM and Value may be called only by the
// goroutine that is inside Run. Any of them may unwind to Run when a limit is reached, so Go code
// must not call them while it holds a lock.
package quickjs

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// Limits bounds one run.
type Limits struct {
	MemoryBytes int           // size of the heap
	Budget      *MemoryBudget // bounds the heaps of all VMs together
	StackDepth  int           // a JavaScript call counts 1; a call through a built-in counts up to 9
	RunTime     time.Duration // excludes waits for a CPU, and the time between BeginWait and EndWait
	// MapsSnapshot keeps the snapshot outside the Go heap, so that DropSnapshot and Close leave no garbage.
	MapsSnapshot bool
}

// Run returns these errors when it stops JavaScript at a limit. JavaScript cannot catch them.
var (
	ErrTimeout         = errors.New("run time limit exceeded")
	ErrOutOfMemory     = errors.New("memory limit exceeded")
	ErrBudgetExhausted = errors.New("concurrent runs have exhausted the memory budget")
	// ErrOversizedHeap is the ErrBudgetExhausted of a run that the process has no room for, although it has most of the memory of large heaps.
	ErrOversizedHeap = fmt.Errorf("%w, most of it by this run", ErrBudgetExhausted)
)

const (
	// Reference counting frees all garbage but cycles, so a run that allocates less than this
	// never needs the cycle collector.
	collectionThresholdBytes = 8 << 20
	// A heap grows by this much for free. If it grows more, it draws on the MemoryBudget, and the VM
	// is not reused, which returns its pages to the system.
	freeGrowthBytes = 4 << 20
)

// VM is one JavaScript heap. It is not safe for concurrent use.
type VM struct {
	*resources
	limits            Limits
	cleanup           runtime.Cleanup
	pinner            runtime.Pinner
	watchdog          *watchdog
	runtime           uintptr
	context           uintptr
	snapshot          []byte
	isBroken          bool
	isSnapshotDropped bool
	// touchedBytes is the longest prefix of the arena that an earlier run has used.
	touchedBytes int
	// reservedBytes is the prefix of the arena that the process has made room for.
	reservedBytes int
	// smallChargeBytes is what the run in progress has drawn on MemoryBudget.SmallLimitBytes.
	smallChargeBytes int

	promiseShape           uintptr
	speciesGetter          uintptr // the original one of Array
	hookClassCount         engine.TJSClassID
	checkUndefinedVariable func(name string) error
	newArgumentCountError  func() error
	lazySource             LazySource
	asyncState
	operandWatch
	moduleSources map[Atom]*moduleSource // by file name
	hostFunctions []hostFunction
	copyGroups    copyGroupCache
	elements      []Value         // scratch for parseStrings
	layouts       []*objectLayout // scratch for AppendPlainJSON, by depth
	textChunk     strings.Builder // backs the results of GetString
	// rejections holds the rejected promises of this run that had no handler at the time.
	rejections []Value

	caughtCallErrorCount int
}

// resources is the memory of a VM that the Go collector does not manage.
type resources struct {
	tls             *libc.TLS
	arena           arena
	snapshotMapping arena // backs VM.snapshot with Limits.MapsSnapshot
	budget          *MemoryBudget
	borrowedBytes   int // from budget
}

func (r *resources) free() {
	r.tls.Close()
	r.arena.unmap()
	r.unmapSnapshot()
	r.repayBudget()
}

// abort is the panic value that unwinds the engine's frames to Run.
type abort struct{ cause error }

// useUniversalTime keeps the machine's time zone out of Date. It changes only libc's copy of the
// environment.
var useUniversalTime = sync.OnceFunc(func() {
	tls := libc.NewTLS()
	defer tls.Close()
	const setting = "TZ\x00UTC\x00"
	text := tls.Alloc(len(setting))
	defer tls.Free(len(setting))
	copy(getBytes(text, len(setting)), setting)
	libc.Xsetenv(tls, text, text+3, 1)
})

// New returns a VM with the standard built-ins. The Go collector closes it if its owner does not.
func New(limits Limits) (*VM, error) {
	if err := checkLinkedVersions(); err != nil {
		return nil, err
	}
	useUniversalTime()
	memory, err := mapArena(limits.MemoryBytes)
	if err != nil {
		return nil, fmt.Errorf("map a JavaScript heap of %d bytes: %w", limits.MemoryBytes, err)
	}
	vm := &VM{resources: &resources{tls: libc.NewTLS(), arena: memory, budget: limits.Budget}, watchdog: newWatchdog(memory, limits.RunTime)}
	vm.limits, vm.moduleSources = limits, map[Atom]*moduleSource{}
	vm.cleanup = runtime.AddCleanup(vm, (*resources).free, vm.resources)
	err = vm.Run(func() error {
		allocator := memory.installAllocator(vm)
		vm.grantFreeGrowth()
		vm.runtime = engine.XJS_NewRuntime2(vm.tls, allocator, memory.getBase())
		engine.XJS_SetMaxStackSize(vm.tls, vm.runtime, engine.Tsize_t(limits.StackDepth))
		engine.XJS_SetGCThreshold(vm.tls, vm.runtime, collectionThresholdBytes)
		engine.XJS_SetHostPromiseRejectionTracker(vm.tls, vm.runtime, getFunctionPointer(trackRejection), 0)
		vm.context = engine.XJS_NewContext(vm.tls, vm.runtime)
		engine.XJS_SetContextOpaque(vm.tls, vm.context, memory.getBase())
		vm.promiseShape = fromEngine(engine.XJS_NewObjectClass(vm.tls, vm.context, engine.EJS_CLASS_PROMISE)).getShape()
		at[engine.TJSContext](vm.context).Feval_internal = getFunctionPointer(refuseSource)
		engine.XJS_SetStripInfo(vm.tls, vm.runtime, engine.MJS_STRIP_SOURCE)
		vm.installHook()
		vm.installFunctionToString()
		vm.installContinuations()
		vm.installArrayMap()
		vm.installGeneratorMethods()
		vm.limitNativeClosureDepth()
		return nil
	})
	if err != nil {
		vm.Close()
		return nil, err
	}
	return vm, nil
}

// Close releases the VM's memory.
func (vm *VM) Close() {
	vm.cleanup.Stop()
	vm.free()
}

// IsReusable reports whether the VM should run again. If not, close it.
func (vm *VM) IsReusable() bool {
	return !vm.isBroken && vm.borrowedBytes == 0 && !vm.isSnapshotDropped && !vm.HasReachedDepthLimit()
}

// GetResidentBytes estimates the memory of a reusable VM.
func (vm *VM) GetResidentBytes() int {
	return max(vm.touchedBytes, vm.arena.getHeader().usedBytes) + len(vm.snapshot)
}

// Snapshot makes the current heap the starting state of every later Run. Values that exist now
// stay valid for the life of the VM.
func (vm *VM) Snapshot() {
	vm.repayBudget()
	vm.grantFreeGrowth()
	heap := vm.arena[:vm.arena.getHeader().usedBytes]
	if vm.limits.MapsSnapshot {
		var err error
		if vm.snapshotMapping, err = mapArena(len(heap)); err != nil {
			panic(abort{ErrBudgetExhausted})
		}
	}
	vm.snapshot = append(vm.snapshotMapping[:0], heap...)
	vm.continuationLimitBytes = len(vm.snapshot) + continuationHeapBytes
}

// Run restores the snapshot, if there is one, and calls body under the VM's limits. It returns
// body's error, the error of a limit, or the error of a HostFunction that ended the run.
func (vm *VM) Run(body func() error) (err error) {
	if vm.isBroken {
		panic("quickjs: Run on a VM that is not reusable")
	}
	vm.touchedBytes = max(vm.touchedBytes, vm.arena.getHeader().usedBytes)
	defer vm.finishRun()
	if !vm.chargeSmallHeap() {
		return ErrBudgetExhausted
	}
	copy(vm.arena, vm.snapshot)
	vm.updateGrant()
	vm.rejections = vm.rejections[:0]
	vm.reset()
	vm.copyGroups.reset()
	vm.pinner.Pin(vm) // the arena's header points to vm
	wasPanicOnFault := debug.SetPanicOnFault(true)
	vm.watchdog.start()
	defer func() {
		hasTimedOut := vm.watchdog.stop()
		vm.isBroken = vm.isBroken || hasTimedOut
		debug.SetPanicOnFault(wasPanicOnFault)
		vm.pinner.Unpin()
		if recovered := recover(); recovered != nil {
			err = vm.classifyPanic(recovered)
		}
	}()
	return body()
}

// classifyPanic returns the reason for a deliberate unwind, and continues any other panic.
func (vm *VM) classifyPanic(recovered any) error {
	switch cause := recovered.(type) {
	case abort:
		return cause.cause
	case interface{ Addr() uintptr }:
		if vm.isBroken && vm.arena.contains(cause.Addr()) {
			return ErrTimeout
		}
	}
	vm.isBroken = true
	panic(recovered)
}

// BeginWait stops counting run time until EndWait. It ends the run if the budget has no room for the VM's heap meanwhile.
func (vm *VM) BeginWait() {
	if !vm.chargeSmallHeap() {
		vm.isBroken = true
		panic(abort{ErrBudgetExhausted})
	}
	vm.watchdog.isWaiting.Store(true)
}

// EndWait resumes counting run time.
func (vm *VM) EndWait() { vm.watchdog.isWaiting.Store(false) }

// Suspend calls wait, which must not use the VM, with the watchdog's timer stopped. The run time then starts again at 0.
func (vm *VM) Suspend(wait func()) {
	if vm.watchdog.stop() {
		panic(abort{ErrTimeout})
	}
	wait()
	vm.watchdog.start()
}

// DropSnapshot frees the snapshot, which halves the memory of a small VM. The current run is then the last.
func (vm *VM) DropSnapshot() {
	vm.snapshot, vm.isSnapshotDropped = nil, true
	vm.unmapSnapshot()
}

func (r *resources) unmapSnapshot() {
	if r.snapshotMapping != nil {
		r.snapshotMapping.unmap()
		r.snapshotMapping = nil
	}
}

// getVM returns the VM that an engine callback belongs to.
func getVM(context uintptr) *VM {
	return at[arenaHeader](at[engine.TJSContext](context).Fuser_opaque).vm
}
