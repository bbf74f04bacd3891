package readset

import "github.com/readset/readset/internal/server/function"

// maxBlockLength bounds the memory that an arena keeps between runs.
const maxBlockLength = 256

// arena hands out zero elements from a block that the next run reuses, while it is still in the
// processor's cache.
type arena[T any] struct {
	block     []T
	usedCount int
}

func (a *arena[T]) allocate(count int) []T {
	if count > maxBlockLength {
		return make([]T, count)
	}
	if a.usedCount+count > len(a.block) {
		a.block, a.usedCount = make([]T, min(2*(len(a.block)+count), maxBlockLength)), 0
	}
	a.usedCount += count
	return a.block[a.usedCount-count : a.usedCount : a.usedCount]
}

func (a *arena[T]) reset() {
	clear(a.block[:a.usedCount])
	a.usedCount = 0
}

// rowArena holds the rows that a query reads from one table. A mutation gets its rows from the heap.
type rowArena[Row any] struct {
	rows     arena[Row]
	pointers arena[*Row]
	isUsed   bool // it is in run.usedArenas
}

// resetter is a *rowArena of any type.
type resetter interface{ reset() }

func (a *rowArena[Row]) reset() {
	a.rows.reset()
	a.pointers.reset()
	a.isUsed = false
}

func (a *tableAccess[Row]) getArena() *rowArena[Row] {
	for len(a.arenas) <= a.position {
		a.arenas = append(a.arenas, nil)
	}
	found, exists := a.arenas[a.position].(*rowArena[Row])
	if !exists {
		found = new(rowArena[Row])
		a.arenas[a.position] = found
	}
	if !found.isUsed {
		found.isUsed, a.usedArenas = true, append(a.usedArenas, found)
	}
	return found
}

func (a *tableAccess[Row]) allocateRows(count int) []Row {
	if !a.kind.Has(function.Pure) {
		return make([]Row, count)
	}
	return a.getArena().rows.allocate(count)
}

func (a *tableAccess[Row]) allocatePointers(count int) []*Row {
	if !a.kind.Has(function.Pure) {
		return make([]*Row, count)
	}
	return a.getArena().pointers.allocate(count)
}
