package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/server/variablestore"
)

func TestRetentionKeepsTheFullBackupBeforeItsStart(t *testing.T) {
	location := directory(t.TempDir())
	createFull := func(timestamp kv.Timestamp, names ...string) {
		for _, name := range names {
			require.NoError(t, getFullLocation(location, timestamp).createFile(t.Context(), name, []byte("x")))
		}
	}
	createFull(10, "a.chunk", manifestName)
	createFull(20, "a.chunk", manifestName)
	createFull(24, "a.chunk") // unfinished
	createFull(30, manifestName)
	for _, name := range []string{segmentRange{9, 19}.getName(), segmentRange{19, 21}.getName(), archiveMarkerName, "notes.txt"} {
		require.NoError(t, location.createFile(t.Context(), name, []byte("x")))
	}
	files, err := listArchive(t.Context(), location)
	require.NoError(t, err)
	require.Empty(t, files.listExpiredFiles(9))
	require.Equal(t, []string{"full-0000000000000010-manifest.json", "full-0000000000000010-a.chunk", segmentRange{9, 19}.getName()}, files.listExpiredFiles(25))
}

func TestChainPassesOverlapsAndEndsAtAGap(t *testing.T) {
	files := archive{segments: []segmentRange{{1, 5}, {5, 9}, {5, 12}, {9, 11}, {12, 14}, {15, 16}}}
	chain, end, next := files.findChain(6, 16)
	require.Equal(t, []segmentRange{{5, 9}, {5, 12}, {12, 14}}, chain)
	require.Equal(t, []any{kv.Timestamp(14), segmentRange{15, 16}}, []any{end, next})
}

// runContinuously runs a continuous backup until its log has the timestamp that write returns.
func runContinuously(t *testing.T, client *kvclient.Client, location Location, write func() kv.Timestamp) {
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- RunContinuous(ctx, client, location, ContinuousOptions{
			Options: Options{VariablesKey: archiveKey}, Retention: time.Hour, FullInterval: time.Hour, SegmentInterval: 10 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	waitForArchive := func(isDone func(*archive) bool) {
		require.Eventually(t, func() bool {
			files, err := listArchive(ctx, location)
			return err == nil && isDone(files)
		}, time.Minute, 10*time.Millisecond)
	}
	waitForArchive(func(files *archive) bool { return len(files.fullTimestamps) > 0 })
	timestamp := write()
	waitForArchive(func(files *archive) bool { return files.findLastSegment().to >= timestamp })
	stop()
	require.NoError(t, <-ended)
}

const archiveKey = "a key of sufficient length"

// commitPairs returns a timestamp at or after that of the commit.
func commitPairs(t *testing.T, client *kvclient.Client, pairs ...kv.Pair) kv.Timestamp {
	getStamp := func() kv.Stamp {
		stamp, err := client.GetFreshStamp(DefaultTimeout)
		require.NoError(t, err)
		return stamp
	}
	request := kv.Request{TimeMillis: uint64(time.Now().UnixMilli())}
	binary.BigEndian.PutUint64(request.Hash[:], getStamp().Timestamp)
	require.NoError(t, commitWithRetries(t, client, request, pairs...))
	return getStamp().Timestamp
}

func TestLogContinuesFromAFullBackupWithoutASegment(t *testing.T) {
	t.Parallel()
	source, path, key := startEmptyCluster(t), t.TempDir(), []byte{kv.TablePrefix, 1}
	runContinuously(t, source, directory(path), func() kv.Timestamp { return 0 })
	segmentPaths, err := filepath.Glob(filepath.Join(path, "log-*"))
	require.NoError(t, err)
	for _, segmentPath := range segmentPaths {
		require.NoError(t, os.Remove(segmentPath))
	}
	first := kv.Pair{Key: key, Value: []byte("first")}
	firstTimestamp := commitPairs(t, source, first)
	lastTimestamp := commitPairs(t, source, kv.Pair{Key: key, Value: []byte("last")})
	runContinuously(t, source, directory(path), func() kv.Timestamp { return lastTimestamp })
	target := startEmptyCluster(t)
	_, err = Restore(t.Context(), target, directory(path), Options{Time: fmt.Sprint(firstTimestamp)})
	require.NoError(t, err)
	require.Equal(t, []kv.Pair{first}, readSpan(t, target, kv.Span{Start: key}))
}

func TestLogKeepsVariablesSecretAndRefusesUndetectableRetries(t *testing.T) {
	t.Parallel()
	source, path := startEmptyCluster(t), t.TempDir()
	secret := kv.Pair{Key: slices.Concat(variablestore.Span.Start, []byte("TOKEN")), Value: []byte("secret")}
	runContinuously(t, source, directory(path), func() kv.Timestamp {
		require.NoError(t, commitRequest(t, source, time.Hour))
		return commitPairs(t, source, secret)
	})
	files, err := listArchive(t.Context(), directory(path))
	require.NoError(t, err)
	for _, segment := range files.segments {
		header, pairs, err := readSegment(t.Context(), directory(path), segment)
		require.NoError(t, err)
		require.Empty(t, pairs)
		header.RequestFloorMillis, header.RequestChunks = 0, nil // which the segments of 7038974d lack
		_, tail := (&chunkWriter{}).compressChunk(segment.getName())
		contents, err := encodeSegment(header, tail)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(path, segment.getName()), contents, 0o600))
	}
	target := startEmptyCluster(t)
	_, err = Restore(t.Context(), target, directory(path), Options{})
	require.ErrorContains(t, err, "--allow-repeated-requests")
	_, err = Restore(t.Context(), target, directory(path), Options{AllowsRepeatedRequests: true, VariablesKey: archiveKey})
	require.NoError(t, err)
	require.ErrorIs(t, commitRequest(t, target, 30*time.Minute), kv.ErrRequestExpired)
	require.Equal(t, []kv.Pair{secret}, readSpan(t, target, variablestore.Span))
	require.ErrorContains(t, RunContinuous(t.Context(), target, directory(path), ContinuousOptions{}), "another cluster")
	_, err = Create(t.Context(), source, directory(path), Options{})
	require.ErrorContains(t, err, "already holds a backup")
}

