package integration

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// These tests open the data of each release, through processes, the WebSocket protocol and the command line.

// upgradeDelay is the time from the kill to the start of the new binary. It is above the delay of the
// fixture's scheduled mutations, and below the retention of request records.
const upgradeDelay = 15 * time.Minute

// releaseIndexes lists the fields of each index of the fixtures' app, with those of the primary key.
var releaseIndexes = map[string]map[string][]string{
	"loads":  {"primary": {"id"}, "by_status": {"status", "rate", "id"}},
	"trucks": {"primary": {"depot", "number"}, "by_load": {"load", "depot", "number"}},
	"events": {"primary": {"_id"}, "by_request": {"requestName", "_id"}},
}

// releaseFixture is an extracted fixture. Its history follows the requests that a test commits.
type releaseFixture struct {
	releaseHistory
	t         *testing.T
	directory string
	cluster   *localcluster.Cluster
	socket    *syncSocket
}

func runForEachRelease(t *testing.T, test func(t *testing.T, f *releaseFixture)) {
	runForEachZipFile(t, releaseDirectory, func(t *testing.T, release string) { test(t, extractFixture(t, release)) })
}

func runForEachZipFile(t *testing.T, directory string, test func(t *testing.T, release string)) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		release := strings.TrimSuffix(filepath.Base(path), ".zip")
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// extractZipFile returns a directory with the files of a fixture, and decodes its history.json into history.
func extractZipFile(t *testing.T, path string, history any) string {
	directory := t.TempDir()
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	contents, err := os.ReadFile(filepath.Join(directory, "history.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(contents, history)))
	return directory
}

func extractFixture(t *testing.T, release string) *releaseFixture {
	f := &releaseFixture{t: t}
	f.directory = extractZipFile(t, filepath.Join(releaseDirectory, release+".zip"), &f.releaseHistory)
	require.Positive(t, min(f.OpenCommitCount, f.OpenAbortCount, f.UnappliedCommitCount, f.OutcomeCount))
	return f
}

// setClockAfterKill sets the time of day of the processes that start from now on.
func (f *releaseFixture) setClockAfterKill(delay time.Duration) {
	f.t.Setenv(clockOffsetVariable, time.Until(f.KillTime.Add(delay)).String())
}

func (f *releaseFixture) openDataDirectory() {
	f.cluster = startReleaseCluster(f.t, filepath.Join(f.directory, "cluster"), 2)
	f.connect()
}

// restoreBackup serves a new cluster with the backup in directory, and forgets the commits after timestamp.
func (f *releaseFixture) restoreBackup(directory string, timestamp uint64) {
	options := localcluster.Options{DataDirectory: f.t.TempDir()}
	empty := startClusterInDirectory(f.t, options)
	_, err := runCommand(f.t, "restore", directory, "--allow-repeated-requests", "--join", strings.Join(empty.GetStorageAddresses(), ","))
	require.NoError(f.t, err)
	empty.Stop()
	options.ServerCount = 2
	f.cluster = startClusterInDirectory(f.t, options)
	f.connect()
	f.Requests = slices.DeleteFunc(f.Requests, func(request *releaseRequest) bool {
		return request.Reply == nil || request.Reply.Timestamp > timestamp
	})
}

func (f *releaseFixture) connect() { f.socket = dialSyncSocket(f.t, f.cluster, "driver") }

// sendRequest omits the home, which only the protocol of a97cea8 has.
func (f *releaseFixture) sendRequest(request *releaseRequest) *releaseReply {
	retry := *request
	retry.Home = 0
	reply, _, err := f.socket.sendRequest(&retry)
	require.NoError(f.t, err)
	return reply
}

// commitNewRequest runs a request whose id has the time of the cluster's clock.
func (f *releaseFixture) commitNewRequest(arguments applyArguments) applyResult {
	offset, _ := time.ParseDuration(os.Getenv(clockOffsetVariable))
	request := &releaseRequest{ID: newRequestID(time.Now().Add(offset)), Arguments: arguments}
	request.Arguments.RequestName = request.ID
	f.commitRequest(request)
	return request.Reply.decodeResult(f.t)
}

// commitRequest requires that a request runs now, after every commit of the history.
func (f *releaseFixture) commitRequest(request *releaseRequest) {
	committed, reply := f.listCommitted(), f.sendRequest(request)
	require.Nil(f.t, reply.Error, request.Arguments.RequestName)
	require.Greater(f.t, reply.Timestamp, committed[len(committed)-1].Reply.Timestamp, request.Arguments.RequestName)
	if request.Reply, request.Home = reply, 0; !slices.Contains(f.Requests, request) {
		f.Requests = append(f.Requests, request)
	}
}

// listCommitted returns the requests that have committed, in timestamp order.
func (f *releaseFixture) listCommitted() []*releaseRequest {
	committed := slices.DeleteFunc(slices.Clone(f.Requests), func(request *releaseRequest) bool { return request.Reply == nil })
	slices.SortFunc(committed, func(a, b *releaseRequest) int { return cmp.Compare(a.Reply.Timestamp, b.Reply.Timestamp) })
	return committed
}

// requireRows compares every index with the serial execution of the committed requests.
func (f *releaseFixture) requireRows() {
	rowsByKey := map[string]map[string]map[string]any{"loads": {}, "trucks": {}, "events": {}}
	for _, request := range f.listCommitted() {
		for _, write := range request.Reply.decodeResult(f.t).Writes {
			if rowsByKey[write.Table][string(write.Key)] = write.Row; write.Row == nil {
				delete(rowsByKey[write.Table], string(write.Key))
			}
		}
	}
	for table, indexes := range releaseIndexes {
		for index, fields := range indexes {
			expected := slices.SortedFunc(maps.Values(rowsByKey[table]), func(a, b map[string]any) (order int) {
				for _, field := range fields {
					order = cmp.Or(order, compareKeyValues(a[field], b[field]))
				}
				return order
			})
			require.NotEmpty(f.t, expected)
			require.Equal(f.t, expected, f.socket.readIndex(f.t, table, index), "%s.%s", table, index)
		}
	}
}

// compareKeyValues orders two numbers, or two strings that may be absent.
func compareKeyValues(a, b any) int {
	if number, isNumber := a.(float64); isNumber {
		return cmp.Compare(number, b.(float64))
	}
	first, _ := a.(string)
	second, _ := b.(string)
	return cmp.Compare(first, second)
}

// requireJobsRunOnce waits for the scheduled mutations that are due. It then cancels all, which must find
// only those that are not due, so no later run can follow.
func (f *releaseFixture) requireJobsRunOnce() {
	jobs := map[string]applyArguments{}
	for _, request := range f.listCommitted() {
		result := request.Reply.decodeResult(f.t)
		if delete(jobs, result.CanceledJobID); result.JobID != "" {
			jobs[result.JobID] = request.Arguments
		}
	}
	isDue := func(job applyArguments) bool { return job.JobDueTime < f.KillTime.Add(upgradeDelay).UnixMilli() }
	var expected, actual []any
	for _, job := range jobs {
		if isDue(job) {
			expected = append(expected, job.RequestName)
		}
	}
	require.NotEmpty(f.t, expected)
	waitUntil(f.t, "the scheduled mutations have run", func() bool { return len(f.socket.readIndex(f.t, "jobRuns", "primary")) >= len(expected) })
	for id, job := range jobs {
		require.Equal(f.t, !isDue(job), f.commitNewRequest(applyArguments{CancelJobID: id}).CanceledJobID == id, "%s is pending", job.RequestName)
	}
	for _, row := range f.socket.readIndex(f.t, "jobRuns", "primary") {
		actual = append(actual, row["requestName"])
	}
	require.ElementsMatch(f.t, expected, actual)
	f.requireRecurringJobsContinue()
}

// requireRecurringJobsContinue requires the stored recurring and failed jobs, the rows of their earlier runs, and a further run.
func (f *releaseFixture) requireRecurringJobsContinue() {
	if len(f.CronJobs) == 0 {
		return
	}
	require.Subset(f.t, listCronJobs(f.t, f.cluster), f.CronJobs)
	runIDs := f.socket.listRecurringRunIDs(f.t)
	require.Subset(f.t, runIDs, f.RecurringRunIDs)
	waitUntil(f.t, "a recurring job has run", func() bool { return len(f.socket.listRecurringRunIDs(f.t)) > len(runIDs) })
}

// requireStoredReplies retries the committed requests that isSelected accepts.
func (f *releaseFixture) requireStoredReplies(isSelected func(*releaseRequest) bool) {
	require.True(f.t, slices.ContainsFunc(f.listCommitted(), isSelected))
	for _, request := range f.listCommitted() {
		if isSelected(request) {
			expected, err := json.Marshal(request.Reply)
			require.NoError(f.t, err)
			actual, err := json.Marshal(f.sendRequest(request))
			require.NoError(f.t, err)
			require.Equal(f.t, string(expected), string(actual), "request %s with home %d", request.ID, request.Home)
		}
	}
	f.requireRows()
}

func hasNoHome(request *releaseRequest) bool { return request.Home == 0 }

// requireWritable changes the stored rows and index entries, before and after a deploy.
func (f *releaseFixture) requireWritable() {
	f.commitNewRequest(applyArguments{Changes: []rowChange{putLoad("a0", 5), {Table: "loads", Key: "z3"}, putTruck(-1, 4), insertEvent}})
	f.requireRows()
	deployApp(f.t, f.cluster, releaseAppDirectory)
	f.commitNewRequest(applyArguments{Changes: []rowChange{putLoad("z5", 0), putTruck(-3, 1)}})
	f.requireRows()
}

func TestReleaseDataDirectoryOpens(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f *releaseFixture) {
		f.setClockAfterKill(upgradeDelay)
		f.openDataDirectory()
		f.requireRows() // with the writes of the open prepares that commit, and without those that abort
		f.requireJobsRunOnce()
		f.requireStoredReplies(hasNoHome)

		// An aborted request has left no record and no lock.
		for _, request := range f.Requests {
			if request.Reply == nil {
				f.commitRequest(request)
			}
		}
		f.requireWritable()

		restartCluster(t, f.cluster)
		f.connect()
		f.requireStoredReplies(hasNoHome)
		f.requireJobsRunOnce()
	})
}

