//go:build releasewriter

package integration

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/localcluster"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

var fixturePath = flag.String("fixture-path", "", "the zip file that TestWriteReleaseFixture writes")

const releaseLayout = `{"version": 1, "isInitialized": false,
	"storageAddresses": ["` + releaseAddress + `", "127.0.0.1:32102", "127.0.0.1:32103"],
	"metricsAddresses": ["127.0.0.1:32104", "127.0.0.1:32105", "127.0.0.1:32106"],
	"serverAddresses": ["127.0.0.1:32107", "127.0.0.1:32108"]}`

// TestWriteReleaseFixture is run by testdata/releases/write. It kills clusters under load until the stores
// of one hold every state that the fixture must have.
func TestWriteReleaseFixture(t *testing.T) {
	for isWritten := false; !isWritten && !t.Failed(); {
		t.Run("attempt", func(t *testing.T) { isWritten = writeFixture(t) })
	}
}

type fixtureWriter struct {
	*testCluster
	mutex   sync.Mutex
	history releaseHistory
}

func writeFixture(t *testing.T) bool {
	root := t.TempDir()
	directory := filepath.Join(root, "cluster")
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, "layout.json"), []byte(releaseLayout), 0o600)))
	w := &fixtureWriter{testCluster: &testCluster{t: t, Cluster: startReleaseCluster(t, directory, 1)}}
	w.writeInitialRows()
	restartCluster(t, w.Cluster) // Pebble turns its log into a table file
	w.writeRequestRecords()
	w.requireAdminCommand("backup", filepath.Join(root, "backup"))
	var manifest struct{ Backup struct{ Timestamp uint64 } }
	contents, err := os.ReadFile(filepath.Join(root, "backup", "manifest.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(contents, &manifest)))
	w.history.BackupTimestamp = manifest.Backup.Timestamp
	w.killUnderLoad()

	if !inspectStores(t, directory, &w.history) {
		return false
	}
	for _, name := range []string{"storage-1.log", "storage-2.log", "storage-3.log", "server-1.log", "cluster.json", "admin-token", "jwt-secret"} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	contents, err = json.Marshal(w.history)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(root, "history.json"), contents, 0o600)))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(root)), writer.Close(), os.WriteFile(*fixturePath, archive.Bytes(), 0o644)))
	return true
}

// send completes and records a request, whose id is clockLead ahead of the clock. It returns the suggested home.
func (w *fixtureWriter) send(socket *syncSocket, request *releaseRequest, clockLead time.Duration) (home uint64, err error) {
	w.mutex.Lock()
	request.ID, request.Arguments.RequestName = newRequestID(time.Now().Add(clockLead)), fmt.Sprintf("request-%05d", len(w.history.Requests))
	w.history.Requests = append(w.history.Requests, request)
	w.mutex.Unlock()
	if request.Reply, home, err = socket.sendRequest(request); err == nil && request.Reply.Timestamp == 0 {
		w.t.Errorf("%s is refused: %+v", request.Arguments.RequestName, request.Reply.Error)
	}
	return home, err
}

func (w *fixtureWriter) requireCommit(socket *syncSocket, request *releaseRequest, clockLead time.Duration) (home uint64) {
	home, err := w.send(socket, request, clockLead)
	require.NoError(w.t, err)
	require.Equal(w.t, request.Arguments.ShouldThrow, request.Reply.Error != nil, "%+v", request.Reply.Error)
	return home
}

func newRequest(changes ...rowChange) *releaseRequest {
	return &releaseRequest{Arguments: applyArguments{Changes: changes}}
}

// writeInitialRows leaves old versions, deletes, and an index that a second deploy has backfilled.
func (w *fixtureWriter) writeInitialRows() {
	firstApp := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(firstApp, os.DirFS(releaseAppDirectory)))
	schema, err := os.ReadFile(filepath.Join(firstApp, "schema.ts"))
	schema = bytes.Replace(schema, []byte(`.index("by_load", ["load"])`), nil, 1)
	require.NoError(w.t, errors.Join(err, os.WriteFile(filepath.Join(firstApp, "schema.ts"), schema, 0o600)))
	deployApp(w.t, w.Cluster, firstApp)
	socket := dialSyncSocket(w.t, w.Cluster)
	for revision := range 3 {
		for index := range 12 {
			load, truck := putLoad(fmt.Sprint("az"[index%2:][:1], index), index+revision), putTruck(-index, index+revision)
			if index%4 == revision { // only the deletes of the last revision are final
				load.Fields, truck.Fields = nil, nil
			}
			w.requireCommit(socket, newRequest(load, truck, insertEvent), 0)
		}
	}
	deployApp(w.t, w.Cluster, releaseAppDirectory)
	for _, position := range [][]string{{"loads"}, {"loads", "--at", `"m"`}, {"loads", "--index", "by_status"}, {"trucks"}, {"events", "--index", "by_request"}} {
		w.requireAdminCommand(append([]string{"region", "split", "--table"}, position...)...)
	}
}

