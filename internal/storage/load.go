package storage

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
)

const (
	// loadWindow is the period over which a region's write rate is measured.
	loadWindow     = 5 * time.Second
	loadSampleSize = 32
	// splitRetryInterval is how soon an oversized region whose split failed is measured again.
	splitRetryInterval = 10 * time.Second
	// defaultAnchorCount is the number of keys at which requests without a home are recorded.
	defaultAnchorCount = 256
	// minAnchorSplitStoreCount is the size from which a cluster can commit much more than one region.
	minAnchorSplitStoreCount = 6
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

func (s *loadSample) record(key []byte, h host.Host) {
	s.commitCount++
	if len(s.keys) < loadSampleSize {
		s.keys = append(s.keys, key)
	} else if index := h.Uint64() % s.commitCount; index < loadSampleSize {
		s.keys[index] = key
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

// splitDefaultAnchors spreads the default anchors over at least two regions per store. Each client's
// first requests are recorded there, so after a mass reconnect they carry the whole cluster's commit
// rate at once, and splitting by load would come too late.
func (l *leader) splitDefaultAnchors() {
	span, storeCount := l.state.Region.GetSpan(), l.node.countActiveStores()
	if !span.Overlaps(kv.Span{Start: []byte{kv.RequestPrefix}, End: []byte{kv.RequestPrefix + 1}}) {
		return
	}
	if storeCount < minAnchorSplitStoreCount {
		return
	}
	// A power of two keeps the earlier boundaries useful as the cluster grows.
	stride := max(1, defaultAnchorCount>>bits.Len(uint(2*storeCount-1)))
	var keys [][]byte
	for index := stride; index < defaultAnchorCount; index += stride {
		if key := []byte{kv.RequestPrefix, byte(index)}; span.Contains(key) {
			keys = append(keys, key)
		}
	}
	l.startSplit(requester{}, keys)
}
