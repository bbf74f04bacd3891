package quickjs

import "sync/atomic"

// MemoryBudget bounds the memory of many concurrent runs, each of which is within its own limit.
// A run with a small heap draws only on SmallLimitBytes, and so is not harmed by large ones.
type MemoryBudget struct {
	// LimitBytes bounds the growth of heaps beyond freeGrowthBytes.
	LimitBytes int64
	// SmallLimitBytes, unless it is 0, bounds the remaining memory of the runs in progress.
	SmallLimitBytes           int64
	usedBytes, smallUsedBytes atomic.Int64
}

// smallChargeStepBytes spares most waits of a run a charge of their own.
const smallChargeStepBytes = 64 << 10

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

func (vm *VM) refundSmallHeap() {
	vm.budget.smallUsedBytes.Add(-int64(vm.smallChargeBytes))
	vm.smallChargeBytes = 0
}

func (vm *VM) grantFreeGrowth() {
	header := vm.arena.getHeader()
	header.grantedBytes = min(len(vm.arena), header.usedBytes+freeGrowthBytes)
}

// extendHeap lets the heap grow to at least endBytes, or ends the run.
func (vm *VM) extendHeap(endBytes int) {
	if endBytes > len(vm.arena) {
		panic(abort{ErrOutOfMemory})
	}
	header := vm.arena.getHeader()
	stepBytes := min(len(vm.arena), endBytes+freeGrowthBytes) - header.grantedBytes
	vm.borrowedBytes += stepBytes
	if vm.budget.usedBytes.Add(int64(stepBytes)) > vm.budget.LimitBytes {
		vm.isBroken = true
		vm.repayBudget()
		panic(abort{ErrBudgetExhausted})
	}
	header.grantedBytes += stepBytes
}

func (r *resources) repayBudget() {
	r.budget.usedBytes.Add(-int64(r.borrowedBytes))
	r.borrowedBytes = 0
}
