package integration

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/tools/backup"
	"github.com/readset/readset/internal/tools/localcluster"
)

func parseLocation(t *testing.T, directory string) backup.Location {
	location, err := backup.ParseLocation(directory, backup.S3Options{})
	require.NoError(t, err)
	return location
}

func (c *testCluster) getFreshStamp() kv.Stamp {
	stamp, err := c.client.GetFreshStamp(testTimeout)
	require.NoError(c.t, err)
	return stamp
}

func TestBackupUnderLoadEqualsTheHistoryAtItsTimestamp(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{}), t.TempDir()
	require.NoError(t, source.client.ActivateCatalog(0, 42, 0, testTimeout))
	large := map[string]string{}
	for index := range 20 { // more than one chunk
		name := fmt.Sprint("large/", index)
		large[name] = newValue(1 << 20)
		source.putValues(map[string]string{name: large[name]})
	}
	require.NoError(t, source.client.SkipToTimestamp(uint64(time.Now().Add(time.Minute).UnixMicro()), testTimeout))
	load := startCounterLoad(source)
	var failover sync.Once
	manifest, err := backup.Create(t.Context(), source.newClient(), parseLocation(t, directory), backup.Options{
		Concurrency: 1,
		OnProgress: func(backup.Progress) {
			failover.Do(source.StorageNodes[0].Kill)
			load.waitForCommits()
		},
	})
	require.NoError(t, err)
	load.stopAndVerify()
	_, err = source.runAdminCommand("backup", directory)
	require.ErrorContains(t, err, "already holds a backup")
	_, err = source.runAdminCommand("restore", directory)
	require.ErrorContains(t, err, "the cluster is not empty")

	target := startCluster(t, localcluster.Options{StorageNodeCount: 4})
	require.Contains(t, target.requireAdminCommand("restore", directory), "Restored 28 keys")
	require.Equal(t, load.getValuesAt(manifest.Timestamp), readValues(t, target.client, "counter/"))
	require.True(t, assert.ObjectsAreEqual(large, readValues(t, target.client, "large/")))
	require.Greater(t, target.getFreshStamp().Timestamp, manifest.Timestamp)
	require.EqualValues(t, 42, target.getFreshStamp().CatalogVersion)
}

// createSmallBackup returns a cluster with two regions of data, and a directory with their backup.
func createSmallBackup(t *testing.T) (*testCluster, string) {
	source, directory := startCluster(t, localcluster.Options{StorageNodeCount: 1}), t.TempDir()
	source.splitRegions("b")
	source.putValues(map[string]string{"a": "1", "b": "2"})
	source.requireAdminCommand("backup", directory)
	return source, directory
}

func TestRequestFromBeforeTheBackupDoesNotRunAgainAfterTheRestore(t *testing.T) {
	t.Parallel()
	request := kv.Request{Hash: [16]byte{1}, TimeMillis: uint64(time.Now().UnixMilli())}
	_, directory := createSmallBackup(t)
	target := startCluster(t, localcluster.Options{StorageNodeCount: 1})
	require.NoError(t, target.client.SplitRegions([][]byte{{kv.RequestPrefix, 100}}, testTimeout))
	target.requireAdminCommand("restore", directory)
	for _, request.Hash[0] = range []byte{1, 200} {
		_, err := target.commitWithRetries(&kv.Transaction{Snapshot: target.getFreshStamp(), Requests: []kv.Request{request}})
		require.ErrorIs(t, err, kv.ErrRequestExpired)
	}
	target.putValues(map[string]string{"new": "v"})
}

func TestDamagedBackupIsRefusedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	_, intact := createSmallBackup(t)
	chunks, err := filepath.Glob(filepath.Join(intact, "*.chunk"))
	require.NoError(t, err)
	require.Len(t, chunks, 2)
	lastChunk, target := filepath.Base(chunks[1]), startCluster(t, localcluster.Options{StorageNodeCount: 1})
	flipBit := func(contents []byte) []byte {
		contents[len(contents)-5] ^= 1
		return contents
	}
	for _, damage := range []struct {
		file, expected string
		change         func([]byte) []byte // nil deletes the file
	}{
		{"manifest.json", "the backup did not finish", nil},
		{"manifest.json", "the backup is damaged", flipBit},
		{"manifest.json", "the backup is damaged", func(contents []byte) []byte { return contents[:len(contents)/2] }},
		{"manifest.json", "format version 4, and this binary supports 1 to 3", func([]byte) []byte { return []byte(`{"formatVersion":4}`) }},
		{lastChunk, lastChunk + " is missing", nil},
		{lastChunk, lastChunk + " does not match its checksum", flipBit},
		{lastChunk, lastChunk + " is missing or empty", func([]byte) []byte { return nil }},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
		path := filepath.Join(directory, damage.file)
		contents, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.Remove(path)))
		if damage.change != nil {
			require.NoError(t, os.WriteFile(path, damage.change(contents), 0o600))
		}
		_, err = target.runAdminCommand("restore", directory)
		require.ErrorContains(t, err, damage.expected)
		require.Empty(t, readValues(t, target.client, ""))
		require.Zero(t, target.getFreshStamp().CatalogVersion)
	}
	require.Contains(t, target.requireAdminCommand("restore", "--verify-only", intact), "intact: 2 keys")
	require.Empty(t, readValues(t, target.client, ""))
}

func TestInterruptedRestoreContinuesOnlyWithTheSameBackup(t *testing.T) {
	t.Parallel()
	source, directory := createSmallBackup(t)
	other, target := t.TempDir(), startCluster(t, localcluster.Options{StorageNodeCount: 1})
	source.requireAdminCommand("backup", other)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := backup.Restore(ctx, target.client, parseLocation(t, directory), backup.Options{Concurrency: 1, OnProgress: func(progress backup.Progress) {
		if progress.Phase == "writing chunks" {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, map[string]string{"a": "1"}, readValues(t, target.client, ""))

	address, tokenFile := chooseAddresses(t, 1)[0], target.GetPath(localcluster.AdminTokenFile)
	t.Run("a server cannot change the partial database", func(t *testing.T) {
		startCommand(t, getCommand(t, "server", "--listen", address, "--join", target.StorageNodes[0].Address, "--admin-token-file", tokenFile)...)
		waitUntil(t, "the server listens", func() bool {
			status, _ := sendRequest(t, http.MethodGet, "http://"+address+"/healthz", "")
			return status == http.StatusOK
		})
		_, err := runCommand(t, "deploy", "--app", writeApp(t), "--url", "http://"+address, "--admin-token-file", tokenFile)
		require.ErrorContains(t, err, "unfinished restore")
	})
	_, err = target.runAdminCommand("restore", other)
	require.ErrorContains(t, err, "unfinished restore of another backup")
	_, err = target.runAdminCommand("backup", t.TempDir())
	require.ErrorContains(t, err, "unfinished restore")
	target.requireAdminCommand("restore", directory)
	require.Equal(t, map[string]string{"a": "1", "b": "2"}, readValues(t, target.client, ""))
	require.Zero(t, target.getFreshStamp().CatalogVersion)
}

func TestIngestedTablesSurviveKilledNodes(t *testing.T) {
	t.Parallel()
	source, target, directory := startInProcess(t, storage.Tuning{}), startCluster(t, localcluster.Options{}), t.TempDir()
	expected := map[string]string{}
	for index := range 6 {
		name := fmt.Sprint("table/", index)
		expected[name] = newValue(300 << 10) // enough for a file
		require.NoError(t, source.client.SplitRegions([][]byte{getKey(name)}, testTimeout))
		source.putValues(map[string]string{name: expected[name]})
	}
	_, err := backup.Create(t.Context(), source.client, parseLocation(t, directory), backup.Options{})
	require.NoError(t, err)
	killCount := 0
	_, err = backup.Restore(t.Context(), target.client, parseLocation(t, directory), backup.Options{OnProgress: func(progress backup.Progress) {
		if progress.Phase == "writing chunks" && killCount < len(target.StorageNodes) {
			target.StorageNodes[killCount].Kill()
			assert.NoError(t, target.StorageNodes[killCount].Start())
			killCount++
		}
	}})
	require.NoError(t, err)
	for _, node := range target.StorageNodes {
		node.Kill()
	}
	for _, node := range target.StorageNodes[1:] {
		require.NoError(t, node.Start())
	}
	require.True(t, assert.ObjectsAreEqual(expected, readValues(t, target.client, "table/")))
}

func TestSpreadSpansGetRegionsOfTheirOwn(t *testing.T) {
	t.Parallel()
	c, span := startInProcess(t, storage.Tuning{}), kv.Span{Start: getKey("b"), End: getKey("c")}
	sample := []kv.Pair{{Key: getKey("b4")}, {Key: getKey("b3")}, {Key: getKey("b2")}, {Key: getKey("b1")}}
	for range 2 { // a repetition adds no region
		require.NoError(t, c.client.SpreadSpans([]kv.Span{span}, sample, 1<<30, testTimeout))
		status, err := c.client.GetStatus(testTimeout)
		require.NoError(t, err)
		var starts [][]byte
		for _, report := range status.Regions[len(status.Regions)-3:] {
			starts = append(starts, report.Region.Start)
		}
		require.Equal(t, [][]byte{span.Start, getKey("b3"), span.End}, starts)
	}
}

// startInProcess returns a cluster of one node, of which only the client may be used.
func startInProcess(t *testing.T, tuning storage.Tuning) *testCluster {
	nodes, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir(), Tuning: tuning})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, nodes.Stop()) })
	c := &testCluster{t: t}
	c.client, err = nodes.NewClient(nil)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

