package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/server/variablestore"
	"github.com/readset/readset/internal/tools/localcluster"
)

// steppedBackup is a continuous backup whose steps the test takes.
type steppedBackup struct {
	*logWriter
	t *testing.T
}

func openSteppedBackup(t *testing.T, client *kvclient.Client, location Location) (*steppedBackup, error) {
	options := ContinuousOptions{Options: Options{VariablesKey: archiveKey}, Retention: time.Hour, FullInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)}
	b := &continuousBackup{ContinuousOptions: options, client: client, location: location}
	writer, err := b.openLog(t.Context())
	return &steppedBackup{writer, t}, err
}

// startSteppedBackup returns once there is a full backup.
func startSteppedBackup(t *testing.T, client *kvclient.Client, location Location) *steppedBackup {
	b, err := openSteppedBackup(t, client, location)
	require.NoError(t, err)
	require.NoError(t, b.maintainArchive(t.Context()))
	require.True(t, b.isRestorable.Load())
	return b
}

// logPairs commits pairs, writes a segment, and returns its end.
func (b *steppedBackup) logPairs(pairs ...kv.Pair) kv.Timestamp {
	commitPairs(b.t, b.client, pairs...)
	require.NoError(b.t, b.writeSegment(b.t.Context()))
	return b.end.Timestamp
}

func (b *steppedBackup) listArchive() *archive {
	files, err := listArchive(b.t.Context(), b.location)
	require.NoError(b.t, err)
	return files
}

func newRow(value string) kv.Pair {
	return kv.Pair{Key: []byte{kv.TablePrefix, 1}, Value: []byte(value)}
}

// hidingLocation lacks the files whose names start with prefix.
type hidingLocation struct {
	Location
	prefix string
}

func (h hidingLocation) listFiles(ctx context.Context) (names []string, _ error) {
	all, err := h.Location.listFiles(ctx)
	for _, name := range all {
		if !strings.HasPrefix(name, h.prefix) {
			names = append(names, name)
		}
	}
	return names, err
}

func TestRepeatedRestoreKeepsItsFullBackupAndItsVariables(t *testing.T) {
	t.Parallel()
	source, pairs := startFilledCluster(t)
	commitPairs(t, source, kv.Pair{Key: append(variablestore.Span.Start[:2:2], "TOKEN"...), Value: []byte("secret")})
	location := directory(t.TempDir())
	b := startSteppedBackup(t, source, location)
	pairs[1].Value = []byte("updated")
	b.logPairs(kv.Pair{Key: pairs[0].Key}, pairs[1])
	pairs = pairs[1:]
	require.NoError(t, b.takeFullBackup(t.Context()))
	options := Options{Time: fmt.Sprint(b.logPairs(pairs[1])), Concurrency: 1, VariablesKey: archiveKey, AllowsRepeatedRequests: true}
	fulls, target := b.listArchive().fullTimestamps, startEmptyCluster(t)

	unfinished := &countingLocation{Location: hidingLocation{location, getFullPrefix(fulls[1])}, maxCount: testRegionCount + 3}
	_, err := Restore(t.Context(), target, unfinished, options)
	require.ErrorContains(t, err, "the restore is unfinished")
	_, err = Restore(t.Context(), target, hidingLocation{location, getFullPrefix(fulls[0])}, options)
	require.ErrorContains(t, err, "unfinished restore of another backup")
	_, err = Restore(t.Context(), target, location, Options{Time: options.Time})
	require.ErrorContains(t, err, "repeat it with that key")
	_, err = Restore(t.Context(), target, location, options)
	require.NoError(t, err)
	requirePairs(t, target, pairs)
}

