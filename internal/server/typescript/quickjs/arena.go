package quickjs

import (
	"fmt"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// arena is the mapping that holds a VM's heap. It starts with an arenaHeader, so a copy of its
// used prefix includes the state of the allocator.
type arena []byte

// arenaHeader is a bump allocator with one free list per size class. The engine carves small
// objects out of 4 KiB blocks by itself, so most requests are for those.
type arenaHeader struct {
	vm            *VM
	functions     engine.TJSMallocFunctions
	grantedBytes  int // usedBytes may grow to this without VM.extendHeap
	budgetedBytes int // usedBytes may grow to this without drawing on the MemoryBudget
	usedBytes     int
	freeLists     [sizeClassCount]uintptr
}

const (
	// Each block is preceded by its capacity in bytes, plus hostBlockBit if VM.allocate returned it.
	blockPrefixBytes   = 8
	hostBlockBit       = 1
	maxSmallBlockBytes = 256
	maxBlockBytes      = 1 << 32
	sizeClassCount     = 4 * 32 // each multiple of 8 up to maxSmallBlockBytes, then four per power of two
)

func mapArena(sizeBytes int) (arena, error) {
	return unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
}

func (a arena) unmap() {
	if err := unix.Munmap(a); err != nil {
		panic(fmt.Sprintf("quickjs: unmap an arena of %d bytes: %v", len(a), err))
	}
}

func (a arena) revokeAccess() {
	if err := unix.Mprotect(a, unix.PROT_NONE); err != nil {
		panic(fmt.Sprintf("quickjs: protect an arena of %d bytes: %v", len(a), err))
	}
}

func (a arena) getBase() uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(a))) }

func (a arena) getHeader() *arenaHeader { return (*arenaHeader)(unsafe.Pointer(unsafe.SliceData(a))) }

func (a arena) contains(address uintptr) bool { return address-a.getBase() < uintptr(len(a)) }

// installAllocator initializes the header and returns the address of its JSMallocFunctions.
func (a arena) installAllocator(vm *VM) uintptr {
	header := a.getHeader()
	header.vm, header.usedBytes = vm, int(unsafe.Sizeof(*header))
	header.functions = engine.TJSMallocFunctions{
		Fjs_malloc:             getFunctionPointer(allocateBlock),
		Fjs_free:               getFunctionPointer(freeBlock),
		Fjs_realloc:            getFunctionPointer(reallocateBlock),
		Fjs_malloc_usable_size: getFunctionPointer(getBlockSize),
	}
	return uintptr(unsafe.Pointer(&header.functions))
}

// takeBlock returns a block of at least minBytes, whose prefix the caller must set.
func (h *arenaHeader) takeBlock(minBytes int) (block uintptr, capacityBytes int) {
	class, capacityBytes := findSizeClass(minBytes)
	if block := h.freeLists[class]; block != 0 {
		h.freeLists[class] = *at[uintptr](block)
		return block, capacityBytes
	}
	return h.advance(capacityBytes), capacityBytes
}

// advance returns a new block of sizeBytes, a multiple of 8. When memory is exhausted it ends the
// run, so the engine's own out-of-memory paths never execute.
func (h *arenaHeader) advance(sizeBytes int) uintptr {
	if endBytes := h.usedBytes + blockPrefixBytes + sizeBytes; endBytes > h.grantedBytes {
		h.vm.extendHeap(endBytes)
	}
	prefix := uintptr(unsafe.Pointer(h)) + uintptr(h.usedBytes)
	h.usedBytes += blockPrefixBytes + sizeBytes
	return prefix + blockPrefixBytes
}

// findSizeClass returns the smallest class that holds sizeBytes, and its capacity.
func findSizeClass(sizeBytes int) (class, capacityBytes int) {
	last := max(sizeBytes, 1) - 1
	if last < maxSmallBlockBytes {
		return last >> 3, last&^7 + 8
	}
	shift := bits.Len(uint(last)) - 3
	return 4*(shift+2) + last>>shift&3, (last>>shift + 1) << shift
}

func allocateBlock(_ *libc.TLS, stateAddress uintptr, size engine.Tsize_t) uintptr {
	state := at[engine.TJSMallocState](stateAddress)
	header := at[arenaHeader](state.Fopaque)
	if size > maxBlockBytes {
		panic(abort{ErrOutOfMemory})
	}
	block, capacityBytes := header.takeBlock(int(size))
	*at[int](block - blockPrefixBytes) = capacityBytes
	state.Fmalloc_size += engine.Tsize_t(capacityBytes)
	return block
}

func freeBlock(_ *libc.TLS, stateAddress, block uintptr) {
	state, size := at[engine.TJSMallocState](stateAddress), getBlockSize(nil, block)
	if *at[int](block - blockPrefixBytes)&hostBlockBit == 0 {
		state.Fmalloc_size -= size // which triggers the cycle collector
	}
	class, _ := findSizeClass(int(size))
	header := at[arenaHeader](state.Fopaque)
	*at[uintptr](block), header.freeLists[class] = header.freeLists[class], block
}

// reallocateBlock is never called with a null block or a size of 0: the engine handles both.
func reallocateBlock(_ *libc.TLS, stateAddress, block uintptr, size engine.Tsize_t) uintptr {
	oldSize := getBlockSize(nil, block)
	if size <= oldSize {
		return block
	}
	newBlock := allocateBlock(nil, stateAddress, size)
	copy(getBytes(newBlock, int(oldSize)), getBytes(block, int(oldSize)))
	freeBlock(nil, stateAddress, block)
	return newBlock
}

func getBlockSize(_ *libc.TLS, block uintptr) engine.Tsize_t {
	return engine.Tsize_t(*at[int](block - blockPrefixBytes) &^ hostBlockBit)
}

// allocate returns memory that the engine takes for one of its own large blocks, with a reference
// count of 1. It is several times cheaper than the engine's allocator.
func (vm *VM) allocate(sizeBytes int) uintptr {
	block, capacityBytes := vm.arena.getHeader().takeBlock(engineHeaderBytes + sizeBytes)
	*at[int](block - blockPrefixBytes) = capacityBytes | hostBlockBit
	header := engine.TJSMallocBlockHeader{Fblock_size_idx: 0xff, Fref_count: 1}
	header.Fu.Fblock_idx = engine.MFREE_NIL
	*at[engine.TJSMallocBlockHeader](block) = header
	return block + engineHeaderBytes
}

// newCString copies text into the arena and terminates it with a zero byte.
func (vm *VM) newCString(text string) uintptr {
	address := vm.allocate(len(text) + 1)
	buffer := getBytes(address, len(text)+1)
	buffer[copy(buffer, text)] = 0
	return address
}

// deallocate makes a result of allocate or newCString available to later allocations of the run.
func (vm *VM) deallocate(address uintptr) { engine.Xjs_free(vm.tls, vm.context, address) }
