package membership

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// SampleInterval is the time between two calls of Balancer.Plan.
	SampleInterval = 50 * time.Millisecond
	// LateDelay is the delay from which a server is late.
	LateDelay = 500 * time.Millisecond
	// MaxDelay bounds the delays that servers compare.
	MaxDelay = 10 * time.Second
	// maxSpareDelay is the highest delay of a server with spare capacity. One without reports up to twice as much until it is
	// late, so that it still takes the clients of a server that is cut off.
	maxSpareDelay = 200 * time.Millisecond
	// A server in a minority adds minorityDelayFactor times the duration of that state to its delay, up to twice LateDelay. Its
	// feed will stop, but a deposed oracle in its zone keeps it current for 0.4 s. A step would move clients at the start of an outage
	// of all storage, which servers detect up to 100 ms apart. See journal/bugs/isolated-zone-moves-late.md.
	minorityDelayFactor = 3
	// A late server keeps its clients while its delay falls by a second in recoveryFactor seconds, or faster. Afterwards it has no spare
	// capacity for recoveryFactor times as long as it was late, from two renewals up to MaxDelay.
	recoveryFactor = 10
	// creditPerDeparture is how many more clients the next Plan may ask to move for each that has left.
	creditPerDeparture = 32
	// A server turns new clients away above fullFactor times the mean number of connections, and moves clients above
	// excessFactor times the mean. Each bound also has connectionSlack.
	fullFactor, excessFactor = 1.15, 1.25
	connectionSlack          = 50
)

// Sample is the state of a server.
type Sample struct {
	// Delay is that of every push of this server, whatever its clients read.
	Delay time.Duration
	// LoadDelay would follow the clients to another server, as does the delay of a region, of admission or of resumes. It keeps
	// the clients of other servers away, and moves none.
	LoadDelay time.Duration
	// AdmissionDelay is the part of LoadDelay for which new work waits. The clients of an overloaded server hold most of its
	// backlog, so that delay can be 0 for a moment. A server is overloaded while its moving average exceeds maxSpareDelay. After that,
	// or after a late sample, it has no spare capacity for a leaseDuration.
	AdmissionDelay time.Duration
	// QueueingDelay is the mean time that a round trip to storage waits in queues and for processors.
	QueueingDelay   time.Duration
	ConnectionCount int
	// HasWaitingClients means that a client waits for seconds, for the retry of a refused call or for the admission of a first run.
	HasWaitingClients bool
	// IsInMinority means that the server reaches no majority of the oracle's voters.
	IsInMinority bool
}

// Plan is what a server does until its next Sample.
type Plan struct {
	// IsAvoided and GetReportedDelay are what it tells new clients.
	Delay     time.Duration
	IsAvoided bool
	// MoveCount clients are asked to move to a server whose delay is at most MaxTargetDelay, or if that is 0 to one with room.
	MoveCount      int
	MaxTargetDelay time.Duration
	TargetURLs     []string
	// WaitingMoveCount of the clients that are waiting are also asked to move, to a server with room.
	WaitingMoveCount  int
	WaitingTargetURLs []string
	// StreamShare of the clients that cannot check a target before they leave are disconnected.
	StreamShare float64
	// IsShedding means that the server is late, and that its clients are finding better servers.
	IsShedding bool
}

// GetReportedDelay returns the delay of a hello, which is 0 if the server has spare capacity.
func (p *Plan) GetReportedDelay() time.Duration {
	if p.Delay <= maxSpareDelay {
		return 0
	}
	return p.Delay
}

// Balancer decides which clients should leave one server. It does no I/O, and is safe for concurrent use.
//
// A move costs its target several seconds of that client's load, so moves could feed themselves. Four rules prevent that, and
// journal/stable-moves.md has their model:
//   - A server sheds clients only while most others have not lately been late or overloaded.
//   - It sheds none while it is catching up by itself.
//   - A client leaves only for a server whose hello shows spare capacity: no backlog now, and no recent lateness.
//   - The server asks one client per Sample, and more only for those that have just left.
//
// A server that misses samples for lack of CPU skips the second rule, and after one departure the fourth.
// Load does not cut a server off from storage, so one that is in a minority skips the first two rules, and accepts a busy target.
type Balancer struct {
	URL string // that the server advertises, or empty

	mutex         sync.Mutex
	credit        int
	departureTime time.Duration // of the last client that left
	sampleTime    time.Duration
	lastElapsed   time.Duration // between the last two samples
	timelyTime    time.Duration // when the delay was last below LateDelay
	timelyCount   int           // of connections at timelyTime
	minorityTime  time.Duration // of the first of the current samples in a minority, or 0
	cutOffTime    time.Duration // of the last sample in a minority, or 0
	cutOffCount   int           // of connections when the server was cut off, or 0 once its lateness is forgotten
	isFlapping    bool          // the server has been cut off twice within leaseRetention, and timely in between
	peakDelay     time.Duration // since timelyTime; see recoveryFactor
	lateUntil     time.Duration // see Lease.WasLate
	busyUntil     time.Duration // see Sample.AdmissionDelay
	impairedUntil time.Duration
	gradual       gradualShedder
	waiting       waitingShedder
}