func TestLogDoesNotContinueOnOlderDisks(t *testing.T) {
	t.Parallel()
	dataDirectory, copyDirectory, location := t.TempDir(), t.TempDir(), directory(t.TempDir())
	runCluster := func(use func(*kvclient.Client)) {
		nodes, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: dataDirectory})
		require.NoError(t, err)
		defer func() { require.NoError(t, nodes.Stop()) }()
		client, err := nodes.NewClient(nil)
		require.NoError(t, err)
		defer client.Close()
		use(client)
	}
	runCluster(func(client *kvclient.Client) { startSteppedBackup(t, client, location).logPairs(newRow("kept")) })
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	var running *steppedBackup
	runCluster(func(client *kvclient.Client) {
		running = startSteppedBackup(t, client, location)
		running.logPairs(newRow("rolled back"))
	})
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(copyDirectory))))
	runCluster(func(client *kvclient.Client) {
		require.NoError(t, client.SkipToTimestamp(running.end.Timestamp, DefaultTimeout))
		_, err := openSteppedBackup(t, client, location)
		require.ErrorIs(t, err, errOtherHistory)

		running.client, running.hold.Protector = client, client
		commitPairs(t, client, newRow("later"))
		require.ErrorIs(t, running.writeSegment(t.Context()), errOtherHistory)
		require.ErrorIs(t, running.takeFullBackup(t.Context()), errOtherHistory)
		require.False(t, running.isRestorable.Load())
	})
	requirePairs(t, restoreIntoNewCluster(t, location), []kv.Pair{newRow("rolled back")})
}

func TestTimeDuringALoggedRestoreIsRefused(t *testing.T) {
	t.Parallel()
	source, pairs := startFilledCluster(t)
	single, location, target := directory(t.TempDir()), directory(t.TempDir()), startEmptyCluster(t)
	_, err := Create(t.Context(), source, single, Options{})
	require.NoError(t, err)
	b := startSteppedBackup(t, target, location)
	var duringRestore kv.Timestamp
	_, err = Restore(t.Context(), target, single, Options{Concurrency: 1, OnProgress: func(progress Progress) {
		if progress.Phase == "writing chunks" && duringRestore == 0 {
			duringRestore = target.GetNewestStamp().Timestamp
		}
	}})
	require.NoError(t, err)
	require.NoError(t, b.writeSegment(t.Context()))
	_, _, err = Verify(t.Context(), location, Options{Time: fmt.Sprint(duringRestore)})
	require.ErrorContains(t, err, "was itself being restored")
	copied := restoreIntoNewCluster(t, location)
	requirePairs(t, copied, pairs)
	require.ErrorIs(t, commitRequest(t, copied, time.Until(time.UnixMicro(int64(duringRestore)))), kv.ErrRequestExpired)
}

func TestArchiveWithoutItsMarkerStaysItsClusters(t *testing.T) {
	t.Parallel()
	source, path := startEmptyCluster(t), t.TempDir()
	b := startSteppedBackup(t, source, directory(path))
	b.logPairs(newRow("v"))
	require.NoError(t, os.Remove(filepath.Join(path, archiveMarkerName)))
	target := restoreIntoNewCluster(t, directory(path))
	requirePairs(t, target, []kv.Pair{newRow("v")})
	_, err := openSteppedBackup(t, target, directory(path))
	require.ErrorContains(t, err, "another cluster")
	_, err = Create(t.Context(), source, directory(path), Options{})
	require.ErrorContains(t, err, "already holds a backup")
	require.NoError(t, b.maintainArchive(t.Context()))
	require.FileExists(t, filepath.Join(path, archiveMarkerName))
}

// namedLocation has the name of any other.
type namedLocation struct{ Location }

func (namedLocation) String() string { return "/backups/live" }

func TestEachArchiveHasAHoldOfItsOwn(t *testing.T) {
	t.Parallel()
	source, first, second := startEmptyCluster(t), namedLocation{directory(t.TempDir())}, namedLocation{directory(t.TempDir())}
	for _, location := range []Location{first, second, first} {
		runContinuously(t, source, location, func() kv.Timestamp { return commitPairs(t, source, newRow("v")) })
	}
	status, err := source.GetStatus(DefaultTimeout)
	require.NoError(t, err)
	holdCount := 0
	for _, protection := range status.Info.SnapshotProtections {
		if protection.Expiry > status.Timestamp+kv.Timestamp(changelog.MaxLag.Microseconds())/2 {
			holdCount++
		}
	}
	require.Equal(t, 2, holdCount)
}

func TestBucketPrefixIsCleanedOnce(t *testing.T) {
	for text, expected := range map[string]string{"s3://b/a//live/": "a/live", "s3://b/./live": "live", "s3://b//": "", "s3://b": ""} {
		location, err := ParseLocation(text, S3Options{Endpoint: "http://127.0.0.1:1"})
		require.NoError(t, err)
		require.Equal(t, expected, location.(*bucket).prefix)
	}
}

