package model

import (
	"iter"
	"math/bits"
)

// Set is a set of integers below 16: timestamps, nodes or transactions.
type Set uint16

// NewSet returns the set of members.
func NewSet(members ...uint8) Set {
	var set Set
	for _, member := range members {
		set.Add(member)
	}
	return set
}

// NewRange returns the integers in (from, to].
func NewRange(from, to uint8) Set { return Set((2<<to - 1) &^ (2<<from - 1)) }

// Add inserts member.
func (s *Set) Add(member uint8) { *s |= 1 << member }

// Remove deletes member.
func (s *Set) Remove(member uint8) { *s &^= 1 << member }

// Contains reports whether member is in s.
func (s Set) Contains(member uint8) bool { return s&(1<<member) != 0 }

// GetCount returns the number of members.
func (s Set) GetCount() int { return bits.OnesCount16(uint16(s)) }

// GetMin returns the least member, or 16 if s is empty.
func (s Set) GetMin() uint8 { return uint8(bits.TrailingZeros16(uint16(s))) }

// GetMax returns the greatest member, or 0 if s is empty.
func (s Set) GetMax() uint8 { return uint8(bits.Len16(uint16(s >> 1))) }

// All yields the members in ascending order.
func (s Set) All() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for rest := s; rest != 0 && yield(rest.GetMin()); {
			rest &= rest - 1
		}
	}
}
