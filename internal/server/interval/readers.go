package interval

import (
	"fmt"
	"slices"
	"sort"
)

// readerSet is the non-empty set of the queries that read one interval, in one word: a query id,
// or listFlag and the address of a list.
//
// A list is a header word (its length, and directoryFlag) and the elements. A plain list holds up
// to maxListLength ascending query ids. A directory holds the addresses of two or more plain lists
// in ascending order, so an update of a set of any size is two binary searches and a short copy.
type readerSet = uint32

const (
	listFlag       = 1 << 31
	directoryFlag  = 1 << 31
	maxListLength  = 512
	usualListWords = 8
)

// readerStore holds the lists of all reader sets.
type readerStore struct{ *arena }

func (r readerStore) getElements(list address) []uint32 {
	words := r.getWords(list)
	return words[1 : 1+words[0]&^directoryFlag]
}

func (r readerStore) isDirectory(list address) bool { return r.getWords(list)[0]&directoryFlag != 0 }

func (r readerStore) newList(flags uint32, elements ...uint32) address {
	list := r.allocate(1 + len(elements))
	r.getWords(list)[0] = flags | uint32(len(elements))
	copy(r.getElements(list), elements)
	return list
}

// resizeList returns the new address of list, whose length changed by difference.
func (r readerStore) resizeList(list address, difference int) address {
	wordCount := 1 + len(r.getElements(list))
	r.getWords(list)[0] += uint32(difference)
	return r.resize(list, wordCount, wordCount+difference)
}

func (r readerStore) freeList(list address) { r.free(list, 1+len(r.getElements(list))) }

func (r readerStore) insertElement(list address, index int, element uint32) address {
	list = r.resizeList(list, 1)
	insertAt(r.getElements(list), index, element)
	return list
}

func (r readerStore) removeElement(list address, index int) address {
	removeAt(r.getElements(list), index)
	return r.resizeList(list, -1)
}

// findList returns the position in lists of the plain list where queryID belongs.
func (r readerStore) findList(lists []address, queryID uint32) int {
	return sort.Search(len(lists)-1, func(index int) bool { return r.getWords(lists[index+1])[1] > queryID })
}

// addReader returns readers with queryID, which must be absent.
func (r readerStore) addReader(readers readerSet, queryID uint32) readerSet {
	if readers&listFlag == 0 {
		return listFlag | r.newList(0, min(readers, queryID), max(readers, queryID))
	}
	root := readers &^ listFlag
	if !r.isDirectory(root) {
		lower, upper := r.addToList(root, queryID)
		if upper == 0 {
			return listFlag | lower
		}
		return listFlag | r.newList(directoryFlag, lower, upper)
	}
	lists := r.getElements(root)
	index := r.findList(lists, queryID)
	var upper address
	if lists[index], upper = r.addToList(lists[index], queryID); upper != 0 {
		root = r.insertElement(root, index+1, upper)
	}
	return listFlag | root
}

// addToList returns the new address of a plain list and, if it had to split, that of its upper half.
func (r readerStore) addToList(list address, queryID uint32) (lower, upper address) {
	index, _ := slices.BinarySearch(r.getElements(list), queryID)
	list = r.insertElement(list, index, queryID)
	queryIDs := r.getElements(list)
	if len(queryIDs) <= maxListLength {
		return list, 0
	}
	moved := queryIDs[len(queryIDs)/2:]
	upper = r.newList(0, moved...)
	return r.resizeList(list, -len(moved)), upper
}

// removeReader returns readers without queryID, which must be one of two or more members.
func (r readerStore) removeReader(readers readerSet, queryID uint32) readerSet {
	root := readers &^ listFlag
	if !r.isDirectory(root) {
		root = r.removeFromList(root, queryID)
	} else {
		lists := r.getElements(root)
		index := r.findList(lists, queryID)
		lists[index] = r.removeFromList(lists[index], queryID)
		if len(r.getElements(lists[index])) == 0 {
			r.freeList(lists[index])
			root = r.removeElement(root, index)
		}
	}
	// A directory of one list becomes that list, and a list of one query becomes its id.
	for len(r.getElements(root)) == 1 {
		element, isDirectory := r.getElements(root)[0], r.isDirectory(root)
		r.freeList(root)
		if !isDirectory {
			return element
		}
		root = element
	}
	return listFlag | root
}

func (r readerStore) removeFromList(list address, queryID uint32) address {
	index, isFound := slices.BinarySearch(r.getElements(list), queryID)
	if !isFound {
		panic(fmt.Sprintf("interval index: query %d is not a reader of an interval in its read set", queryID))
	}
	return r.removeElement(list, index)
}

// appendReaders appends the members of each of sets, in ascending order.
func (r readerStore) appendReaders(queryIDs []uint32, sets []readerSet) []uint32 {
	for _, readers := range sets {
		switch root := readers &^ listFlag; {
		case readers&listFlag == 0:
			queryIDs = append(queryIDs, readers)
		case !r.isDirectory(root):
			queryIDs = append(queryIDs, r.getElements(root)...)
		default:
			for _, list := range r.getElements(root) {
				queryIDs = append(queryIDs, r.getElements(list)...)
			}
		}
	}
	return queryIDs
}

// prefetchReaders starts to load the header and the first elements of the list of readers, if any.
func (r readerStore) prefetchReaders(readers readerSet) {
	if readers&listFlag != 0 {
		r.prefetch(readers&^listFlag, usualListWords)
	}
}

// prefetchUpdate starts to load the rest of what changing readers will touch. It waits for prefetchReaders.
func (r readerStore) prefetchUpdate(readers readerSet) {
	if list := readers &^ listFlag; readers&listFlag != 0 {
		r.prefetch(list, 1+min(len(r.getElements(list)), maxListLength))
		r.prefetchForFree(list)
	}
}
