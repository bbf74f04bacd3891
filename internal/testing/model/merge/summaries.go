package merge

import "github.com/readset/readset/internal/testing/model"

const (
	maxTimestamp = 3

	atMostOnce       model.Property = "a request commits at most once"
	completeFrontier model.Property = "a frontier passes no commit without its value or a reset"
	readAboveFloor   model.Property = "no read is served below a timestamp at which its key was swept"

	goalResplit = "a frontier passes a commit of the source after the target has split again"

	mergeKeepsMaxRequestTime defect = "merge-keeps-the-newest-request-time-of-the-target"
	mergeKeepsRequestFloor   defect = "merge-keeps-the-request-floor-of-the-target"
	mergeKeepsVersionFloor   defect = "merge-keeps-the-version-floor-of-the-target"
	mergeKeepsHistoryFloor   defect = "merge-keeps-the-history-floor-of-the-target"
	mergeDropsHistory        defect = "merge-drops-the-history-of-the-source"
)

// summary is what a region knows about the rows and request records of its keys, which stay in place during a merge or a split.
type summary struct {
	maxRequestTime, requestFloor, versionFloor uint8
	// history has every commit above historyFloor.
	history      model.Set
	historyFloor uint8
}

// summaryState follows one key of the source. Request n has the time n, and a record at that key.
type summaryState struct {
	phase         phase
	owner, target summary // target counts only while it is separate
	timestamp     uint8
	sweptFloor    uint8

	records, committedRequests model.Set
	isRepeated                 bool

	// Of a server that caches the key:
	frontier uint8
	known    model.Set

	hasResplit, hasAdvancedAfterResplit bool
}

type summaryProtocol struct {
	defect defect
}

func (*summaryProtocol) GetInitialState() summaryState { return summaryState{} }

func (p *summaryProtocol) AddSteps(s summaryState, steps *model.Steps[summaryState]) {
	next := s
	if s.phase == separate {
		next.phase, next.owner, next.target = merged, p.mergeSummaries(s.target, s.owner), summary{}
		steps.Add(next, "the target absorbs the key")
	} else {
		next.phase, next.target, next.hasResplit = separate, s.owner, true
		next.target.history = 0
		steps.Add(next, "the target splits the key off")
	}
	p.addRequestSteps(s, steps)

	next = s
	next.owner.versionFloor, next.sweptFloor = s.timestamp, s.timestamp
	steps.Add(next, "the owner sweeps")
	if s.owner.history != 0 {
		next = s
		next.owner.historyFloor = max(s.owner.historyFloor, s.owner.history.GetMin())
		next.owner.history.Remove(s.owner.history.GetMin())
		steps.Add(next, "the owner trims its history")
	}

	missing := model.NewRange(s.frontier, s.timestamp)
	if s.frontier >= s.owner.historyFloor {
		missing &= s.owner.history
		s.hasAdvancedAfterResplit = s.hasResplit && missing != 0
	}
	s.known, s.frontier = s.known|missing, s.timestamp
	steps.Add(s, "the server asks the owner of the key for its commits, or a reset")
}

func (*summaryProtocol) addRequestSteps(s summaryState, steps *model.Steps[summaryState]) {
	for request := uint8(1); request < maxTimestamp; request++ {
		isFound := request <= s.owner.maxRequestTime && s.records.Contains(request)
		if next := s; isFound {
			next.records &^= model.NewRange(0, request)
			next.owner.requestFloor = max(s.owner.requestFloor, request+1)
			steps.Add(next, "the records up to request %d expire", request)
		} else if request >= s.owner.requestFloor && s.timestamp < maxTimestamp {
			next.timestamp++
			next.isRepeated = s.committedRequests.Contains(request)
			next.records.Add(request)
			next.committedRequests.Add(request)
			next.owner.history.Add(next.timestamp)
			next.owner.maxRequestTime = max(s.owner.maxRequestTime, request)
			steps.Add(next, "request %d commits at %d", request, next.timestamp)
		}
	}
}

func (p *summaryProtocol) mergeSummaries(target, source summary) summary {
	combine := func(omission defect, targetValue, sourceValue uint8) uint8 {
		if p.defect == omission {
			return targetValue
		}
		return max(targetValue, sourceValue)
	}
	if p.defect == mergeDropsHistory {
		source.history = 0
	}
	return summary{
		maxRequestTime: combine(mergeKeepsMaxRequestTime, target.maxRequestTime, source.maxRequestTime),
		requestFloor:   combine(mergeKeepsRequestFloor, target.requestFloor, source.requestFloor),
		versionFloor:   combine(mergeKeepsVersionFloor, target.versionFloor, source.versionFloor),
		historyFloor:   combine(mergeKeepsHistoryFloor, target.historyFloor, source.historyFloor),
		history:        source.history,
	}
}

func (*summaryProtocol) FindViolation(s *summaryState, _ bool) model.Property {
	switch {
	case s.isRepeated:
		return atMostOnce
	case s.known != model.NewRange(0, s.frontier):
		return completeFrontier
	case s.owner.versionFloor < s.sweptFloor:
		return readAboveFloor
	}
	return ""
}

func (*summaryProtocol) VisitGoals(s *summaryState, visit func(string, bool)) {
	visit(goalResplit, s.hasAdvancedAfterResplit)
}
