package checker

import (
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/readset/readset/internal/tools/bench/history"
)

// Infinite is the latency of something that never happened.
const Infinite = history.Never

const maxTrackedDuration = time.Hour

// Distribution is a histogram of durations with 1% precision. Its zero value is empty, and takes
// no memory.
type Distribution struct {
	Count, InfiniteCount int64
	Max                  time.Duration
	Finite               *histogram
}

// histogram adds an encoding, with which workers send their findings.
type histogram struct{ counts *hdrhistogram.Histogram }

func (h *histogram) GobEncode() ([]byte, error) {
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) GobDecode(encoded []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(encoded)
	return err
}

func (d *Distribution) getCounts() *hdrhistogram.Histogram {
	if d.Finite == nil {
		d.Finite = &histogram{hdrhistogram.New(1, maxTrackedDuration.Microseconds(), 2)}
	}
	return d.Finite.counts
}

// Record adds a duration, which may be Infinite. A negative one counts as zero.
func (d *Distribution) Record(duration time.Duration) {
	d.Count++
	d.Max = max(d.Max, duration)
	if duration > maxTrackedDuration {
		d.InfiniteCount++
		return
	}
	_ = d.getCounts().RecordValue(max(duration, 0).Microseconds()) // fails only outside the tracked range
}

// Merge adds the durations of other.
func (d *Distribution) Merge(other Distribution) {
	d.Count += other.Count
	d.InfiniteCount += other.InfiniteCount
	d.Max = max(d.Max, other.Max)
	if other.Finite != nil {
		d.getCounts().Merge(other.Finite.counts)
	}
}

// GetPercentile returns the duration that percent of all are at or below, or 0 if there are none.
func (d *Distribution) GetPercentile(percent float64) time.Duration {
	if d.Count == 0 {
		return 0
	}
	percentOfFinite := percent * float64(d.Count) / float64(d.Count-d.InfiniteCount)
	if percentOfFinite > 100 {
		return Infinite
	}
	return min(d.Max, time.Duration(d.Finite.counts.ValueAtPercentile(percentOfFinite))*time.Microsecond)
}
