package interval

import (
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

// address locates a block in an arena: the page number, then the word offset. No block has address 0.
type address = uint32

const (
	wordBytes      = 4
	cacheLineWords = 16
	offsetBits     = 14
	pageWords      = 1 << offsetBits
	// maxSmallWords is the size of the largest block that shares a page with others.
	maxSmallWords = pageWords / 2
	// sizeClassCount covers 16 exact sizes, then 8 sizes per doubling up to maxSmallWords.
	sizeClassCount = 16 + 8*9 + 1

	hugePageBytes = 2 << 20
	// A chunk adds a sixteenth to the arena, in whole huge pages.
	minChunkedBytes = 16 * hugePageBytes
	maxChunkBytes   = 32 << 20
)

// arena allocates blocks of 32-bit words from pointer-free pages of 64 KiB. A page holds blocks of
// one size class; once empty it can serve any class, but its memory stays with the arena. Blocks
// have no header: the caller passes a block's size to free and resize. A block never moves unless
// it is resized, and its initial contents are arbitrary.
type arena struct {
	pages        [][]uint32
	states       []pageState
	spareMemory  [][]uint32 // page-sized slices that no page uses
	unusedPages  []uint32
	partialPages [sizeClassCount][]uint32 // the pages of each class that have a free block
	maxPageCount int
	byteCount    int
	prefetched   uint32 // keeps the compiler from dropping the loads of prefetch
}

type pageState struct {
	freeList     address // first freed block; the first word of each holds the next
	unusedOffset uint32  // no block at or above this offset was ever allocated
	liveCount    uint32
	partialIndex uint32 // position in partialPages, while the page has a free block
}

// newArena returns an arena whose addresses fit in addressBits bits.
func newArena(addressBits int) *arena {
	return &arena{pages: make([][]uint32, 1), states: make([]pageState, 1), maxPageCount: 1 << (addressBits - offsetBits)}
}

// getSizeClass rounds wordCount up by less than an eighth.
func getSizeClass(wordCount int) (class, classWords int) {
	shift := max(bits.Len(uint(wordCount-1))-4, 0)
	steps := (wordCount-1)>>shift + 1
	return shift*8 + steps, steps << shift
}

// getWords returns the words from block to the end of its page.
func (a *arena) getWords(block address) []uint32 {
	return a.pages[block>>offsetBits][block%pageWords:]
}

// prefetch loads the first word of each block. The loads are independent, so their cache misses
// overlap; in a large index those misses are most of the cost of every operation.
func (a *arena) prefetch(blocks []address) {
	var sum uint32
	for _, block := range blocks {
		sum += a.pages[block>>offsetBits][block%pageWords]
	}
	a.prefetched = sum
}

// prefetchBlock loads each cache line of one block.
func (a *arena) prefetchBlock(block address, wordCount int) {
	words := a.getWords(block)[:wordCount]
	sum := words[wordCount-1]
	for offset := 0; offset < wordCount; offset += cacheLineWords {
		sum += words[offset]
	}
	a.prefetched = sum
}

func asBytes(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*wordBytes)
}

func countWords(byteCount int) int { return (byteCount + wordBytes - 1) / wordBytes }

func (a *arena) allocate(wordCount int) address {
	class, classWords := getSizeClass(wordCount)
	if classWords > maxSmallWords {
		return a.addPage(classWords) << offsetBits
	}
	if len(a.partialPages[class]) == 0 {
		a.listPartialPage(class, a.addPage(pageWords-pageWords%classWords))
	}
	page := a.partialPages[class][len(a.partialPages[class])-1]
	state := &a.states[page]
	block := state.freeList
	if block != 0 {
		state.freeList = a.getWords(block)[0]
	} else {
		block = page<<offsetBits | state.unusedOffset
		state.unusedOffset += uint32(classWords)
	}
	state.liveCount++
	if a.isFull(page) {
		a.unlistPartialPage(class, page)
	}
	return block
}

func (a *arena) free(block address, wordCount int) {
	class, classWords := getSizeClass(wordCount)
	page := block >> offsetBits
	if classWords > maxSmallWords {
		a.releasePage(page)
		return
	}
	if a.isFull(page) {
		a.listPartialPage(class, page)
	}
	state := &a.states[page]
	a.getWords(block)[0] = state.freeList
	state.freeList = block
	state.liveCount--
	// The last partial page of a class stays, or alternating allocate and free would allocate a page each.
	if state.liveCount == 0 && len(a.partialPages[class]) > 1 {
		a.unlistPartialPage(class, page)
		a.releasePage(page)
	}
}

