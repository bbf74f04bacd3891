// Package outcome models how the regions of one prepared transaction learn and forget its outcome, with partial lists of
// participants and with splits that divide a prepare.
//
// A region is its log, and a reported watermark stays true, as package commit justifies. Every floor is above the transaction.
package outcome

import "github.com/readset/readset/internal/testing/model"

const (
	maxRegionCount = 5

	atomicity   model.Property = "no region aborts a committed transaction"
	retention   model.Property = "no region forgets a commit while another is in doubt"
	termination model.Property = "a state without steps has no prepare and no outcome"

	goalGrandchild = "the child of a child is the last region in doubt"
)

// defect removes one rule from the protocol.
type defect string

const (
	parentOmitsChild        defect = "parent-does-not-list-child"
	watermarkIgnoresChild   defect = "watermark-ignores-child"
	dropWithoutSettlement   defect = "partial-list-ignores-settled-watermark"
	childOmitsWholeList     defect = "child-lists-only-its-parent"
	settlementWaitsForDrops defect = "settled-watermark-waits-for-dropped-outcomes"
)

type status uint8

const (
	prepared status = iota
	committed
	aborted
	dropped
)

type region struct {
	status status
	// listed are the participants of its prepare, queried are those that its recovery asks.
	listed, queried, children model.Set
	hasPartialList            bool
	depth                     uint8 // 0 for a region that the coordinator knows
	// The watermarks that it has reported are above the commit.
	isResolved, isSettled bool
}

type state struct {
	regions     [maxRegionCount]region
	regionCount uint8
}

type protocol struct {
	participantCount uint8
	isWide           bool
	isCommitted      bool
	defect           defect
}

func (p *protocol) GetInitialState() state {
	s := state{regionCount: p.participantCount}
	for regionID := range p.participantCount {
		r := &s.regions[regionID]
		r.hasPartialList = p.isWide && regionID > 0
		for otherID := range p.participantCount {
			if !r.hasPartialList || otherID == 0 || otherID == regionID {
				r.listed.Add(otherID)
			}
		}
		r.queried = r.listed
	}
	return s
}

func (s *state) areAll(regionIDs model.Set, isMatch func(region) bool) bool {
	for regionID := range regionIDs.All() {
		if !isMatch(s.regions[regionID]) {
			return false
		}
	}
	return true
}

func (p *protocol) AddSteps(s state, steps *model.Steps[state]) {
	for regionID := range s.regionCount {
		if s.regions[regionID].status == prepared {
			p.addResolveSteps(s, regionID, steps)
			p.addSplitStep(s, regionID, steps)
		} else {
			p.addCollectionSteps(s, regionID, steps)
		}
	}
}

func (p *protocol) addResolveSteps(s state, regionID uint8, steps *model.Steps[state]) {
	if next := s; s.regions[regionID].depth == 0 {
		if next.regions[regionID].status = aborted; p.isCommitted {
			next.regions[regionID].status = committed
		}
		steps.Add(next, "the coordinator resolves region %d", regionID)
	}
	for otherID := range s.regions[regionID].queried.All() {
		if next, answer := s, s.regions[otherID].status; answer != prepared {
			if next.regions[regionID].status = aborted; answer == committed {
				next.regions[regionID].status = committed
			}
			steps.Add(next, "region %d resolves by the answer of region %d", regionID, otherID)
		}
	}
}

func (p *protocol) addSplitStep(s state, regionID uint8, steps *model.Steps[state]) {
	childID, parent := s.regionCount, &s.regions[regionID]
	if childID == maxRegionCount {
		return
	}
	child := region{listed: model.NewSet(regionID, childID), queried: model.NewSet(regionID), hasPartialList: true, depth: parent.depth + 1}
	if parent.hasPartialList && p.defect != childOmitsWholeList {
		child.listed |= parent.listed &^ parent.children
	}
	if p.defect != parentOmitsChild {
		parent.listed.Add(childID)
		parent.children.Add(childID)
	}
	s.regions[childID], s.regionCount = child, childID+1
	steps.Add(s, "region %d splits, and gives region %d a part of its prepare", regionID, childID)
}

func (p *protocol) addCollectionSteps(s state, regionID uint8, steps *model.Steps[state]) {
	r, isResolved := s.regions[regionID], func(r region) bool { return r.isResolved }
	if next := s; !r.isResolved && (s.areAll(r.children, isResolved) || p.defect == watermarkIgnoresChild) {
		next.regions[regionID].isResolved = true
		steps.Add(next, "region %d reports its watermark", regionID)
	}
	isSettled := r.status == aborted || s.areAll(r.listed, isResolved)
	if next := s; !r.isSettled && isSettled && (r.status == dropped || p.defect != settlementWaitsForDrops) {
		next.regions[regionID].isSettled = true
		steps.Add(next, "region %d reports its settled watermark", regionID)
	}
	needsSettlement := r.status == committed && r.hasPartialList && p.defect != dropWithoutSettlement
	if r.status != dropped && isSettled && (!needsSettlement || s.areAll(r.listed, func(r region) bool { return r.isSettled })) {
		s.regions[regionID].status = dropped
		steps.Add(s, "region %d drops the outcome", regionID)
	}
}

func (s *state) countRegions(expected status) (count uint8) {
	for _, r := range s.regions[:s.regionCount] {
		if r.status == expected {
			count++
		}
	}
	return count
}

func (p *protocol) FindViolation(s *state, isTerminal bool) model.Property {
	switch {
	case p.isCommitted && s.countRegions(aborted) > 0:
		return atomicity
	case p.isCommitted && s.countRegions(dropped) > 0 && s.countRegions(prepared) > 0:
		return retention
	case isTerminal && s.countRegions(dropped) < s.regionCount:
		return termination
	}
	return ""
}

func (p *protocol) VisitGoals(s *state, visit func(string, bool)) {
	last := s.regions[s.regionCount-1]
	visit(goalGrandchild, last.depth == 2 && last.status == prepared && s.countRegions(prepared) == 1)
}
