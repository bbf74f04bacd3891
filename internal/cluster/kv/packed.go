package kv

import (
	"encoding/binary"
	"iter"
	"slices"
)

// The packed lists cost one allocation however long they are, and pass from a message into the log as they
// are. Each byte string is preceded by its length as a uvarint. Iteration shares the list's memory, and ends at
// the first malformed element.

// PackedPairs is a list of keys, each followed by its value.
type PackedPairs []byte

// PackedSpans is a list of start keys, each followed by its end key.
type PackedSpans []byte

// PackedIntents is a list of timestamps as uvarints, each followed by a PackedSpans as a byte string.
type PackedIntents []byte

func appendString(output, text []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))), text...)
}

func cutString(input []byte) (text, rest []byte, isValid bool) {
	length, start := binary.Uvarint(input)
	if start <= 0 || length > uint64(len(input)-start) {
		return nil, nil, false
	}
	end := start + int(length)
	return input[start:end:end], input[end:], true
}

// visitStringPairs reports whether it has visited all of input.
func visitStringPairs(input []byte, visit func(first, second []byte) bool) bool {
	for len(input) > 0 {
		first, rest, _ := cutString(input)
		second, rest, isValid := cutString(rest)
		if input = rest; !isValid || !visit(first, second) {
			return false
		}
	}
	return true
}

// PackPairs returns the packed form of pairs.
func PackPairs(pairs []Pair) PackedPairs {
	byteCount := 0
	for _, pair := range pairs {
		byteCount += len(pair.Key) + len(pair.Value) + 4
	}
	packed := make(PackedPairs, 0, byteCount)
	for _, pair := range pairs {
		packed = packed.Append(pair)
	}
	return packed
}

// Unpack returns the pairs, which share the memory of the list, or nil if there are none.
func (p PackedPairs) Unpack() []Pair {
	count := 0
	for range p.All() {
		count++
	}
	return slices.AppendSeq(slices.Grow([]Pair(nil), count), p.All())
}

// Append returns the list with pair added.
func (p PackedPairs) Append(pair Pair) PackedPairs {
	return appendString(appendString(p, pair.Key), pair.Value)
}

// All iterates over the pairs.
func (p PackedPairs) All() iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		visitStringPairs(p, func(key, value []byte) bool { return yield(Pair{key, value}) })
	}
}

// IsValid reports whether the list is well formed, and isAccepted is true for each of its pairs.
func (p PackedPairs) IsValid(isAccepted func(Pair) bool) bool {
	return visitStringPairs(p, func(key, value []byte) bool { return isAccepted(Pair{key, value}) })
}

// Append returns the list with span added.
func (p PackedSpans) Append(span Span) PackedSpans {
	return appendString(appendString(p, span.Start), span.End)
}

// All iterates over the spans.
func (p PackedSpans) All() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		visitStringPairs(p, func(start, end []byte) bool { return yield(Span{start, end}) })
	}
}

// IsValid reports whether the list is well formed, and isAccepted is true for each of its spans.
func (p PackedSpans) IsValid(isAccepted func(Span) bool) bool {
	return visitStringPairs(p, func(start, end []byte) bool { return isAccepted(Span{start, end}) })
}

// Append returns the list with an intent added.
func (p PackedIntents) Append(timestamp Timestamp, spans PackedSpans) PackedIntents {
	return appendString(binary.AppendUvarint(p, timestamp), spans)
}

// All iterates over the timestamps and their spans.
func (p PackedIntents) All() iter.Seq2[Timestamp, PackedSpans] {
	return func(yield func(Timestamp, PackedSpans) bool) {
		for rest := []byte(p); len(rest) > 0; {
			timestamp, length := binary.Uvarint(rest)
			spans, next, isValid := cutString(rest[max(length, 0):])
			if rest = next; length <= 0 || !isValid || !yield(timestamp, spans) {
				return
			}
		}
	}
}
