package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// openArchive sets b.identity and b.lastMark. It refuses a location that holds anything but an archive of this cluster's history.
// The log of a restored cluster would otherwise continue the log of its original.
func (b *continuousBackup) openArchive(ctx context.Context) error {
	status, err := b.client.GetStatus(b.getTimeout())
	if err != nil {
		return err
	}
	switch _, err := b.location.readFile(ctx, manifestName, maxManifestBytes); {
	case err == nil:
		return fmt.Errorf("%v holds a single backup; choose a new location", b.location)
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%v: %w", b.location, err)
	}
	files, err := listArchive(ctx, b.location)
	if err != nil {
		return err
	}
	stored, mark, err := readNewestIdentity(ctx, b.location, files)
	if err != nil {
		return err
	}
	if stored.ClusterID != 0 && stored.ClusterID != status.Info.ClusterId {
		return b.newOtherClusterError()
	}
	b.identity, b.lastMark = archiveIdentity{ClusterID: status.Info.ClusterId, HoldID: cmp.Or(stored.HoldID, rand.Uint64())}, mark
	if err := b.claimLocation(ctx); err != nil {
		return err
	}
	return b.checkLastMark(ctx)
}

// readNewestIdentity returns the identity and the end of the newest intact segment or manifest, or zeros if that has no identity.
func readNewestIdentity(ctx context.Context, location Location, files *archive) (_ archiveIdentity, mark kv.Timestamp, _ error) {
	candidates := slices.Clone(files.segments)
	for _, full := range files.fullTimestamps {
		candidates = append(candidates, segmentRange{to: full})
	}
	slices.SortFunc(candidates, func(x, y segmentRange) int { return cmp.Compare(y.to, x.to) })
	for _, candidate := range candidates {
		identity, err := readIdentity(ctx, location, candidate)
		switch {
		case errors.Is(err, ErrDamaged):
		case identity.ClusterID == 0:
			return identity, 0, err
		default:
			return identity, candidate.to, nil
		}
	}
	return archiveIdentity{}, 0, nil
}

// readIdentity reads a segment, or the manifest at file.to if file.from is 0.
func readIdentity(ctx context.Context, location Location, file segmentRange) (archiveIdentity, error) {
	if file.from == 0 {
		manifest, err := readManifest(ctx, getFullLocation(location, file.to))
		return cmp.Or(manifest, &Manifest{}).archiveIdentity, err
	}
	header, _, err := readSegment(ctx, location, file)
	return cmp.Or(header, &segmentHeader{}).archiveIdentity, err
}

func (b *continuousBackup) newOtherClusterError() error {
	return fmt.Errorf("%v holds the continuous backup of another cluster; choose a new location", b.location)
}

// maxMarkerCreationTime is how long an empty marker counts as one that another backup is writing, and not as an interrupted one.
const maxMarkerCreationTime = 2 * time.Second

