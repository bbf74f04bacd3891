package storage

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/mvcc"
)

const (
	// loadWindow is the period over which a region's write rate is measured.
	loadWindow = 5 * time.Second
	// A region is small below Tuning.MaxRegionBytes divided by smallRegionDivisor.
	smallRegionDivisor = 8
	// splitRetryInterval is how soon an oversized region whose split failed is measured again.
	splitRetryInterval = 10 * time.Second
	// defaultAnchorCount is the number of keys at which requests without a home are recorded.
	defaultAnchorCount = 256
	// minAnchorSplitStoreCount is the size from which a cluster can commit much more than one region.
	minAnchorSplitStoreCount = 6
)

// checkLoad splits a region that has been busy for two windows: at a key that divides its commits, or
// else between its hot keys and its cold rows.
func (r *replica) checkLoad() {
	n, s := r.node, &r.load
	duration := n.now - s.startTime
	if duration < loadWindow {
		return
	}
	earlierRate, earlierCommits := s.writesPerSecond, s.previousCommits
	s.startWindow(n.now)
	l := r.leader
	if l == nil || min(earlierRate, s.writesPerSecond) <= n.tuning.MaxRegionWritesPerSecond || n.countSmallReplicas() >= n.tuning.MaxSmallReplicaCount {
		return
	}
	if key := findDividingKey(earlierCommits, s.previousCommits); key != nil {
		l.startSplit(requester{}, [][]byte{key})
	} else {
		l.splitColdRows(getHotSpan(s.previousCommits), n.getTimestampBefore(duration))
	}
}

func (n *Node) getSmallRegionBytes() uint64 { return n.tuning.MaxRegionBytes / smallRegionDivisor }

func (r *replica) isSmall() bool { return r.state.GetByteCount() < r.node.getSmallRegionBytes() }

func (n *Node) countSmallReplicas() (count int) {
	for _, r := range n.replicas.all {
		if r.state != nil && r.isSmall() {
			count++
		}
	}
	return count
}

// splitColdRows makes the keys of hotSpan cheap to move. It splits off the rows on either side that
// existed at timestamp, unless they would be a small region. Regions never merge, so this bounds their
// number by the data. Later rows do not count, which leaves a stream of inserts the whole gap that it fills.
func (l *leader) splitColdRows(hotSpan kv.Span, timestamp kv.Timestamp) {
	n, m := l.node, &l.maintenance
	if l.isSmall() || l.operation != nil || l.state.Applied.WrittenByteCount < m.nextColdScanByteCount {
		return
	}
	var keys [][]byte
	l.startScan(func(reader engine.Reader, span kv.Span) error {
		for _, side := range []kv.ReadRange{
			{Span: kv.Span{Start: span.Start, End: hotSpan.Start}, Reverse: true},
			{Span: kv.Span{Start: hotSpan.End, End: span.End}},
		} {
			key, err := findColdBoundary(reader, timestamp, side, n.getSmallRegionBytes())
			if err != nil {
				return err
			}
			if key != nil {
				keys = append(keys, key)
			}
		}
		return nil
	}, func() {
		if len(keys) == 0 {
			m.nextColdScanByteCount = l.state.Applied.WrittenByteCount + l.state.GetByteCount()/rescanDivisor
		}
		l.startSplit(requester{}, keys)
	})
}

// findColdBoundary returns the first key of side at timestamp, or nil if the rows after it have less than minBytes.
func findColdBoundary(reader engine.Reader, timestamp kv.Timestamp, side kv.ReadRange, minBytes uint64) ([]byte, error) {
	const pageBytes = 256 << 10
	var firstKey []byte
	byteCount := uint64(0)
	for bytes.Compare(side.Span.Start, side.Span.End) < 0 {
		pages, err := mvcc.ReadAll(reader, timestamp, []kv.ReadRange{side}, pageBytes)
		if err != nil {
			return nil, err
		}
		page := pages[0]
		for _, pair := range page.Pairs {
			if firstKey == nil {
				firstKey = bytes.Clone(pair.Key)
			} else if byteCount += uint64(len(pair.Key) + len(pair.Value)); byteCount >= minBytes {
				return firstKey, nil
			}
		}
		switch {
		case page.ResumeKey == nil:
			return nil, nil
		case side.Reverse:
			side.Span.End = page.ResumeKey
		default:
			side.Span.Start = page.ResumeKey
		}
	}
	return nil, nil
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
