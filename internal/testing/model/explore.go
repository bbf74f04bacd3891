// Package model is an explicit-state model checker. Its subpackages model the parts of the commit and
// feed protocols, and each may assume what the ones before it check: timestamp, fence, commit, outcome, feed, cache,
// snapshot, merge, home.
//
// The models share no code with the product. A message that was sent stays deliverable forever and need never
// be delivered, which covers loss, delay, reordering and duplication.
package model

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// Property names a condition that must hold. The empty Property means that none is violated.
type Property string

// Model is a finite transition system. S must contain no pointers, so that assignment copies a state.
type Model[S comparable] interface {
	GetInitialState() S
	// AddSteps adds every step that is enabled in state, in a deterministic order.
	AddSteps(state S, steps *Steps[S])
	// FindViolation returns a property that state violates. isTerminal is true if no step changes state.
	FindViolation(state *S, isTerminal bool) Property
	// VisitGoals reports which of the model's goals state meets. A goal is a situation that the search
	// must reach, or the absence of violations would say nothing about it.
	VisitGoals(state *S, visit func(goal string, isMet bool))
}

// Steps collects the successors of one state.
type Steps[S comparable] struct {
	states       []S
	descriptions []string
	isTracing    bool
}

// Add records a step to next. The description is formatted only for a trace.
func (s *Steps[S]) Add(next S, format string, arguments ...uint8) {
	s.states = append(s.states, next)
	if s.isTracing {
		values := make([]any, len(arguments))
		for index, argument := range arguments {
			values[index] = argument
		}
		s.descriptions = append(s.descriptions, fmt.Sprintf(format, values...))
	}
}

// Result describes a search, which ends at the first violation.
type Result struct {
	StateCount int
	Violation  Property
	// Trace is a shortest sequence of steps that leads to Violation.
	Trace     []string
	IsGoalMet map[string]bool
}

// Explore visits every reachable state of model, breadth first.
func Explore[S comparable](model Model[S]) Result {
	result := Result{IsGoalMet: map[string]bool{}}
	recordGoal := func(goal string, isMet bool) {
		if isMet {
			result.IsGoalMet[goal] = true
		}
	}
	visited := stateSet[S]{seed: maphash.MakeSeed(), slots: make([]uint32, 1024)}
	visited.add(model.GetInitialState(), 0)
	var steps Steps[S]
	for index := 0; index < len(visited.states) && result.Violation == ""; index++ {
		steps.states = steps.states[:0]
		model.AddSteps(visited.states[index], &steps)
		isTerminal := true
		for _, next := range steps.states {
			if next != visited.states[index] {
				isTerminal = false
				visited.add(next, index)
			}
		}
		model.VisitGoals(&visited.states[index], recordGoal)
		if result.Violation = model.FindViolation(&visited.states[index], isTerminal); result.Violation != "" {
			result.Trace = visited.getTrace(model, index)
		}
	}
	result.StateCount = len(visited.states)
	return result
}

// stateSet holds whole states, so a hash collision cannot hide one. Its order of insertion is the search queue.
type stateSet[S comparable] struct {
	states        []S
	parentIndexes []uint32
	// slots is an open-addressing table of indexes into states, plus 1. A map would store each state again.
	slots []uint32
	seed  maphash.Seed
}

func (s *stateSet[S]) findSlot(state S) *uint32 {
	for hash := maphash.Comparable(s.seed, state); ; hash++ {
		if slot := &s.slots[hash&uint64(len(s.slots)-1)]; *slot == 0 || s.states[*slot-1] == state {
			return slot
		}
	}
}

func (s *stateSet[S]) add(state S, parentIndex int) {
	slot := s.findSlot(state)
	if *slot != 0 {
		return
	}
	s.states, s.parentIndexes = append(s.states, state), append(s.parentIndexes, uint32(parentIndex))
	*slot = uint32(len(s.states))
	if 2*len(s.states) > len(s.slots) {
		s.slots = make([]uint32, 4*len(s.slots))
		for index, stored := range s.states {
			*s.findSlot(stored) = uint32(index + 1)
		}
	}
}

func (s *stateSet[S]) getTrace(model Model[S], index int) []string {
	var trace []string
	for ; index != 0; index = int(s.parentIndexes[index]) {
		steps := Steps[S]{isTracing: true}
		model.AddSteps(s.states[s.parentIndexes[index]], &steps)
		trace = append(trace, steps.descriptions[slices.Index(steps.states, s.states[index])])
	}
	slices.Reverse(trace)
	return trace
}
