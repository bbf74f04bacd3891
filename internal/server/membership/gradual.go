package membership

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// averageTime is the time constant of the moving averages of a gradualShedder, and the bound of their samples.
	averageTime = time.Second
	// minSheddingCount is the number of connections below which a delay says more about those clients than about their server.
	minSheddingCount = 16
	// overloadMoveShare of its clients leave an overloaded server in a second, for each second of its admission delay.
	overloadMoveShare = 0.1
	// degradedMoveShare of the clients that a server had when it became degraded leave it in a second.
	degradedMoveShare = 0.05
	// A server is degraded once its queueing delay has exceeded queueingFactor times the median of the others, plus queueingSlack, for
	// degradationTime. It recovers after as long below half of that bound.
	queueingFactor, queueingSlack, degradationTime = 3, 10 * time.Millisecond, 3 * time.Second
	// At most one server in degradedDivisor, or else one, is degraded. The others must carry their clients.
	degradedDivisor = 10
)

// gradualShedder moves a few percent of the clients a second off a server that is not late, but serves them worse than most others
// would. Such a server is overloaded if its new work waits, and sheds until that ends. It is degraded if its round trips to storage
// are slow, as on a host that takes its processors, and sheds all clients. See journal/gradual-shedding.md.
type gradualShedder struct {
	meanAdmissionDelay, meanQueueingDelay time.Duration

	overloadTime time.Duration // of the first of the current overloaded samples, or 0
	// slowTime rises while the queueing delay exceeds its bound, and otherwise falls. It is from 0 to twice degradationTime.
	slowTime      time.Duration
	degradedCount int     // of connections when the server was last not degraded
	moveFraction  float64 // that earlier samples have left
}

func (s *gradualShedder) recordSample(now, elapsed time.Duration, sample Sample, view *View) {
	updateMean := func(mean *time.Duration, delay time.Duration) {
		*mean += time.Duration(min(1, elapsed.Seconds()/averageTime.Seconds()) * float64(min(delay, averageTime)-*mean))
	}
	updateMean(&s.meanAdmissionDelay, sample.AdmissionDelay)
	updateMean(&s.meanQueueingDelay, sample.QueueingDelay)
	s.overloadTime = cmp.Or(s.overloadTime, now)
	if s.meanAdmissionDelay <= maxSpareDelay {
		s.overloadTime = 0
	}
	if !s.isDegraded() {
		s.degradedCount = sample.ConnectionCount
	}
	step := min(elapsed, 2*SampleInterval) // a pause of the process is one sample
	if !s.isSlow(view) {
		step = -step
	}
	s.slowTime = min(max(0, s.slowTime+step), 2*degradationTime)
}

func (s *gradualShedder) isSlow(view *View) bool {
	median, isKnown := view.getMedianQueueingDelay()
	bound := queueingFactor*median + queueingSlack
	if s.isDegraded() { // without its clients it is faster
		bound /= 2
	}
	precedingCount := 0 // of the servers that are degraded first
	for _, lease := range view.Leases {
		isSlower := lease.QueueingDelay != nil && *lease.QueueingDelay > s.meanQueueingDelay
		precedes := isSlower
		if lease.IsDegraded != s.isDegraded() {
			precedes = lease.IsDegraded
		}
		if precedes && view.getAge(lease) <= leaseDuration {
			precedingCount++
		}
	}
	return isKnown && s.meanQueueingDelay > bound && s.degradedCount >= minSheddingCount && precedingCount < max(1, (len(view.Leases)+1)/degradedDivisor)
}

func (s *gradualShedder) isOverloaded() bool { return s.overloadTime != 0 }

func (s *gradualShedder) isDegraded() bool { return s.slowTime >= degradationTime }

// shedsOverload waits until view has leases that were renewed during the overload. If they show a common one, it needs a server that
// has half as many clients, as after the return of a zone.
func (s *gradualShedder) shedsOverload(sample Sample, view *View) bool {
	if !s.isOverloaded() || sample.ConnectionCount < minSheddingCount || view.ReadTime < s.overloadTime+renewalInterval+LateDelay {
		return false
	}
	isCommon := view.showsCommonOverload()
	return slices.ContainsFunc(view.listReceivers(), func(lease Lease) bool {
		return !lease.WasOverloaded && (!isCommon || 2*lease.ConnectionCount < sample.ConnectionCount)
	})
}

// countMoves returns how many clients to ask for the time elapsed.
func (s *gradualShedder) countMoves(elapsed time.Duration, sample Sample, view *View) (count float64) {
	var countPerSecond float64
	if s.shedsOverload(sample, view) {
		countPerSecond = overloadMoveShare * min(s.meanAdmissionDelay, sample.AdmissionDelay).Seconds() * float64(sample.ConnectionCount)
	}
	if s.isDegraded() {
		countPerSecond = max(countPerSecond, degradedMoveShare*float64(s.degradedCount))
	}
	count, s.moveFraction = math.Modf(s.moveFraction + countPerSecond*elapsed.Seconds())
	return count
}
