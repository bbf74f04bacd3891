package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/wire"
)

const (
	// loadWindow is the period over which a region's write rate is measured.
	loadWindow     = 5 * time.Second
	loadSampleSize = 32
	// splitRetryInterval is how soon an oversized region whose split failed is measured again.
	splitRetryInterval = 10 * time.Second
)

// loadSample describes the commits of a region during one loadWindow.
type loadSample struct {
	startTime   time.Duration
	commitCount uint64
	keys        [][]byte // a uniform sample of the commits' first keys

	// From the previous window.
	writesPerSecond float64
	medianKey       []byte
}

func (s *loadSample) record(commit *wire.Commit, h host.Host) {
	s.commitCount++
	if len(s.keys) < loadSampleSize {
		s.keys = append(s.keys, commit.Writes[0].Key)
	} else if index := h.Uint64() % s.commitCount; index < loadSampleSize {
		s.keys[index] = commit.Writes[0].Key
	}
}

// checkLoad splits a busy region at the previous window's median key, if that key also divides this
// window's commits. It does not for one hot key, nor for sequential inserts, which no split spreads;
// placement moves such a region's neighbours away instead.
func (r *replica) checkLoad() {
	n, s := r.node, &r.load
	elapsed := n.now - s.startTime
	if elapsed < loadWindow {
		return
	}
	next := loadSample{startTime: n.now, writesPerSecond: float64(s.commitCount) / elapsed.Seconds()}
	if l := r.leader; l != nil && next.writesPerSecond > n.tuning.MaxRegionWritesPerSecond {
		slices.SortFunc(s.keys, bytes.Compare)
		next.medianKey = s.keys[len(s.keys)/2]
		if lowerCount, _ := slices.BinarySearchFunc(s.keys, s.medianKey, bytes.Compare); lowerCount >= len(s.keys)/4 && lowerCount <= len(s.keys)*3/4 && s.medianKey != nil {
			l.startSplit(requester{}, [][]byte{s.medianKey})
		}
	}
	*s = next
}