// writeRequestRecords leaves every kind of request record and of scheduled mutation.
func (w *fixtureWriter) writeRequestRecords() {
	socket := dialSyncSocket(w.t, w.Cluster, "driver")
	tableHome := w.requireCommit(socket, newRequest(putTruck(-20, 0)), 0)
	loadHome := w.requireCommit(socket, newRequest(putLoad("z1", 3)), 0) // its index entry stays
	for _, home := range []uint64{0, tableHome, loadHome} {
		for index, subject := range []string{"", "driver", adminSubject} {
			for _, clockLead := range []time.Duration{0, 5 * time.Minute, 12 * time.Hour} {
				for _, request := range []*releaseRequest{newRequest(putLoad("z1", 3)), newRequest(putTruck(-20, index), insertEvent), newRequest()} {
					request.Home, request.Subject = home, subject
					w.requireCommit(socket, request, clockLead)
				}
			}
		}
		w.requireCommit(socket, &releaseRequest{Home: home, Arguments: applyArguments{Changes: []rowChange{insertEvent}, ShouldThrow: true}}, 0)
	}
	var request *releaseRequest
	for _, delay := range []time.Duration{0, 10 * time.Minute, 10 * time.Minute, 200 * 365 * 24 * time.Hour, 10 * time.Minute} {
		request = &releaseRequest{Arguments: applyArguments{JobDueTime: time.Now().Add(delay).UnixMilli()}}
		w.requireCommit(socket, request, 0)
	}
	w.requireCommit(socket, &releaseRequest{Arguments: applyArguments{CancelJobID: request.Reply.decodeResult(w.t).JobID}}, 0)
}

// killUnderLoad first pauses the leader of the events, so that it misses the prepares of some transactions.
func (w *fixtureWriter) killUnderLoad() {
	before := w.listRegions()
	w.requireAdminCommand("region", "split", "--table", "events")
	for index, listed := range w.listRegions() {
		leader := w.StorageNodes[index%2]
		if !slices.ContainsFunc(before, func(old regionHealth) bool { return old.ID == listed.ID }) {
			leader = w.StorageNodes[2]
		}
		w.requireAdminCommand("region", "move", strconv.FormatUint(listed.ID, 10), "--leader", leader.Address)
	}
	var workers, warmUp sync.WaitGroup
	for worker := range 24 {
		socket := dialSyncSocket(w.t, w.Cluster)
		warmUp.Add(1)
		workers.Go(func() {
			var home uint64
			var err error
			for revision := 0; err == nil; revision++ {
				if revision == 2 {
					warmUp.Done()
				}
				id := fmt.Sprint("by"[worker/4%2:][:1], worker)
				request := newRequest([][]rowChange{
					{putLoad(id, 1)}, // with a home, the transaction has one participant
					{putLoad(id, revision)},
					{putLoad(id, revision), putTruck(worker, revision)},
					{putLoad(id, revision), insertEvent},
				}[worker%4]...)
				if worker%4 >= 2 {
					request.Arguments.JobDueTime = time.Now().Add(10 * time.Minute).UnixMilli()
				}
				if worker%3 != 0 {
					request.Home = home
				}
				home, err = w.send(socket, request, 0)
				time.Sleep(time.Duration(worker) * time.Millisecond)
			}
		})
	}
	warmUp.Wait()
	w.StorageNodes[2].Pause()
	time.Sleep(70 * time.Millisecond) // below the delays of recovery and of elections
	nodes := slices.Concat(w.StorageNodes, w.Servers)
	for _, stop := range []func(*localcluster.Node){(*localcluster.Node).Pause, (*localcluster.Node).Kill} {
		for _, node := range nodes {
			stop(node)
		}
	}
	workers.Wait()
	w.history.KillTime = time.Now()
}

