package quickjs

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/process"
)

// MemoryBudget bounds the memory of many concurrent runs, each of which is within its own limit.
// A run with a small heap draws only on SmallLimitBytes, and so is not harmed by large ones.
type MemoryBudget struct {
	// LimitBytes bounds the growth of heaps beyond freeGrowthBytes.
	LimitBytes int64
	// SmallLimitBytes, unless it is 0, bounds the remaining memory of the runs in progress.
	SmallLimitBytes int64
	// WaitTime is how long a run waits for memory that LimitBytes or the process refuses. Runs that wait keep their heaps,
	// so one of them may then exceed LimitBytes.
	WaitTime time.Duration
	// Others are the other budgets of the process, whose heaps may free the memory that a run waits for.
	Others                    []*MemoryBudget
	usedBytes, smallUsedBytes atomic.Int64
	preferred                 atomic.Pointer[resources] // of the run that waits where the others end; see awaitMemory
}

const (
	// smallChargeStepBytes spares most waits of a run a charge of their own.
	smallChargeStepBytes = 64 << 10
	// reservationStepBytes is how much of its arena a VM reserves from the process beyond its need.
	reservationStepBytes = 64 << 10
	// maxUnreservedCopyBytes is the longest text that a VM copies to the Go heap without a reservation.
	maxUnreservedCopyBytes = 256 << 10
	// guaranteedSmallDivisor sets the part of SmallLimitBytes that small heaps get even from a process without free memory.
	guaranteedSmallDivisor = 8
	// minOversizedDivisor sets the part of Limits.MemoryBytes that a heap needs for ErrOversizedHeap. A process that refuses less is overloaded.
	minOversizedDivisor = 8
)

// chargeSmallHeap reports false if the budget has no room for the VM. It is called when a run starts and before each of its
// waits. The runs that compute meanwhile are few, and each grows by at most freeGrowthBytes.
func (vm *VM) chargeSmallHeap() bool {
	byteCount := vm.GetResidentBytes() - vm.borrowedBytes
	if byteCount <= vm.smallChargeBytes || vm.budget.SmallLimitBytes == 0 || vm.snapshot == nil {
		return true
	}
	addedBytes := byteCount + smallChargeStepBytes - vm.smallChargeBytes
	vm.smallChargeBytes += addedBytes
	return vm.budget.smallUsedBytes.Add(int64(addedBytes)) <= vm.budget.SmallLimitBytes
}

// finishRun ends the charges that do not last until Close.
func (vm *VM) finishRun() {
	if vm.budget.preferred.Load() == vm.resources {
		vm.budget.preferred.Store(nil)
	}
	vm.budget.smallUsedBytes.Add(-int64(vm.smallChargeBytes))
	vm.smallChargeBytes = 0
}

func (vm *VM) grantFreeGrowth() {
	header := vm.arena.getHeader()
	header.budgetedBytes = min(len(vm.arena), header.usedBytes+freeGrowthBytes)
	vm.updateGrant()
}

func (vm *VM) updateGrant() {
	header := vm.arena.getHeader()
	header.grantedBytes = min(header.budgetedBytes, vm.reservedBytes)
}

// extendHeap lets the heap grow to at least endBytes, or ends the run.
func (vm *VM) extendHeap(endBytes int) {
	if endBytes > len(vm.arena) {
		panic(abort{ErrOutOfMemory})
	}
	header := vm.arena.getHeader()
	if endBytes > header.budgetedBytes {
		stepBytes := min(len(vm.arena), endBytes+freeGrowthBytes) - header.budgetedBytes
		vm.borrowedBytes += stepBytes
		if vm.budget.usedBytes.Add(int64(stepBytes)); int64(vm.borrowedBytes) > vm.budget.LimitBytes {
			vm.abortForBudget(ErrBudgetExhausted)
		}
		if !vm.awaitMemory(func() bool {
			return vm.budget.usedBytes.Load() <= vm.budget.LimitBytes || vm.budget.WaitTime > 0 && vm.budget.preferred.Load() == vm.resources
		}) {
			vm.abortForBudget(ErrBudgetExhausted)
		}
		header.budgetedBytes += stepBytes
	}
	if endBytes > vm.reservedBytes {
		vm.reserveArena(min(len(vm.arena), endBytes+reservationStepBytes))
	}
	vm.updateGrant()
}