func TestVerificationReadsEveryFileOfAnArchive(t *testing.T) {
	t.Parallel()
	source, path := startEmptyCluster(t), t.TempDir()
	commitPairs(t, source, newRow("0"))
	b := startSteppedBackup(t, source, directory(path))
	firstEnd := b.logPairs(newRow("1"))
	b.logPairs(newRow("2"))
	require.NoError(t, b.takeFullBackup(t.Context()))
	end, files := b.logPairs(newRow("3")), b.listArchive()
	fulls := files.fullTimestamps
	removeFile := func(pattern string) {
		paths, err := filepath.Glob(filepath.Join(path, pattern))
		require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	}
	requireRanges := func(expectedErr error, expected ...TimeRange) {
		_, ranges, err := Verify(t.Context(), directory(path), Options{})
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, expected, ranges)
	}
	requireRanges(nil, TimeRange{fulls[0], end})
	removeFile(files.segments[1].getName())
	requireRanges(ErrDamaged, TimeRange{fulls[0], firstEnd}, TimeRange{fulls[1], end})
	removeFile(getFullPrefix(fulls[0]) + "*.chunk")
	requireRanges(ErrDamaged, TimeRange{fulls[1], end})

	removeFile(getFullPrefix(fulls[1]) + "*.chunk")
	require.NoError(t, b.maintainArchive(t.Context()))
	requirePairs(t, restoreIntoNewCluster(t, directory(path)), []kv.Pair{newRow("3")})
}

func TestStepOfTheStorageClocksExpiresNoBackup(t *testing.T) {
	t.Parallel()
	source := startEmptyCluster(t)
	b := startSteppedBackup(t, source, directory(t.TempDir()))
	require.NoError(t, b.takeFullBackup(t.Context()))
	fulls := b.listArchive().fullTimestamps
	require.NoError(t, source.SkipToTimestamp(kv.Timestamp(time.Now().Add(2*b.Retention).UnixMicro()), DefaultTimeout))
	require.NoError(t, b.maintainArchive(t.Context()))
	require.Subset(t, b.listArchive().fullTimestamps, fulls)
}

// fullLocation takes no manifest.
type fullLocation struct{ Location }

var errNoSpace = errors.New("no space is left")

func (f fullLocation) createFile(ctx context.Context, name string, contents []byte) error {
	if strings.HasSuffix(name, manifestName) {
		return errNoSpace
	}
	return f.Location.createFile(ctx, name, contents)
}

func TestFullLocationLosesItsExpiredFilesAndFailedAttempts(t *testing.T) {
	t.Parallel()
	source := startEmptyCluster(t)
	commitPairs(t, source, newRow("v"))
	b := startSteppedBackup(t, source, directory(t.TempDir()))
	require.NoError(t, b.takeFullBackup(t.Context()))
	newest := b.listArchive().fullTimestamps[1]
	require.Eventually(t, func() bool { return time.Now().UnixMicro() > int64(newest) }, time.Minute, time.Millisecond)
	b.location, b.Retention, b.FullInterval = fullLocation{b.location}, 0, 0
	require.ErrorIs(t, b.maintainArchive(t.Context()), errNoSpace)
	require.Equal(t, []kv.Timestamp{newest}, b.listArchive().fullTimestamps)
	for name, timestamp := range b.listArchive().lastTimestamps {
		require.Equal(t, newest, timestamp, name)
	}
}

// splitLocation uploads its manifests to another location.
type splitLocation struct {
	Location
	manifests Location
}

func (s splitLocation) createFile(ctx context.Context, name string, contents []byte) error {
	if strings.HasSuffix(name, manifestName) {
		return s.manifests.createFile(ctx, name, contents)
	}
	return s.Location.createFile(ctx, name, contents)
}

func TestFailedFullBackupKeepsItsChunksOnlyIfItsManifestMayStillArrive(t *testing.T) {
	source := startEmptyCluster(t)
	commitPairs(t, source, newRow("v"))
	for name, test := range map[string]struct {
		respond     http.HandlerFunc
		timeout     time.Duration
		keepsChunks bool
	}{
		"no response":     {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 100 * time.Millisecond, true},
		"gateway timeout": {writeS3Error(http.StatusGatewayTimeout, "GatewayTimeout"), 100 * time.Millisecond, true},
		"denial":          {writeS3Error(http.StatusForbidden, "AccessDenied"), time.Minute, false},
	} {
		b := startSteppedBackup(t, source, directory(t.TempDir()))
		previous := b.listArchive().lastTimestamps
		b.location = splitLocation{b.location, newMockBucket(t, test.timeout, test.respond)}
		require.Error(t, b.takeFullBackup(t.Context()), name)
		require.Equal(t, test.keepsChunks, len(b.listArchive().lastTimestamps) > len(previous), name)
	}
}

