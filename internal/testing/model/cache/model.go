// Package cache models a server with one key: its position in the feed, its cache entry, fills, eviction
// and a subscribed query.
//
// Storage is exact, as packages fence and feed check, and its answers take any time. So the first step
// chooses what happens to the key at every timestamp, and an answer is computed when it arrives.
package cache

import "github.com/readset/readset/internal/testing/model"

const (
	exactAnswers model.Property = "a cached answer is exact at its snapshot"
	noMissedMark model.Property = "a query is marked once the frontier has passed a commit above its label"

	goalUpdatedEntry = "an entry answers with a version that arrived after its fill"
	goalLimitedEntry = "an entry is limited by an intent, and answers above its fill"
	goalAbortIgnored = "a query stays unmarked across an aborted intent"
)

// defect removes one rule from the protocol.
type defect string

const (
	noHold              defect = "intent-holds-no-frontier"
	answerReleasesAll   defect = "answer-releases-lower-holds"
	fillIgnoresLog      defect = "fill-ignores-intents"
	logAtFillStart      defect = "fill-checks-intents-when-sent"
	onlySkippedLogged   defect = "fill-checks-only-skipped-intents"
	fillBelowLog        defect = "fill-ignores-the-floor-of-the-log"
	skipWithoutMark     defect = "skipped-intent-marks-no-query"
	evictionEndsHolds   defect = "eviction-ends-value-requests"
	noCheckOnRegister   defect = "registration-ignores-intents"
	registerBelowLog    defect = "registration-ignores-the-floor-of-the-log"
	noGapHold           defect = "gap-holds-no-frontier"
	gapNotLogged        defect = "changes-of-a-gap-are-not-logged"
	lockedKeyDropped    defect = "locked-key-is-asked-for-only-if-cached"
	resetKeepsFloor     defect = "reset-keeps-the-floor-of-the-log"
	resetKeepsEntry     defect = "reset-keeps-the-entry"
	resetWithoutMark    defect = "reset-marks-no-query"
	spanSkipKeepsFloor  defect = "skipped-span-raises-no-floor"
	fillFollowsNothing  defect = "span-of-a-cached-key-is-skipped"
	queryFollowsNothing defect = "span-of-a-registered-key-is-skipped"
)

// unlimited is above every timestamp.
const unlimited = 15

type protocol struct {
	timestampCount, fillCount uint8
	defect                    defect
}

// entry answers snapshots in [from, until), as far as the frontier allows. until is 0 if the key is not cached.
type entry struct {
	versions    model.Set
	from, until uint8
}

type fill struct {
	snapshot uint8 // 0 if none is in flight
	until    uint8 // only for logAtFillStart
}

// gap is a request for the changes in (from, to]. to is 0 if there is none.
type gap struct {
	from, to uint8
	isLocked bool // the leader has named the key, and the server has asked again
}

type queryPhase uint8

const (
	marked queryPhase = iota
	running
	registered
)

type state struct {
	intents, commits model.Set
	// holds are the intents whose value requests are unanswered.
	holds model.Set
	// log holds the intents and changes above logFloor that the server has received.
	log      model.Set
	entry    entry
	fills    [2]fill
	gap      gap
	position uint8 // the end of the last frame
	logFloor uint8
	// label is that of the query's last run, which was exact. The next run has a higher one.
	label      uint8
	queryPhase queryPhase
	isChosen   bool
	// isFollowed means that the log has been searched for the key. Until then, the span of a large transaction is skipped.
	isFollowed bool
}

type steps = model.Steps[state]

func (protocol) GetInitialState() state { return state{} }

func (p protocol) AddSteps(s state, steps *steps) {
	if !s.isChosen {
		p.addHistorySteps(steps)
		return
	}
	p.addFrameSteps(s, steps)
	p.addValueSteps(s, steps)
	if s.gap.to != 0 {
		p.addGapSteps(s, steps)
	}
	p.addFillSteps(s, steps)
	p.addQuerySteps(s, steps)
	next := s
	if next.entry = (entry{}); p.defect == evictionEndsHolds {
		next.holds = 0
	}
	steps.Add(next, "the key is evicted")
	if next = s; s.logFloor < s.position {
		next.raiseLogFloor(s.logFloor + 1)
		steps.Add(next, "the log is trimmed up to %d", next.logFloor)
	}
}