// resize returns a block of newCount words that starts with the contents of block. A count of 0
// goes with address 0.
func (a *arena) resize(block address, oldCount, newCount int) address {
	if oldCount == 0 || newCount == 0 {
		if oldCount != 0 {
			a.free(block, oldCount)
		}
		if newCount == 0 {
			return 0
		}
		return a.allocate(newCount)
	}
	oldClass, _ := getSizeClass(oldCount)
	if newClass, _ := getSizeClass(newCount); newClass == oldClass {
		return block
	}
	resized := a.allocate(newCount)
	copy(a.getWords(resized)[:newCount], a.getWords(block)[:oldCount])
	a.free(block, oldCount)
	return resized
}

func (a *arena) isFull(page uint32) bool {
	return a.states[page].freeList == 0 && int(a.states[page].unusedOffset) == len(a.pages[page])
}

func (a *arena) addPage(wordCount int) uint32 {
	page := uint32(len(a.pages))
	if last := len(a.unusedPages) - 1; last >= 0 {
		page, a.unusedPages = a.unusedPages[last], a.unusedPages[:last]
	} else {
		if len(a.pages) == a.maxPageCount {
			panic(fmt.Sprintf("interval index: arena exceeds maxPageCount %d", a.maxPageCount))
		}
		a.pages, a.states = append(a.pages, nil), append(a.states, pageState{})
	}
	a.pages[page], a.states[page] = a.takeMemory(wordCount), pageState{}
	return page
}

// takeMemory returns a page's words. A small arena grows a page at a time. A large one grows by
// chunks in huge pages, since its random accesses would otherwise each miss the TLB too.
func (a *arena) takeMemory(wordCount int) []uint32 {
	if wordCount > pageWords || len(a.spareMemory) == 0 && a.byteCount < minChunkedBytes {
		words := make([]uint32, wordCount, max(wordCount, pageWords))
		a.byteCount += cap(words) * wordBytes
		return words
	}
	if len(a.spareMemory) == 0 {
		chunk := make([]uint32, min(a.byteCount/16, maxChunkBytes)/hugePageBytes*hugePageBytes/wordBytes)
		adviseHugePages(asBytes(chunk))
		a.byteCount += len(chunk) * wordBytes
		a.spareMemory = slices.AppendSeq(a.spareMemory, slices.Chunk(chunk, pageWords))
		slices.Reverse(a.spareMemory)
	}
	last := len(a.spareMemory) - 1
	words := a.spareMemory[last][:wordCount]
	a.spareMemory = a.spareMemory[:last]
	return words
}

func (a *arena) releasePage(page uint32) {
	if words := a.pages[page]; cap(words) == pageWords {
		a.spareMemory = append(a.spareMemory, words)
	} else {
		a.byteCount -= cap(words) * wordBytes
	}
	a.pages[page] = nil
	a.unusedPages = append(a.unusedPages, page)
}

func (a *arena) listPartialPage(class int, page uint32) {
	a.states[page].partialIndex = uint32(len(a.partialPages[class]))
	a.partialPages[class] = append(a.partialPages[class], page)
}

func (a *arena) unlistPartialPage(class int, page uint32) {
	pages, index := a.partialPages[class], a.states[page].partialIndex
	last := pages[len(pages)-1]
	pages[index], a.states[last].partialIndex = last, index
	a.partialPages[class] = pages[:len(pages)-1]
}

// insertAt shifts elements[index:len-1] up by one and stores element at index.
func insertAt[T any](elements []T, index int, element T) {
	copy(elements[index+1:], elements[index:])
	elements[index] = element
}

// removeAt shifts elements[index+1:] down by one.
func removeAt[T any](elements []T, index int) { copy(elements[index:], elements[index+1:]) }

const segmentLength = 4096

// segmentedArray is an array that grows without copying its elements.
type segmentedArray[T any] struct {
	segments []*[segmentLength]T
}

// at returns the element at index, extending the array with zero values if necessary.
func (s *segmentedArray[T]) at(index uint32) *T {
	for int(index/segmentLength) >= len(s.segments) {
		s.segments = append(s.segments, new([segmentLength]T))
	}
	return &s.segments[index/segmentLength][index%segmentLength]
}

func (s *segmentedArray[T]) getLength() uint32 { return uint32(len(s.segments) * segmentLength) }

func (s *segmentedArray[T]) getByteCount() int {
	return len(s.segments) * int(unsafe.Sizeof(*s.segments[0]))
}
