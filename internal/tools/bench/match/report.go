package match

import "fmt"

// Report is the result of a run. A commit's match time covers all its keys and a callback per
// reader. Its delay also covers the wait behind earlier commits and read set changes.
type Report struct {
	Shape                      string  `json:"shape"`
	Seed                       uint64  `json:"seed"`
	ViolationCount             int     `json:"violationCount"`
	CheckedKeyCount            int     `json:"checkedKeyCount"`
	IntervalCount              int     `json:"intervalCount"`
	DistinctIntervalCount      int     `json:"distinctIntervalCount"`
	BytesPerInterval           float64 `json:"bytesPerInterval"` // live heap per distinct interval, after the run
	BytesPerRegisteredInterval float64 `json:"bytesPerRegisteredInterval"`
	BuildSeconds               float64 `json:"buildSeconds"`
	CollectionMs               float64 `json:"collectionMs"` // one full garbage collection
	CommitsPerSecond           float64 `json:"commitsPerSecond"`
	MatchesPerCommit           float64 `json:"matchesPerCommit"`
	BusyFraction               float64 `json:"busyFraction"` // of the one thread, in the index
	CommitMatchP50Us           float64 `json:"commitMatchP50Us"`
	CommitMatchP99Us           float64 `json:"commitMatchP99Us"`
	CommitMatchP999Us          float64 `json:"commitMatchP999Us"`
	CommitMatchMaxUs           float64 `json:"commitMatchMaxUs"`
	CommitDelayP99Us           float64 `json:"commitDelayP99Us"`
	RerunP50Us                 float64 `json:"rerunP50Us,omitempty"` // Replace after a re-run
	ChurnP50Us                 float64 `json:"churnP50Us"`           // Replace with a new subscription's read set
	ChurnP99Us                 float64 `json:"churnP99Us"`
}

func (r Report) String() string {
	var reruns string
	if r.RerunP50Us > 0 {
		reruns = fmt.Sprintf("; re-run p50 %.1f us", r.RerunP50Us)
	}
	return fmt.Sprintf(`shape       %s, seed %d
intervals   %d, of which %d distinct, registered in %.1f s
memory      %.1f B per distinct interval, %.1f B per registered one; a full collection takes %.0f ms
commits     %.0f per second, %.1f matches each; the thread is %.0f%% busy
match       p50 %.1f us, p99 %.1f us, p99.9 %.1f us, max %.0f us; p99 with queueing %.0f us
read sets   replacement p50 %.1f us, p99 %.1f us%s
violations  %d in %d keys
`, r.Shape, r.Seed, r.IntervalCount, r.DistinctIntervalCount, r.BuildSeconds,
		r.BytesPerInterval, r.BytesPerRegisteredInterval, r.CollectionMs,
		r.CommitsPerSecond, r.MatchesPerCommit, 100*r.BusyFraction,
		r.CommitMatchP50Us, r.CommitMatchP99Us, r.CommitMatchP999Us, r.CommitMatchMaxUs, r.CommitDelayP99Us,
		r.ChurnP50Us, r.ChurnP99Us, reruns, r.ViolationCount, r.CheckedKeyCount)
}