func (p protocol) addHistorySteps(steps *steps) {
	for intents := range uint8(1) << p.timestampCount {
		for commits := range uint8(1) << p.timestampCount {
			if commits&^intents == 0 {
				next := state{intents: model.Set(intents) << 1, commits: model.Set(commits) << 1, isChosen: true}
				steps.Add(next, "the key will have intents %b and commits %b (the lowest bit is timestamp 1)", intents, commits)
			}
		}
	}
}

func (s *state) raiseLogFloor(floor uint8) {
	s.logFloor = max(s.logFloor, floor)
	s.log &^= model.NewRange(0, floor)
}

// markQuery marks the query if it is registered below timestamp.
func (s *state) markQuery(timestamp uint8) {
	if s.queryPhase == registered && s.label < timestamp {
		s.queryPhase = marked
	}
}

// applyChanges delivers the commits in (from, to].
func (s *state) applyChanges(from, to uint8) model.Set {
	changes := s.commits & model.NewRange(from, to)
	if s.markQuery(changes.GetMax()); s.entry.until != 0 {
		s.entry.versions |= changes
	}
	return changes
}

// applyReset handles the answer that the leader no longer knows the commits up to timestamp.
func (p protocol) applyReset(s *state, timestamp uint8) {
	if p.defect != resetKeepsEntry {
		s.entry = entry{}
	}
	if p.defect != resetWithoutMark {
		s.markQuery(timestamp)
	}
}

func (p protocol) addFrameSteps(s state, steps *steps) {
	if s.position == p.timestampCount {
		return
	}
	next, timestamp := s, s.position+1
	next.position = timestamp
	switch {
	case !s.intents.Contains(timestamp):
		steps.Add(next, "a frame up to %d arrives", timestamp)
	case s.entry.until == unlimited:
		if next.holds.Add(timestamp); p.defect != onlySkippedLogged {
			next.log.Add(timestamp)
		}
		steps.Add(next, "intent %d arrives, and the server asks for its value", timestamp)
	default:
		if next.log.Add(timestamp); p.defect != skipWithoutMark {
			next.markQuery(timestamp)
		}
		steps.Add(next, "intent %d arrives, and is skipped", timestamp)
	}
	if s.intents.Contains(timestamp) && !s.isFollowed {
		// For one key, the floor of its followed span acts like that of the log.
		next = s
		if next.position = timestamp; p.defect != spanSkipKeepsFloor {
			next.raiseLogFloor(timestamp)
		}
		steps.Add(next, "intent %d names a span, which is skipped", timestamp)
	}
	for next = s; s.gap.to == 0 && next.position < p.timestampCount; {
		next.position++
		next.gap = gap{from: s.position, to: next.position}
		steps.Add(next, "the oracle reports the gap (%d, %d]", s.position, next.position)
	}
}

func (p protocol) addValueSteps(s state, steps *steps) {
	for timestamp := range s.holds.All() {
		next := s
		if next.holds.Remove(timestamp); p.defect == answerReleasesAll {
			next.holds &^= model.NewRange(0, timestamp)
		}
		reset := next
		next.applyChanges(timestamp-1, timestamp)
		steps.Add(next, "the value request for %d is answered", timestamp)
		p.applyReset(&reset, timestamp)
		steps.Add(reset, "the value request for %d is answered with a reset", timestamp)
	}
}

func (p protocol) addGapSteps(s state, steps *steps) {
	next := s
	if next.gap.isLocked = true; p.defect == lockedKeyDropped && s.entry.until == 0 {
		next.gap = gap{}
	}
	steps.Add(next, "the answer for the gap names the key as locked")

	next = s
	next.gap = gap{}
	reset := next
	if changes := next.applyChanges(s.gap.from, s.gap.to); p.defect != gapNotLogged {
		next.log |= changes &^ model.NewRange(0, s.logFloor)
	}
	steps.Add(next, "the changes in the gap arrive")
	if p.applyReset(&reset, s.gap.to); p.defect != resetKeepsFloor {
		reset.raiseLogFloor(s.gap.to)
	}
	steps.Add(reset, "the gap is answered with a reset")
}