// claimLocation creates the marker, or checks it.
func (b *continuousBackup) claimLocation(ctx context.Context) error {
	marker := fmt.Appendf(nil, "{\"clusterId\":\"%016x\"}\n", b.identity.ClusterID)
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(retryDelay) {
		existing, err := b.location.readFile(ctx, archiveMarkerName, maxManifestBytes)
		if err == nil && !bytes.Equal(existing, marker) {
			return b.newOtherClusterError()
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if time.Since(startTime) > maxMarkerCreationTime {
			if err := b.location.removeEmptyFile(archiveMarkerName); err != nil {
				return err
			}
		}
		if err := b.location.createFile(ctx, archiveMarkerName, marker); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return context.Cause(ctx)
}

// maintainArchive removes what is beyond Retention, and takes a full backup if the newest is old or cannot be restored up to the end of the log.
// The removal comes first, and depends on no write, since the location may be full.
func (b *continuousBackup) maintainArchive(ctx context.Context) error {
	stamp, err := b.client.GetFreshStamp(b.getTimeout())
	if err != nil {
		return err
	}
	files, err := b.inspectArchive(ctx)
	if err != nil {
		return err
	}
	removalErr := b.removeExpiredFiles(ctx, files, stamp.Timestamp)
	if err := b.claimLocation(ctx); err != nil {
		b.isRestorable.Store(false)
		return errors.Join(removalErr, err)
	}
	// Timestamps almost stand still after the storage clocks were ahead, so this machine's clock counts too.
	isDue := b.observedFull <= kv.SubtractDuration(stamp.Timestamp, b.FullInterval) || time.Since(b.observationTime) >= b.FullInterval
	if b.isRestorable.Load() && !isDue {
		return removalErr
	}
	if err := b.takeFullBackup(ctx); err != nil {
		return errors.Join(removalErr, err)
	}
	_, err = b.inspectArchive(ctx)
	return errors.Join(removalErr, err)
}

// inspectArchive lists the archive, and sets isRestorable and observedFull from what a restore would find.
func (b *continuousBackup) inspectArchive(ctx context.Context) (*archive, error) {
	logStart, logEnd := b.logStart.Load(), b.logEnd.Load() // the listing may miss later segments
	if err := b.checkLastMark(ctx); err != nil {
		return nil, err
	}
	files, err := listArchive(ctx, b.location)
	if err != nil {
		return nil, err
	}
	full := files.findFull(files.getNewestTime())
	if full != b.observedFull {
		b.observedFull, b.observationTime = full, time.Now()
	}
	isRestorable := false
	if _, end, _ := files.findChain(full, logEnd); full != 0 && end >= logEnd {
		err = checkChunksAreListed(ctx, b.location, files, full)
		isRestorable = err == nil
	}
	if errors.Is(err, ErrDamaged) {
		b.Logger.Error("the newest full backup cannot be restored, so another starts", "error", err)
	} else if err != nil {
		return nil, err
	}
	b.isRestorable.Store(isRestorable && b.logStart.Load() == logStart)
	return files, nil
}

func checkChunksAreListed(ctx context.Context, location Location, files *archive, full kv.Timestamp) error {
	manifest, err := readManifest(ctx, getFullLocation(location, full))
	if err != nil {
		return err
	}
	for _, chunk := range slices.Concat(manifest.Chunks, manifest.RequestChunks) {
		if name := getFullPrefix(full) + chunk.Name; files.lastTimestamps[name] == 0 {
			return fmt.Errorf("%w: %s is missing", ErrDamaged, name)
		}
	}
	return nil
}

// takeFullBackup removes the files of an attempt that fails, since nothing resumes it.
func (b *continuousBackup) takeFullBackup(ctx context.Context) error {
	mark, err := b.commitMark(ctx)
	if err != nil {
		return err
	}
	release, err := b.client.ProtectSnapshot(mark.Timestamp-1, b.getTimeout()) // for checkMark
	if err != nil {
		return err
	}
	defer release()
	c := &creation{
		Options: b.Options, client: b.client, location: getFullLocation(b.location, mark.Timestamp), stamp: mark, id: rand.Uint64(),
		identity: b.identity, checkHistory: func() error { return b.extendHistory(ctx, mark.Timestamp) },
	}
	manifest, err := c.copyDatabase(ctx)
	if err == nil {
		b.Logger.Info("a full backup has finished", "timestamp", mark.Timestamp, "omitted_variables", manifest.ListOmittedVariables(b.VariablesKey))
		return nil
	}
	if manifest != nil && errors.Is(err, errUploadInDoubt) { // a late manifest needs its chunks, which expire like any others
		return err
	}
	files, listErr := listArchive(ctx, b.location)
	if listErr != nil || ctx.Err() != nil {
		return err
	}
	return errors.Join(err, b.removeFiles(ctx, files.listForRemoval(func(name string) bool { return strings.HasPrefix(name, getFullPrefix(mark.Timestamp)) })))
}

// removeExpiredFiles removes what is old both by the cluster's time and by this machine's clock, since either may be ahead.
func (b *continuousBackup) removeExpiredFiles(ctx context.Context, files *archive, clusterTime kv.Timestamp) error {
	localTime := kv.Timestamp(host.GetWallClock().UnixMicro())
	if difference := time.Duration(max(clusterTime, localTime)-min(clusterTime, localTime)) * time.Microsecond; difference > maintenanceInterval {
		b.Logger.Warn("the cluster's time and this machine's clock disagree, so files are kept by the earlier of them",
			"cluster_time", kv.FormatTime(clusterTime), "local_time", kv.FormatTime(localTime))
	}
	return b.removeFiles(ctx, files.listExpiredFiles(kv.SubtractDuration(min(clusterTime, localTime), b.Retention)))
}

func (b *continuousBackup) removeFiles(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := b.location.removeFile(ctx, name); err != nil {
			return fmt.Errorf("remove %s from %v: %w", name, b.location, err)
		}
	}
	return nil
}
