// Package fifo is a first-in, first-out queue that reuses its memory.
package fifo

import "slices"

// maxRetainedCount bounds the memory that a burst leaves to an empty queue.
const maxRetainedCount = 64

// Queue is not safe for concurrent use. Its zero value is empty.
type Queue[T any] struct {
	elements []T
	head     int
}

// GetElements returns the elements in order. They are valid until the next Pop.
func (q *Queue[T]) GetElements() []T { return q.elements[q.head:] }

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int { return len(q.elements) - q.head }

// GetFirst requires an element.
func (q *Queue[T]) GetFirst() T { return q.elements[q.head] }

// Push adds an element at the end.
func (q *Queue[T]) Push(element T) { q.elements = append(q.elements, element) }

// Pop removes the first element, and requires one.
func (q *Queue[T]) Pop() T {
	element := q.elements[q.head]
	clear(q.elements[q.head : q.head+1])
	if q.head++; q.GetLength() == 0 && cap(q.elements) > maxRetainedCount {
		*q = Queue[T]{}
	} else if q.head >= q.GetLength() {
		q.elements, q.head = slices.Delete(q.elements, 0, q.head), 0
	}
	return element
}
