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
	// LateDelay is the delay from which a server moves its clients to one with at most half its delay.
	LateDelay = 500 * time.Millisecond
	// MaxDelay bounds the delays that servers compare.
	MaxDelay = 10 * time.Second
	// maxLoadDelay caps Sample.LoadDelay, so that a busy server still takes the clients of one that has failed.
	maxLoadDelay = 400 * time.Millisecond
	// maxSpareDelay is the highest delay of a server with spare capacity. It is below maxLoadDelay, which a server with a backlog reports.
	maxSpareDelay = maxLoadDelay / 2
	// A server in a minority adds minorityDelayFactor times the duration of that state to its delay, up to maxMinorityDelay. Its
	// feed will stop, but a deposed oracle in its zone keeps it current for 0.4 s. A step would move clients at the start of an outage
	// of all storage, which servers detect up to 100 ms apart. See journal/bugs/isolated-zone-moves-late.md.
	minorityDelayFactor, maxMinorityDelay = 3, 2 * LateDelay
	// creditPerDeparture is how many more clients a server may ask to move for each that has left.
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
	// BusyDelay is the part of Delay that grows with the load of the server's processors or link.
	BusyDelay time.Duration
	// LoadDelay would follow the clients to another server, as does the delay of a region or of admission. It keeps new clients
	// away, and moves none.
	LoadDelay       time.Duration
	ConnectionCount int
	// IsInMinority means that the server reaches no majority of the oracle's voters.
	IsInMinority bool
}

// Plan is what a server does until its next Sample.
type Plan struct {
	// Delay and IsAvoided are what it tells new clients.
	Delay     time.Duration
	IsAvoided bool
	// MoveCount clients are asked to move to a server whose delay is at most MaxTargetDelay, or if that is 0 to one with room.
	MoveCount      int
	MaxTargetDelay time.Duration
	TargetURLs     []string
	// StreamShare of the clients that cannot check a target before they leave are disconnected.
	StreamShare float64
	// IsShedding means that the server is late, and that its clients are finding better servers.
	IsShedding bool
}

// Balancer decides which clients should leave one server. It does no I/O, and is safe for concurrent use.
//
// A View is up to a few seconds old, and older still on a server that is cut off, which cannot tell that from an outage of all
// storage. So a client leaves only after it has checked its target, and the server asks one client per Sample until some do leave.
type Balancer struct {
	URL string // that the server advertises, or empty

	mutex                      sync.Mutex
	credit                     int
	departureTime              time.Duration // of the last client that left; credit expires after it
	peakDelay                  time.Duration // since the last StartLease
	sampleTime                 time.Duration
	timelyTime                 time.Duration // when the delay was last below LateDelay
	minorityTime               time.Duration // of the first of the current samples in a minority, or 0
	impairedUntil, outageUntil time.Duration
}

// Plan takes a Sample at now, a time of host.Host.Now.
func (b *Balancer) Plan(now time.Duration, sample Sample, view *View) Plan {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A process that lacks CPU misses samples, and must not move clients more slowly for that.
	elapsed := max(SampleInterval, now-cmp.Or(b.sampleTime, now))
	if now-b.departureTime > renewalInterval {
		b.credit = 0
	}
	delay := min(sample.Delay+b.measureMinorityDelay(now, sample.IsInMinority), MaxDelay)
	plan := Plan{Delay: max(delay, min(sample.LoadDelay, maxLoadDelay))}
	b.sampleTime, b.peakDelay = now, max(b.peakDelay, plan.Delay)
	// The feed of a busy server is about as late as its pool, so that much of delay is not due to storage.
	storageDelay := delay - 2*sample.BusyDelay
	if storageDelay >= LateDelay {
		b.outageUntil = now + leaseDuration
	}
	if view.showsOutage() { // a server that was the last to recover is not slow
		b.impairedUntil = 0
	}
	targets := slices.DeleteFunc(view.ListAvailable(LateDelay), func(lease Lease) bool { return lease.IsImpaired })
	count, mean := float64(sample.ConnectionCount-connectionSlack), b.getMeanCount(sample.ConnectionCount, targets)
	plan.IsAvoided = now < b.impairedUntil || count > fullFactor*mean
	// The leases of the receivers trail, so the excess moves over a leaseDuration.
	moveCount := (count - excessFactor*mean) * float64(elapsed) / float64(leaseDuration)
	if delay < LateDelay {
		b.timelyTime = now
	} else {
		// A server that is busy moves clients only to one with spare capacity. In an overload of all, each move would add to it.
		plan.MaxTargetDelay = min(delay/2, max(maxSpareDelay, storageDelay/2))
		targets = view.ListAvailable(plan.MaxTargetDelay)
		if len(targets) == 0 && now-view.ReadTime > leaseDuration { // the others may have recovered since
			targets = view.Leases
		}
		// All clients are asked at twice LateDelay, which leaves them half of the 2 s of a push to resume.
		share := min(1, math.Pow(float64(delay-LateDelay)/float64(LateDelay), 2)*float64(elapsed)/float64(SampleInterval))
		moveCount = max(1, share*float64(sample.ConnectionCount))
		plan.IsShedding = b.departureTime != 0 && now-b.departureTime <= renewalInterval
		if plan.IsShedding || view.ReadTime >= b.timelyTime+renewalInterval { // a target was timely while this server was late
			plan.StreamShare = share
		}
	}
	if len(targets) == 0 || moveCount <= 0 {
		return Plan{Delay: plan.Delay, IsAvoided: plan.IsAvoided}
	}
	sampleCount := int(elapsed / SampleInterval)
	plan.MoveCount, plan.TargetURLs = min(int(math.Ceil(moveCount)), sampleCount+b.credit), ListURLs(targets)
	b.credit -= max(0, plan.MoveCount-sampleCount)
	return plan
}

func (b *Balancer) measureMinorityDelay(now time.Duration, isInMinority bool) time.Duration {
	if !isInMinority {
		b.minorityTime = 0
		return 0
	}
	b.minorityTime = cmp.Or(b.minorityTime, now)
	return min(minorityDelayFactor*(now-b.minorityTime), maxMinorityDelay)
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
	if b.timelyTime < b.sampleTime { // without its clients, a slow server seems to keep up
		b.impairedUntil = now + leaseRetention
	}
}

// IsImpaired reports whether the server has lately lost clients because it was late.
func (b *Balancer) IsImpaired(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return now < b.impairedUntil
}

// StartLease returns the fields of the next lease that come from samples. The delay is the highest since the last call.
func (b *Balancer) StartLease(now time.Duration) Lease {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lease := Lease{URL: b.URL, DelayMillis: b.peakDelay.Milliseconds(), HadOutage: now < b.outageUntil}
	b.peakDelay = 0
	return lease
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