// findNextChange returns the lowest timestamp above snapshot at which the key may have changed, by
// the log, or unlimited.
func (s *state) findNextChange(snapshot uint8, isFloorIgnored bool) uint8 {
	if snapshot < s.logFloor && !isFloorIgnored {
		return snapshot + 1
	}
	return min((s.log &^ model.NewRange(0, snapshot)).GetMin(), unlimited)
}

// getVersion returns the newest of versions at snapshot, or 0 if the key is absent.
func getVersion(versions model.Set, snapshot uint8) uint8 {
	return (versions & model.NewRange(0, snapshot)).GetMax()
}

func (p protocol) addFillSteps(s state, steps *steps) {
	for index, f := range s.fills[:p.fillCount] {
		next := s
		if f.snapshot == 0 {
			for snapshot := range model.NewRange(0, p.timestampCount).All() {
				if next.fills[index].snapshot = snapshot; p.defect == logAtFillStart {
					next.fills[index].until = s.findNextChange(snapshot, false)
				}
				steps.Add(next, "a fill at %d is sent", snapshot)
			}
			continue
		}
		until := s.findNextChange(f.snapshot, p.defect == fillBelowLog)
		switch p.defect {
		case fillIgnoresLog:
			until = unlimited
		case logAtFillStart:
			until = f.until
		}
		next.fills[index], next.isFollowed = fill{}, s.isFollowed || p.defect != fillFollowsNothing
		next.entry = entry{versions: model.NewSet(getVersion(s.commits, f.snapshot)), from: f.snapshot, until: until}
		steps.Add(next, "the fill at %d is installed, for snapshots below %d", f.snapshot, until)
	}
}

func (p protocol) addQuerySteps(s state, steps *steps) {
	next := s
	switch s.queryPhase {
	case marked:
		for label := range model.NewRange(s.label, p.timestampCount).All() {
			next.label, next.queryPhase = label, running
			steps.Add(next, "the query runs at %d", label)
		}
	case running:
		next.queryPhase, next.isFollowed = registered, s.isFollowed || p.defect != queryFollowsNothing
		if change := s.findNextChange(s.label, p.defect == registerBelowLog); change != unlimited && p.defect != noCheckOnRegister {
			next.markQuery(change)
		}
		steps.Add(next, "the query registers its read set, and checks the log")
	}
}

// getFrontier returns a timestamp up to which the server has every change of the key, or has skipped it.
func (p protocol) getFrontier(s *state) uint8 {
	frontier := s.position
	if p.defect != noHold {
		frontier = min(frontier, s.holds.GetMin()-1)
	}
	if s.gap.to != 0 && p.defect != noGapHold {
		frontier = min(frontier, s.gap.from)
	}
	return frontier
}

// getSnapshots returns the snapshots that the entry answers.
func (p protocol) getSnapshots(s *state) model.Set {
	if s.entry.until == 0 {
		return 0
	}
	return model.NewRange(s.entry.from, min(p.getFrontier(s), s.entry.until-1)) | model.NewSet(s.entry.from)
}

func (p protocol) FindViolation(s *state, _ bool) model.Property {
	for snapshot := range p.getSnapshots(s).All() {
		if getVersion(s.entry.versions, snapshot) != getVersion(s.commits, snapshot) {
			return exactAnswers
		}
	}
	if s.queryPhase == registered && s.commits&model.NewRange(s.label, p.getFrontier(s)) != 0 {
		return noMissedMark
	}
	return ""
}

func (p protocol) VisitGoals(s *state, visit func(string, bool)) {
	last := p.getSnapshots(s).GetMax()
	visit(goalUpdatedEntry, getVersion(s.entry.versions, last) > s.entry.from)
	visit(goalLimitedEntry, s.entry.until < unlimited && last > s.entry.from)
	visit(goalAbortIgnored, s.queryPhase == registered && s.log&model.NewRange(s.label, p.getFrontier(s)) != 0)
}