func TestBackupThatWasKilledAtItsManifestResumes(t *testing.T) {
	t.Parallel()
	source, path := startEmptyCluster(t), t.TempDir()
	commitPairs(t, source, newRow("v"))
	_, err := Create(t.Context(), source, fullLocation{directory(path)}, Options{})
	require.ErrorIs(t, err, errNoSpace)
	require.NoError(t, os.WriteFile(filepath.Join(path, manifestName), nil, 0o600))
	_, err = Create(t.Context(), source, directory(path), Options{ShouldResume: true})
	require.NoError(t, err)
	requirePairs(t, restoreIntoNewCluster(t, directory(path)), []kv.Pair{newRow("v")})
}

func TestRestoredStateStaysReadableWithoutLifetimes(t *testing.T) {
	t.Parallel()
	source, target, location := startEmptyCluster(t), startEmptyCluster(t), directory(t.TempDir())
	manifest, err := Create(t.Context(), source, location, Options{})
	require.NoError(t, err)
	_, err = Restore(t.Context(), target, location, Options{})
	require.NoError(t, err)
	status, err := target.GetStatus(DefaultTimeout)
	require.NoError(t, err)
	var lastExpiry kv.Timestamp
	for _, protection := range status.Info.SnapshotProtections {
		require.Equal(t, manifest.Timestamp, protection.Timestamp)
		lastExpiry = max(lastExpiry, protection.Expiry)
	}
	require.Greater(t, lastExpiry, manifest.Timestamp+kv.Timestamp(DefaultRemovalPause.Microseconds()))
}

func TestTimeOfDayIsRefusedWhereTimestampsWereBehind(t *testing.T) {
	const secondMicros = 1_000_000
	segments := []*segmentHeader{{From: 0, To: 10 * secondMicros}, {From: 10 * secondMicros, To: 20 * secondMicros, ClockLagMillis: 60_000}}
	require.NoError(t, checkTimeOfDay(segments[:1], 5*secondMicros))
	require.ErrorContains(t, checkTimeOfDay(segments, 75*secondMicros), "1m0s behind the clocks, so later commits have lower timestamps; pass a timestamp instead, which for that time is about 15000000")
	require.NoError(t, checkTimeOfDay(segments, 80*secondMicros))
}

func TestTimeOfDayIsRefusedBeforeASkipThatTheBackupDidNotWitness(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	earlier := startSteppedBackup(t, source, location).logPairs(newRow("earlier"))
	verifyAt := func(text string) error {
		_, _, err := Verify(t.Context(), location, Options{Time: text})
		return err
	}
	formatTimeOfDay := func(timestamp kv.Timestamp) string { return time.UnixMicro(int64(timestamp)).Format(time.RFC3339Nano) }
	require.NoError(t, verifyAt(formatTimeOfDay(earlier)))
	require.NoError(t, source.SkipToTimestamp(earlier+kv.Timestamp(time.Second.Microseconds()), DefaultTimeout))
	for range 2 { // the second writer finds the file of the first
		b, err := openSteppedBackup(t, source, location)
		require.NoError(t, err)
		later := b.logPairs(newRow("later"))
		require.ErrorContains(t, verifyAt(formatTimeOfDay(earlier)), "pass a timestamp instead")
		require.NoError(t, verifyAt(fmt.Sprint(earlier)))
		require.NoError(t, verifyAt(formatTimeOfDay(later)))
	}
}

// signalingWriter sends each write, unless an earlier one is still unread.
type signalingWriter chan string

func (w signalingWriter) Write(line []byte) (int, error) {
	select {
	case w <- string(line):
	default:
	}
	return len(line), nil
}

