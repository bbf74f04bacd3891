package peer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// maxStampGap exceeds the interval at which an idle store hears of the oracle.
const maxStampGap = 2 * time.Second

// Measurement is a timestamp that a store has advanced with its monotonic clock, which no step of the time of day affects. So a store
// that outlasts an outage can tell the next oracle how long that was.
type Measurement struct {
	Time uint64 // 0 if the store has heard of no timestamp
	// Since is the timestamp of the store's last current stamp, or 0. Time misses all corrections of the clocks after it.
	Since uint64
}

const microsecondsPerSecond = uint64(time.Second / time.Microsecond)

// getAge returns the microseconds since the last current stamp.
func (m Measurement) getAge() uint64 { return m.Time - min(m.Time, m.Since) }

// writeTo encodes Since as an age in seconds, which takes no bytes while stamps are current.
func (m Measurement) writeTo(batch *wire.PeerBatch) {
	batch.MeasuredTime, batch.MeasuredAgeSeconds = m.Time, m.getAge()/microsecondsPerSecond
}

func readMeasurement(batch *wire.PeerBatch) Measurement {
	return Measurement{Time: batch.MeasuredTime, Since: batch.MeasuredTime - min(batch.MeasuredTime, batch.MeasuredAgeSeconds*microsecondsPerSecond)}
}

// SelectMeasuredTime returns oracle.Settings.MeasuredTime from the measurements of the voters. It ignores a voter that has missed stamps
// which were current for another one: timestamps may have fallen behind its measurement meanwhile.
//
// Timestamps up to maxStandingTimestamp may have stood still, so only its age shows such a voter. Above it the age is ignored, since
// that of a paused virtual machine is too low.
func SelectMeasuredTime(measurements []Measurement, maxStandingTimestamp uint64) (measuredTime uint64) {
	latestSince, minAge, maxGap := uint64(0), uint64(math.MaxUint64), uint64(maxStampGap.Microseconds())
	for _, measurement := range measurements {
		latestSince = max(latestSince, measurement.Since)
	}
	isRecent := func(m Measurement) bool { return m.Time != 0 && latestSince-m.Since <= maxGap }
	for _, measurement := range measurements {
		if isRecent(measurement) {
			minAge = min(minAge, measurement.getAge())
		}
	}
	mayHaveStood := latestSince != 0 && latestSince <= maxStandingTimestamp
	for _, measurement := range measurements {
		if isRecent(measurement) && (!mayHaveStood || measurement.getAge()-minAge <= maxGap) {
			measuredTime = max(measuredTime, measurement.Time)
		}
	}
	return measuredTime
}

// measuredClock holds a Measurement. Its zero value has no timestamp.
type measuredClock struct {
	offset     atomic.Uint64 // Measurement.Time minus host.Host.Now
	since      atomic.Uint64 // written after offset and read before it, so that no old offset appears to be recent
	updateTime atomic.Int64  // the host.Host.Now of the last call of set
}

func (c *measuredClock) set(measurement Measurement, now time.Duration) {
	c.offset.Store(measurement.Time - min(measurement.Time, uint64(now.Microseconds())))
	c.since.Store(measurement.Since)
	c.updateTime.Store(int64(now))
}

func (c *measuredClock) read(now time.Duration) Measurement {
	since := c.since.Load()
	offset := c.offset.Load()
	if offset == 0 {
		return Measurement{}
	}
	return Measurement{Time: offset + uint64(now.Microseconds()), Since: since}
}

// stampSeries follows the arrival of stamps that agree with the time of day, or are ahead of it.
type stampSeries struct {
	lastTimestamp       uint64
	startTime, lastTime time.Duration
}

// addStamp reports whether stamp is new, and such stamps have arrived without a gap for maxStampGap. An earlier stamp of a series may
// be from before a pause of this process, or from before an outage.
func (s *stampSeries) addStamp(stamp *wire.FencedStamp, now time.Duration) (isCurrent bool) {
	if stamp.GetTimestamp() == s.lastTimestamp {
		return false
	}
	if s.lastTimestamp == 0 || now-s.lastTime > maxStampGap || stamp.UnconfirmedTime != 0 {
		s.startTime = now
	}
	s.lastTimestamp, s.lastTime = stamp.Timestamp, now
	return now-s.startTime >= maxStampGap
}

// observeTimestamp lets only a current stamp lower the measurement. Timestamps fall behind it after the clocks were set back, and the
// oracle would follow a later step as far as that difference.
func (t *Table) observeTimestamp() {
	if t.config.GetStamp == nil {
		return
	}
	now, stamp := t.config.Host.Now(), t.config.GetStamp()
	if t.stamps.addStamp(stamp, now) {
		t.measured.set(Measurement{Time: stamp.Timestamp, Since: stamp.Timestamp}, now)
		t.currentStampTime.Store(int64(now))
	} else {
		measurement := t.GetMeasuredTime(now)
		measurement.Time = max(measurement.Time, stamp.GetTimestamp())
		t.measured.set(measurement, now)
	}
}

// GetMeasuredTime returns the local store's measurement.
func (t *Table) GetMeasuredTime(now time.Duration) Measurement { return t.measured.read(now) }

// GetPeerMeasuredTime returns the measurement of p, as of its last batch and the time since. It returns the zero value if
// the local store has had a current stamp since that batch.
func (t *Table) GetPeerMeasuredTime(p *Peer, now time.Duration) Measurement {
	if p.measured.updateTime.Load() < t.currentStampTime.Load() {
		return Measurement{}
	}
	return p.measured.read(now)
}

// ListPeerMeasurements returns the results of GetPeerMeasuredTime whose Since is above minSince.
func (t *Table) ListPeerMeasurements(minSince uint64, now time.Duration) (measurements []Measurement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.all {
		if measurement := t.GetPeerMeasuredTime(p, now); measurement.Since > minSince {
			measurements = append(measurements, measurement)
		}
	}
	return measurements
}
