package gateway

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	shedInterval = 50 * time.Millisecond
	// lateDelay is the delay from which a server compares itself with the others.
	lateDelay = 500 * time.Millisecond
	// A server is better if this one's delay is at least betterFactor times its own.
	betterFactor = 2
	// maxSharedDelay caps the delays that may follow the clients to their next server. They thus move clients slowly, and keep
	// none on a server whose local delay is above 1.2 s.
	maxSharedDelay = 600 * time.Millisecond
	maxDelay       = 10 * time.Second
	// A shared delay moves clients once it has lasted this long. Among 50,000 commits a second some lock is often late, and each
	// move makes the receiver later.
	minSharedDuration = 3 * time.Second

	// A server reports the highest delay of its last peakSampleCount samples, or the median of the peaks of its last
	// peakSecondCount seconds if that is higher. It does not look better because it recovers a moment sooner, or is between two
	// stalls, but one stall is soon forgotten.
	peakSampleCount, peakSecondCount = 5, 5
	samplesPerSecond                 = int(time.Second / shedInterval)

	// The last verdictCount probes count, each for verdictLifetime.
	verdictCount    = 4
	verdictLifetime = 2 * time.Second
	// At lateDelay a server sheds minShedShare of its clients per shedInterval, which is 10% a second. The share doubles with
	// each shareDoublingDelay, so that all have been asked before a push is 2 s late.
	minShedShare       = 0.005
	shareDoublingDelay = 100 * time.Millisecond
	// impairmentDuration is how long clients stay away after a server has shed some. Without them it seems to keep up.
	impairmentDuration = time.Minute
)

// Delays says how far behind a server is.
type Delays struct {
	// Local delays every push of this server, whatever its clients read.
	Local time.Duration
	// Pool is the wait for a worker, which follows Local.
	Pool time.Duration
	// Link is the wait of pings to the clients, which includes Pool. The Gateway sets it.
	Link time.Duration
	// Shared may be due to a region, a transaction or the load of the whole cluster.
	Shared time.Duration
	// Resume is the wait of a client that moves here. It is no reason to shed the others.
	Resume time.Duration
	// IsInMinority means that the server reaches no majority of the oracle's voters.
	IsInMinority bool
}

func (d Delays) getLocalTotal() time.Duration {
	if d.IsInMinority {
		return maxDelay // the feed has stopped, so a busy server is better too
	}
	return min(max(d.Local+d.Pool, d.Link), maxDelay)
}

// shedder decides how many clients a late server asks to move. Servers cannot reach each other, and a late one may be unable
// to read storage, so the evidence that another is better comes from clients that probe it. It does no I/O, and is safe for
// concurrent use. See journal/slow-servers.md.
type shedder struct {
	mutex          sync.Mutex
	recentDelays   [peakSecondCount * samplesPerSecond]time.Duration // the newest first
	reportedDelay  time.Duration
	verdicts       [verdictCount]verdict // the newest first
	impairedUntil  time.Duration
	timelyTime     time.Duration // when the shared delay was last below lateDelay
	isFull         bool
	lastSampleTime time.Duration // 0 before the first
	// An outage lasts from the time that the server is in a minority until it has caught up.
	isInMinority, isInOutage bool
	// hasShedInOutage replaces impairedUntil during an outage, which does not depend on the load. The first server to detect an
	// outage of all storage, and the last to recover, find the others better for a moment.
	hasShedInOutage bool
}

// verdict is the result of one probe.
type verdict struct {
	isBetter   bool
	expiryTime time.Duration
}

func pushFront[T any](elements []T, first T) {
	copy(elements[1:], elements)
	elements[0] = first
}

// addSample is called once per shedInterval. It returns the delay that this server's clients have, and how many of them
// to ask to move.
func (s *shedder) addSample(now time.Duration, delays Delays, clientCount int) (delay time.Duration, moveCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A process that lacks CPU misses samples, and must not shed more slowly for that.
	intervalCount := max(1, (now-cmp.Or(s.lastSampleTime, now))/shedInterval)
	s.lastSampleTime = now
	delay = max(delays.getLocalTotal(), min(delays.Shared, maxSharedDelay))
	pushFront(s.recentDelays[:], max(delay, min(delays.Resume, maxSharedDelay)))
	var peaks [peakSecondCount]time.Duration
	for index, sample := range s.recentDelays {
		peaks[index/samplesPerSecond] = max(peaks[index/samplesPerSecond], sample)
	}
	slices.Sort(peaks[:])
	s.reportedDelay = max(slices.Max(s.recentDelays[:peakSampleCount]), peaks[peakSecondCount/2])
	if s.isInMinority && !delays.IsInMinority {
		s.hasShedInOutage = false
		clear(s.verdicts[:])
	}
	s.isInMinority, s.isInOutage = delays.IsInMinority, delays.IsInMinority || s.isInOutage && delay >= lateDelay
	s.hasShedInOutage = s.hasShedInOutage && s.isInOutage
	var currentCount, betterCount float64
	for _, past := range s.verdicts {
		if now < past.expiryTime {
			if currentCount++; past.isBetter {
				betterCount++
			}
		}
	}
	if delays.Shared < lateDelay {
		s.timelyTime = now
	}
	if delay < lateDelay || betterCount == 0 || delays.getLocalTotal() < lateDelay && now < s.timelyTime+minSharedDuration {
		return delay, 0
	}
	if s.isInOutage {
		s.hasShedInOutage = true
	} else {
		s.impairedUntil = now + impairmentDuration
	}
	share := min(1, float64(intervalCount)*minShedShare*math.Exp2(float64(delay-lateDelay)/float64(shareDoublingDelay)))
	return delay, int(math.Ceil(share * betterCount / currentCount * float64(clientCount)))
}

func (s *shedder) addVerdict(now time.Duration, isBetter bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pushFront(s.verdicts[:], verdict{isBetter, now + verdictLifetime})
}

func (s *shedder) getReportedDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportedDelay
}

func (s *shedder) setFull(isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull = isFull
}

func (s *shedder) isImpaired(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasShedInOutage || now < s.impairedUntil
}

// isAvoided reports whether a client that has a choice should connect elsewhere.
func (s *shedder) isAvoided(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isFull || s.hasShedInOutage || now < s.impairedUntil
}
