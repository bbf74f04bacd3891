package scheduler

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// maxFrontierLag is how many answers of the oracle the slowest frontier may trail and still set Progress.Time. Beyond that,
// a sweep checks every read set, so that a stalled span holds back only its readers.
const maxFrontierLag = 4

// Progress is the outcome of one sweep, and is immutable. Its times are those of host.Host.Now.
//
// A subscription is complete through a time if the last result that its sink got includes every commit acknowledged before
// that time. A sweep holds each subscription whose query has work left. All others that have a result are complete through Time.
type Progress struct {
	Time    time.Duration
	number  uint64
	samples []timestampSample // the last answers of the oracle, oldest first
}

// GetLabelTime returns a time through which any result with label is complete.
func (p *Progress) GetLabelTime(label kv.Timestamp) time.Duration {
	for _, sample := range slices.Backward(p.samples) {
		if sample.timestamp <= label {
			return sample.time
		}
	}
	return 0
}

// GetProgress returns the newest Progress.
func (s *Scheduler) GetProgress() *Progress { return s.progress.Load() }

// progressHold keeps a subscription at completeTime, in every Progress up to lastNumber.
type progressHold struct {
	completeTime atomic.Int64 // a time.Duration; stored before lastNumber
	lastNumber   atomic.Uint64
	// minLabel is above the labels that the subscription's query had before it joined. The query's mutex guards it.
	minLabel kv.Timestamp
}

// HoldSummary spares the owner of several subscriptions a visit to each. The zero value is ready.
type HoldSummary struct {
	mutex sync.Mutex
	// sweeps has the holds of the last two Progress numbers. What neither holds is complete through the Time of the earlier.
	sweeps [2]struct {
		number       uint64
		completeTime time.Duration // the lowest
	}
}

func (h *HoldSummary) addHold(number uint64, completeTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sweep := &h.sweeps[number%2]; number > sweep.number {
		sweep.number, sweep.completeTime = number, completeTime
	} else {
		sweep.completeTime = min(sweep.completeTime, completeTime)
	}
}

// GetCompleteTime returns a time through which every subscription with h in its Request is complete, if it has a result.
func (h *HoldSummary) GetCompleteTime(progress *Progress) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	completeTime := progress.Time
	for _, sweep := range h.sweeps {
		if sweep.number >= progress.number {
			completeTime = min(completeTime, sweep.completeTime)
		}
	}
	return completeTime
}

// GetCompleteTime returns a time through which the subscription is complete, if it has a result, but for the commits of the
// last Request.MinInterval before that time. It takes no lock.
func (u *Subscription) GetCompleteTime(progress *Progress) time.Duration {
	completeTime := u.getExactCompleteTime(progress)
	return max(completeTime, min(completeTime+u.request.MinInterval, progress.Time))
}

func (u *Subscription) getExactCompleteTime(progress *Progress) time.Duration {
	isHeld := u.hold.lastNumber.Load() >= progress.number
	completeTime := time.Duration(u.hold.completeTime.Load())
	if isHeld {
		return completeTime
	}
	return max(completeTime, progress.Time)
}

// holdProgress excludes u from the Progress after last. The caller knows that u is complete through knownTime.
func (u *Subscription) holdProgress(last *Progress, knownTime time.Duration) {
	if u.hold.lastNumber.Load() != 0 { // otherwise no sweep has seen u
		knownTime = max(knownTime, u.getExactCompleteTime(last))
	}
	u.hold.completeTime.Store(int64(knownTime))
	u.hold.lastNumber.Store(last.number + 1)
	if summary := u.request.Holds; summary != nil {
		summary.addHold(last.number+1, knownTime)
	}
}

// GetCompleteTime is Subscription.GetCompleteTime for the group.
func (g *Group) GetCompleteTime(progress *Progress) time.Duration {
	completeTime := host.Forever
	for _, member := range g.members {
		completeTime = min(completeTime, member.subscription.GetCompleteTime(progress))
	}
	return min(completeTime, time.Duration(g.heldSince.Load())) // loaded last, since a member's change moves there
}

// sweepProgress publishes a Progress after each answer of the oracle.
func (s *Scheduler) sweepProgress() {
	for !s.isClosed.Load() {
		if s.probeSignal.Wait(staleCheckPeriod) {
			startTime := s.host.Now()
			s.progress.Store(s.computeProgress(s.progress.Load()))
			host.Sleep(s.host, s.host.Now()-startTime) // checking every read set takes at most half of a core
		}
	}
}

func (s *Scheduler) computeProgress(last *Progress) *Progress {
	const maxSampleCount = int(staleDelay / oracleProbePeriod)
	samples := append(slices.Clone(last.samples[max(0, len(last.samples)+1-maxSampleCount):]), *s.lastProbe.Load())
	// A deploy up to the newest sample makes every query pending. A commit up to frontier has raised changedAt.
	newest := s.store.GetNewestStamp()
	s.observeCatalog(newest)
	s.refreshOutdated(newest)
	frontier := s.cache.GetFrontier()
	resolved := frontier.GetMinimum()
	next := &Progress{number: last.number + 1, samples: samples}
	next.Time = next.GetLabelTime(resolved)
	isStalled := resolved < samples[max(0, len(samples)-1-maxFrontierLag)].timestamp
	target := samples[max(0, len(samples)-1-maxFrontierLag/2)]
	if isStalled {
		next.Time = target.time
	}
	s.visitCells(func(cell *queryCell) bool { return isStalled || !cell.isSettled() }, func(q *query) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		label := q.cell.settledLabel.Load()
		switch {
		case q.isRemoved.Load():
			return
		case !q.cell.isSettled():
		case isStalled && len(q.readSet.SkipResolved(frontier, target.timestamp)) > 0:
			label = max(label, resolved)
		default:
			return
		}
		labelTime := next.GetLabelTime(label)
		for _, u := range q.members {
			if label >= u.hold.minLabel {
				u.holdProgress(last, labelTime)
			} else {
				u.holdProgress(last, 0)
			}
		}
	})
	return next
}

// isSettled reports whether the members have got every change that was matched before the call. The order of the loads matters:
// a refresh that ends meanwhile stays pending if it has found a later commit in the log.
func (c *queryCell) isSettled() bool {
	return c.settledLabel.Load() >= c.changedAt.Load() && !c.isPending.Load()
}