func readSpan(t *testing.T, client *kvclient.Client, span kv.Span) []kv.Pair {
	stamp, err := client.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	results, err := client.Read(stamp, []kv.ReadRange{{Span: span}}, DefaultTimeout)
	require.NoError(t, err)
	return results[0].Pairs
}

func TestBacklogOfOneKeySpansChunksAndADamagedEndStartsANewLog(t *testing.T) {
	t.Parallel()
	source, path, key := startEmptyCluster(t), t.TempDir(), []byte{kv.TablePrefix, 1}
	writeVersion := func(number byte) kv.Timestamp {
		return commitPairs(t, source, kv.Pair{Key: key, Value: append(make([]byte, 1<<20), number)})
	}
	requireNewestVersion := func(expected byte) {
		pairs := readSpan(t, restoreIntoNewCluster(t, directory(path)), kv.Span{Start: key})
		require.Equal(t, expected, pairs[0].Value[1<<20])
	}
	runContinuously(t, source, directory(path), func() kv.Timestamp { return writeVersion(0) })
	var timestamp kv.Timestamp
	for number := range byte(20) {
		timestamp = writeVersion(1 + number)
	}
	runContinuously(t, source, directory(path), func() kv.Timestamp { return timestamp })
	chunkPaths, err := filepath.Glob(filepath.Join(path, "log-*.chunk"))
	require.NoError(t, err)
	require.Len(t, chunkPaths, 1)
	requireNewestVersion(20)

	files, err := listArchive(t.Context(), directory(path))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(path, files.findLastSegment().getName()), 10))
	runContinuously(t, source, directory(path), func() kv.Timestamp {
		require.Eventually(t, func() bool {
			files, err := listArchive(t.Context(), directory(path))
			return err == nil && len(files.fullTimestamps) == 2
		}, time.Minute, 10*time.Millisecond)
		return writeVersion(21)
	})
	requireNewestVersion(21)
}