// getTestHome gives half of all requests a home.
func getTestHome(hash [16]byte) []byte {
	if hash[1]%2 == 0 {
		return nil
	}
	return []byte{kv.TablePrefix, hash[2], 0}
}

// commitRequests commits a group of count requests whose ids are dated lead ahead, and returns their records.
func (c *testCluster) commitRequests(count int, lead time.Duration, replyBytes int) (records []kv.CommittedRequest) {
	group := &kv.Transaction{Snapshot: c.getFreshStamp(), Requests: make([]kv.Request, count)}
	for index := range group.Requests {
		request := &group.Requests[index]
		_, _ = rand.Read(request.Hash[:])
		request.Home = getTestHome(request.Hash)
		request.TimeMillis, request.Reply = uint64(time.Now().Add(lead).UnixMilli()), fmt.Appendf(nil, "%*d", replyBytes, index)
	}
	result, err := c.commitWithRetries(group)
	require.NoError(c.t, err)
	for index, request := range group.Requests {
		record := kv.CommittedRequest{Hash: request.Hash, TimeMillis: request.TimeMillis, Timestamp: result.Timestamp - uint64(count-1-index), Reply: request.Reply}
		if len(result.Duplicates) > 0 {
			found, err := c.findRequest(record)
			require.NoError(c.t, err)
			record.Timestamp = found.Timestamp
		}
		records = append(records, record)
	}
	return records
}

func (c *testCluster) findRequest(record kv.CommittedRequest) (*kv.CommittedRequest, error) {
	request := kv.Request{Hash: record.Hash, Home: getTestHome(record.Hash), TimeMillis: record.TimeMillis}
	return retryAttempt(func() (*kv.CommittedRequest, error) { return c.client.FindRequest(request, testTimeout) })
}

// checkedContext calls check whenever it is asked for its error, as a restore does before each transaction.
type checkedContext struct {
	context.Context //nolint:containedctx // it is the context
	check           func()
}

func (c checkedContext) Err() error {
	c.check()
	return c.Context.Err()
}

// interruptRestore stops a restore after its first transaction with request records, and returns their number.
func (c *testCluster) interruptRestore(location backup.Location) (recordCount int) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	_, err := backup.Restore(checkedContext{ctx, func() {
		requests, err := c.client.ReadRequests(kv.KeySpace, c.getFreshStamp().Timestamp, 0, testTimeout)
		if assert.NoError(c.t, err); len(requests.Records) > 0 {
			recordCount = len(requests.Records)
			cancel()
		}
	}}, c.client, location, backup.Options{})
	require.ErrorIs(c.t, err, context.Canceled)
	return recordCount
}

