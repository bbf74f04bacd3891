package integration

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestReleaseRetryFindsARecordInItsHomeRegion(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f *releaseFixture) {
		f.setClockAfterKill(upgradeDelay)
		f.openDataDirectory()
		f.requireStoredReplies(isAnyRequest)
		restartCluster(t, f.cluster)
		f.connect()
		f.requireStoredReplies(isAnyRequest)
		f.requireJobsRunOnce()
	})
}

// Until the system region has a leader, servers get the description of the cluster that the release stored. Only format
// version 1 has request records outside their own regions.
func TestReleaseClusterInfoRulesOutNoRecord(t *testing.T) {
	f := extractFixture(t, "a97cea8")
	storeDirectory, originalDirectory := filepath.Join(f.directory, "cluster", "storage-1"), t.TempDir()
	require.NoError(t, os.CopyFS(originalDirectory, os.DirFS(storeDirectory)))
	f.setClockAfterKill(upgradeDelay)
	f.openDataDirectory()
	for _, node := range f.cluster.StorageNodes {
		node.Kill()
	}
	require.NoError(t, errors.Join(os.RemoveAll(storeDirectory), os.CopyFS(storeDirectory, os.DirFS(originalDirectory))))
	for range 2 { // the second start finds a store of the current version
		require.NoError(t, f.cluster.StorageNodes[0].Start())
		client, err := f.cluster.NewClient()
		require.NoError(t, err)
		t.Cleanup(client.Close)
		var info *wire.ClusterInfo
		waitUntil(t, "the node has answered", func() bool {
			info, _ = client.ProbeStores(50 * time.Millisecond)
			return info != nil
		})
		for _, request := range f.Requests {
			require.GreaterOrEqual(t, info.MaxLegacyRequestMillis, uint64(request.getTime().UnixMilli()))
		}
		f.cluster.StorageNodes[0].Kill()
	}
}

func (r *releaseRequest) getTime() time.Time {
	return time.Unix(uuid.MustParse(r.ID).Time().UnixTime())
}

func isAnyRequest(*releaseRequest) bool { return true }

// requireNoSecondRun retries every request. Each may also be refused as expired.
func (f *releaseFixture) requireNoSecondRun() {
	for _, request := range f.Requests {
		if reply := f.sendRequest(request); reply.Error == nil || reply.Error.Code != "request_expired" {
			require.Equal(f.t, request.Reply.Timestamp, reply.Timestamp, "request %s ran again", request.ID)
			require.Equal(f.t, request.Reply, reply)
		}
	}
	f.requireRows()
}

// A backup of a97cea8 has no request records. Some of its ids are still ahead of the clock at the restore.
func TestReleaseRetryDoesNotRunAgainAfterARestore(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f *releaseFixture) {
		f.setClockAfterKill(upgradeDelay)
		f.restoreBackup(filepath.Join(f.directory, "backup"), f.BackupTimestamp)
		f.requireNoSecondRun()
	})
}

func TestReleaseRecordsSurviveABackupAfterTheUpgrade(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f *releaseFixture) {
		f.setClockAfterKill(upgradeDelay)
		f.openDataDirectory()
		f.requireRecordsSurviveABackup()
	})
}

func (f *releaseFixture) runAdminCommand(arguments ...string) (string, error) {
	return (&testCluster{Cluster: f.cluster, t: f.t}).runAdminCommand(arguments...)
}

func (f *releaseFixture) requireRecordsSurviveABackup() {
	t, directory := f.t, f.t.TempDir()
	_, err := f.runAdminCommand("backup", directory)
	require.NoError(t, err)
	var manifest struct{ Backup struct{ Timestamp uint64 } }
	contents, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(contents, &manifest)))
	f.restoreBackup(directory, manifest.Backup.Timestamp)
	// The backup has the records of the ids that are dated after it, and the other ids have expired.
	isAhead := func(request *releaseRequest) bool {
		return request.getTime().UnixMicro() >= int64(manifest.Backup.Timestamp)
	}
	for _, request := range slices.DeleteFunc(slices.Clone(f.Requests), isAhead) {
		reply := f.sendRequest(request)
		require.NotNil(t, reply.Error, request.ID)
		require.Equal(t, "request_expired", reply.Error.Code)
	}
	f.requireStoredReplies(isAhead)
}

// mergeRegions merges each region that allows it, from the last to the second, and returns the other regions' errors.
func (f *releaseFixture) mergeRegions() (refusals []error) {
	c := &testCluster{Cluster: f.cluster, t: f.t}
	waitUntil(f.t, "the cluster version has risen", func() bool { return c.getHealth().ClusterVersion == clusterversion.Latest })
	for _, region := range slices.Backward(c.listRegions()[2:]) {
		if _, err := f.runAdminCommand("region", "merge", strconv.FormatUint(region.ID, 10)); err != nil {
			refusals = append(refusals, err)
		}
	}
	require.Len(f.t, c.listRegions(), 2+len(refusals))
	return refusals
}

func TestReleaseRequestRunsOnceAcrossTheUpgradeADeployASplitAMergeAndARestore(t *testing.T) {
	f := extractFixture(t, "d8c76a2")
	f.setClockAfterKill(upgradeDelay)
	f.openDataDirectory()
	f.requireStoredReplies(isAnyRequest)
	f.requireWritable() // which deploys
	f.requireStoredReplies(isAnyRequest)
	client, err := f.cluster.NewClient() // the command would refuse until the cluster version has risen
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SplitRegions([][]byte{{0x01, 0x40}, {0x01, 0x80}, {0x01, 0xc0}}, testTimeout))
	f.requireStoredReplies(isAnyRequest)
	require.Empty(t, f.mergeRegions())
	f.requireStoredReplies(isAnyRequest)
	f.requireJobsRunOnce()
	f.requireRecordsSurviveABackup()
}

func TestReleaseRegionWithRecordsAtItsStartIsNotMerged(t *testing.T) {
	f := extractFixture(t, "a97cea8")
	f.setClockAfterKill(upgradeDelay)
	f.openDataDirectory()
	refusals := f.mergeRegions()
	require.NotEmpty(t, refusals)
	for _, err := range refusals {
		require.ErrorContains(t, err, "request records of format version 1")
	}
	f.requireStoredReplies(isAnyRequest)
}
