package model

import (
	"slices"
	"testing"
)

// grid moves right or up from (0, 0) to (size, size), and has a shortcut to (size, 0).
type grid struct {
	size      uint8
	isInvalid func(position [2]uint8, isTerminal bool) bool
}

func (grid) GetInitialState() [2]uint8 { return [2]uint8{} }

func (g grid) AddSteps(position [2]uint8, steps *Steps[[2]uint8]) {
	steps.Add(position, "stay")
	for axis := range uint8(2) {
		next := position
		next[axis] = min(next[axis]+1, g.size)
		steps.Add(next, "advance on axis %d", axis)
	}
	if position == [2]uint8{} {
		steps.Add([2]uint8{g.size, 0}, "jump")
	}
}

func (g grid) FindViolation(position *[2]uint8, isTerminal bool) Property {
	if g.isInvalid(*position, isTerminal) {
		return "valid position"
	}
	return ""
}

func (g grid) VisitGoals(position *[2]uint8, visit func(string, bool)) {
	visit("inside", position[1] == 7)
	visit("outside", position[1] > g.size)
}

func TestExploreVisitsEachStateOnce(t *testing.T) {
	result := Explore(grid{199, func([2]uint8, bool) bool { return false }})
	if result.StateCount != 200*200 || result.Violation != "" || !result.IsGoalMet["inside"] || result.IsGoalMet["outside"] {
		t.Fatalf("got %+v, expected 40000 states, no violation, and only the goal inside", result)
	}
}

func TestExploreReturnsShortestTrace(t *testing.T) {
	result := Explore(grid{9, func(position [2]uint8, _ bool) bool { return position == [2]uint8{9, 1} }})
	if expected := []string{"jump", "advance on axis 1"}; !slices.Equal(result.Trace, expected) {
		t.Fatalf("got trace %q, expected %q", result.Trace, expected)
	}
}

func TestStateWhoseStepsChangeNothingIsTerminal(t *testing.T) {
	if result := Explore(grid{9, func(_ [2]uint8, isTerminal bool) bool { return isTerminal }}); len(result.Trace) != 10 {
		t.Fatalf("got trace %q, expected the 10 steps to (9, 9)", result.Trace)
	}
}

func TestSetAtItsLimits(t *testing.T) {
	set := NewRange(12, 15)
	if members := slices.Collect(set.All()); !slices.Equal(members, []uint8{13, 14, 15}) || set.GetMin() != 13 || set.GetMax() != 15 {
		t.Errorf("(12, 15] has members %v, minimum %d and maximum %d", members, set.GetMin(), set.GetMax())
	}
	if empty := NewRange(5, 3); empty != 0 || empty.GetMin() != 16 || empty.GetMax() != 0 {
		t.Errorf("(5, 3] is %b, with minimum %d and maximum %d", empty, empty.GetMin(), empty.GetMax())
	}
}
