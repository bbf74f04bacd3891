package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// maxPendingBytes bounds the writes that a replay collects. A key that is written again meanwhile is restored only once.
const maxPendingBytes = 64 << 20

// logPart is a chunk or the tail of a segment.
type logPart struct {
	segment *segmentHeader
	chunk   *Chunk // nil for the tail
}

// replay applies the segments of a restorePoint in their order.
type replay struct {
	*restoration
	point *restorePoint
	// position is the timestamp up to which earlier files hold the writes. Segments may overlap them.
	position     kv.Timestamp
	lastKey      []byte // that the current segment has written
	pending      map[string]kv.Pair
	pendingBytes int
}

// replayLog brings the cluster from the full backup of point to its timestamp.
func (r *restoration) replayLog(ctx context.Context, point *restorePoint) error {
	var parts []logPart
	for _, segment := range point.segments {
		for index := range segment.Chunks {
			parts = append(parts, logPart{segment, &segment.Chunks[index]})
		}
		parts = append(parts, logPart{segment: segment})
	}
	p, doneCount := &replay{restoration: r, point: point, position: point.fullTimestamp, pending: map[string]kv.Pair{}}, 0
	for group := range slices.Chunk(parts, r.getConcurrency()) {
		contents := make([][]kv.Pair, len(group))
		if err := r.runSilently(ctx, len(group), func(ctx context.Context, index int) (err error) {
			contents[index], err = group[index].readPairs(ctx, point.archive)
			return err
		}); err != nil {
			return err
		}
		for index, part := range group {
			p.addPart(part, contents[index])
		}
		doneCount += len(group)
		if p.pendingBytes >= maxPendingBytes || doneCount == len(parts) {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
		if r.OnProgress != nil {
			r.OnProgress(Progress{Phase: "applying the log", DoneFraction: float64(doneCount) / float64(len(parts))})
		}
	}
	return nil
}

func (l logPart) readPairs(ctx context.Context, archive Location) ([]kv.Pair, error) {
	if l.chunk != nil {
		return readChunk(ctx, archive, *l.chunk)
	}
	_, pairs, err := readSegment(ctx, archive, segmentRange{l.segment.From, l.segment.To})
	return pairs, err
}

// addPart takes the newest version of each key in the part's segment, which comes first.
func (p *replay) addPart(part logPart, pairs []kv.Pair) {
	for _, pair := range pairs {
		p.pendingBytes += len(pair.Key) + len(pair.Value) // the pairs of a part share their memory
		version := decodeVersion(pair)
		if p.position < version.Timestamp && version.Timestamp <= p.point.Timestamp && !bytes.Equal(version.Key, p.lastKey) {
			p.pending[string(version.Key)], p.lastKey = version.Pair, version.Key
		}
	}
	if part.chunk == nil {
		p.position, p.lastKey = part.segment.To, nil
	}
}

func (p *replay) flush(ctx context.Context) error {
	writes := slices.SortedFunc(maps.Values(p.pending), func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	batches := slices.Collect(splitBatches(writes, batchBytes, batchPairCount))
	p.pending, p.pendingBytes = map[string]kv.Pair{}, 0
	return p.runSilently(ctx, len(batches), func(ctx context.Context, index int) error { return p.writePairs(ctx, batches[index]) })
}
