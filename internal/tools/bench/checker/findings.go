package checker

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// Rule is one checkable consequence of a promise.
type Rule string

// The rules, each named after its promise in docs/guarantees.md.
const (
	StaleFirstLabel   Rule = "P1 stale first label"
	WrongResult       Rule = "P2 wrong result"
	LabelOrder        Rule = "P3 label order"
	ProtocolViolation Rule = "P3 protocol violation"
	MissedUpdate      Rule = "P4 missed update"
	LateUpdate        Rule = "P4 late update"
	FreshBeyondLease  Rule = "P4 outdated result shown as fresh"
	NoResult          Rule = "P4 no first result"
	UnexpectedError   Rule = "P5 unexpected error"
	WrongReply        Rule = "P6 wrong reply"
	RealTimeOrder     Rule = "P6 real-time order"
	UnknownOutcome    Rule = "P6 outcome never known"
	// unverifiable is a disagreement with the model that a mutation of unknown outcome may explain. It is
	// counted apart from the violations, which include that mutation.
	unverifiable Rule = "unverifiable"
)

// maxExampleCount bounds the examples that are kept for each rule.
const maxExampleCount = 5

// Violations counts the breaches of one rule.
type Violations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Window is a period for which latencies are collected. An event belongs to the windows in which its
// mutation was scheduled, its subscription was opened or its socket was lost.
type Window struct {
	Start, End history.Time
	// ImpairedRanges are the ranges that a fault in this window is expected to delay.
	ImpairedRanges []workload.KeyRange
	// AllowsLateUpdates suspends the time limit of P4, as overload or the loss of a majority does.
	AllowsLateUpdates bool
	// ServerFailureTime, unless it is 0, is the start of resume times, which then include the time that
	// clients take to notice the failure. Otherwise they run from the loss of each socket.
	ServerFailureTime history.Time
}

func (w *Window) contains(time history.Time) bool { return w.Start <= time && time < w.End }

// Class groups mutations for reporting.
type Class struct {
	Kind  workload.MutationKind
	IsHub bool
}

// ClassStatistics holds the latencies of one Class, from a mutation's scheduled time.
type ClassStatistics struct {
	Answer   Distribution // to its answer
	Delivery Distribution // to each subscription that it touched holding a label at or after its commit
}

// Counts are the events of a period.
type Counts struct {
	Mutations int64 // with a commit timestamp
	Commits   int64 // of those, the ones that wrote
	Goodput   int64 // mutations that wrote, by the time of their answer instead of their scheduled time
	Refusals  int64 // mutations given up after a refusal
	Pushes    int64 // labels received
}

func (c *Counts) merge(other Counts) {
	c.Mutations += other.Mutations
	c.Commits += other.Commits
	c.Goodput += other.Goodput
	c.Refusals += other.Refusals
	c.Pushes += other.Pushes
}

// Statistics describes one Window.
type Statistics struct {
	Counts
	Classes map[Class]*ClassStatistics
	// ClaimToBoard is the Delivery of claims to the boards of their districts.
	ClaimToBoard Distribution
	// PushDelay runs from a commit's acknowledgment to its delivery, or to the loss of the socket.
	PushDelay Distribution
	// UnaffectedPushDelay is PushDelay for queries that read nothing in ImpairedRanges, and nothing
	// that a slow mutation may have locked.
	UnaffectedPushDelay Distribution
	// UnannouncedDelayCount is the number of long push delays without a notice of staleness.
	UnannouncedDelayCount int64
	// Resume runs from a server's failure to a subscription's first label on a new socket.
	Resume Distribution
	// Departure and Resubscription are its parts before and after the loss of the socket. The first includes the dial, unless the socket broke.
	Departure, Resubscription Distribution
	// Failback runs from leaving a working server to that label.
	Failback Distribution
	// FirstResult runs from opening a subscription to its first label.
	FirstResult Distribution
	// GeneratorLag runs from a mutation's scheduled time to its first send.
	GeneratorLag Distribution
}

// MergeClasses returns the union of the classes that satisfy include.
func (s *Statistics) MergeClasses(include func(Class) bool) *ClassStatistics {
	merged := &ClassStatistics{}
	for class, statistics := range s.Classes {
		if include(class) {
			merged.merge(statistics)
		}
	}
	return merged
}

func (c *ClassStatistics) merge(other *ClassStatistics) {
	c.Answer.Merge(other.Answer)
	c.Delivery.Merge(other.Delivery)
}

func (s *Statistics) getClass(class Class) *ClassStatistics {
	if s.Classes == nil {
		s.Classes = map[Class]*ClassStatistics{}
	}
	if s.Classes[class] == nil {
		s.Classes[class] = &ClassStatistics{}
	}
	return s.Classes[class]
}

