package backup

import (
	"context"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// One ingestion, which becomes one file of each replica, ends at the first of these limits. Its region does nothing else meanwhile.
	ingestionBytes     = 4 << 20
	ingestionPairCount = 100_000
	// pairWeight is the number of bytes that cost as much to ingest as one more pair.
	pairWeight = 100
	// A key range has at least so many chunks.
	minRangeChunkCount = 2
	// placementTimeout bounds the wait for the new regions to spread, which is quick only while they are empty.
	placementTimeout = 30 * time.Second
)

// verifiedChunk is a chunk that has been read once.
type verifiedChunk struct {
	Chunk
	firstKey, lastKey []byte
}

func (c *Chunk) getWeight() int64 { return c.DataBytes + pairWeight*int64(c.PairCount) }

// divideChunks returns up to maxCount key ranges that take about the same time to restore.
func divideChunks(chunks []verifiedChunk, maxCount int) (ranges [][]verifiedChunk) {
	var totalWeight, weight int64
	for _, chunk := range chunks {
		totalWeight += chunk.getWeight()
	}
	count, start := int64(max(1, min(maxCount, len(chunks)/minRangeChunkCount))), 0
	for index, chunk := range chunks {
		if weight += chunk.getWeight(); weight*count >= totalWeight*int64(len(ranges)+1) {
			ranges, start = append(ranges, chunks[start:index+1]), index+1
		}
	}
	return ranges
}

// writeChunks writes each key range to regions of its own, in key order.
func (r *restoration) writeChunks(ctx context.Context, point *restorePoint) error {
	ranges, splitKeys := divideChunks(point.verifiedChunks, r.getConcurrency()), slices.Clone(point.RegionStarts)
	for _, chunks := range ranges[min(1, len(ranges)):] {
		splitKeys = append(splitKeys, chunks[0].firstKey)
	}
	if err := r.retryRequest(ctx, func(timeout time.Duration) error { return r.client.PresplitRegions(splitKeys, timeout) }); err != nil {
		return err
	}
	if len(ranges) > 1 {
		r.client.AwaitBalance(placementTimeout)
	}
	if err := r.runSilently(ctx, len(ranges), func(ctx context.Context, index int) (err error) {
		ranges[index], err = r.skipWrittenChunks(ctx, ranges[index])
		return err
	}); err != nil {
		return err
	}
	progress := r.startPhase("writing chunks")
	for _, chunk := range slices.Concat(ranges...) {
		progress.addWork(chunk.getWeight())
	}
	return r.runSilently(ctx, len(ranges), func(ctx context.Context, index int) error {
		for _, chunk := range ranges[index] {
			pairs, err := readChunk(ctx, point.full, chunk.Chunk)
			if err == nil {
				err = r.ingestPairs(ctx, pairs)
			}
			if err != nil {
				return err
			}
			progress.finishWork(chunk.getWeight(), chunk.DataBytes)
		}
		return nil
	})
}

// skipWrittenChunks removes the chunks whose last key an earlier run has written. A run writes the keys of a chunk in order, and applies
// the log only after all chunks.
func (r *restoration) skipWrittenChunks(ctx context.Context, chunks []verifiedChunk) (unwritten []verifiedChunk, _ error) {
	if !r.isResumed {
		return chunks, nil
	}
	for _, chunk := range chunks {
		if err := r.retryRequest(ctx, func(timeout time.Duration) error {
			stamp, err := r.getOwnStamp(timeout)
			if err != nil {
				return err
			}
			results, err := r.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: chunk.lastKey}, IncludesExpired: true}}, timeout)
			if err == nil && len(results[0].Pairs) == 0 {
				unwritten = append(unwritten, chunk)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return unwritten, nil
}

// ingestPairs writes ascending pairs. Those that precede the tables go through transactions, since a server that was started
// too early may have cached their absence.
func (r *restoration) ingestPairs(ctx context.Context, pairs []kv.Pair) error {
	isInTable := func(pair kv.Pair) bool { return pair.Key[0] == kv.TablePrefix }
	if r.client.GetClusterVersion() < clusterversion.BulkJobs || !isInTable(pairs[len(pairs)-1]) {
		return r.writePairs(ctx, pairs)
	}
	firstRowIndex := slices.IndexFunc(pairs, isInTable)
	if err := r.writePairs(ctx, pairs[:firstRowIndex]); err != nil {
		return err
	}
	for batch := range splitBatches(pairs[firstRowIndex:], ingestionBytes, ingestionPairCount) {
		for len(batch) > 0 {
			if err := r.retryRequest(ctx, func(timeout time.Duration) error {
				stamp, err := r.getOwnStamp(timeout)
				if err != nil {
					return err
				}
				pairCount, err := r.client.Ingest(stamp, batch, timeout)
				batch = batch[pairCount:]
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