// reserveArena raises reservedBytes to endBytes, or ends the run.
func (vm *VM) reserveArena(endBytes int) {
	pages, isSmall := vm.arena[max(vm.reservedBytes, vm.arena.getHeader().usedBytes):endBytes], vm.borrowedBytes == 0
	vm.awaitProcessMemory(func() bool {
		return process.AllocatePages(pages, isSmall) || isSmall && vm.budget.smallUsedBytes.Load() <= vm.budget.SmallLimitBytes/guaranteedSmallDivisor
	})
	vm.reservedBytes = endBytes
}

// allocateCopy calls allocate, which takes byteCount of the Go heap, or ends the run if the process has no room for that.
func (vm *VM) allocateCopy(byteCount int, allocate func()) {
	if byteCount <= maxUnreservedCopyBytes {
		allocate()
		return
	}
	vm.awaitProcessMemory(func() bool { return process.AllocateHeap(byteCount, allocate) })
}

// awaitProcessMemory ends the run unless tryAllocate, which asks the process for memory, succeeds within awaitMemory.
func (vm *VM) awaitProcessMemory(tryAllocate func() bool) {
	if vm.awaitMemory(tryAllocate) {
		return
	}
	hasWaitedForOthers := vm.budget.preferred.Load() == vm.resources
	if hasWaitedForOthers && vm.hasOversizedBytes() && 2*int64(vm.borrowedBytes) > vm.budget.usedBytes.Load() {
		vm.abortForBudget(ErrOversizedHeap)
	}
	vm.abortForBudget(ErrBudgetExhausted)
}

func (vm *VM) hasOversizedBytes() bool { return vm.borrowedBytes >= len(vm.arena)/minOversizedDivisor }

// isOnlyLargeHeap reports whether no other run has more than a small heap to free.
func (vm *VM) isOnlyLargeHeap() bool {
	return vm.budget.usedBytes.Load() == int64(vm.borrowedBytes) &&
		!slices.ContainsFunc(vm.budget.Others, func(other *MemoryBudget) bool { return other.usedBytes.Load() > 0 })
}

// awaitMemory reports whether tryAllocate succeeds within MemoryBudget.WaitTime, which is not run time. Runs that all end at a refusal
// would displace each other without end, so the first of them waits longer, while the others end. An oversized heap that has no others
// does not, since it keeps the process full.
func (vm *VM) awaitMemory(tryAllocate func() bool) bool {
	const preferredWaitTime, retryInterval = time.Second, 5 * time.Millisecond
	defer vm.watchdog.isWaiting.Store(vm.watchdog.isWaiting.Swap(true))
	for startTime := time.Now(); ; time.Sleep(retryInterval) {
		hasOthers := !vm.hasOversizedBytes() || !vm.isOnlyLargeHeap() // before the attempt, during which the last of them may end
		if tryAllocate() {
			return true
		}
		waitTime := vm.budget.WaitTime
		if isPreferred := vm.budget.preferred.CompareAndSwap(nil, vm.resources) || vm.budget.preferred.Load() == vm.resources; isPreferred && hasOthers {
			waitTime += preferredWaitTime
		}
		if time.Since(startTime) >= waitTime {
			return false
		}
	}
}

func (vm *VM) abortForBudget(cause error) {
	vm.isBroken = true
	vm.repayBudget()
	panic(abort{cause})
}

func (r *resources) repayBudget() {
	r.budget.usedBytes.Add(-int64(r.borrowedBytes))
	r.borrowedBytes = 0
}