// Merge adds the events of another window, or of another part of the same one.
func (s *Statistics) Merge(other *Statistics) {
	s.merge(other.Counts)
	for class, statistics := range other.Classes {
		s.getClass(class).merge(statistics)
	}
	s.ClaimToBoard.Merge(other.ClaimToBoard)
	s.PushDelay.Merge(other.PushDelay)
	s.UnaffectedPushDelay.Merge(other.UnaffectedPushDelay)
	s.UnannouncedDelayCount += other.UnannouncedDelayCount
	s.Resume.Merge(other.Resume)
	s.Departure.Merge(other.Departure)
	s.Resubscription.Merge(other.Resubscription)
	s.Failback.Merge(other.Failback)
	s.FirstResult.Merge(other.FirstResult)
	s.GeneratorLag.Merge(other.GeneratorLag)
}

// Second describes one second of the run's clock, to which events belong as they do to a Window.
type Second struct {
	Counts
	Delivery     Distribution
	ClaimToBoard Distribution
	MaxAnswer    time.Duration
	MaxPushDelay time.Duration
	MaxResume    time.Duration // from the loss of a socket
}

// Findings is the result of checking a history.
type Findings struct {
	Violations         map[Rule]*Violations
	CheckedResultCount int64
	CheckedReplyCount  int64
	// UnansweredCount is the mutations that were still being retried when the wait for answers ended.
	UnansweredCount int64
	// UnverifiableCount is the disagreements with the model that a mutation of unknown outcome may explain.
	UnverifiableCount int64
	// InfiniteDeliveries counts the deliveries that never happened, by cause.
	InfiniteDeliveries map[string]int64
	// SubscriptionCount and IntervalCount describe the subscriptions that were open at the end.
	SubscriptionCount, IntervalCount int64
	Windows                          []Statistics // one for each of Options.Windows
	Timeline                         []Second
}

// Report records a violation.
func (f *Findings) Report(rule Rule, format string, arguments ...any) {
	if violations := f.countViolation(rule); violations != nil && len(violations.Examples) < maxExampleCount {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
}

// countViolation returns nil for the rule unverifiable.
func (f *Findings) countViolation(rule Rule) *Violations {
	if rule == unverifiable {
		f.UnverifiableCount++
		return nil
	}
	violations := f.getViolations(rule)
	violations.Count++
	return violations
}

func (f *Findings) countInfiniteDeliveries(cause string, count int64) {
	if f.InfiniteDeliveries == nil {
		f.InfiniteDeliveries = map[string]int64{}
	}
	f.InfiniteDeliveries[cause] += count
}

func (f *Findings) getViolations(rule Rule) *Violations {
	if f.Violations == nil {
		f.Violations = map[Rule]*Violations{}
	}
	if f.Violations[rule] == nil {
		f.Violations[rule] = &Violations{}
	}
	return f.Violations[rule]
}

// CountViolations returns the number of violations of all rules.
func (f *Findings) CountViolations() (count int64) {
	for _, violations := range f.Violations {
		count += violations.Count
	}
	return count
}

func (f *Findings) getSecond(at history.Time) *Second {
	index := int(max(at, 0) / time.Second)
	for len(f.Timeline) <= index {
		f.Timeline = append(f.Timeline, Second{})
	}
	return &f.Timeline[index]
}

// Merge adds the findings of another part of the same run.
func (f *Findings) Merge(other *Findings) {
	for rule, violations := range other.Violations {
		merged := f.getViolations(rule)
		merged.Count += violations.Count
		merged.Examples = append(merged.Examples, violations.Examples...)
		merged.Examples = merged.Examples[:min(len(merged.Examples), maxExampleCount)]
	}
	for cause, count := range other.InfiniteDeliveries {
		f.countInfiniteDeliveries(cause, count)
	}
	f.UnansweredCount += other.UnansweredCount
	f.UnverifiableCount += other.UnverifiableCount
	f.CheckedResultCount += other.CheckedResultCount
	f.CheckedReplyCount += other.CheckedReplyCount
	f.SubscriptionCount += other.SubscriptionCount
	f.IntervalCount += other.IntervalCount
	for index := range other.Windows {
		if index == len(f.Windows) {
			f.Windows = append(f.Windows, Statistics{})
		}
		f.Windows[index].Merge(&other.Windows[index])
	}
	for index, second := range other.Timeline {
		merged := f.getSecond(time.Duration(index) * time.Second)
		merged.merge(second.Counts)
		merged.Delivery.Merge(second.Delivery)
		merged.ClaimToBoard.Merge(second.ClaimToBoard)
		merged.MaxAnswer = max(merged.MaxAnswer, second.MaxAnswer)
		merged.MaxPushDelay = max(merged.MaxPushDelay, second.MaxPushDelay)
		merged.MaxResume = max(merged.MaxResume, second.MaxResume)
	}
}