func TestReleaseDataDirectoryOpensAfterItsRequestsExpire(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f *releaseFixture) {
		f.setClockAfterKill(300 * 24 * time.Hour)
		f.openDataDirectory()
		for _, request := range f.Requests {
			reply := f.sendRequest(request)
			require.NotNil(t, reply.Error, request.Arguments.RequestName)
			require.Equal(t, "request_expired", reply.Error.Code)
		}
		f.requireRows()
		f.requireJobsRunOnce()
		f.requireWritable()
	})
}

// The third store lags, so without it only stored outcomes can decide the partly resolved commits.
func TestReleaseDataDirectoryOpensWithOneStoreLost(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f *releaseFixture) {
		require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "cluster", "storage-3")))
		f.setClockAfterKill(upgradeDelay)
		// An extracted store is a copy, and would wait for the third.
		directory, adoptionResult := filepath.Join(f.directory, "cluster"), make(chan error, 1)
		lockReleasePorts(t)
		go func() {
			_, err := runCommand(t, "cluster", "adopt", "--assume-current", "--data-dir", directory, "--timeout", testTimeout.String())
			adoptionResult <- err
		}()
		f.cluster = startClusterInDirectory(t, localcluster.Options{DataDirectory: directory, ServerCount: 2})
		require.NoError(t, <-adoptionResult)
		f.connect()
		f.requireRows()
		f.requireJobsRunOnce()
		f.requireStoredReplies(hasNoHome)
	})
}

func TestReleaseBackupRestores(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f *releaseFixture) {
		f.setClockAfterKill(upgradeDelay)
		f.restoreBackup(filepath.Join(f.directory, "backup"), f.BackupTimestamp)
		f.requireRows()
		f.requireJobsRunOnce()
		f.requireWritable()
	})
}