func TestRecordsOfRequestsDatedAfterABackupSurviveItsRestore(t *testing.T) {
	t.Parallel()
	source, location := startInProcess(t, storage.Tuning{}), parseLocation(t, t.TempDir())
	require.NoError(t, source.client.SplitRegions([][]byte{{kv.RequestPrefix, 100}, {kv.RequestPrefix, 200}}, testTimeout))
	source.putValues(map[string]string{"a": "1"})
	earlier := source.commitRequests(20, -time.Second, 1)
	// The large replies fill several pages of each region, and more than one chunk.
	ahead := slices.Concat(source.commitRequests(600, time.Hour, 1), source.commitRequests(40, 23*time.Hour, 500_000))
	var later []kv.CommittedRequest
	manifest, err := backup.Create(t.Context(), source.client, location, backup.Options{Concurrency: 1, OnProgress: func(backup.Progress) {
		later = append(later, source.commitRequests(5, time.Hour, 1)...)
	}})
	require.NoError(t, err)
	require.Len(t, manifest.RequestChunks, 2)

	require.Equal(t, clusterversion.RequestHomes, manifest.MinClusterVersion)

	// The backup of a restored cluster has the same records.
	for range 2 {
		target := startInProcess(t, storage.Tuning{})
		require.Less(t, target.interruptRestore(location), len(ahead))
		_, err = backup.Restore(t.Context(), target.client, location, backup.Options{})
		require.NoError(t, err)
		for _, record := range slices.Concat(ahead, later, earlier) {
			switch found, err := target.findRequest(record); {
			case record.TimeMillis < manifest.RequestFloorMillis:
				require.ErrorIs(t, err, kv.ErrRequestExpired)
			case record.Timestamp > manifest.Timestamp:
				require.NoError(t, err)
				require.Nil(t, found, "its writes are not in the backup, so it has to run again")
			default:
				require.NoError(t, err)
				require.True(t, assert.ObjectsAreEqual(&record, found))
			}
		}
		require.Equal(t, map[string]string{"a": "1"}, readValues(t, target.client, ""))
		location = parseLocation(t, t.TempDir())
		_, err = backup.Create(t.Context(), target.client, location, backup.Options{})
		require.NoError(t, err)
	}
}

func TestRestoreOutlastsRequestRetention(t *testing.T) {
	t.Parallel()
	source, location := startInProcess(t, storage.Tuning{}), parseLocation(t, t.TempDir())
	expiring, lasting := source.commitRequests(300, time.Minute, 1), source.commitRequests(300, time.Hour, 1)
	_, err := backup.Create(t.Context(), source.client, location, backup.Options{})
	require.NoError(t, err)

	target := startInProcess(t, storage.Tuning{})
	target.interruptRestore(location)
	require.NoError(t, target.client.ExpireRequests(kvclient.RequestFloors{ExpiredMillis: expiring[len(expiring)-1].TimeMillis + 1}, testTimeout)) // as a sweep does in time
	_, err = backup.Restore(t.Context(), target.client, location, backup.Options{})
	require.NoError(t, err)
	for _, record := range lasting {
		found, err := target.findRequest(record)
		require.NoError(t, err)
		require.Equal(t, &record, found)
	}
}

func TestBackupOutlastsVersionRetention(t *testing.T) {
	t.Parallel()
	const retention = 500 * time.Millisecond
	c := startInProcess(t, storage.Tuning{VersionRetention: retention, TransactionRetention: retention})
	c.splitRegions("b")
	c.putValues(map[string]string{"a": "old", "b": "old"})
	isCollected := func(stamp kv.Stamp) bool {
		c.putValues(map[string]string{"b": newValue(100_000)})
		_, err := c.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: getKey("b")}}}, testTimeout)
		return errors.Is(err, kv.ErrSnapshotTooOld)
	}
	before := c.getFreshStamp()
	var delay sync.Once
	manifest, err := backup.Create(t.Context(), c.client, parseLocation(t, t.TempDir()), backup.Options{Concurrency: 1, OnProgress: func(backup.Progress) {
		delay.Do(func() {
			time.Sleep(2 * retention)
			assert.Eventually(t, func() bool { return isCollected(before) }, testTimeout, 20*time.Millisecond)
		})
	}})
	require.NoError(t, err)
	_, dataBytes := manifest.GetTotals()
	require.EqualValues(t, 2*(len(getKey("a"))+len("old")), dataBytes)
	waitUntil(t, "the snapshot is no longer protected", func() bool { return isCollected(kv.Stamp{Timestamp: manifest.Timestamp}) })
}

