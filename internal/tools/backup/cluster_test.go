package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/tools/localcluster"
)

func startEmptyCluster(t *testing.T) *kvclient.Client {
	nodes, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, nodes.Stop()) })
	client, err := nodes.NewClient(nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// restoreIntoNewCluster returns a client of the restored cluster.
func restoreIntoNewCluster(t *testing.T, location Location) *kvclient.Client {
	client := startEmptyCluster(t)
	_, err := Restore(t.Context(), client, location, Options{AllowsRepeatedRequests: true})
	require.NoError(t, err)
	return client
}

// createBackupWithoutRecords writes a manifest with only the fields of format version 1.
func createBackupWithoutRecords(t *testing.T, age time.Duration) Location {
	location := directory(t.TempDir())
	contents, err := encodeManifest(&Manifest{Timestamp: uint64(time.Now().Add(-age).UnixMicro())})
	require.NoError(t, err)
	require.NoError(t, location.createFile(t.Context(), manifestName, contents))
	return location
}

// commitRequest commits a request from a clock that is lead ahead.
func commitRequest(t *testing.T, client *kvclient.Client, lead time.Duration) error {
	return commitWithRetries(t, client, kv.Request{TimeMillis: uint64(time.Now().Add(lead).UnixMilli())})
}

// commitWithRetries repeats an attempt that a slow sync or a descheduled node has left unknown or has aborted, as a server does.
func commitWithRetries(t *testing.T, client *kvclient.Client, request kv.Request, writes ...kv.Pair) error {
	_, err := commitForResult(t, client, request, writes...)
	return err
}

func commitForResult(t *testing.T, client *kvclient.Client, request kv.Request, writes ...kv.Pair) (kv.CommitResult, error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		stamp, err := client.GetFreshStamp(DefaultTimeout)
		require.NoError(t, err)
		result, err := client.Commit(&kv.Transaction{Snapshot: stamp, Writes: writes, Requests: []kv.Request{request}}, DefaultTimeout)
		shouldRetry := errors.Is(err, kv.ErrOutcomeUnknown) || errors.Is(err, kv.ErrConflict)
		if !shouldRetry || time.Now().After(deadline) {
			return result, err
		}
	}
}

func TestRequestThatABackupWithoutRecordsMayContainIsRefused(t *testing.T) {
	location := createBackupWithoutRecords(t, 0)
	for range 2 { // the backup of the restored cluster lacks the same records
		client := restoreIntoNewCluster(t, location)
		require.ErrorIs(t, commitRequest(t, client, 5*time.Minute), kv.ErrRequestExpired)
		require.ErrorIs(t, commitRequest(t, client, 23*time.Hour), kv.ErrRequestExpired)
		require.NoError(t, commitRequest(t, client, 0))
		location = directory(t.TempDir())
		_, err := Create(t.Context(), client, location, Options{})
		require.NoError(t, err)
	}
}

func TestBackupWithoutRecordsIsRefusedUntilItsRequestsHaveExpired(t *testing.T) {
	client := startEmptyCluster(t)
	_, err := Restore(t.Context(), client, createBackupWithoutRecords(t, 23*time.Hour), Options{})
	require.ErrorContains(t, err, "--allow-repeated-requests")

	_, err = Restore(t.Context(), client, createBackupWithoutRecords(t, 25*time.Hour), Options{})
	require.NoError(t, err)
	require.ErrorIs(t, commitRequest(t, client, -90*time.Minute), kv.ErrRequestExpired)
	require.NoError(t, commitRequest(t, client, 0))
}

// startClusterWithAFloorInTheFuture stores the floor that a sweep of release 9c81c87 left after the clocks had been ahead.
func startClusterWithAFloorInTheFuture(t *testing.T) *kvclient.Client {
	client := restoreIntoNewCluster(t, createBackupWithoutRecords(t, 0))
	floors := kvclient.RequestFloors{ExpiredMillis: uint64(time.Now().Add(30 * 24 * time.Hour).UnixMilli())}
	require.NoError(t, client.ExpireRequests(floors, DefaultTimeout))
	return client
}

func TestRestoreLeavesNoRequestFloorInTheFuture(t *testing.T) {
	location := directory(t.TempDir())
	_, err := Create(t.Context(), startClusterWithAFloorInTheFuture(t), location, Options{})
	require.NoError(t, err)
	_, err = Restore(t.Context(), startEmptyCluster(t), location, Options{})
	require.ErrorContains(t, err, "--allow-repeated-requests")

	restored := restoreIntoNewCluster(t, location)
	require.NoError(t, commitRequest(t, restored, 0))
	require.ErrorIs(t, commitRequest(t, restored, -time.Hour), kv.ErrRequestExpired)
	require.ErrorIs(t, commitRequest(t, restored, time.Hour), kv.ErrRequestExpired)
}

func TestKnownIssueRequestFloorInTheFutureStays(t *testing.T) {
	violation := commitRequest(t, startClusterWithAFloorInTheFuture(t), 0)
	if violation != nil {
		require.ErrorIs(t, violation, kv.ErrRequestExpired)
	}
	knownissue.ExpectFailure(t, violation)
}