// Plan takes a Sample at now, a time of host.Host.Now.
func (b *Balancer) Plan(now time.Duration, sample Sample, view *View) Plan {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A process that lacks CPU misses samples, and must not move clients more slowly for that. A single long interval is only a stall.
	elapsed := max(SampleInterval, now-cmp.Or(b.sampleTime, now))
	maxMoveCount, isStarved := int(elapsed/SampleInterval)+b.credit, min(elapsed, b.lastElapsed) >= 2*SampleInterval
	b.sampleTime, b.lastElapsed, b.credit = now, elapsed, 0
	delay := min(sample.Delay+b.measureMinorityDelay(now, sample), MaxDelay)
	// The first late sample may follow a stall that has ended, so it counts as recovering too.
	b.peakDelay -= elapsed / recoveryFactor
	isRecovering := (b.peakDelay <= 0 || delay < b.peakDelay) && !isStarved // the delay of a starved server rises in steps
	if delay < LateDelay {
		b.timelyTime, b.timelyCount, b.peakDelay = now, sample.ConnectionCount, 0
		b.forgetCutOff(now, sample.ConnectionCount)
	} else {
		b.peakDelay = max(b.peakDelay, delay)
		b.lateUntil = min(max(b.lateUntil+recoveryFactor*elapsed, now+2*renewalInterval), now+MaxDelay)
	}
	b.gradual.recordSample(now, elapsed, sample, view)
	if sample.AdmissionDelay >= LateDelay || b.gradual.isOverloaded() {
		b.busyUntil = now + leaseDuration
	}
	if b.gradual.isDegraded() {
		b.impairedUntil = max(b.impairedUntil, now+renewalInterval)
	}
	if now < max(b.lateUntil, b.busyUntil) {
		sample.LoadDelay = MaxDelay
	}
	targets, receivers, shedsOverload := view.ListTimely(), view.listReceivers(), b.gradual.shedsOverload(sample, view)
	if view.showsCommonLateness() {
		b.impairedUntil = 0 // a server that was late with the others is not slow
	}
	if view.showsCommonOverload() {
		targets = nil
	}
	if len(targets) == 0 && !shedsOverload {
		receivers = nil
	}
	count, mean := float64(sample.ConnectionCount-connectionSlack), b.getMeanCount(sample.ConnectionCount, receivers)
	plan := Plan{Delay: max(delay, min(sample.LoadDelay, 2*maxSpareDelay)), IsAvoided: now < b.impairedUntil || shedsOverload || count > fullFactor*mean}
	if waitingCount, waitingTargets := b.waiting.planMoves(now, elapsed, sample, view); waitingTargets != nil && delay < LateDelay {
		plan.IsAvoided, plan.WaitingMoveCount, plan.WaitingTargetURLs = true, min(waitingCount, maxMoveCount), ListURLs(waitingTargets)
	}
	// The leases of the receivers trail, so the excess moves over a leaseDuration.
	moveCount := (count - excessFactor*mean) * float64(elapsed) / float64(leaseDuration)
	if delay < LateDelay || shedsOverload && len(targets) == 0 && !sample.IsInMinority {
		targets, moveCount = receivers, max(moveCount, b.gradual.countMoves(elapsed, sample, view))
	} else {
		// A stalled server has asked a quarter of its clients at a delay of 1 s, and all at 1.5 s. A target's backlog shows only
		// after maxSpareDelay, so a higher rate would overrun it.
		share := min(2, float64(delay-LateDelay)/float64(LateDelay)) * elapsed.Seconds()
		plan.MaxTargetDelay = maxSpareDelay
		if sample.IsInMinority {
			share, plan.MaxTargetDelay = math.Pow(float64(delay-LateDelay)/float64(LateDelay), 2), delay/2
		}
		if len(targets) == 0 && (sample.IsInMinority || now-view.ReadTime > leaseDuration) { // the others may have recovered since
			targets = view.Leases
		}
		moveCount = max(1, min(1, share)*float64(max(b.timelyCount, sample.ConnectionCount)))
		plan.IsShedding = b.departureTime != 0 && now-b.departureTime <= renewalInterval
		if plan.IsShedding && isStarved { // a round of moves takes it too long to wait for several
			maxMoveCount = math.MaxInt32
		}
		if plan.IsShedding || view.ReadTime >= b.timelyTime+renewalInterval { // a target was timely while this server was late
			plan.StreamShare = min(1, share)
		}
	}
	if len(targets) == 0 || moveCount <= 0 {
		plan.MaxTargetDelay, plan.StreamShare, plan.IsShedding = 0, 0, false
		return plan
	}
	if delay >= LateDelay && isRecovering && !sample.IsInMinority {
		plan.StreamShare = 0
		return plan // it is still shedding, since its delay may rise again at the next Sample
	}
	plan.MoveCount, plan.TargetURLs = min(int(math.Ceil(moveCount)), maxMoveCount), ListURLs(targets)
	return plan
}