// startSeaweedFS returns the host:port of an S3 service with the given credentials.
func startSeaweedFS(t *testing.T, accessKey, secretKey string) string {
	executable, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("SeaweedFS (weed) is not in PATH")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`,
		accessKey, secretKey), 0o600))
	arguments := []string{
		"server", "-s3", "-ip=127.0.0.1", "-dir=" + directory, "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=32", "-volume.max=32",
		"-filer.localSocket=" + filepath.Join(directory, "f.sock"), "-s3.localSocket=" + filepath.Join(directory, "s.sock"),
	}
	flagNames := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses := chooseAddresses(t, len(flagNames))
	for index, name := range flagNames {
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, "-"+name+"="+port)
	}
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Dir = directory
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return addresses[0]
}

func TestBackupToS3(t *testing.T) {
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	address := startSeaweedFS(t, accessKey, secretKey)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("READSET_S3_ENDPOINT", "http://"+address)
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	source, _ := createSmallBackup(t)
	target := startCluster(t, localcluster.Options{StorageNodeCount: 1})
	waitUntil(t, "the bucket exists", func() bool { return s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil })

	_, err = source.runAdminCommand("backup", "s3://absent/daily")
	require.ErrorContains(t, err, "bucket does not exist")
	source.requireAdminCommand("backup", "s3://backups/daily/1")
	_, err = source.runAdminCommand("backup", "s3://backups/daily/1/")
	require.ErrorContains(t, err, "already holds a backup")
	target.requireAdminCommand("restore", "s3://backups/daily/1")
	require.Equal(t, map[string]string{"a": "1", "b": "2"}, readValues(t, target.client, ""))

	first := <-s3.ListObjects(t.Context(), "backups", minio.ListObjectsOptions{Prefix: "daily/1/", Recursive: true})
	require.NoError(t, errors.Join(first.Err, s3.RemoveObject(t.Context(), "backups", first.Key, minio.RemoveObjectOptions{})))
	_, err = target.runAdminCommand("restore", "--verify-only", "s3://backups/daily/1")
	require.ErrorContains(t, err, ".chunk is missing")

	t.Setenv("AWS_SECRET_ACCESS_KEY", "incorrect-secret-key")
	_, err = source.runAdminCommand("backup", "s3://backups/daily/2")
	require.ErrorContains(t, err, "signature")
	require.NotContains(t, err.Error(), "incorrect-secret-key")
}

// A server of the empty cluster records its refusal of a retry.
func TestRestoreReplacesTheRecordOfAnEarlyRefusal(t *testing.T) {
	t.Parallel()
	source, target, location := startInProcess(t, storage.Tuning{}), startInProcess(t, storage.Tuning{}), parseLocation(t, t.TempDir())
	records := source.commitRequests(3, time.Hour, 1)
	_, err := backup.Create(t.Context(), source.client, location, backup.Options{})
	require.NoError(t, err)
	refused := kv.Request{Hash: records[1].Hash, TimeMillis: records[1].TimeMillis}
	_, err = target.commitWithRetries(&kv.Transaction{Snapshot: target.getFreshStamp(), Requests: []kv.Request{refused}})
	require.NoError(t, err)

	_, err = backup.Restore(t.Context(), target.client, location, backup.Options{})
	require.NoError(t, err)
	for _, record := range records {
		found, err := target.findRequest(record)
		require.NoError(t, err)
		require.NotNil(t, found)
		require.Equal(t, record.Timestamp, found.Timestamp)
	}
}
