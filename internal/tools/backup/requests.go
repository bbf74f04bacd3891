package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
)

// A restored cluster refuses the retry of a request that is dated before the restore, and needs the record of any other.
//
// maxUnrecordedLead is how far ahead a request may be dated before a segment copies records. A restore waits that long instead, which
// spares the log of a cluster whose clients have nearly correct clocks all reads of records.
const maxUnrecordedLead = 5 * time.Second

// copyRequests adds to header the records that are dated ahead, and committed from minTimestamp on. maxMillis has the latest time of a
// request in each of spans.
func (w *logWriter) copyRequests(ctx context.Context, header *segmentHeader, spans []kv.Span, maxMillis []uint64, minTimestamp kv.Timestamp) error {
	if getLead(header.MaxRequestMillis) <= maxUnrecordedLead {
		return nil
	}
	floorMillis, results := uint64(host.GetWallClock().UnixMilli()), make([]kvclient.RequestRecords, len(spans))
	if err := w.runSilently(ctx, len(spans), func(ctx context.Context, index int) error {
		if maxMillis[index] < floorMillis {
			return nil
		}
		return w.retryRequest(ctx, func(timeout time.Duration) (err error) {
			results[index], err = w.client.ReadRequestsBetween(spans[index], minTimestamp, header.To, floorMillis, timeout)
			return err
		})
	}); err != nil {
		return fmt.Errorf("read the request records: %w", err)
	}
	manifest := Manifest{RequestFloorMillis: floorMillis}
	namePrefix := fmt.Sprintf("%s-%016x", segmentRange{header.From, header.To}.getPrefix(), rand.Uint64())
	err := manifest.addRequests(ctx, w.location, namePrefix, results)
	header.RequestFloorMillis, header.RequestChunks = manifest.RequestFloorMillis, manifest.RequestChunks
	return err
}

// getLead returns how far timeMillis is ahead of this machine's clock.
func getLead(timeMillis uint64) time.Duration {
	return time.UnixMilli(int64(timeMillis)).Sub(host.GetWallClock())
}

// chooseRequestFloors makes the floors of point refuse every request without a record, and no new request. It fails if no floor does
// both, since the retry of a request that is dated ahead then looks like a new request.
func (r *restoration) chooseRequestFloors(point *restorePoint) error {
	if !point.hasRequestRecords() {
		return r.checkRetriesAreDetectable(point)
	}
	floorMillis := max(point.RequestFloorMillis, point.maxRequestMillis+1)
	lead := getLead(floorMillis)
	switch {
	case lead <= maxUnrecordedLead+time.Millisecond:
		time.Sleep(lead)
		point.RequestFloorMillis = floorMillis
	case r.AllowsRepeatedRequests:
		point.RequestFloorMillis = uint64(host.GetWallClock().UnixMilli())
		point.UnrecordedRequestMillis = max(point.UnrecordedRequestMillis, floorMillis-1)
	default:
		return fmt.Errorf("the backup lacks the records of requests that are dated up to %s, which is ahead of this machine's clock, so a retry could run twice; "+
			"restore after that time, or pass --allow-repeated-requests to accept that risk",
			time.UnixMilli(int64(floorMillis)).Add(time.Second).UTC().Format(time.RFC3339))
	}
	return nil
}

// writeLoggedRequests writes the records of the segments of point.
func (r *restoration) writeLoggedRequests(ctx context.Context, point *restorePoint) error {
	var chunks []Chunk
	for _, segment := range point.segments {
		chunks = append(chunks, segment.RequestChunks...)
	}
	return r.runSilently(ctx, len(chunks), func(ctx context.Context, index int) error {
		return r.writeRequests(ctx, point.archive, chunks[index], point.RequestFloorMillis, point.Timestamp)
	})
}