// loggedTransaction is what the Raft logs of all stores hold of one transaction.
type loggedTransaction struct {
	participantCount int
	requestName      string
	reply            releaseReply
	isAborted        bool
	// These count stores by region id: those with the prepare in their log, those that have applied it, and
	// those that have applied the resolve. A resolve that is only in a log gives its region the count 0.
	logCounts, appliedCounts, resolvedCounts map[uint64]int
}

// inspectStores reports whether the stores hold every required state, and no request whose outcome depends on
// an election. It adds the replies of unacknowledged commits to history. It alone knows the stored format.
func inspectStores(t *testing.T, directory string, history *releaseHistory) bool {
	transactions, namePattern := map[txn.ID]*loggedTransaction{}, regexp.MustCompile(`request-\d{5}`)
	getTransaction := func(wireID *wire.TransactionID) *loggedTransaction {
		id := txn.NewID(wireID)
		if transactions[id] == nil {
			transactions[id] = &loggedTransaction{logCounts: map[uint64]int{}, appliedCounts: map[uint64]int{}, resolvedCounts: map[uint64]int{}}
		}
		return transactions[id]
	}
	for index := range 3 {
		copyDirectory := t.TempDir() // opening a store changes its files
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(fmt.Sprintf("%s/storage-%d/store", directory, index+1))))
		store, err := engine.OpenPebble(copyDirectory, engine.PebbleOptions{})
		require.NoError(t, err)
		d := disk.New(store)
		d.Scan(keys.LogStates, func(key, _ []byte) bool {
			regionID := keys.GetRegionID(key)
			state := region.Load(d, regionID)
			d.Scan(keys.GetLogSpan(regionID), func(key, value []byte) bool {
				var entry wire.LogEntry
				var command wire.Command
				if disk.Decode(key, value, &entry); entry.Type == 0 {
					disk.Decode(key, entry.Data, &command)
				}
				appliedCount := 0
				if binary.BigEndian.Uint64(key[9:]) <= state.Applied.Index {
					appliedCount = 1
				}
				switch body := command.Body.(type) {
				case *wire.Command_Prepare:
					logged := getTransaction(body.Prepare.Prepare.Id)
					logged.participantCount = max(1, len(body.Prepare.Prepare.Participants))
					logged.reply.Timestamp = max(logged.reply.Timestamp, body.Prepare.Timestamp)
					if logged.logCounts[regionID]++; appliedCount > 0 {
						logged.appliedCounts[regionID]++
					}
					if record := body.Prepare.Prepare.Record; record != nil && len(record.Reply) > 0 {
						logged.requestName, logged.reply.Value = string(namePattern.Find(record.Reply)), record.Reply[18:]
					}
				case *wire.Command_Resolve:
					logged := getTransaction(body.Resolve.Id)
					logged.isAborted = body.Resolve.CommitTimestamp == 0
					logged.resolvedCounts[regionID] += appliedCount
				case *wire.Command_Refuse:
					getTransaction(body.Refuse.Id).isAborted = true
				}
				return true
			})
			return true
		})
		require.NoError(t, store.Close())
	}
	undecidedCount := 0
	for _, logged := range transactions {
		isDurable := true
		for _, count := range logged.logCounts {
			isDurable = isDurable && count >= 2
		}
		switch {
		case logged.isAborted || logged.requestName == "":
		case len(logged.logCounts) < logged.participantCount:
			if isDurable && len(logged.appliedCounts) > 0 {
				history.OpenAbortCount++
			}
		case !isDurable:
			undecidedCount++
		default:
			index := slices.IndexFunc(history.Requests, func(request *releaseRequest) bool { return request.Arguments.RequestName == logged.requestName })
			if request := history.Requests[index]; request.Reply == nil {
				request.Reply = &logged.reply
			}
			if len(logged.appliedCounts) < logged.participantCount {
				history.UnappliedCommitCount++
			} else if logged.participantCount > 1 && len(logged.resolvedCounts) == 0 {
				history.OpenCommitCount++
			} else if len(logged.resolvedCounts) < logged.participantCount && slices.Contains(slices.Collect(maps.Values(logged.resolvedCounts)), 2) {
				history.OutcomeCount++
			}
		}
	}
	t.Logf("%d requests, %d undecided; %d open prepares that commit, %d that abort; %d commits that no store has applied; %d outcomes that a prepare needs",
		len(history.Requests), undecidedCount, history.OpenCommitCount, history.OpenAbortCount, history.UnappliedCommitCount, history.OutcomeCount)
	return undecidedCount == 0 && min(history.OpenCommitCount, history.OpenAbortCount, history.UnappliedCommitCount, history.OutcomeCount) > 0
}
