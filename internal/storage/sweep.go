package storage

import (
	"errors"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

// sweepStepCount is the number of versions that one step of a sweep deletes. A tick starts one step.
const sweepStepCount = 4096

// scanner limits the node's background scans to one sweep and one measurement at a time.
type scanner struct {
	sweeps      []*sweep
	isSweeping  bool
	isMeasuring bool
	// historyLimit is each region's share of Tuning.MaxHistoryBytes.
	historyLimit int
}

// sweep deletes the versions that no read at or above a region's floor can see. Replicas sweep
// independently, since the log has already told them all to refuse reads below that floor.
type sweep struct {
	replica   *replica
	resumeKey []byte
}

func (s *scanner) updateHistoryLimit(n *Node) {
	byteCount, regionCount := 0, 0
	for _, r := range n.replicas.all {
		if r.history != nil && r.history.GetByteCount() > 0 {
			byteCount += r.history.GetByteCount()
			regionCount++
		}
	}
	if byteCount > n.tuning.MaxHistoryBytes {
		s.historyLimit = n.tuning.MaxHistoryBytes / regionCount
	} else {
		s.historyLimit = maxRegionHistoryBytes
	}
}

func (n *Node) queueSweep(r *replica) {
	if !slices.ContainsFunc(n.scanner.sweeps, func(s *sweep) bool { return s.replica == r }) {
		n.scanner.sweeps = append(n.scanner.sweeps, &sweep{replica: r, resumeKey: r.state.Region.Start})
	}
}

func (n *Node) advanceSweep() {
	if n.scanner.isSweeping || len(n.scanner.sweeps) == 0 {
		return
	}
	s := n.scanner.sweeps[0]
	r, state := s.replica, s.replica.state
	if r.isDestroyed || !state.Region.GetSpan().Contains(s.resumeKey) {
		n.scanner.sweeps = n.scanner.sweeps[1:]
		if !r.isDestroyed {
			r.deleteExpiredRequests()
		}
		if r.leader != nil {
			r.leader.measure()
		}
		return
	}
	n.scanner.isSweeping = true
	snapshot, span, floor := n.disk.Flush().NewSnapshot(), kv.Span{Start: s.resumeKey, End: state.Region.End}, state.Floors.GetVersion()
	generation := state.Region.Generation
	n.startTask(func() func() {
		garbage, err := mvcc.FindGarbage(snapshot, span, floor, sweepStepCount)
		err = errors.Join(err, snapshot.Close())
		return func() {
			disk.Check(err)
			n.scanner.isSweeping = false
			if r.isDestroyed || r.state != state || state.Region.Generation != generation {
				return // the keys may belong to another replica now; the step is repeated
			}
			for _, key := range garbage.EngineKeys {
				n.disk.Delete(key)
			}
			s.resumeKey = garbage.ResumeKey
			n.metrics.sweptVersionCount.Add(float64(len(garbage.EngineKeys)))
		}
	})
}

// deleteExpiredRequests visits the oldest record of each anchor.
func (r *replica) deleteExpiredRequests() {
	d, span := r.node.disk, keys.GetRequestSpan(r.state.Region.GetSpan())
	for hasMore := true; hasMore; {
		hasMore = false
		d.Scan(span, func(key, _ []byte) bool {
			prefix := slices.Clone(keys.GetRequestPrefix(key))
			if floor := keys.AppendRequestTime(prefix, r.state.Floors.GetRequestMillis()); string(key) < string(floor) {
				d.DeleteRange(key, floor)
			}
			span.Start, hasMore = kv.GetPrefixEnd(prefix), true
			return false
		})
		hasMore = hasMore && string(span.Start) < string(span.End)
	}
}
