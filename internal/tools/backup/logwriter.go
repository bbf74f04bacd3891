package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/variablestore"
)

// maxIdleSegmentLength is how long the log of a cluster without writes goes without a segment.
const maxIdleSegmentLength = 10 * time.Second

// logWriter appends segments to an archive.
type logWriter struct {
	*continuousBackup
	hold changelog.Hold
	// end is the end of the log, and lastName the segment that ends there, if any.
	end       kv.Stamp
	lastName  string
	skippedTo kv.Timestamp // that this writer has recorded
}

// resume finds the end of the log, or starts a new log.
func (w *logWriter) resume(ctx context.Context) error {
	files, err := listArchive(ctx, w.location)
	if err != nil {
		return err
	}
	last := files.findLastSegment()
	if last.to == 0 {
		return w.restartLog(ctx, 0)
	}
	header, _, err := readSegment(ctx, w.location, last)
	if errors.Is(err, ErrDamaged) {
		w.Logger.Error("the log cannot continue, so a new log starts with a full backup", "error", err)
		return w.restartLog(ctx, last.to)
	} else if err != nil {
		return err
	}
	w.end, w.lastName = kv.Stamp{Timestamp: header.To, CatalogVersion: header.CatalogVersion}, last.getName()
	w.logEnd.Store(header.To)
	w.Logger.Info("continuing the log", "timestamp", header.To)
	return nil
}

// restartLog follows a log that cannot continue from end. An earlier run may have stopped between a later full backup and its first segment.
func (w *logWriter) restartLog(ctx context.Context, end kv.Timestamp) error {
	files, err := listArchive(ctx, w.location)
	if err != nil {
		return err
	}
	full := files.findFull(math.MaxInt64)
	if full <= end {
		return w.startLog(ctx)
	}
	manifest, err := readManifest(ctx, getFullLocation(w.location, full))
	if errors.Is(err, ErrDamaged) {
		return w.startLog(ctx)
	} else if err != nil {
		return err
	}
	w.end, w.lastName = kv.Stamp{Timestamp: full, CatalogVersion: manifest.CatalogVersion}, ""
	w.logEnd.Store(full)
	w.Logger.Info("starting the log at the newest full backup", "timestamp", full)
	return nil
}

// startLog starts a log at a new mark. A full backup follows.
func (w *logWriter) startLog(ctx context.Context) error {
	stamp, err := w.commitMark(ctx)
	if err != nil {
		return err
	}
	w.end, w.lastName = stamp, ""
	w.logEnd.Store(stamp.Timestamp)
	w.logStart.Store(stamp.Timestamp)
	w.isRestorable.Store(false)
	select {
	case w.logStarted <- struct{}{}:
	default:
	}
	return nil
}

// writeSegment extends the log up to a new mark.
func (w *logWriter) writeSegment(ctx context.Context) error {
	startTime := time.Now()
	to, err := w.commitMark(ctx)
	if err != nil {
		return err
	}
	if to.Timestamp <= w.end.Timestamp {
		return fmt.Errorf("the log ends at %d, and the cluster is only at %d: %w", w.end.Timestamp, to.Timestamp, errOtherHistory)
	}
	if endTime := startTime.Add(-time.Duration(to.Timestamp-w.end.Timestamp) * time.Microsecond); startTime.Sub(endTime) > 2*maxIdleSegmentLength {
		w.completeTime.Store(&endTime) // as after a restart
	}
	if err := w.recordSkip(ctx, w.client.GetSkippedTo()); err != nil {
		return err
	}
	if err := w.hold.Advance(w.end.Timestamp, w.getTimeout()); err != nil {
		return err
	}
	err = w.copyChanges(ctx, to)
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		w.Logger.Error("storage no longer keeps the commits that follow the log. The times from its end to the next full backup cannot be restored", "timestamp", w.end.Timestamp)
		return w.restartLog(ctx, w.end.Timestamp)
	}
	if err == nil {
		w.completeTime.Store(&startTime)
	}
	return err
}

