package quickjs

import "sync/atomic"

// MemoryBudget bounds the memory of many concurrent runs, each of which is within its own limit.
// A run with a small heap never draws on it, and so is not harmed by large ones.
type MemoryBudget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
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