func TestContinuousBackupThatStartsDuringAnOutageWaits(t *testing.T) {
	t.Parallel()
	nodes, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	client, err := nodes.NewClient(nil)
	require.NoError(t, errors.Join(err, nodes.Stop()))
	defer client.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	lines, ended := make(signalingWriter, 1), make(chan error, 1)
	registry := prometheus.NewRegistry()
	options := ContinuousOptions{Options: Options{Timeout: 20 * time.Millisecond}, Logger: slog.New(slog.NewTextHandler(lines, nil)), Registerer: registry}
	go func() { ended <- RunContinuous(ctx, client, directory(t.TempDir()), options) }()
	select {
	case err := <-ended:
		require.Fail(t, "the backup has ended", "%v", err)
	case line := <-lines:
		require.Contains(t, line, "will be retried")
	}
	require.Equal(t, 1, testutil.CollectAndCount(registry, "readset_backup_lag_seconds"))
	stop()
	require.Error(t, <-ended)
}

func TestRequestDatedAheadRunsOnceAfterTheRestoreOfALog(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	b := startSteppedBackup(t, source, location)
	aheadMillis := uint64(time.Now().Add(time.Hour).UnixMilli())
	requests := []kv.Request{
		{Hash: [16]byte{1}, TimeMillis: aheadMillis, Reply: []byte("first")},
		{Hash: [16]byte{2}, TimeMillis: aheadMillis, Reply: []byte("second"), Home: newRow("").Key},
		{Hash: [16]byte{3}, TimeMillis: aheadMillis},
	}
	require.NoError(t, commitWithRetries(t, source, requests[0]))
	b.logPairs(newRow("v"))
	require.NoError(t, commitWithRetries(t, source, requests[1]))
	stamp, err := source.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	require.NoError(t, commitWithRetries(t, source, requests[2]))
	b.logPairs(newRow("w"))
	header, _, err := readSegment(t.Context(), location, b.listArchive().findLastSegment())
	require.NoError(t, err)

	target := startEmptyCluster(t)
	_, err = Restore(t.Context(), target, location, Options{Time: fmt.Sprint(stamp.Timestamp)})
	require.NoError(t, err)
	for index, request := range requests {
		result, err := commitForResult(t, target, request)
		require.NoError(t, err)
		if index == 2 {
			require.Empty(t, result.Duplicates, "it committed after the restored time")
			continue
		}
		require.Len(t, result.Duplicates, 1)
		require.Equal(t, request.Reply, result.Duplicates[0].Reply)
	}
	require.NoError(t, commitRequest(t, target, 0))

	require.Equal(t, 2, header.RequestChunks[0].PairCount, "a segment has only the records of its own commits")
	require.NoError(t, os.Remove(filepath.Join(string(location), header.RequestChunks[0].Name)))
	_, _, err = Verify(t.Context(), location, Options{})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestRestoreOfALogWaitsForARequestThatIsSlightlyAhead(t *testing.T) {
	t.Parallel()
	source, target, location := startEmptyCluster(t), startEmptyCluster(t), directory(t.TempDir())
	b := startSteppedBackup(t, source, location)
	request := kv.Request{Hash: [16]byte{1}, TimeMillis: uint64(time.Now().Add(time.Second).UnixMilli())}
	require.NoError(t, commitWithRetries(t, source, request))
	b.logPairs(newRow("v"))
	_, err := Restore(t.Context(), target, location, Options{})
	require.NoError(t, err)
	require.ErrorIs(t, commitWithRetries(t, target, request), kv.ErrRequestExpired)
	require.NoError(t, commitRequest(t, target, 0))
}

// racingLocation hides hiddenName from its first listing, like a pass over a directory during which that file was created.
type racingLocation struct {
	Location
	hiddenName string
}

func (r *racingLocation) listFiles(ctx context.Context) ([]string, error) {
	names, err := r.Location.listFiles(ctx)
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.hiddenName })
	r.hiddenName = ""
	return names, err
}

func TestSegmentThatOneListingMissesIsNoDamage(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	b := startSteppedBackup(t, source, location)
	for range 3 {
		b.logPairs(newRow("v"))
	}
	for _, segment := range b.listArchive().segments[:2] {
		manifest, _, err := Verify(t.Context(), &racingLocation{location, segment.getName()}, Options{})
		require.NoError(t, err)
		require.Equal(t, b.end.Timestamp, manifest.Timestamp)
	}
}