// recordSkip stores skippedTo in the name of a file, since it concerns segments that were written long before.
func (w *logWriter) recordSkip(ctx context.Context, skippedTo kv.Timestamp) error {
	if skippedTo <= w.skippedTo {
		return nil
	}
	name := segmentRange{to: skippedTo}.getPrefix() + skipSuffix
	err := cmp.Or(w.location.removeEmptyFile(name), w.location.createFile(ctx, name, fmt.Appendln(nil, kv.FormatTime(skippedTo))))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("write %s to %v: %w", name, w.location, err)
	}
	w.skippedTo = skippedTo
	return nil
}

func (w *logWriter) copyChanges(ctx context.Context, to kv.Stamp) error {
	segment := segmentRange{w.end.Timestamp, to.Timestamp}
	header := &segmentHeader{From: segment.from, To: segment.to, PreviousName: w.lastName, archiveIdentity: w.identity, CatalogVersion: to.CatalogVersion}
	header.ClockLagMillis = kv.GetClockLag(w.client).Milliseconds()
	writer := chunkWriter{location: w.location, namePrefix: fmt.Sprintf("%s-%016x", segment.getPrefix(), rand.Uint64()), addBytes: func(int64) {}}
	isIdle, minRequestTimestamp := to.CatalogVersion == w.end.CatalogVersion, segment.from+1
	scan := orderedScan{Options: w.Options, store: w.client, segment: segment, visit: func(version changelog.Version) error {
		if keyspace.ClusterState.Contains(version.Key) {
			return nil
		}
		if isIdle = false; keyspace.LastRestore.Contains(version.Key) {
			minRequestTimestamp = 0 // restored records keep their timestamps
		}
		if variablestore.Span.Contains(version.Key) { // a secret
			header.VariablesTimestamp = min(cmp.Or(header.VariablesTimestamp, version.Timestamp), version.Timestamp)
			return nil
		}
		return writer.addPair(ctx, encodeVersion(version))
	}}
	spans := w.client.ListRegionSpans()
	if err := scan.run(ctx, spans); err != nil {
		return err
	}
	if isIdle && segment.to-segment.from < kv.Timestamp(maxIdleSegmentLength.Microseconds()) {
		return nil
	}
	header.Chunks, header.MaxRequestMillis, header.ClusterVersion = writer.chunks, slices.Max(scan.maxRequestMillis), w.client.GetClusterVersion()
	if err := w.copyRequests(ctx, header, spans, scan.maxRequestMillis, minRequestTimestamp); err != nil {
		return err
	}
	if err := w.describeCatalog(ctx, header, to); err != nil {
		return err
	}
	if err := w.extendHistory(ctx, to.Timestamp); err != nil {
		return err
	}
	var tail []byte
	header.Tail, tail = writer.compressChunk(segment.getName())
	contents, err := encodeSegment(header, tail)
	if err != nil {
		return err
	}
	if err := w.location.createFile(ctx, segment.getName(), contents); err != nil {
		return fmt.Errorf("write %s to %v: %w", segment.getName(), w.location, err)
	}
	w.end, w.lastName = to, segment.getName()
	w.logEnd.Store(to.Timestamp)
	return nil
}

// describeCatalog adds to header the deploys and the variables of the segment that ends at to.
func (w *logWriter) describeCatalog(ctx context.Context, header *segmentHeader, to kv.Stamp) error {
	if header.VariablesTimestamp != 0 {
		var manifest Manifest
		if err := (&creation{Options: w.Options, client: w.client, stamp: to}).addVariables(ctx, &manifest); err != nil {
			return err
		}
		header.Variables = manifest.Variables
	}
	activations, err := catalog.ListActivations(w.client, w.end, to)
	if err != nil || len(activations) == 0 {
		return err
	}
	for _, stamp := range activations {
		header.Activations = append(header.Activations, activation(stamp))
	}
	status, err := w.client.GetStatus(w.getTimeout())
	header.HasLifetimes = status.GetInfo().GetIsClockGuarded()
	return err
}
