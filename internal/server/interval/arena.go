package interval

import (
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/readset/readset/internal/base/memory"
)

// address locates a block in an arena: the page number, then the word offset. No block has address 0.
type address = uint32

const (
	wordBytes  = 4
	offsetBits = 14
	pageWords  = 1 << offsetBits
	// maxSmallWords is the size of the largest block that shares a page with others.
	maxSmallWords = pageWords / 2
	// sizeClassCount covers 16 exact sizes, then 8 sizes per doubling up to maxSmallWords.
	sizeClassCount = 16 + 8*9 + 1
	// maxFreePrefetchWords bounds how much of the next free block an allocation prefetches.
	maxFreePrefetchWords = 64

	// An arena grows by chunks once that adds less than a sixteenth to it.
	chunkWords      = 2 << 20 / wordBytes
	chunkPageCount  = chunkWords / pageWords
	minChunkedBytes = 16 * chunkWords * wordBytes
)

// arena allocates blocks of 32-bit words from pointer-free pages of 64 KiB. A page holds blocks of
// one size class; once empty it can serve any class, but its memory stays with the arena. Blocks
// have no header: the caller passes a block's size to free and resize. A block never moves unless
// it is resized, and its initial contents are arbitrary.
type arena struct {
	pages  [][]uint32
	states []pageState
	// chunks[i], unless nil, is the memory of the pages from i*chunkPageCount on. Unlike pages, this
	// table stays in the CPU's cache in an arena of gigabytes.
	chunks       []*[chunkWords]uint32
	emptyPages   []uint32                 // have pageWords of memory
	unusedPages  []uint32                 // have no memory
	partialPages [sizeClassCount][]uint32 // the pages of each class that have a free block
	maxPageCount int
	byteCount    int
}

type pageState struct {
	freeList     address // first freed block; the first word of each holds the next
	unusedOffset uint32  // no block at or above this offset was ever allocated
	liveCount    uint16
	blockCount   uint16
	partialIndex uint32 // position in partialPages, while the page has a free block
}

// newArena returns an arena whose addresses fit in addressBits bits.
func newArena(addressBits int) *arena {
	a := &arena{maxPageCount: 1 << (addressBits - offsetBits)}
	a.appendPage(nil)
	return a
}

// getSizeClass rounds wordCount up by less than an eighth.
func getSizeClass(wordCount int) (class, classWords int) {
	shift := max(bits.Len(uint(wordCount-1))-4, 0)
	steps := (wordCount-1)>>shift + 1
	return shift*8 + steps, steps << shift
}

// getWords returns the words from block to at least the end of its page.
func (a *arena) getWords(block address) []uint32 {
	if chunk := a.chunks[block/chunkWords]; chunk != nil {
		return chunk[block%chunkWords:]
	}
	return a.pages[block>>offsetBits][block%pageWords:]
}

// getWord returns the first word of block, without loading it.
func (a *arena) getWord(block address) *uint32 {
	if chunk := a.chunks[block/chunkWords]; chunk != nil {
		return &chunk[block%chunkWords]
	}
	return &a.pages[block>>offsetBits][block%pageWords]
}

// prefetch starts to load wordCount words from block on. In a large index, cache misses are most of
// the cost of every operation. Those of prefetchAll overlap best.
func (a *arena) prefetch(block address, wordCount int) {
	memory.PrefetchBytes((*byte)(unsafe.Pointer(a.getWord(block))), wordCount*wordBytes)
}

func (a *arena) prefetchAll(blocks []address, wordCount int) {
	var starts [32]*uint32
	for len(blocks) > 0 {
		count := min(len(blocks), len(starts))
		for index, block := range blocks[:count] {
			starts[index] = a.getWord(block)
		}
		memory.PrefetchEach(starts[:count], wordCount*wordBytes)
		blocks = blocks[count:]
	}
}

// prefetchForFree starts to load what freeing block will touch, apart from the block.
func (a *arena) prefetchForFree(block address) { memory.Prefetch(&a.states[block>>offsetBits]) }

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
		page := a.addPage(pageWords)
		a.states[page].blockCount = uint16(pageWords / classWords)
		a.listPartialPage(class, page)
	}
	page := a.partialPages[class][len(a.partialPages[class])-1]
	state := &a.states[page]
	block := state.freeList
	if block != 0 {
		if state.freeList = *a.getWord(block); state.freeList != 0 {
			a.prefetch(state.freeList, min(classWords, maxFreePrefetchWords))
		}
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
	return a.states[page].liveCount == a.states[page].blockCount
}

// addPage returns a page that has no blocks and at least wordCount words.
func (a *arena) addPage(wordCount int) uint32 {
	if wordCount <= pageWords && len(a.emptyPages) == 0 && a.byteCount >= minChunkedBytes {
		a.addChunk()
	}
	if wordCount <= pageWords && len(a.emptyPages) > 0 {
		return removeLast(&a.emptyPages)
	}
	if len(a.unusedPages) == 0 {
		a.unusedPages = append(a.unusedPages, a.appendPage(nil))
	}
	page := removeLast(&a.unusedPages)
	a.pages[page] = make([]uint32, max(wordCount, pageWords))
	a.byteCount += len(a.pages[page]) * wordBytes
	return page
}

func (a *arena) addChunk() {
	for len(a.pages)%chunkPageCount != 0 {
		a.unusedPages = append(a.unusedPages, a.appendPage(nil))
	}
	chunk := new([chunkWords]uint32)
	a.byteCount += chunkWords * wordBytes
	for words := range slices.Chunk(chunk[:], pageWords) {
		a.emptyPages = append(a.emptyPages, a.appendPage(words))
	}
	a.chunks[len(a.chunks)-1] = chunk
}

func (a *arena) appendPage(words []uint32) uint32 {
	page := len(a.pages)
	if page == a.maxPageCount {
		panic(fmt.Sprintf("interval index: arena exceeds maxPageCount %d", a.maxPageCount))
	}
	if page%chunkPageCount == 0 {
		a.chunks = append(a.chunks, nil)
	}
	a.pages, a.states = append(a.pages, words), append(a.states, pageState{})
	return uint32(page)
}

func (a *arena) releasePage(page uint32) {
	if a.states[page] = (pageState{}); len(a.pages[page]) == pageWords {
		a.emptyPages = append(a.emptyPages, page)
		return
	}
	a.byteCount -= len(a.pages[page]) * wordBytes
	a.pages[page] = nil
	a.unusedPages = append(a.unusedPages, page)
}

func removeLast(pages *[]uint32) uint32 {
	last := len(*pages) - 1
	page := (*pages)[last]
	*pages = (*pages)[:last]
	return page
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
	// segments holds slices, because the nil check of an array pointer would be a cache miss.
	segments [][]T
}

// at returns the element at index, extending the array with zero values if necessary.
func (s *segmentedArray[T]) at(index uint32) *T {
	for int(index/segmentLength) >= len(s.segments) {
		s.segments = append(s.segments, make([]T, segmentLength))
	}
	return &s.segments[index/segmentLength][index%segmentLength]
}

func (s *segmentedArray[T]) getLength() uint32 { return uint32(len(s.segments) * segmentLength) }

func (s *segmentedArray[T]) getByteCount() int {
	return int(s.getLength()) * int(unsafe.Sizeof(s.segments[0][0]))
}