func (b *Balancer) measureMinorityDelay(now time.Duration, sample Sample) time.Duration {
	if !sample.IsInMinority {
		b.minorityTime = 0
		return 0
	}
	if b.minorityTime == 0 && !b.wasCutOff() {
		b.cutOffCount, b.isFlapping = sample.ConnectionCount, b.cutOffTime != 0 && now-b.cutOffTime < leaseRetention
	}
	b.minorityTime, b.cutOffTime = cmp.Or(b.minorityTime, now), now
	return min(minorityDelayFactor*(now-b.minorityTime), 2*LateDelay)
}

// wasCutOff reports whether the server has been in a minority since it was last timely.
func (b *Balancer) wasCutOff() bool { return b.cutOffTime != 0 && b.cutOffTime >= b.timelyTime }

// forgetCutOff follows a timely sample. The lateness of a server that was cut off says nothing about its capacity, and the others
// may be overloaded with its clients. A server that has kept them, as in an outage of all storage, may still be catching up.
func (b *Balancer) forgetCutOff(now time.Duration, connectionCount int) {
	if !b.isFlapping && now-b.cutOffTime < MaxDelay && 2*connectionCount < b.cutOffCount {
		b.lateUntil, b.cutOffCount = min(b.lateUntil, now+2*renewalInterval), 0
	}
}

// getMeanCount includes only the servers that clients can choose by their URL.
func (b *Balancer) getMeanCount(ownCount int, available []Lease) float64 {
	totalCount, serverCount := ownCount, 1
	for _, lease := range available {
		if b.URL != "" && lease.URL != "" && lease.URL != b.URL {
			totalCount, serverCount = totalCount+lease.ConnectionCount, serverCount+1
		}
	}
	return float64(totalCount) / float64(serverCount)
}

// RecordDeparture reports that a client has left after it was asked to move.
func (b *Balancer) RecordDeparture(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit, b.departureTime = b.credit+creditPerDeparture, now
	// Without its clients, a slow server seems to keep up. One that was cut off has its full capacity once it is back,
	// and is avoided only if that repeats.
	if b.timelyTime < b.sampleTime && (!b.wasCutOff() || b.isFlapping) {
		b.impairedUntil = now + leaseRetention
	}
}

// IsImpaired reports whether the server is degraded, or has lately lost clients because it was late.
func (b *Balancer) IsImpaired(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return now < b.impairedUntil
}

// DescribeServer returns the fields of the next lease that come from samples.
func (b *Balancer) DescribeServer(now time.Duration) Lease {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Lease{
		URL: b.URL, WasLate: now < b.lateUntil, WasOverloaded: now < b.busyUntil, HasWaitingClients: b.waiting.hasWaitingClients(now),
		QueueingDelay: new(b.gradual.meanQueueingDelay), IsDegraded: b.gradual.isDegraded(),
	}
}

// ListURLs returns the distinct advertised URLs of leases, in order.
func ListURLs(leases []Lease) (urls []string) {
	for _, lease := range leases {
		if lease.URL != "" {
			urls = append(urls, lease.URL)
		}
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	return urls[:min(len(urls), maxListedCount)]
}
